package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Futures.DONE;
import static org.keelfs.test.simulation.Violations.check;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.Rule;
import org.keelfs.test.simulation.SnapshotChecker.Block;
import org.keelfs.test.simulation.SnapshotChecker.Copy;

/** Takes, schedules, reads and deletes snapshots of the root directory. Only a schedule can use a name twice. */
final class SnapshotWorkload {
    private static final int MAX_SNAPSHOT_COUNT = 3;

    private final SnapshotChecker checker;
    private final RandomGenerator random;
    private final boolean usesSchedules;
    private int nameCount;

    SnapshotWorkload(SnapshotChecker checker, RandomGenerator random) {
        this.checker = checker;
        this.random = random;
        usesSchedules = random.nextBoolean();
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        if (usesSchedules && random.nextInt(6) == 0) {
            return setSchedule(client, drawRules());
        }
        List<Copy> copies = checker.getCopies();
        if (copies.isEmpty() || (copies.size() < MAX_SNAPSHOT_COUNT && random.nextBoolean())) {
            return client.call(new ClientRequest.AllowSnapshots("/"))
                    .thenCompose(_ -> createSnapshot(client, "s" + ++nameCount));
        }
        Copy copy = copies.get(random.nextInt(copies.size()));
        return random.nextInt(3) == 0 ? deleteSnapshot(client, copy) : readSnapshot(client, copy);
    }

    static CompletableFuture<?> setSchedule(ClusterClient client, List<Rule> rules) {
        return client.call(new ClientRequest.AllowSnapshots("/"))
                .thenCompose(_ -> client.call(new ClientRequest.ScheduleSnapshots("/", rules)));
    }

    private List<Rule> drawRules() {
        return Stream.of(1, 2)
                .filter(intervalSeconds -> random.nextInt(4) >= intervalSeconds)
                .map(intervalSeconds -> Rule.newBuilder()
                        .setIntervalSeconds(intervalSeconds)
                        .setKeptCount(random.nextInt(1, 3))
                        .build())
                .toList();
    }

    /** Also polls the new snapshot's path meanwhile, which must not exist before its record has committed. */
    private CompletableFuture<?> createSnapshot(ClusterClient client, String name) {
        CompletableFuture<?> creation = client.call(new ClientRequest.CreateSnapshot("/", name));
        return pollSnapshot(client, name, creation).thenCompose(_ -> creation);
    }

    private CompletableFuture<Done> pollSnapshot(ClusterClient client, String name, CompletableFuture<?> creation) {
        if (creation.isDone()) {
            return DONE;
        }
        String path = SnapshotTrees.formatSnapshotPath("/", name);
        return client.call(new ClientRequest.GetFileInfo(path, false, false)).thenCompose(status -> {
            check(status.isEmpty() || checker.wasCreated(name), "I1: %s was read before its record committed", path);
            return pollSnapshot(client, name, creation);
        });
    }

    static CompletableFuture<?> deleteSnapshot(ClusterClient client, Copy copy) {
        return client.call(new ClientRequest.DeleteSnapshot("/", copy.name()));
    }

    /** Reads every shared file in the snapshot. The future fails with a refusal if no listed node serves some block. */
    CompletableFuture<Done> readSnapshot(ClusterClient client, Copy copy) {
        CompletableFuture<Done> reads = DONE;
        for (String path : Workload.PATHS) {
            reads = reads.thenCompose(_ -> readFile(client, copy, path));
        }
        return reads;
    }

    private CompletableFuture<Done> readFile(ClusterClient client, Copy copy, String path) {

        return client.call(new ClientRequest.GetFileInfo(copy.getPath(path), true, true))
                .thenCompose(result -> {
                    FileStatus status = result.orElse(null);
                    if (status == null) {
                        check(
                                !copy.nodes().containsKey(path)
                                        || !checker.getCopies().contains(copy),
                                "I1: %s is missing",
                                copy.getPath(path));
                        return DONE;
                    }
                    LocatedBlocks located = requireNonNull(status.locations());
                    List<Block> blocks = located.blocks().stream()
                            .map(block -> new Block(
                                    block.block().blockId(), block.block().length()))
                            .toList();
                    Copy source = checker.getCopiesSince(copy).stream()
                            .filter(candidate -> {
                                SnapshotChecker.Node expected =
                                        candidate.nodes().get(path);
                                return expected != null
                                        && status.fileId() == expected.fileId()
                                        && status.length() == expected.length()
                                        && located.fileLength() == expected.length()
                                        && !located.underConstruction()
                                        && blocks.equals(expected.blocks());
                            })
                            .findFirst()
                            .orElseThrow(() -> new AssertionError(copy.getPath(path) + " is " + status + ", but was "
                                    + copy.nodes().get(path)));
                    CompletableFuture<Done> reads = DONE;
                    for (LocatedBlock block : located.blocks()) {
                        reads = reads.thenCompose(_ -> readBlock(client, source, block.block(), block.nodes()));
                    }
                    return reads;
                });
    }

    private static CompletableFuture<Done> readBlock(
            ClusterClient client, Copy copy, BlockVersion block, List<NodeLocation> nodes) {
        if (nodes.isEmpty()) {
            return Futures.refuse("no node can serve " + block);
        }
        CompletableFuture<Done> read = client.callStorageNode(
                        client.getMachine(nodes.getFirst()), process -> FileReader.readReplica(process, block))
                .thenApply(data -> {
                    check(
                            Arrays.equals(data, copy.contentsByBlockId().get(block.blockId())),
                            "I6: %s returned wrong bytes for %s of snapshot %s",
                            nodes.getFirst().name(),
                            block,
                            copy.name());
                    return Done.INSTANCE;
                });
        return Futures.catchRefusal(read, _ -> readBlock(client, copy, block, nodes.subList(1, nodes.size())));
    }
}
