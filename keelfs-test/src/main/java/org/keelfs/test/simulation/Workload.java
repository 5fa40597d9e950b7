package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Futures.DONE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.SimulatedNode;

/** Clients that work on the same few files, so that they overwrite, recover and delete what others are writing. */
final class Workload {
    /** What a client does next, and how often in a seed without a bias. */
    enum Operation {
        OVERWRITE(2),
        WRITE(4),
        DELETE(1),
        RENAME(1),
        RECOVER_LEASE(1),
        /** Recovers the lease of a running stream, and appends under the same client name. */
        REOPEN(1),
        TRUNCATE(2),
        CONCAT(1),
        /** Reports every replica of a file as corrupt, although most are not. */
        REPORT_BAD_BLOCKS(1),
        SET_REPLICATION(2),
        LIST(2),
        READ(6);

        private final int weight;

        Operation(int weight) {
            this.weight = weight;
        }

        int getWeight() {
            return weight;
        }
    }

    static final List<String> PATHS = List.of("/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h");

    private static final int CLIENT_COUNT = 3;
    private static final String JAVA_NAME_PREFIX = "DFSClient_";
    private static final String MARKING_NAME_PREFIX = JAVA_NAME_PREFIX + ClientProfile.MARKED_FLUSHES_NAME + "_";
    private static final List<String> APPENDER_NAME_PREFIXES =
            List.of(JAVA_NAME_PREFIX, MARKING_NAME_PREFIX, "go-hdfs-", "hdfs_native_client-");

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final ReadRefusalChecker refusals;
    private final RandomGenerator random;
    private final List<Operation> operations;
    private final List<ClusterClient> fileClients = new ArrayList<>();
    private final SharingWorkload sharing;
    private final FeedWorkload feed;
    private final int pathCount;
    /** One writer in this many dies with its file open. */
    private final int writersPerDeath;

    private final int maxThinkMillis;
    private final boolean mixesReplication;
    private int clientCount;
    private int writerCount;
    private int runningClientCount;
    private int replicationChangeCount;
    private boolean stopping;
    private @Nullable SnapshotWorkload snapshots;

    Workload(
            SimulatedCluster cluster,
            ReferenceState reference,
            DiskChecker disks,
            ReadRefusalChecker refusals,
            Profile profile) {
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
        this.refusals = refusals;
        random = cluster.simulation.createRandom();
        operations = profile.drawOperations(random);
        sharing = new SharingWorkload(cluster, reference, random);
        feed = new FeedWorkload(reference);
        pathCount = profile == Profile.UNBIASED ? PATHS.size() : random.nextInt(2, PATHS.size() + 1);
        writersPerDeath = profile == Profile.UNBIASED ? 5 : random.nextInt(2, 6);
        maxThinkMillis = 50 << random.nextInt(4);
        mixesReplication = random.nextInt(3) == 0;
    }

    void start() {
        runningClientCount = CLIENT_COUNT + 2;
        for (int index = 0; index < CLIENT_COUNT; index++) {
            fileClients.add(createClient());
            runClient(fileClients.getLast(), this::runOperation);
        }
        if (random.nextBoolean()) {
            runningClientCount++;
            runClient(createClient(), feed::runOperation);
        }
        StreamWorkload streams = new StreamWorkload(cluster, reference, PATHS.subList(0, pathCount));
        runClient(createClient(), _ -> streams.runOperation());
        ObjectWorkload objects =
                new ObjectWorkload(cluster, reference, random, (client, path) -> createFile(client, path, true));
        DuplicateWorkload duplicates = new DuplicateWorkload(cluster, random);
        TokenWorkload tokens = new TokenWorkload(random);
        // They share a client, because the smallest retry cache has eviction marks for only four.
        runClient(
                createClient(),
                client -> Futures.awaitSuccess(duplicates.runOperation(client))
                        .thenCompose(_ -> Futures.awaitSuccess(tokens.runOperation(client)))
                        .thenCompose(_ -> random.nextInt(3) == 0
                                ? Futures.awaitSuccess(objects.runOperation(client))
                                : CompletableFuture.completedFuture(true))
                        .thenCompose(_ -> sharing.runOperation(client)));
    }

    /** Starts two gateways, and a client that changes their objects. Call it after {@link #start}. */
    CompactionWorkload startCompactions() {
        CompactionWorkload compactions = new CompactionWorkload(cluster, reference, disks);
        runningClientCount += 3;
        runClient(createClient(), compactions::runClientOperation);
        runClient(createClient(), compactions::runGatewayOperation);
        runClient(createClient(), compactions::runGatewayOperation);
        return compactions;
    }

    /** Makes a quarter of the file clients' operations those of snapshots. */
    SnapshotWorkload enableSnapshots() {
        snapshots = new SnapshotWorkload(reference.snapshots, random);
        return snapshots;
    }

    SharingWorkload getSharingWorkload() {
        return sharing;
    }

    FeedWorkload getFeedWorkload() {
        return feed;
    }

    void stop() {
        stopping = true;
    }

    boolean isIdle() {
        return runningClientCount == 0;
    }

    /** Returns whether a file's replication may be about to fall. */
    boolean isChangingReplication() {
        return replicationChangeCount > 0;
    }

    ClusterClient createClient() {
        return new ClusterClient(cluster, reference, ++clientCount);
    }

    /** Creates or overwrites a file. Unless {@code closes} is set, the writer dies with the file open. */
    CompletableFuture<?> createFile(ClusterClient client, String path, boolean closes) {
        return openNewFile(client, path, drawCreatorName(), closes).thenCompose(writer -> writePackets(writer, closes));
    }

    private CompletableFuture<FileWriter> openNewFile(
            ClusterClient client, String path, String clientName, boolean closes) {
        int replication = mixesReplication ? random.nextInt(1, 4) : 3;
        return client.call(new Create(path, 0644, clientName, true, true, true, replication, BlockFacts.BLOCK_SIZE))
                .thenApply(status -> createWriter(client, path, clientName, status, closes));
    }

    private CompletableFuture<?> reopenFile(ClusterClient client, String path) {
        String clientName = JAVA_NAME_PREFIX + ++writerCount;
        ClusterClient successor = fileClients.get((fileClients.indexOf(client) + 1) % CLIENT_COUNT);
        boolean writesFirst = random.nextBoolean();
        return openNewFile(client, path, clientName, true)
                .thenCompose(fenced -> (writesFirst ? fenced.writePacket() : DONE)
                        .thenCompose(_ -> client.call(new RecoverLease(path, clientName)))
                        .thenCompose(_ -> think())
                        .thenCompose(_ -> CompletableFuture.allOf(
                                Futures.awaitSuccess(appendToFile(successor, path, clientName, true)),
                                Futures.awaitSuccess(think().thenCompose(_ -> writePackets(fenced, true))))));
    }

    private void runClient(ClusterClient client, Function<ClusterClient, CompletableFuture<?>> operation) {
        if (stopping) {
            runningClientCount--;
            return;
        }
        Futures.awaitSuccess(think().thenCompose(_ -> operation.apply(client)))
                .whenComplete((_, failure) ->
                        // A future would swallow the failure, so it is thrown from an event of its own.
                        cluster.simulation.schedule(Duration.ZERO, () -> {
                            if (failure != null) {
                                throw new AssertionError(
                                        Futures.unwrapFailure(failure).getMessage(), failure);
                            }
                            runClient(client, operation);
                        }));
    }

    private CompletableFuture<?> runOperation(ClusterClient client) {
        if (snapshots != null && random.nextInt(4) == 0) {
            return snapshots.runOperation(client);
        }
        String path = PATHS.get(random.nextInt(pathCount));
        boolean closes = random.nextInt(writersPerDeath) > 0;
        return switch (operations.get(random.nextInt(operations.size()))) {
            case OVERWRITE -> createFile(client, drawShortLivedPath(), closes);
            case WRITE ->
                reference.getView(path).fileId() == 0
                        ? createFile(client, path, closes)
                        : appendToFile(client, path, drawAppenderName(), closes);
            case REOPEN -> reopenFile(client, drawShortLivedPath());
            case DELETE -> client.call(new Delete(drawShortLivedPath(), false));
            case RENAME ->
                client.call(new Rename2(drawShortLivedPath(), drawShortLivedPath(), random.nextBoolean(), false));
            case RECOVER_LEASE -> client.call(new RecoverLease(path, "recoverer"));
            case TRUNCATE -> client.call(new Truncate(path, drawTruncatedLength(path), "truncater"));
            case CONCAT -> changeReplication(client, new Concat(path, List.of(drawShortLivedPath())));
            case SET_REPLICATION -> changeReplication(client, new SetReplication(path, random.nextInt(1, 5)));
            case REPORT_BAD_BLOCKS -> reportBadBlocks(client, path);
            case LIST -> new FileReader(client, reference, disks, refusals).listFiles(PATHS);
            case READ -> new FileReader(client, reference, disks, refusals).readFile(path);
        };
    }

    private CompletableFuture<?> changeReplication(ClusterClient client, ClientRequest<?> request) {
        replicationChangeCount++;
        return client.call(request).whenComplete((_, _) -> replicationChangeCount--);
    }

    private CompletableFuture<?> reportBadBlocks(ClusterClient client, String path) {
        List<String> nodeNames =
                cluster.storageMachines.stream().map(SimulatedNode::getName).toList();
        return client.call(new ReportBadBlocks(reference.getView(path).blocks().stream()
                .map(block -> new ReportBadBlocks.BadBlock(block, nodeNames))
                .toList()));
    }

    private CompletableFuture<?> appendToFile(ClusterClient client, String path, String clientName, boolean closes) {
        return client.call(new ClientRequest.Append(path, clientName, random.nextInt(8) == 0))
                .thenCompose(result -> {
                    FileWriter writer = createWriter(client, path, clientName, result.status(), closes);
                    LocatedBlock block = result.lastBlock();
                    if (ClientProfile.identifyWriter(clientName) == ClientProfile.GO
                            && block != null
                            && random.nextInt(4) == 0) {
                        return (random.nextInt(4) > 0 ? writer.closeBeforeSetup(block) : writer.skipFailedBlock(block))
                                .thenApply(_ -> true);
                    }
                    return writer.resumeBlock(block).thenCompose(_ -> writePackets(writer, closes));
                });
    }

    private CompletableFuture<Boolean> writePackets(FileWriter writer, boolean closes) {
        CompletableFuture<Done> packets = DONE;
        for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
            packets = packets.thenCompose(_ -> writer.writePacket()).thenCompose(_ -> think());
        }
        return closes ? packets.thenCompose(_ -> writer.closeFile()) : packets.thenApply(_ -> false);
    }

    private FileWriter createWriter(
            ClusterClient client, String path, String clientName, FileStatus status, boolean closes) {
        return new FileWriter(
                new BlockWriter.Session(
                        client,
                        path,
                        status.fileId(),
                        clientName,
                        status.replication(),
                        ClientProfile.identifyWriter(clientName),
                        () -> !closes && random.nextInt(24) == 0),
                reference,
                disks,
                random);
    }

    /** The length is in any block of the file, or beyond the end of a short one. One in eight is a block boundary. */
    private long drawTruncatedLength(String path) {
        List<BlockVersion> blocks = reference.getView(path).blocks();
        long length = random.nextLong(Math.max(
                BlockFacts.BLOCK_SIZE,
                blocks.stream().mapToLong(BlockVersion::length).sum()));
        return length % 8 == 0 && !blocks.isEmpty()
                ? blocks.stream()
                        .limit(length / 8 % blocks.size())
                        .mapToLong(BlockVersion::length)
                        .sum()
                : length;
    }

    private String drawCreatorName() {
        return (random.nextInt(3) == 0 ? MARKING_NAME_PREFIX : JAVA_NAME_PREFIX) + ++writerCount;
    }

    private String drawAppenderName() {
        return APPENDER_NAME_PREFIXES.get(random.nextInt(APPENDER_NAME_PREFIXES.size())) + ++writerCount;
    }

    private CompletableFuture<Done> think() {
        return cluster.remoteCalls.sleep(Duration.ofMillis(random.nextInt(maxThinkMillis)));
    }

    /** Only half of the paths are deleted or replaced, so that the other files live through long faults. */
    private String drawShortLivedPath() {
        return PATHS.get(random.nextInt(pathCount / 2));
    }
}
