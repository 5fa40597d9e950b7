package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.retry.RetryCache;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.StartUploadRequest;

/**
 * The S3 calls of one client, on keys that no other client changes. So it knows the outcome of every condition, and what a listing
 * must hold. The comparison of server states (I3) covers the registry and the attributes after restarts, failovers and undos.
 */
final class ObjectWorkload {
    private static final String BUCKET = "/bucket";

    /** In S3's order, which is not that of the tree. */
    private static final List<String> KEYS = List.of("a-b", "a/b/c", "a/d", "é");

    private final ReferenceState reference;
    private final OperatorActions operator;
    private final RandomGenerator random;
    private final BiFunction<ClusterClient, String, CompletableFuture<?>> fileWriter;
    private final Map<String, String> etagsByKey = new TreeMap<>();
    private int uploadCount;

    /** The retry cache's position at the start of the running operation. */
    private long startPosition;

    /** {@code fileWriter} creates, writes and closes the file at a path. */
    ObjectWorkload(
            SimulatedCluster cluster,
            ReferenceState reference,
            RandomGenerator random,
            BiFunction<ClusterClient, String, CompletableFuture<?>> fileWriter) {
        this.reference = reference;
        this.random = random;
        this.fileWriter = fileWriter;
        operator = new OperatorActions(cluster, reference);
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        if (!reference.state.namespace().getS3Registry().isBucketDirectory(BUCKET)) {
            return client.call(new ClientRequest.Mkdirs(BUCKET, 0755, true))
                    .thenRun(() -> operator.addBucket("bucket", BUCKET));
        }
        ObjectName name = ObjectName.newBuilder()
                .setDirectory(BUCKET)
                .setKey(KEYS.get(random.nextInt(KEYS.size())))
                .build();
        startPosition = client.getRetryCachePosition();
        CompletableFuture<?> change = random.nextInt(4) == 0
                ? client.call(new ClientRequest.DeleteObject(
                                DeleteObjectRequest.newBuilder().setName(name).build()))
                        .thenRun(() -> etagsByKey.remove(name.getKey()))
                : uploadObject(client, name);
        return Futures.catchRefusal(
                        change.thenApply(_ -> ""),
                        refusal -> isOutcomeUnknown(refusal)
                                ? CompletableFuture.completedFuture(name.getKey())
                                : CompletableFuture.failedFuture(refusal))
                .thenCompose(uncertainKey -> checkListing(client, uncertainKey));
    }

    private CompletableFuture<?> uploadObject(ClusterClient client, ObjectName objectName) {
        String uploadId = "%032x".formatted(++uploadCount);
        boolean isMultipart = random.nextBoolean();
        ObjectName name =
                isMultipart ? objectName.toBuilder().setUploadId(uploadId).build() : objectName;
        CommitObjectRequest.Builder commit = CommitObjectRequest.newBuilder().setName(name);
        return client.call(new ClientRequest.StartUpload(
                        StartUploadRequest.newBuilder().setName(name).build()))
                .thenCompose(_ -> client.call(new ClientRequest.CheckUpload(commit.build())))
                .thenCompose(target -> stageFile(client, target.getStagingDirectory() + "/t" + uploadId))
                .thenCompose(fileId ->
                        isMultipart ? commitPart(client, name, fileId) : CompletableFuture.completedFuture(fileId))
                .thenCompose(fileId -> commitObject(client, commit.addSourceFileIds(fileId), uploadId));
    }

    private CompletableFuture<Long> stageFile(ClusterClient client, String path) {
        return fileWriter
                .apply(client, path)
                .thenCompose(_ -> client.call(new ClientRequest.GetFileInfo(path, false, false)))
                .thenApply(status -> status.orElseThrow(
                                () -> new AssertionError("S3: the staged file " + path + " is missing"))
                        .fileId());
    }

    /** Returns the part's file id. */
    private static CompletableFuture<Long> commitPart(ClusterClient client, ObjectName upload, long fileId) {
        return client.call(new ClientRequest.CommitObject(CommitObjectRequest.newBuilder()
                        .setName(upload.toBuilder().setPartNumber(1))
                        .addSourceFileIds(fileId)
                        .build()))
                .thenCompose(_ -> client.call(new ClientRequest.ListUploads(
                        ListUploadsRequest.newBuilder().setName(upload).build())))
                .thenApply(parts -> parts.getEntries(0).getFileId());
    }

    /** A retry that evaluated its condition again would fail on the object that its first attempt has stored (I4). */
    private CompletableFuture<?> commitObject(ClusterClient client, CommitObjectRequest.Builder commit, String etag) {
        String key = commit.getName().getKey();
        String oldTag = etagsByKey.get(key);
        boolean holds = oldTag == null || random.nextInt(4) > 0;
        if (oldTag != null && holds) {
            commit.getConditionBuilder().setIfMatch(oldTag);
        } else {
            commit.getConditionBuilder().setIfAbsent(true);
        }
        commit.getAttributesBuilder().setEtag(etag);
        return Futures.catchRefusal(
                client.call(new ClientRequest.CommitObject(commit.build())).thenApply(_ -> {
                    check(holds, "S3: %s has replaced the object with ETag %s", commit, String.valueOf(oldTag));
                    etagsByKey.put(key, etag);
                    return Done.INSTANCE;
                }),
                refusal -> {
                    if (isOutcomeUnknown(refusal)) {
                        return CompletableFuture.failedFuture(refusal);
                    }
                    check(
                            !holds && refusal.getKind() == ErrorKind.PRECONDITION_FAILED,
                            "S3: %s failed with %s",
                            commit,
                            refusal);
                    return Futures.DONE;
                });
    }

    /** The retry cache can evict an outcome before its retry arrives, but only after as many others as its capacity (I4). */
    private boolean isOutcomeUnknown(ClientException refusal) {
        RetryCache cache = reference.state.namespace().getRetryCache();
        boolean unknown = String.valueOf(refusal.getMessage()).endsWith("may have taken effect");
        check(
                !unknown || cache.getPosition() - startPosition >= cache.getCapacity(),
                "I4: a call failed after only %d further outcomes: %s",
                cache.getPosition() - startPosition,
                refusal);
        return unknown;
    }

    /** Takes the state of {@code uncertainKey}, unless that is empty, from the listing. */
    private CompletableFuture<?> checkListing(ClusterClient client, String uncertainKey) {
        return client.call(new ClientRequest.ListObjects(ListObjectsRequest.newBuilder()
                        .setDirectory(BUCKET)
                        .setMaxCount(KEYS.size())
                        .build()))
                .thenAccept(listing -> {
                    List<Map.Entry<String, String>> listed = listing.getEntriesList().stream()
                            .map(entry -> Map.entry(
                                    entry.getName(), entry.getAttributes().getEtag()))
                            .toList();
                    etagsByKey.remove(uncertainKey);
                    listed.stream()
                            .filter(entry -> entry.getKey().equals(uncertainKey))
                            .forEach(entry -> etagsByKey.put(uncertainKey, entry.getValue()));
                    check(
                            listed.equals(List.copyOf(etagsByKey.entrySet())),
                            "S3: the bucket has %s, expected %s",
                            listed,
                            etagsByKey);
                });
    }
}
