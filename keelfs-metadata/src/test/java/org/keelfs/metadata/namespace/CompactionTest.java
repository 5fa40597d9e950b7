package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.CommitCompaction;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.FindCompaction;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.ListObjects;
import org.keelfs.metadata.api.ClientRequest.OpenObject;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.OpenedObject;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.server.MetadataState;

class CompactionTest extends NamespaceFixture {
    private static final String PATH = "/data/key";
    private static final Duration DELAY = Duration.ofMinutes(5);

    private final CompactionSteps steps = new CompactionSteps(this, "/data");

    @BeforeEach
    void uploadObject() {
        cluster.writableNodeCount = 3;
        makeDirectory("/data", 0777);
        addBucket("/data");
        writeFile("/data/tail", 1);
        steps.uploadParts("key", Collections.nCopies(8, 200));
        assertThat(hasJob()).isFalse();
        simulation.runFor(DELAY);
    }

    @Test
    void postponementIsNoDifferenceBetweenSnapshots() {
        call(new ClientRequest.AllowSnapshots("/data"));
        call(new ClientRequest.CreateSnapshot("/data", "s"));
        call(new ClientRequest.SetTimes(PATH, 1, 1));

        getBlocks(PATH);

        assertThat(records.getLast().getNamespace().hasPostponeCompaction()).isTrue();
        assertThat(call(new ClientRequest.CompareSnapshots("/data", "s", "", false, ""))
                        .differences())
                .isEmpty();
    }

    @Test
    void replacesTheBlocksInOneRecordAndKeepsEverythingElse() {
        call(new SetPermission(PATH, 0600));
        List<Object> before = describeObject();
        CommitCompaction commit = steps.prepareCommit();
        failOver();
        int recordCount = records.size();

        call(commit);

        assertThat(records).hasSize(recordCount + 1);
        failOver();
        assertThat(describeObject()).isEqualTo(before);
        assertThat(getObjectBlocks()).extracting(BlockVersion::length).containsExactly(1024L, 576L);
        assertThat(call(new GetContentSummary("/")).spaceConsumed()).isEqualTo(3 * 1601);
        assertThat(hasJob()).isFalse();
        call(new Truncate(PATH, BLOCK_SIZE, WRITER));
        assertThat(openObject().status().getAttributes().getEtag()).endsWith("-1");
        assertThat(describeObject().getLast()).isNotEqualTo(before.getLast());
    }

    @Test
    void keepsTheOpaqueETagOfAFileThatHdfsHasExtended() {
        call(new Concat(PATH, List.of("/data/tail")));
        List<Object> before = describeObject();

        call(steps.prepareCommit());

        assertThat(describeObject()).isEqualTo(before);
        assertThat(getObjectBlocks()).hasSize(2);
    }

    @Test
    void undoesACompaction() {
        List<BlockVersion> oldBlocks = getObjectBlocks();
        CommitCompaction commit = steps.prepareCommit();
        recordsUndo = true;
        call(commit);

        assertThat(image.blocks().getUndoLog().tryUndoRecords(records.size() - 1, records.size()))
                .isTrue();

        assertThat(image.getContents())
                .isEqualTo(StateImage.replay(records.subList(0, records.size() - 1))
                        .getContents());
        assertThat(getObjectBlocks()).isEqualTo(oldBlocks);
    }

    static Stream<ClientRequest<?>> streamConflictingCalls() {
        return Stream.of(
                new Append(PATH, WRITER, false),
                new Truncate(PATH, 1599, WRITER),
                new Concat(PATH, List.of("/data/tail")),
                createRequest(PATH, /* overwrite= */ true),
                new Delete(PATH, false),
                new Delete("/data", true),
                new GetFileInfo(PATH, true, true));
    }

    @ParameterizedTest
    @MethodSource("streamConflictingCalls")
    void refusesTheCopyOfAFileThatWasChangedOrOpened(ClientRequest<?> conflictingCall) {
        CommitCompaction commit = steps.prepareCommit();

        call(conflictingCall);

        assertRefused(ErrorKind.PRECONDITION_FAILED, commit);
    }

    @Test
    void refusesACopyOfAnotherLengthOrReplication() {
        CommitCompaction commit = steps.prepareCommit();
        call(new SetReplication(PATH, 2));
        assertRefused(ErrorKind.INVALID_PART, commit);
        call(new SetReplication(PATH, 3));
        String copyPath =
                ObjectPaths.getStagingPath(user, "/") + "/" + commit.request().getFileId() + ".compaction";
        writeFile(copyPath, BLOCK_SIZE);
        assertRefused(
                ErrorKind.INVALID_PART,
                new CommitCompaction(commit.request().toBuilder()
                        .setCopyFileId(getStatus(copyPath).fileId())
                        .build()));
    }

    @Test
    void waitsForAsManyReplicasAsTheOldBlocksHave() {
        cluster.writableNodeCount = 2;
        assertThat(hasJob()).isFalse();
        cluster.writableNodeCount = 3;
        CommitCompaction commit = steps.prepareCommit();
        long blockId = getBlocks("/.reserved/.inodes/" + commit.request().getCopyFileId())
                .getLast()
                .blockId();

        cluster.nodesByBlock.put(blockId, new int[] {0, 1});
        assertRefused(ErrorKind.RETRIABLE, commit);
        cluster.nodesByBlock.clear();
        call(new Rename(PATH, "/moved"));
        call(commit);

        assertThat(getBlocks("/moved")).hasSize(2);
    }

    @Test
    void waitsForAReaderThatOpenedTheFileInSafeModeBeforeAFailover() {
        int recordCount = records.size();
        cluster.safeMode = true;
        assertThat(getBlocks(PATH)).hasSize(8);
        cluster.safeMode = false;
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(getBlocks(PATH)).hasSize(8);
        assertThat(records).hasSize(recordCount + 1);
        assertThat(MetadataState.isChange(records.getLast())).isFalse();

        failOver();
        simulation.runFor(Duration.ofDays(7));
        assertThat(hasJob()).isFalse();
        simulation.runFor(Duration.ofDays(1));
        call(steps.prepareCommit());

        recordCount = records.size();
        assertThat(getBlocks(PATH)).hasSize(2);
        assertThat(records).hasSize(recordCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForAReaderThroughAClockJump(boolean opensWhileClockIsBehind) {
        Duration offset = Duration.ofDays(30);
        if (opensWhileClockIsBehind) {
            simulation.getNode("metadata-0").jumpWallClock(offset.negated());
        }
        var _ = getBlocks(PATH);

        simulation.getNode("metadata-0").jumpWallClock(offset);

        assertThat(hasJob()).isFalse();
    }

    @Test
    void leavesAFileInASnapshotAloneAndSavesNothingForItsOpen() {
        CommitCompaction commit = steps.prepareCommit();
        List<BlockVersion> oldBlocks = getObjectBlocks();
        call(new ClientRequest.AllowSnapshots("/data"));
        call(new ClientRequest.CreateSnapshot("/data", "first"));

        assertThat(getBlocks("/data/.snapshot/first/key")).isEqualTo(oldBlocks);
        assertRefused(ErrorKind.PRECONDITION_FAILED, commit);
        simulation.runFor(Duration.ofMinutes(2));
        assertThat(hasJob()).isFalse();
        assertThat(getBlocks(PATH)).isEqualTo(oldBlocks);
        assertThat(image.namespace().getInodes().hasHistory((int)
                        getStatus(PATH).fileId()))
                .isFalse();
    }

    @Test
    void keepsTheBlocksThatASnapshotSharesThroughAnotherFile() {
        makeDirectory("/saved", 0755);
        call(new Rename("/data/tail", "/saved/tail"));
        call(new ClientRequest.AllowSnapshots("/saved"));
        call(new ClientRequest.CreateSnapshot("/saved", "first"));
        List<BlockVersion> savedBlocks = getBlocks("/saved/tail");
        call(new Rename("/saved/tail", "/data/tail"));
        call(new Concat(PATH, List.of("/data/tail")));

        call(steps.prepareCommit());

        assertThat(getBlocks("/saved/.snapshot/first/tail")).isEqualTo(savedBlocks);
        assertThat(image.blocks().getBlockCount()).isEqualTo(3);
        call(new ClientRequest.DeleteSnapshot("/saved", "first"));
        simulation.runUntil(() -> image.blocks().getBlockCount() == 2);
        assertThat(getBlocks(PATH)).hasSize(2);
    }

    @Test
    void offersAFileAtDoublingIntervalsAndExpiresAnAbandonedCopy() {
        var _ = steps.prepareCommit();
        assertThat(hasJob()).isFalse();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(hasJob()).isTrue();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(hasJob()).isFalse();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(hasJob()).isTrue();

        simulation.runFor(Duration.ofHours(4));

        assertThat(exists("/.s3-uploads")).isFalse();
    }

    @Test
    void offersNoFileWhoseBlocksAreHalfFull() {
        call(new Delete(PATH, false));
        steps.uploadParts("large", List.of(700, 700, 700, 700, 700));
        simulation.runFor(DELAY);

        assertThat(hasJob()).isFalse();
    }

    private boolean hasJob() {
        return call(new FindCompaction()).hasObject();
    }

    /** An open through S3 postpones no compaction. */
    private OpenedObject openObject() {
        return call(new OpenObject(OpenObjectRequest.newBuilder()
                .setName(ObjectName.newBuilder().setDirectory("/data").setKey("key"))
                .setLength(Long.MAX_VALUE)
                .build()));
    }

    private List<BlockVersion> getObjectBlocks() {
        return openObject().blocks().blocks().stream().map(LocatedBlock::block).toList();
    }

    /** The last element is the listing of another user, who gets an opaque ETag for a private file. */
    private List<Object> describeObject() {
        Object status = openObject().status();
        user = "bob";
        Object listing = call(new ListObjects(ListObjectsRequest.newBuilder()
                        .setDirectory("/data")
                        .setMaxCount(1)
                        .build()))
                .getEntries(0)
                .getAttributes();
        user = SUPERUSER;
        return List.of(status, getStatus(PATH), getStatus("/data"), listing);
    }
}
