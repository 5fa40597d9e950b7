package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.namespace.snapshot.DirectorySnapshots.MAX_ROOT_COUNT;
import static org.keelfs.metadata.namespace.snapshot.DirectorySnapshots.MAX_SNAPSHOTS_PER_ROOT;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ChangeRange;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.CheckUpload;
import org.keelfs.metadata.api.ClientRequest.CommitObject;
import org.keelfs.metadata.api.ClientRequest.CompareSnapshots;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.ListSnapshots;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.ReadChanges;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.ScheduleSnapshots;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.StartUpload;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.StartUploadRequest;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.Rule;
import org.keelfs.metadata.table.NativeTableMemory;
import org.keelfs.metadata.table.RowBudget;

/** Takes the documented limits to their maximum, and fails each call, record, undo or background task that accesses too many rows. */
class TaskBudgetTest extends NamespaceFixture {
    /** One record may take a step of a few hundred accesses for each of the blocks or sources of a file. */
    private static final long MAX_TASK_ACCESS_COUNT = 8_000_000;

    private static final int MAX_BLOCK_COUNT = 10_000;

    private final NativeTableMemory memory = new NativeTableMemory();
    private RowBudget taskBudget;
    private long finishedAccessCount;

    TaskBudgetTest() {
        maxBlockCount = MAX_BLOCK_COUNT;
        image = StateImage.replay(List.of(), memory);
    }

    @BeforeEach
    void allowSnapshots() {
        makeDirectory("/r", 0777);
        call(new AllowSnapshots("/r"));
    }

    @AfterEach
    void releaseMemory() {
        memory.close();
    }

    /** An access takes a nanosecond, so that a task that runs slices for a millisecond ends as on a real machine. */
    @Override
    Clock getServiceClock() {
        Clock clock = super.getServiceClock();
        return new Clock() {
            @Override
            public long nowNanos() {
                return clock.nowNanos() + finishedAccessCount + (taskBudget == null ? 0 : taskBudget.getAccessCount());
            }

            @Override
            public long wallTimeMillis() {
                return clock.wallTimeMillis();
            }
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsTheMostSnapshotsOfAChangingRoot(boolean afterRestart) {
        takeSnapshots(MAX_SNAPSHOTS_PER_ROOT, index -> call(new SetTimes("/r", -1, index + 1)));
        if (afterRestart) {
            failOver(image.copyThroughCheckpoint(memory));
        }

        assertThat(callWithinBudget(new ListSnapshots("/r")))
                .hasSize(MAX_SNAPSHOTS_PER_ROOT)
                .allMatch(snapshot -> snapshot.status().accessTime() == snapshot.snapshotId() - 1);
    }

    @Test
    void comparesOldSnapshotsOfManyBusyFiles() {
        List<String> paths = createPaths("/r/f", 250);
        paths.forEach(path -> writeFile(path, 1));
        takeSnapshots(MAX_SNAPSHOTS_PER_ROOT, index -> {
            paths.stream().limit(index < 2 ? paths.size() : 150).forEach(path -> call(new SetTimes(path, -1, index)));
            discardRecords();
        });

        assertThat(callWithinBudget(new CompareSnapshots("/r", "s0", "s1", false, ""))
                        .differences())
                .isEmpty();
        callWithinBudget(new GetListing("/r/.snapshot/s0", ByteString.EMPTY, true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concatenatesTheMostFilesInAnOftenRenamedDirectory(boolean deletesSnapshots) {
        List<String> paths = createPaths("/r/d0/f", MAX_BLOCK_COUNT);
        paths.forEach(path -> writeFile(path, 1));
        takeSnapshots(MAX_SNAPSHOTS_PER_ROOT, index -> rename("/r/d" + index % 2, "/r/d" + (index + 1) % 2));
        if (deletesSnapshots) {
            IntStream.range(1, MAX_SNAPSHOTS_PER_ROOT).forEach(index -> call(new DeleteSnapshot("/r", "s" + index)));
        }

        callWithinBudget(new Concat(paths.getFirst(), paths.subList(1, paths.size())));

        assertThat(image.namespace().getJoinedFileCount()).isEqualTo(MAX_BLOCK_COUNT - 1);
        assertThat(getBlocks("/r/.snapshot/s0/d0/f1")).hasSize(1);
        reclaimWithinBudget();
    }

    @Test
    void reclaimsTheOldestSnapshotOfOftenRenamedFiles() {
        List<String> paths = createPaths("/r/f", 250);
        paths.forEach(path -> writeFile(path + "-0", 0));
        takeSnapshots(4000, index -> {
            paths.forEach(path -> rename(path + "-" + index % 2, path + "-" + (index + 1) % 2));
            discardRecords();
        });

        callWithinBudget(new CompareSnapshots("/r", "s0", "s1", false, ""));
        callWithinBudget(new DeleteSnapshot("/r", "s0"));
        reclaimWithinBudget();

        assertThat(exists("/r/.snapshot/s1/f7-1")).isTrue();
    }

    @Test
    void comparesFilesThatMovedOutOfTheDeepestDirectory() {
        String directory = "/r" + "/d".repeat(Limits.MAX_PATH_DEPTH - 3);
        List<String> names = createPaths("/f", 20);
        names.forEach(name -> writeFile(directory + name, 0));
        call(new CreateSnapshot("/r", "before"));
        for (String path = directory; !path.equals("/r"); path = path.substring(0, path.length() - 2)) {
            rename(path, path.substring(0, path.length() - 1) + "e");
        }
        names.forEach(name -> rename(directory.replace('d', 'e') + name, "/r" + name));

        callWithinBudget(new CompareSnapshots("/r", "before", "", false, ""));
        callWithinBudget(new Delete("/r/e", true));
        reclaimWithinBudget();
        callWithinBudget(new DeleteSnapshot("/r", "before"));
        reclaimWithinBudget();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesTheLargestFilesThatHaveGrownSinceASnapshot(boolean hasLaterSnapshot) {
        List<String> paths = createPaths("/r/d/f", 60);
        paths.forEach(path -> call(createRequest(path, false)));
        call(new CreateSnapshot("/r", "empty"));
        for (String path : paths) {
            BlockVersion last = null;
            for (int index = 0; index < MAX_BLOCK_COUNT; index++) {
                last = withLength(addBlock(path, last), BLOCK_SIZE);
            }
            call(new Complete(path, 0, WRITER, last));
            discardRecords();
        }
        if (hasLaterSnapshot) {
            call(new CreateSnapshot("/r", "grown"));
        }

        callWithinBudget(new Delete("/r/d", true));
        reclaimWithinBudget();
        if (hasLaterSnapshot) {
            callWithinBudget(new DeleteSnapshot("/r", "grown"));
            reclaimWithinBudget();
        }

        assertThat(image.blocks().getBlockCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesAndFreesTheLargestAttributes(boolean hasSnapshot) {
        List<String> paths = createPaths("/r/d/f", 240);
        for (String path : paths) {
            writeFile(path, 0);
            IntStream.range(0, Limits.MAX_XATTR_COUNT).forEach(index -> setAttribute(path, index));
            discardRecords();
        }
        if (hasSnapshot) {
            call(new CreateSnapshot("/r", "s"));
            paths.forEach(path -> setAttribute(path, 0));
            callWithinBudget(new CompareSnapshots("/r", "s", "", false, ""));
            callWithinBudget(new DeleteSnapshot("/r", "s"));
        } else {
            callWithinBudget(new Delete("/r/d", true));
        }

        reclaimWithinBudget();
    }

    @Test
    void undoesASnapshotOfEachOfManyRoots() {
        List<String> roots = createRoots(500);
        IntStream.range(0, 20).forEach(index -> roots.forEach(root -> call(new CreateSnapshot(root, "s" + index))));
        int committedCount = records.size();
        recordsUndo = true;
        for (String root : roots) {
            call(new CreateSnapshot(root, "uncommitted"));
            call(new DeleteSnapshot(root, "s0"));
        }
        reclaimWithinBudget();

        assertThat(runWithinBudget(() -> image.blocks().getUndoLog().tryUndoRecords(committedCount, records.size())))
                .isTrue();

        assertThat(call(new ListSnapshots(roots.getLast()))).hasSize(20);
        assertThat(image.namespace().getSnapshots().getCatalog().getSnapshotCount())
                .isEqualTo(500 * 20);
    }

    @Test
    void appendsNoBackgroundRecordWithoutAJournalMajority() {
        call(new CreateSnapshot("/r", "s"));
        call(new DeleteSnapshot("/r", "s"));
        call(new ScheduleSnapshots(
                "/r",
                List.of(Rule.newBuilder()
                        .setIntervalSeconds(3600)
                        .setKeptCount(2)
                        .build())));
        int recordCount = records.size();

        service.setQuorumReached(false);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(records).hasSize(recordCount);

        service.setQuorumReached(true);
        reclaimWithinBudget();
        assertThat(call(new ListSnapshots("/r"))).hasSize(1);
    }

    @Test
    void deletesTheMostRootsBeforeTheirSnapshotsAreReclaimed() {
        List<String> roots = createRoots(MAX_ROOT_COUNT - 1);
        roots.forEach(root -> call(new CreateSnapshot(root, "s")));
        roots.forEach(root -> call(new DeleteSnapshot(root, "s")));

        callWithinBudget(new Delete("/roots", true));
        reclaimWithinBudget();

        assertThat(image.namespace().getSnapshots().getCatalog().getRootCount()).isOne();
    }

    @Test
    void resumesManyRecoveriesInTheDeepestDirectory() {
        List<String> paths = createPaths("/shallow/f", 5000);
        for (String path : paths) {
            startFile(path);
            call(new RecoverLease(path, "other"));
        }
        String directory = "/d".repeat(Limits.MAX_PATH_DEPTH - 2);
        makeDirectory(directory, 0755);
        rename("/shallow", directory + "/d");

        failOver(image);

        runTasksUntil(() -> cluster.recoveries.size() >= 500);
    }

    @Test
    void readsAFeedWhoseEventsConcernTheMostWatches() {
        makeDirectory("/w", 0777);
        for (int index = 1; index < ChangeFeed.MAX_WATCH_COUNT; index++) {
            user = "user" + index / 64;
            makeDirectory("/w/" + index, 0777);
            call(new ReadChanges(
                    ReadChangesRequest.newBuilder().setPath("/w/" + index).build()));
        }
        user = SUPERUSER;
        ReadChangesRequest.Builder request = ReadChangesRequest.newBuilder().setPath("/r");
        request.setAfterTxid(call(new ReadChanges(request.build())).lastTxid());
        for (int index = 0; index < 2500; index++) {
            rename("/w", "/v");
            rename("/v", "/w");
        }
        makeDirectory("/r/d", 0755);

        ChangeRange range;
        do {
            range = callWithinBudget(new ReadChanges(request.build()));
            assertThat(range.afterTxid()).isEqualTo(request.getAfterTxid()).isLessThan(range.lastTxid());
            request.setAfterTxid(range.lastTxid());
        } while (range.storedEvents().isEmpty());

        assertThat(range.storedEvents()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/r/f", "/r/.snapshot/s/f"})
    void opensTheLargestFileAtTheHighestReplication(String path) {
        writeFile("/r/f", MAX_BLOCK_COUNT * BLOCK_SIZE);
        call(new CreateSnapshot("/r", "s"));
        cluster.defaultNodes = IntStream.range(0, 512).toArray();
        IntStream.range(0, 500).forEach(cluster.silentNodes::add);

        // The second open fills the cache of block lists.
        for (int openCount = 0; openCount < 2; openCount++) {
            assertThat(callWithinBudget(new GetBlockLocations(path, 0, Long.MAX_VALUE))
                            .blocks())
                    .hasSize(MAX_BLOCK_COUNT)
                    .allMatch(block -> block.nodes().size() == 10
                            && Integer.parseInt(block.nodes().getFirst().name()) >= 500);
        }
    }

    @Test
    void changesTheLargestFileBetweenSnapshots() {
        writeFile("/r/f", MAX_BLOCK_COUNT * BLOCK_SIZE);
        takeSnapshots(
                20, index -> callWithinBudget(new SetReplication("/r/f", index % 2 == 0 ? Limits.MAX_REPLICATION : 1)));

        callWithinBudget(new Truncate("/r/f", BLOCK_SIZE, WRITER));
        callWithinBudget(new GetListing("/r/.snapshot/s7", ByteString.EMPTY, true));
        callWithinBudget(new Delete("/r/f", false));
        IntStream.range(0, 20).forEach(index -> callWithinBudget(new DeleteSnapshot("/r", "s" + index)));
        reclaimWithinBudget();

        assertThat(image.blocks().getBlockCount()).isZero();
    }

    @Test
    void changesTheDeepestPathWithAQuotaAndAFullAclAtEachLevel() {
        List<AclEntry> entries = IntStream.range(0, 2 * 28)
                .mapToObj(index -> new AclEntry(index % 2 == 0, AclEntry.Type.USER, "user" + index / 2, 7))
                .toList();
        call(new ChangeAcl("/r", ChangeAcl.Operation.MODIFY_ENTRIES, entries));
        call(new CreateSnapshot("/r", "empty"));
        user = "user27";
        String directory = "/r" + "/d".repeat(Limits.MAX_PATH_DEPTH - 2);
        callWithinBudget(new Mkdirs(directory, 0777, true));
        user = SUPERUSER;
        for (String path = directory; !path.isEmpty(); path = path.substring(0, path.length() - 2)) {
            call(new SetQuota(path, 1 << 20, 1L << 40));
        }
        call(new CreateSnapshot("/r", "deep"));

        user = "user27";
        callWithinBudget(createRequest(directory + "/f", false));
        callWithinBudget(new AddBlock(directory + "/f", 0, WRITER, null, List.of()));
        callWithinBudget(new Rename2(directory + "/f", directory + "/g", false, false));
        callWithinBudget(new GetContentSummary("/r"));
        callWithinBudget(new Rename2("/r/d", "/r/e", false, false));
        callWithinBudget(new Delete("/r/e", true));
        reclaimWithinBudget();
    }

    @Test
    void deletesTheMostDirectoriesWithAQuotaAndAnOwnerOfTheirOwn() {
        for (String path : createPaths("/r/d/", Limits.MAX_OWNERSHIP_COUNT)) {
            makeDirectory(path, 0755);
            call(new SetQuota(path, 10, 1L << 40));
            call(new SetOwner(path, "owner" + path.substring("/r/d/".length()), null));
            discardRecords();
        }

        callWithinBudget(new GetContentSummary("/r"));
        callWithinBudget(new Delete("/r/d", true));
        reclaimWithinBudget();

        runTasksUntil(() -> !image.namespace().getOwnerships().isHalfFull());
    }

    @Test
    void commitsAnObjectOfTheMostPartsInASnapshot() {
        addBucket("/r");
        ObjectName name =
                ObjectName.newBuilder().setDirectory("/r").setKey("key").build();
        CommitObjectRequest.Builder commit = CommitObjectRequest.newBuilder().setName(name);
        call(new StartUpload(StartUploadRequest.newBuilder().setName(name).build()));
        String stagingDirectory = call(new CheckUpload(commit.build())).getStagingDirectory();
        for (String path : createPaths(stagingDirectory + "/", MAX_BLOCK_COUNT)) {
            writeFile(path, 1);
            commit.addSourceFileIds(getStatus(path).fileId());
        }
        call(new CreateSnapshot("/r", "s"));

        callWithinBudget(new CommitObject(commit.build()));

        assertThat(getBlocks("/r/key")).hasSize(MAX_BLOCK_COUNT);
        assertThat(image.namespace().getJoinedFileCount()).isEqualTo(MAX_BLOCK_COUNT);
    }

    private static List<String> createPaths(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private List<String> createRoots(int count) {
        List<String> roots = createPaths("/roots/", count);
        for (String root : roots) {
            makeDirectory(root, 0755);
            call(new AllowSnapshots(root));
        }
        return roots;
    }

    /** Takes the snapshots s0, s1 and so on, and runs {@code change} after each. */
    private void takeSnapshots(int count, IntConsumer change) {
        for (int index = 0; index < count; index++) {
            call(new CreateSnapshot("/r", "s" + index));
            change.accept(index);
        }
    }

    private void rename(String source, String target) {
        call(new Rename2(source, target, false, false));
    }

    private void setAttribute(String path, int index) {
        ByteString value = ByteString.copyFrom(new byte[Limits.MAX_XATTR_BYTES - 8]);
        call(new SetXAttr(
                path, new ExtendedAttribute(ExtendedAttribute.Namespace.USER, "a" + index, value), true, true));
    }

    @SuppressWarnings("unchecked") // A call that does not fail has the result type of its request.
    private <R> R callWithinBudget(ClientRequest<R> request) {
        CompletableFuture<Object> answer = runWithinBudget(() -> submit(request));
        runTasksUntil(answer::isDone);
        assertThat(answer.join()).isNotInstanceOf(ClientException.class);
        return (R) answer.join();
    }

    private void reclaimWithinBudget() {
        runTasksUntil(() -> !image.namespace().needsReclaim());
    }

    private void runTasksUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(runWithinBudget(simulation::step)).isTrue();
        }
    }

    private <R> R runWithinBudget(Supplier<R> task) {
        try (RowBudget budget = RowBudget.open(MAX_TASK_ACCESS_COUNT)) {
            taskBudget = budget;
            R result = task.get();
            taskBudget = null;
            finishedAccessCount += budget.getAccessCount();
            assertThat(budget.getAccessCount()).as("row accesses of one task").isLessThan(MAX_TASK_ACCESS_COUNT);
            return result;
        }
    }
}
