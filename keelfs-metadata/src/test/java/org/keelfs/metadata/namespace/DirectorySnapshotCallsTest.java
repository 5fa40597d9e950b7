package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.ACCESS_DENIED;
import static org.keelfs.metadata.api.ErrorKind.SNAPSHOT;
import static org.keelfs.metadata.api.ErrorKind.SNAPSHOT_READ_ONLY;
import static org.keelfs.metadata.api.ErrorKind.SPACE_QUOTA_EXCEEDED;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.CompareSnapshots;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.SnapshotDifferences;
import org.keelfs.metadata.api.SnapshotDifferences.Difference;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.RenameEdit;
import org.keelfs.metadata.namespace.read.QueryResult;
import org.keelfs.metadata.recovery.RecoveryOutcome;

/** The rules of snapshots that {@link DirectorySnapshotModelTest} does not reach: access, limits, sizes and lost bytes. */
class DirectorySnapshotCallsTest extends NamespaceFixture {
    @BeforeEach
    void allowSnapshots() {
        makeDirectory("/r", 0777);
        call(new SetOwner("/r", "alice", null));
        call(new AllowSnapshots("/r"));
    }

    @Test
    void onlyTheOwnerOrASuperuserRemovesASnapshot() {
        call(new SetPermission("/", 0777));
        user = "alice";
        call(new CreateSnapshot("/r", "s"));
        assertRefused(ACCESS_DENIED, new ClientRequest.DisallowSnapshots("/r"));
        makeDirectory("/empty", 0777);

        user = "bob";
        assertRefused(ACCESS_DENIED, new DeleteSnapshot("/r", "s"));
        assertRefused(ACCESS_DENIED, new ClientRequest.RenameSnapshot("/r", "s", "t"));
        assertRefused(SNAPSHOT_READ_ONLY, new Delete("/r/.snapshot/s", true));
        assertRefused(SNAPSHOT, new Delete("/r", true));
        assertRefused(SNAPSHOT, new Rename2("/r", "/moved", false, false));
        assertRefused(SNAPSHOT, new Rename2("/empty", "/r", true, false));
        assertThat(exists("/r/.snapshot/s")).isTrue();
    }

    @Test
    void trashKeepsACheckpointThatHasSnapshots() {
        makeDirectory("/user/root/.Trash/Current/d", 0700);
        makeDirectory("/user/other/.Trash/Current/d", 0700);
        call(new AllowSnapshots("/user/root/.Trash/Current/d"));
        // An earlier release took such snapshots.
        service.appendServerEdit(NamespaceEdit.newBuilder()
                .setSnapshot(DirectorySnapshotEdit.newBuilder()
                        .setKind(DirectorySnapshotEdit.Kind.CREATE)
                        .setRoot((int) getStatus("/user/root/.Trash/Current/d").fileId())
                        .setName("s")));

        simulation.runFor(Duration.ofMinutes(20));

        assertThat(listDirectory("/user/other/.Trash")).isEmpty();
        String checkpoint = listDirectory("/user/root/.Trash").getFirst().name().toStringUtf8();
        assertThat(exists("/user/root/.Trash/" + checkpoint + "/d/.snapshot/s")).isTrue();
    }

    @Test
    void readerNeedsTheSnapshotsPermissionsAndSearchAccessToTheLiveRoot() {
        writeFile("/r/public", 1);
        writeFile("/r/d/private/f", 1);
        call(new SetPermission("/r/d/private", 0700));
        call(new CreateSnapshot("/r", "s"));
        call(new SetPermission("/r/public", 0600));
        call(new SetPermission("/r/d/private", 0755));
        writeFile("/r/d/private/g", 1);

        user = "bob";
        assertThat(getBlocks("/r/.snapshot/s/public")).hasSize(1);
        assertRefused(ACCESS_DENIED, new GetBlockLocations("/r/.snapshot/s/d/private/f", 0, 1));
        assertRefused(ACCESS_DENIED, new GetListing("/r/.snapshot/s/d/private", ByteString.EMPTY, false));
        assertRefused(ACCESS_DENIED, new GetContentSummary("/r/.snapshot/s"));
        assertRefused(ACCESS_DENIED, new CompareSnapshots("/r", "s", "", false, ""));
        user = "alice";
        call(new SetPermission("/r", 0700));
        user = "bob";
        assertRefused(ACCESS_DENIED, new GetBlockLocations("/r/.snapshot/s/public", 0, 1));
    }

    @Test
    void comparisonNeedsSearchAccessToTheLiveRoot() {
        writeFile("/r/f", 1);
        call(new CreateSnapshot("/r", "s1"));
        call(new Delete("/r/f", false));
        call(new CreateSnapshot("/r", "s2"));
        CompareSnapshots comparison = new CompareSnapshots("/r", "s1", "s2", false, "");
        user = "bob";
        assertThat(call(comparison).differences()).hasSize(2);

        user = "alice";
        call(new SetPermission("/r", 0744));
        user = "bob";
        assertRefused(ACCESS_DENIED, comparison);
    }

    @Test
    void comparisonNeedsSearchAccessToTheAncestorsInBothSnapshots() {
        writeFile("/r/private/run/public", 1);
        call(new CreateSnapshot("/r", "before"));
        call(new SetPermission("/r/private", 0700));
        writeFile("/r/private/run/secret", 1);
        call(new CreateSnapshot("/r", "hidden"));
        call(new Delete("/r/private/run/secret", false));
        call(new SetPermission("/r/private", 0711));

        user = "bob";
        assertThat(call(new CompareSnapshots("/r/private/run", "before", "", false, ""))
                        .differences())
                .isEmpty();
        assertRefused(ACCESS_DENIED, new CompareSnapshots("/r/private/run", "hidden", "", false, ""));
        assertRefused(ACCESS_DENIED, new CompareSnapshots("/r/private/run", "before", "hidden", false, ""));
    }

    @Test
    void retainedBytesCountTowardsTheQuotasOfTheRootAndItsAncestors() {
        writeFile("/r/deleted", 1000);
        writeFile("/r/cut", 2000);
        call(new CreateSnapshot("/r", "s1"));
        call(new CreateSnapshot("/r", "s2"));
        call(new Delete("/r/deleted", false));
        call(new Truncate("/r/cut", 1500, WRITER));
        call(new ClientRequest.SetQuota("/", -1, 3 * (1500 + BLOCK_SIZE)));
        call(createRequest("/new", false));

        for (String name : List.of("s2", "s1")) {
            assertThat(call(new GetContentSummary("/r")))
                    .returns(1500L, summary -> summary.length())
                    .returns(3 * 1500L, summary -> summary.retainedBytes())
                    .returns(3 * 3000L, summary -> summary.spaceConsumed());
            assertRefused(SPACE_QUOTA_EXCEEDED, new ClientRequest.AddBlock("/new", 0, WRITER, null, List.of()));
            call(new DeleteSnapshot("/r", name));
            awaitReclamation();
        }
        addBlock("/new", null);
    }

    @Test
    void keepsEachLengthOfABlockThatWasCutTwice() {
        BlockVersion block = writeFile("/r/f", 1000);
        call(new CreateSnapshot("/r", "s1"));
        call(new Truncate("/r/f", 700, WRITER));
        call(new Append("/r/f", WRITER, false));
        BlockVersion appended = withLength(addBlock("/r/f", withLength(block, 700)), 50);
        call(new ClientRequest.Complete("/r/f", 0, WRITER, appended));
        call(new CreateSnapshot("/r", "s2"));
        call(new Truncate("/r/f", 300, WRITER));
        call(new CreateSnapshot("/r", "s3"));
        assertThat(getBlocks("/r/.snapshot/s2/f")).containsExactly(withLength(block, 700), appended);

        call(new DeleteSnapshot("/r", "s2"));
        awaitReclamation();

        assertThat(image.blocks().exists(appended.blockId())).isFalse();
        assertThat(getBlocks("/r/.snapshot/s1/f")).containsExactly(block);
        assertThat(getBlocks("/r/.snapshot/s3/f")).isEqualTo(getBlocks("/r/f")).containsExactly(withLength(block, 300));
    }

    @Test
    void appendKeepsTheReplicasThatASnapshotNeeds() {
        BlockVersion block = writeFile("/r/f", 700);
        call(new CreateSnapshot("/r", "s"));
        call(new ClientRequest.SetReplication("/r/f", 1));

        assertThat(call(new Append("/r/f", WRITER, false)).lastBlock()).isNull();
        assertThat(image.blocks().getReplication(block.blockId())).isEqualTo(3);
    }

    @Test
    void countsTheReplicasThatOnlySnapshotsNeedOnce() {
        writeFile("/r/f", 700);
        for (String name : List.of("first", "second")) {
            call(new ClientRequest.SetReplication("/r/f", 3));
            call(new CreateSnapshot("/r", name + "-high"));
            call(new ClientRequest.SetReplication("/r/f", 1));
            call(new CreateSnapshot("/r", name + "-low"));
            assertThat(getSpaceConsumed()).isEqualTo(3 * 700);
        }
        call(new Delete("/r/f", false));
        call(new DeleteSnapshot("/r", "second-high"));
        assertThat(getSpaceConsumed()).isEqualTo(3 * 700);

        call(new DeleteSnapshot("/r", "first-high"));

        assertThat(getSpaceConsumed()).isEqualTo(700);
    }

    @Test
    void truncatedBlockKeepsOnlyTheReplicasOfItsSnapshots() {
        BlockVersion block = writeFile("/r/f", 700);
        for (int replication = 1; replication <= 2; replication++) {
            call(new ClientRequest.SetReplication("/r/f", replication));
            call(new CreateSnapshot("/r", "s" + replication));
        }
        call(new ClientRequest.SetReplication("/r/f", 5));

        call(new ClientRequest.Truncate("/r/f", 0, WRITER));
        assertThat(image.blocks().getReplication(block.blockId())).isEqualTo(2);
        assertThat(getSpaceConsumed()).isEqualTo(2 * 700);

        call(new DeleteSnapshot("/r", "s2"));
        assertThat(getSpaceConsumed()).isEqualTo(700);
        assertThat(image.blocks().getReplication(block.blockId())).isOne();
    }

    @Test
    void appendNeverReplacesBytesThatASnapshotHasLost() {
        BlockVersion block = startFile("/r/f");
        call(new ClientRequest.Fsync("/r/f", 0, WRITER, 700));
        call(new CreateSnapshot("/r", "s"));
        call(new ClientRequest.RecoverLease("/r/f", "other"));
        cluster.finishRecovery(400);

        assertThat(call(new Append("/r/f", WRITER, false)).lastBlock()).isNull();
        assertThat(image.blocks().isSealed(block.blockId())).isTrue();
        assertThat(getStatus("/r/.snapshot/s/f").length()).isEqualTo(700);
    }

    @Test
    void droppedOpenBlockIsListedWithoutLocations() {
        BlockVersion block = startFile("/r/f");
        call(new ClientRequest.Fsync("/r/f", 0, WRITER, 700));
        call(new CreateSnapshot("/r", "s"));
        assertRefused(ErrorKind.IO, new ClientRequest.AbandonBlock("/r/f", 0, WRITER, block));
        call(new ClientRequest.RecoverLease("/r/f", "other"));
        cluster.recoveries.remove().callback().accept(new RecoveryOutcome.Empty(true));
        writeFile("/other", 700);

        LocatedBlocks located = call(new GetFileInfo("/r/.snapshot/s/f", true, false))
                .orElseThrow()
                .locations();

        assertThat(located.blocks())
                .singleElement()
                .satisfies(listed -> assertThat(listed.nodes()).isEmpty());
        assertThat(located.fileLength()).isEqualTo(700);
        call(new DeleteSnapshot("/r", "s"));
        awaitReclamation();
        assertThat(image.blocks().getBlockCount()).isOne();
    }

    @Test
    void keepsAParentAndChildThatChangedPlaces() {
        writeFile("/r/a/b/f", 1);
        call(new CreateSnapshot("/r", "s1"));
        call(new Rename2("/r/a/b", "/b", false, false));
        call(new Rename2("/r/a", "/b/a", false, false));
        call(new Rename2("/b", "/r/b", false, false));
        call(new CreateSnapshot("/r", "s2"));
        call(new Delete("/r/b", true));

        assertThat(List.of("s1/a/b/f", "s2/b/f", "s2/b/a")).allMatch(path -> exists("/r/.snapshot/" + path));
        assertThat(List.of("s1/b", "s1/a/b/a", "s2/a", "s2/b/a/b")).noneMatch(path -> exists("/r/.snapshot/" + path));
    }

    @Test
    void existingEntryNamedSnapshotStaysReachable() {
        writeFile("/old/d/f", 1);
        service.appendServerEdit(NamespaceEdit.newBuilder()
                .setRename(RenameEdit.newBuilder()
                        .setInode((int) getStatus("/old/d").fileId())
                        .setNewParent((int) getStatus("/old").fileId())
                        .setNewName(ByteString.copyFromUtf8(".snapshot"))));
        failOver();

        assertThat(getBlocks("/old/.snapshot/f")).hasSize(1);
        assertRefused(SNAPSHOT, new AllowSnapshots("/old"));
        call(new Rename2("/old", "/r/old", false, false));
        call(new CreateSnapshot("/r", "s"));
        call(new Rename2("/r/old/.snapshot", "/r/old/renamed", false, false));
        assertThat(getBlocks("/r/.snapshot/s/old/.snapshot/f")).isEqualTo(getBlocks("/r/old/renamed/f"));
    }

    @Test
    void concurrentReadOfASnapshotWaitsForEveryAppliedEdit() {
        writeFile("/r/f", 1);
        call(new CreateSnapshot("/r", "s"));
        writeFile("/other", 1);

        QueryResult<?> result = service.tryQuery(createContext(), new GetFileInfo("/r/.snapshot/s/f", false, false));

        assertThat(result.transactionId()).isEqualTo(records.size());
    }

    @Test
    void listsInSlicesBehindManyNewerEntries() {
        makeDirectory("/r/z", 0755);
        call(new CreateSnapshot("/r", "s"));
        makeDirectories("/r/n", 5000);

        CompletableFuture<Object> listing = submit(new GetListing("/r/.snapshot/s", ByteString.EMPTY, false));

        assertThat(listing).isNotDone();
        assertThat(listDirectory("/r/.snapshot/s"))
                .extracting(entry -> entry.name().toStringUtf8())
                .containsExactly("z");
    }

    @Test
    void pagedComparisonContinuesAfterAFailoverDuringReclamation() {
        String directory = "/r/" + "d".repeat(250) + "/" + "e".repeat(250);
        makeDirectories(directory + "/old/", 2000);
        makeDirectories(directory + "/emptied/", 2000);
        call(new CreateSnapshot("/r", "s0"));
        call(new CreateSnapshot("/r", "s1"));
        call(new Delete(directory + "/old", true));
        IntStream.range(0, 2000)
                .forEach(index ->
                        call(new Rename2(directory + "/emptied/" + index, directory + "/" + index, false, false)));
        makeDirectories(directory + "/new", 2000);
        call(new CreateSnapshot("/r", "s2"));
        List<Difference> expected =
                call(new CompareSnapshots("/r", "s0", "s2", false, "")).differences();
        call(new DeleteSnapshot("/r", "s1"));

        List<Difference> paged = new ArrayList<>();
        int pageCount = 0;
        for (String cursor = ""; pageCount == 0 || !cursor.isEmpty(); pageCount++) {
            SnapshotDifferences page = call(new CompareSnapshots("/r", "s0", "s2", true, cursor));
            paged.addAll(page.differences());
            cursor = page.cursor();
            simulation.runFor(Duration.ofMillis(10));
            assertThat(image.namespace().needsReclaim()).isTrue();
            failOver(image.copyThroughCheckpoint());
        }

        assertThat(pageCount).isGreaterThan(1);
        assertThat(paged).hasSize(2 + 1 + 2000 + 2000).isEqualTo(expected);
        assertRefused(SNAPSHOT, new CompareSnapshots("/r", "s0", "s2", true, "0a"));
        awaitReclamation();
        assertThat(listDirectory("/r/.snapshot/s0" + directory.substring(2) + "/old"))
                .hasSize(2000);
    }

    @Test
    void fullTablesRefuseOnlyChangesBelowRootsUntilASnapshotIsDeleted() {
        failOver(StateImage.replay(records, 64 << 10));
        makeDirectories("/r/", 100);
        Object result = null;
        int snapshotCount = 0;
        for (int index = 0; !(result instanceof ClientException); index++) {
            if (index % 100 == 0) {
                call(new CreateSnapshot("/r", "s" + snapshotCount++));
            }
            result = submit(new SetPermission("/r/" + index % 100, index / 100)).join();
        }

        assertThat((ClientException) result).hasMessageContaining("full");
        assertRefused(SNAPSHOT, new Mkdirs("/r/new", 0755, false));
        makeDirectory("/elsewhere/d", 0755);
        call(new DeleteSnapshot("/r", "s0"));
        awaitReclamation();
        makeDirectory("/r/new", 0755);
        assertThat(getStatus("/r/.snapshot/s2/7").permission()).isOne();
    }

    @Test
    void keepsTheOwnerOfASavedInodeWhenUnusedOwnersAreFreed() {
        makeDirectory("/r/d", 0755);
        call(new SetOwner("/r/d", "former", null));
        call(new CreateSnapshot("/r", "s"));
        IntStream.rangeClosed(0, Limits.MAX_OWNERSHIP_COUNT / 2)
                .forEach(index -> call(new SetOwner("/r/d", "user" + index, null)));

        simulation.runFor(Duration.ofMinutes(2));

        assertThat(records).anyMatch(record -> record.getNamespace().hasReleaseOwnerships());
        assertThat(getStatus("/r/.snapshot/s/d").owner()).isEqualTo("former");
    }

    private void makeDirectories(String pathPrefix, int count) {
        IntStream.range(0, count).forEach(index -> makeDirectory(pathPrefix + index, 0755));
    }

    private long getSpaceConsumed() {
        awaitReclamation();
        return call(new ClientRequest.GetContentSummary("/r")).spaceConsumed();
    }

    private void awaitReclamation() {
        simulation.runUntil(() -> !image.namespace().needsReclaim());
    }
}
