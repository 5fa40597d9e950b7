package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Futures.DONE;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.CompactionJob;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.StartUploadRequest;

/** Gateways that compact objects as {@code Compactor} does, and a client that uploads, opens and changes those objects meanwhile. */
final class CompactionWorkload {
    private static final String BUCKET = "/parts";
    private static final List<String> KEYS = List.of("x", "y");
    private static final int MAX_PART_BYTES = 700;

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final OperatorActions operator;
    private final RandomGenerator random;
    private int nameCount;
    private boolean disturbsJobs = true;

    CompactionWorkload(SimulatedCluster cluster, ReferenceState reference, DiskChecker disks) {
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
        operator = new OperatorActions(cluster, reference);
        random = cluster.simulation.createRandom();
    }

    /** Uploads an object, or opens or changes one as an HDFS client. */
    CompletableFuture<?> runClientOperation(ClusterClient client) {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        String path = BUCKET + "/" + key;
        String otherPath = BUCKET + "/" + KEYS.get(random.nextInt(KEYS.size()));
        return switch (random.nextInt(14)) {
            case 0, 1 -> openFile(client, path);
            case 2, 3 -> appendToFile(client, path, random.nextInt(MAX_PART_BYTES));
            case 4 -> client.call(new ClientRequest.Truncate(path, random.nextInt(2 * MAX_PART_BYTES), "truncater"));
            case 5, 6 -> replaceLastBytes(client, path);
            case 7 -> client.call(new ClientRequest.Rename2(path, otherPath, true, false));
            case 8 -> client.call(new ClientRequest.Concat(path, List.of(otherPath)));
            case 9 -> client.call(new ClientRequest.SetReplication(path, random.nextInt(3, 5)));
            default -> uploadObject(client, key);
        };
    }

    /** Runs the next job, if there is one. */
    CompletableFuture<?> runGatewayOperation(ClusterClient client) {
        return client.call(new ClientRequest.FindCompaction())
                .thenCompose(job -> job.hasObject() ? compactObject(client, job) : DONE);
    }

    void stopDisturbingJobs() {
        disturbsJobs = false;
    }

    /** Uploads an object that is due for its compaction. */
    CompletableFuture<?> uploadObject(ClusterClient client) {
        return uploadObject(client, KEYS.getFirst());
    }

    private CompletableFuture<?> uploadObject(ClusterClient client, String key) {
        if (!reference.state.namespace().getS3Registry().isBucketDirectory(BUCKET)) {
            return client.call(new ClientRequest.Mkdirs(BUCKET, 0755, true)).thenCompose(_ -> {
                operator.addBucket("parts", BUCKET);
                return Futures.refuse("the bucket did not exist yet");
            });
        }
        ObjectName name =
                ObjectName.newBuilder().setDirectory(BUCKET).setKey(key).build();
        CommitObjectRequest.Builder commit = CommitObjectRequest.newBuilder().setName(name);
        // Equal bytes get equal tags, and the simulated bytes of two uploads differ.
        commit.getAttributesBuilder().setEtag("tag-" + ++nameCount);
        return client.call(new ClientRequest.StartUpload(
                        StartUploadRequest.newBuilder().setName(name).build()))
                .thenCompose(_ -> client.call(new ClientRequest.CheckUpload(commit.build())))
                .thenCompose(target -> {
                    CompletableFuture<?> parts = DONE;
                    for (int count = random.nextInt(4) == 0 ? 4 : 2; count > 0; count--) {
                        String path = target.getStagingDirectory() + "/p" + ++nameCount;
                        parts = parts.thenCompose(_ -> createFile(client, path, 3))
                                .thenCompose(file -> {
                                    commit.addSourceFileIds(file.fileId());
                                    return writeAndClose(file, 1 + random.nextInt(MAX_PART_BYTES));
                                });
                    }
                    return parts;
                })
                .thenCompose(_ -> client.call(new ClientRequest.CommitObject(commit.build())));
    }

    private CompletableFuture<?> openFile(ClusterClient client, String path) {
        long startNanos = cluster.simulation.nowNanos();
        ClientRequest<?> request = random.nextBoolean()
                ? new ClientRequest.GetBlockLocations(path, 0, Long.MAX_VALUE)
                : new ClientRequest.GetFileInfo(path, true, true);
        // A retry would wait for the length of an open block, whose recovery can need an operator.
        return client.sendAttempt(request, client.allocateCallId(), 0, 0).thenAccept(result -> {
            Object located = result instanceof Optional<?> status
                    ? status.map(file -> ((FileStatus) file).locations()).orElse(null)
                    : result;
            if (located instanceof LocatedBlocks granted) {
                reference.compactions.noteGrant(granted, startNanos);
            }
        });
    }

    /** Changes the bytes of a file, but not its length. */
    private CompletableFuture<?> replaceLastBytes(ClusterClient client, String path) {
        return client.call(new ClientRequest.GetFileInfo(path, false, false))
                .thenCompose(status -> client.call(new ClientRequest.Truncate(
                        path, status.map(FileStatus::length).orElse(0L) - 1, "truncater")))
                .thenCompose(_ -> appendToFile(client, path, 1));
    }

    private CompletableFuture<?> appendToFile(ClusterClient client, String path, int length) {
        String clientName = createClientName();
        return client.call(new ClientRequest.Append(path, clientName, false)).thenCompose(result -> {
            FileWriter writer = createWriter(createSession(client, path, clientName, result.status()));
            return writer.resumeBlock(result.lastBlock())
                    .thenCompose(_ -> writer.writeBytes(length))
                    .thenCompose(_ -> writer.closeFile());
        });
    }

    private CompletableFuture<Done> compactObject(ClusterClient client, CompactionJob job) {
        long fileId = job.getObject().getFileId();
        return client.call(new ClientRequest.StartCompaction())
                .thenCompose(_ -> createCopy(client, job))
                .thenCompose(copy -> Futures.catchRefusal(
                        copyBytes(client, job, copy)
                                .thenCompose(_ -> Futures.awaitSuccess(disturbJob(client, fileId)))
                                .thenCompose(_ -> client.call(
                                        new ClientRequest.CommitCompaction(CommitCompactionRequest.newBuilder()
                                                .setFileId(fileId)
                                                .setEtag(job.getObject()
                                                        .getAttributes()
                                                        .getEtag())
                                                .setCopyFileId(copy.fileId())
                                                .build()))),
                        // A gateway that has died leaves its copy.
                        _ -> random.nextBoolean() ? DONE : deleteFile(client, "/.reserved/.inodes/" + copy.fileId())));
    }

    /** The other client's calls seldom fall between a copy and its commit, so half of the jobs make such a call themselves. */
    private CompletableFuture<?> disturbJob(ClusterClient client, long fileId) {
        String path = "/.reserved/.inodes/" + fileId;
        return switch (disturbsJobs ? random.nextInt(6) : -1) {
            case 0 -> replaceLastBytes(client, path);
            case 1 -> openFile(client, path);
            case 2 -> client.call(new ClientRequest.Append(path, createClientName(), false));
            default -> DONE;
        };
    }

    private CompletableFuture<BlockWriter.Session> createCopy(ClusterClient client, CompactionJob job) {
        return Futures.catchRefusal(
                createFile(client, job.getCopyPath(), job.getReplication()),
                refusal -> refusal.getKind() == ErrorKind.FILE_ALREADY_EXISTS
                        ? deleteFile(client, job.getCopyPath())
                                .thenCompose(_ -> createFile(client, job.getCopyPath(), job.getReplication()))
                        : CompletableFuture.failedFuture(refusal));
    }

    /** Like a gateway, it reads only an object that still has the job's ETag. */
    private CompletableFuture<?> copyBytes(ClusterClient client, CompactionJob job, BlockWriter.Session copy) {
        return client.call(new ClientRequest.OpenObject(OpenObjectRequest.newBuilder()
                        .setFileId(job.getObject().getFileId())
                        .setForCompaction(true)
                        .setLength(job.getObject().getLength())
                        .build()))
                .thenCompose(opened -> {
                    String etag = job.getObject().getAttributes().getEtag();
                    if (!opened.status().getAttributes().getEtag().equals(etag)) {
                        return Futures.refuse("the object has changed");
                    }
                    reference.compactions.noteCopy(copy.fileId(), requireNonNull(opened.blocks()));
                    return writeAndClose(copy, job.getObject().getLength());
                });
    }

    private CompletableFuture<BlockWriter.Session> createFile(ClusterClient client, String path, int replication) {
        String clientName = createClientName();
        return client.call(new ClientRequest.Create(
                        path, 0600, clientName, true, false, false, replication, BlockFacts.BLOCK_SIZE))
                .thenApply(status -> createSession(client, path, clientName, status));
    }

    private static CompletableFuture<Done> deleteFile(ClusterClient client, String path) {
        return client.call(new ClientRequest.Delete(path, false)).thenApply(_ -> Done.INSTANCE);
    }

    private CompletableFuture<Boolean> writeAndClose(BlockWriter.Session file, long length) {
        FileWriter writer = createWriter(file);
        return writer.writeBytes(length).thenCompose(_ -> writer.closeFile());
    }

    private FileWriter createWriter(BlockWriter.Session session) {
        return new FileWriter(session, reference, disks, random);
    }

    private static BlockWriter.Session createSession(
            ClusterClient client, String path, String clientName, FileStatus status) {
        return new BlockWriter.Session(
                client, path, status.fileId(), clientName, status.replication(), ClientProfile.JAVA, () -> false);
    }

    private String createClientName() {
        return "DFSClient_parts_" + ++nameCount;
    }
}
