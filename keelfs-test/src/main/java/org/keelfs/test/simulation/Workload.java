package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Futures.DONE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.FileStatus;

/** Clients that work on the same few files, so that they overwrite, recover and delete what others are writing. */
final class Workload {
    static final List<String> PATHS = List.of("/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h");

    /** Only the first paths are deleted or replaced, so that the other files live through long faults. */
    private static final int SHORT_LIVED_PATH_COUNT = 4;

    private static final int CLIENT_COUNT = 3;

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final RandomGenerator random;
    private final int maxThinkMillis;
    private final boolean mixesReplication;
    private int clientCount;
    private int writerCount;
    private int runningClientCount;
    private int replicationChangeCount;
    private boolean stopping;

    Workload(SimulatedCluster cluster, ReferenceState reference, DiskChecker disks) {
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
        random = cluster.simulation.createRandom();
        maxThinkMillis = 50 << random.nextInt(4);
        mixesReplication = random.nextInt(3) == 0;
    }

    void start() {
        runningClientCount = CLIENT_COUNT;
        for (int index = 0; index < CLIENT_COUNT; index++) {
            runClient(createClient());
        }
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
        String clientName = "writer-" + ++writerCount;
        int replication = mixesReplication ? random.nextInt(1, 4) : 3;
        return client.call(new Create(path, 0644, clientName, true, true, true, replication, BlockFacts.BLOCK_SIZE))
                .thenCompose(status -> writePackets(createWriter(client, path, clientName, status), closes));
    }

    private void runClient(ClusterClient client) {
        if (stopping) {
            runningClientCount--;
            return;
        }
        Futures.awaitSuccess(think().thenCompose(_ -> runOperation(client)))
                .whenComplete((_, failure) ->
                        // A future would swallow the failure, so it is thrown from an event of its own.
                        cluster.simulation.schedule(Duration.ZERO, () -> {
                            if (failure != null) {
                                throw new AssertionError(
                                        Futures.unwrapFailure(failure).getMessage(), failure);
                            }
                            runClient(client);
                        }));
    }

    private CompletableFuture<?> runOperation(ClusterClient client) {
        String path = PATHS.get(random.nextInt(PATHS.size()));
        boolean closes = random.nextInt(5) > 0;
        return switch (random.nextInt(20)) {
            case 0, 1 -> createFile(client, drawShortLivedPath(), closes);
            case 2, 3, 4, 5, 6 ->
                reference.getView(path).fileId() == 0
                        ? createFile(client, path, closes)
                        : appendToFile(client, path, closes);
            case 7 -> client.call(new Delete(drawShortLivedPath(), false));
            case 8 -> client.call(new Rename2(drawShortLivedPath(), drawShortLivedPath(), random.nextBoolean(), false));
            case 9 -> client.call(new RecoverLease(path, "recoverer"));
            case 10, 11 -> client.call(new Truncate(path, random.nextLong(BlockFacts.BLOCK_SIZE), "truncater"));
            case 12, 13 -> {
                replicationChangeCount++;
                yield client.call(new SetReplication(path, random.nextInt(1, 5)))
                        .whenComplete((_, _) -> replicationChangeCount--);
            }
            default -> new FileReader(client, reference, disks).readFile(path);
        };
    }

    private CompletableFuture<?> appendToFile(ClusterClient client, String path, boolean closes) {
        String clientName = "writer-" + ++writerCount;
        return client.call(new ClientRequest.Append(path, clientName, random.nextInt(8) == 0))
                .thenCompose(result -> {
                    FileWriter writer = createWriter(client, path, clientName, result.status());
                    return writer.resumeBlock(result.lastBlock()).thenCompose(_ -> writePackets(writer, closes));
                });
    }

    private CompletableFuture<Boolean> writePackets(FileWriter writer, boolean closes) {
        CompletableFuture<Done> packets = DONE;
        for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
            packets = packets.thenCompose(_ -> writer.writePacket()).thenCompose(_ -> think());
        }
        return closes ? packets.thenCompose(_ -> writer.closeFile()) : packets.thenApply(_ -> false);
    }

    private FileWriter createWriter(ClusterClient client, String path, String clientName, FileStatus status) {
        return new FileWriter(
                new BlockWriter.Session(client, path, status.fileId(), clientName, status.replication()),
                reference,
                disks,
                random);
    }

    private CompletableFuture<Done> think() {
        return cluster.remoteCalls.sleep(Duration.ofMillis(random.nextInt(maxThinkMillis)));
    }

    private String drawShortLivedPath() {
        return PATHS.get(random.nextInt(SHORT_LIVED_PATH_COUNT));
    }
}
