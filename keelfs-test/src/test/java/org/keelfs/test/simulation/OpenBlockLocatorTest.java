package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** The length that a reader of an open block gets: from the first node that the server lists, or from the server. */
class OpenBlockLocatorTest {
    private static final String GO_CLIENT = "go-hdfs-1";

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private final OpenFile file = cluster.createFile("/file", 3);
    private final long blockId = file.block().blockId();
    private final long stamp = file.block().generation();

    @Test
    void asksNoNodeAboutAClosedFile() throws IOException {
        cluster.finishFile(file, file.members(), 1000);

        assertThat(locateBlock().block().length()).isEqualTo(1000);
        assertThat(requestStatus().length()).isEqualTo(1000);
        assertThat(requestListingEntry().length()).isEqualTo(1000);
        assertThat(cluster.orders).isEmpty();
    }

    @Test
    void skipsOldDiskForMemberThatStayedInPipeline() throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, 1000);
        writeAcknowledgedReplicas(5000, 1, 2);

        assertThat(requestLength(locateBlock())).isEqualTo(5000);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatIOException().isThrownBy(() -> requestLength(0, 1000)).withMessageContaining("restarted");
        }
    }

    @ParameterizedTest
    @CsvSource({"1000, 5000, 5000, 0", "9000, 5000, 5000, 2", "9000, 5000, 3000, 2"})
    void showsLongestReplicaOnceTwoRestartedMembersHaveIt(int first, int second, int third, int extensionCount)
            throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, first);
        writeRestartedReplica(1, second);
        writeRestartedReplica(2, third);
        int expectedLength = Math.max(first, second);
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);

        assertThat(requestLength(locateBlock())).isEqualTo(expectedLength);
        assertReadable(1, expectedLength);
        assertReadable(2, expectedLength);
        assertThat(cluster.getOrders(Order.KindCase.EXTEND)).hasSize(extensionCount);
    }

    @Test
    void recoveryKeepsWhatAReaderSawAfterTheLongestMemberIsLost() throws IOException {
        writeRestartedReplica(0, 9000);
        writeRestartedReplica(1, 5000);
        writeRestartedReplica(2, 3000);
        assertThat(requestStatus().length()).isEqualTo(9000);

        cluster.getStorageNode(1).losePower();
        cluster.getStorageNode(2).losePower();
        cluster.nodes.startStoppedNodes();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(10);

        cluster.assertClosedWithLength("/file", 9000);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000, 1000", "1000, 5000", "5000, 5000"})
    void givesNoLengthFromRestartedReplicasWhileThirdMemberIsStopped(int recordedLength, int secondLength)
            throws IOException {
        recordLength(recordedLength);
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, secondLength);
        stopNodes(2);

        LocatedBlock block = locateBlock();

        assertThat(block.nodes()).isEmpty();
        assertThat(block.block().length()).as("0 would pass for an empty block").isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openOfStreamWaitsUntilLengthIsKnown(boolean stopsAll) throws IOException {
        recordLength(1000);
        for (int node = 0; node < 3; node++) {
            writeRestartedReplica(node, 5000);
        }
        stopNodes(stopsAll ? new int[] {0, 1, 2} : new int[] {0});
        CompletableFuture<LocatedBlocks> open = submitStreamOpen();
        cluster.runSeconds(3);

        cluster.nodes.startStoppedNodes();

        assertThat(requestLength(cluster.simulation.awaitResult(open).lastBlock()))
                .isEqualTo(5000);
    }

    @Test
    void openOfStreamNoticesThatARecoveryHasClosedTheBlock() throws IOException {
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 5000);
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        CompletableFuture<LocatedBlocks> open = submitStreamOpen();
        cluster.runSeconds(3);

        cluster.call(new ClientRequest.RecoverLease("/file", "other"));

        LocatedBlocks located = cluster.simulation.awaitResult(open);
        assertThat(located.lastBlockComplete()).isTrue();
        assertThat(located.fileLength()).isEqualTo(5000);
    }

    @Test
    void sendsAWaitingOpenToTheNextActiveServer() throws IOException {
        writeRestartedReplica(0, 5000);
        stopNodes(2);
        CompletableFuture<LocatedBlocks> open = submitStreamOpen();
        cluster.runSeconds(1);

        SimulatedNode server = cluster.awaitActiveServer();
        server.pause();
        cluster.runSeconds(3);
        server.resume();

        assertThatThrownBy(() -> cluster.simulation.awaitResult(open)).hasMessageContaining("no longer active");
    }

    @Test
    void readsFromTheOnlyRunningMemberDuringARecovery() throws IOException {
        writeAcknowledgedReplicas(5000, 0, 1, 2);
        stopNodes(1, 2);
        finalizeRecovery(0, stamp + 1, 5000);

        assertThat(requestLength(locateBlock())).isEqualTo(5000);
        assertReadable(0, 5000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void hidesUnacknowledgedBytesThatUncommittedRecoveriesHaveFinalized(int recordedLength) throws IOException {
        recordLength(recordedLength);
        writeAcknowledgedReplicas(3000, 1, 2);
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 5000).markAcknowledged(3000);
        stopNodes(1, 2);

        for (int attempt = 1; attempt <= 2; attempt++) {
            finalizeRecovery(0, stamp + attempt, 5000);
            assertThat(requestLength(locateBlock())).isEqualTo(3000);
        }
        assertThat(cluster.getStore(cluster.getStorageNode(0)).getVisibleLength(blockId, stamp + 2))
                .as("after the commit")
                .hasValue(5000);

        restartNodes(0);
        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void givesNoLengthFromARestartedReplicaThatARecoveryHasFinalized() throws IOException {
        writeRestartedReplica(0, 5000);
        stopNodes(1, 2);
        finalizeRecovery(0, stamp + 1, 5000);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void showsEmptyBlockOnlyIfEveryMemberLacksBytes() throws IOException {
        restartNodes(0, 1, 2);
        assertThat(requestLength(locateBlock())).isZero();

        writeRestartedReplica(2, 5000);
        assertThat(requestLength(locateBlock())).isEqualTo(5000);
        assertReadable(0, 5000);
    }

    @Test
    void givesNoShortLengthIfOnlyOneRestartedMemberHasAnAppend() throws IOException {
        startAppend(GO_CLIENT);
        appendBytes(5000, 0);
        restartNodes(0, 1, 2);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A file is unreadable until its recovery after a power loss in the first packet of a Go or Rust append",
            failure = "reads after crash in first packet of append")
    void readsAfterCrashInFirstPacketOfAppend() throws IOException {
        startAppend(GO_CLIENT);
        appendBytes(5000, 0);
        restartNodes(0, 1, 2);

        assertThat(locateBlock().nodes())
                .as("reads after crash in first packet of append")
                .isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An unused Go or Rust append is unreadable while one member is down and the others have restarted",
            failure = "reads unused append from two restarted members")
    void readsUnusedAppendFromTwoRestartedMembers() throws IOException {
        startAppend(GO_CLIENT);
        restartNodes(0, 1);
        stopNodes(2);

        assertThat(locateBlock().nodes())
                .as("reads unused append from two restarted members")
                .isNotEmpty();
    }

    @Test
    void skipsOldDiskThatIsFinalizedBelowTheRecordedLength() throws IOException {
        recordLength(1000);
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 500).finalizeReplica();
        writeAcknowledgedReplicas(5000, 1, 2);
        restartNodes(0);

        assertThat(requestListingEntry().length()).isEqualTo(5000);
        assertThat(requestStatus().length()).isEqualTo(5000);
    }

    @Test
    void givesNoShortLengthFromOldDisksOfTwoDifferentAppends() throws IOException {
        startAppend(GO_CLIENT);
        deleteReplica(0);
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 500).finalizeReplica();
        restartNodes(0, 1);
        appendBytes(5000, 2);

        assertThat(requestLength(1, locateBlock().block().length())).isEqualTo(5000);
    }

    @Test
    void readsFromTheOnlyRunningMemberAfterItsFence() throws IOException {
        recordLength(1000);
        writeAcknowledgedReplicas(5000, 0, 1, 2);
        stopNodes(1, 2);
        cluster.getStore(cluster.getStorageNode(0)).fenceReplica(blockId, stamp + 1);

        assertThat(requestLength(locateBlock())).isEqualTo(5000);
        assertReadable(0, 5000);
    }

    @Test
    void readsUnusedAppendFromRestartedMembers() throws IOException {
        startAppend(GO_CLIENT);
        restartNodes(0, 1, 2);

        assertThat(requestLength(locateBlock())).isEqualTo(1000);
    }

    @Test
    void showsNoEmptyBlockWhileItsOnlyHolderIsStopped() throws IOException {
        writeRestartedReplica(2, 5000);
        restartNodes(0, 1);
        stopNodes(2);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void givesNoShortLengthFromTwoEquallyOldDisks() throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, 2000);
        writeRestartedReplica(1, 2000);
        writeRestartedReplica(2, 5000);

        assertThat(requestLength(locateBlock())).isEqualTo(5000);
    }

    @Test
    void givesNoShortLengthBesideALongerCorruptReplica() throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, 1000);
        writeRestartedReplica(1, 5000);
        cluster.corruptReplica(cluster.getStorageNode(1), blockId);
        assertThatIOException().isThrownBy(() -> assertReadable(1, 5000));
        cluster.runSeconds(1);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsOldDiskFromBeforeAppendWithoutNewStamp(boolean deletesReplica) throws IOException {
        startAppend(GO_CLIENT);
        restartNodes(0, 1, 2);
        if (deletesReplica) {
            deleteReplica(0);
        }
        appendBytes(5000, 1, 2);

        assertThat(requestLength(locateBlock())).isEqualTo(5000);
    }

    @Test
    void readsUnusedAppendWhileOneMemberIsSilent() throws IOException {
        startAppend(GO_CLIENT);
        restartNodes(0);
        cluster.getStorageNode(2).pause();

        assertThat(requestLength(locateBlock())).isEqualTo(1000);
    }

    @Test
    void readsUnusedJavaAppendFromOneRestartedMember() throws IOException {
        startAppend("DFSClient_1");
        restartNodes(0);
        stopNodes(1, 2);

        assertThat(requestLength(locateBlock())).isEqualTo(1000);
    }

    @Test
    void readsUnusedGoAppendFromOneMember() throws IOException {
        startAppend(GO_CLIENT);
        stopNodes(1, 2);
        assertThat(requestLength(locateBlock())).isEqualTo(1000);

        deleteReplica(0);
        assertThat(requestLength(locateBlock())).isEqualTo(1000);
    }

    @Test
    void givesNoLengthOfGoAppendFromOneMemberThatHasRestartedSince() throws IOException {
        startAppend(GO_CLIENT);
        restartNodes(0);
        stopNodes(1, 2);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void givesNoShortLengthFromTwoDisksThatPredateAnAppend() throws IOException {
        startAppend(GO_CLIENT);
        appendBytes(5000, 2);
        restartNodes(0, 1);
        stopNodes(2);

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void showsEmptyBlockIfOneMemberHasLackedItSinceItsAllocation() throws IOException {
        stopNodes(1, 2);
        assertThat(requestLength(locateBlock())).isZero();

        recordLength(1000);
        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void readerThatFailsOverToAnEmptyMemberGetsAcknowledgedLength() throws IOException {
        restartNodes(1, 2);
        writeAcknowledgedReplicas(5000, 0);

        assertThat(requestLength(1, locateBlock().block().length())).isEqualTo(5000);
    }

    @Test
    void emptyMemberRefusesReaderIfServerReachesNoMember() throws IOException {
        writeAcknowledgedReplicas(5000, 1, 2);
        file.members().forEach(SimulatedNode::pause);
        long numBytes = locateBlock().block().length();
        file.members().forEach(SimulatedNode::resume);

        assertThatIOException().isThrownBy(() -> requestLength(0, numBytes));
        assertThat(requestLength(1, numBytes)).isEqualTo(5000);
    }

    @Test
    void answersForHealthyMembersWhileQueriesToSilentNodeWait() throws IOException {
        recordLength(1000);
        writeAcknowledgedReplicas(5000, 0, 1, 2);
        cluster.createFile("/silent", 1, 2);
        cluster.getStorageNode(2).pause();
        List<CompletableFuture<LocatedBlocks>> stalledCalls = Stream.generate(
                        () -> cluster.submitCall(createWholeRead("/silent")))
                .limit(600)
                .toList();

        assertThat(cluster.call(createWholeRead("/file")).fileLength()).isEqualTo(5000);
        assertThat(stalledCalls).noneMatch(CompletableFuture::isDone);

        cluster.runSeconds(6);
        cluster.getStorageNode(2).resume();
        cluster.runSeconds(1);
        assertThat(stalledCalls).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.getOrders(Order.KindCase.QUERY_LENGTH)).hasSizeLessThan(40);
    }

    @Test
    void hidesBytesThatRecoveryOnSilentMemberCouldDrop() throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 5000);
        cluster.getStorageNode(2).pause();

        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    void listsAnsweringMemberBeforeSilentOne() throws IOException {
        recordLength(1000);
        writeAcknowledgedReplicas(1000, 0, 1, 2);
        String firstName = locateBlock().nodes().getFirst().name();
        cluster.simulation.getNode(firstName).pause();

        assertThat(locateBlock().nodes().getFirst().name()).isNotEqualTo(firstName);
    }

    @Test
    void waitsForMemberThatIsSlowerThanClientTimeout() throws IOException {
        recordLength(1000);
        writeAcknowledgedReplicas(5000, 0, 1, 2);
        cluster.getStorageNode(0).pause();
        cluster.getStorageNode(1).pause();
        cluster.getStorageNode(2).setWorkerDelay(Duration.ofSeconds(2), Duration.ofSeconds(3));

        assertThat(locateBlock().nodes().getFirst().name()).isEqualTo("storage-2");
    }

    /** An order with an epoch waits until the node has saved it, and is refused after a rollback of the metadata. */
    @Test
    void queriesWithoutAnEpoch() throws IOException {
        writeAcknowledgedReplicas(5000, 0, 1, 2);
        cluster.failOver();

        assertThat(requestStatus().length()).isEqualTo(5000);
        assertThat(cluster.getOrders(Order.KindCase.QUERY_LENGTH))
                .map(Order::getEpoch)
                .containsOnly(0L);
    }

    /** HBase's log has a pipeline of one to each member, and records no length. */
    @Test
    void showsOnlyBytesThatEveryMemberOfFanOutWriterHas() throws IOException {
        markFanOutWriter();
        writeAcknowledgedReplicas(5000, 0);
        writeAcknowledgedReplicas(1000, 1, 2);
        assertThat(requestLength(locateBlock())).isEqualTo(1000);

        cluster.getStorageNode(2).pause();
        assertThat(locateBlock().nodes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An open HBase log is unreadable while one of its members does not answer",
            failure = "reads the block of a fan out writer while one member is silent")
    void readsTheBlockOfAFanOutWriterWhileOneMemberIsSilent() throws IOException {
        markFanOutWriter();
        writeAcknowledgedReplicas(1000, 0, 1, 2);
        cluster.getStorageNode(2).pause();

        assertThat(locateBlock().nodes())
                .as("reads the block of a fan out writer while one member is silent")
                .isNotEmpty();
    }

    /** The two members that answer hold the same as in {@link #readsTheBlockOfAFanOutWriterWhileOneMemberIsSilent}. */
    @Test
    void hidesBytesOfAFanOutWriterThatARecoveryOnTheSilentMemberDrops() throws IOException {
        markFanOutWriter();
        writeAcknowledgedReplicas(1000, 0, 1);
        writeAcknowledgedReplicas(500, 2);
        cluster.getStorageNode(2).pause();
        assertThat(locateBlock().nodes()).isEmpty();

        cluster.getStorageNode(2).resume();
        stopNodes(0);
        deleteReplica(1);
        cluster.runSeconds(5);
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(20);

        cluster.assertClosedWithLength("/file", 500);
    }

    /** The same answers as in {@link #readsAfterCrashInFirstPacketOfAppend}, for which 1,000 bytes can be too few. */
    @Test
    void hidesBytesOfAnAppendThatARecoveryWithoutTheirOnlyHolderDrops() throws IOException {
        startAppend(GO_CLIENT);
        appendBytes(5000, 0);
        restartNodes(0, 1, 2);
        assertThat(locateBlock().nodes()).isEmpty();

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(20);

        cluster.assertClosedWithLength("/file", 1000);
    }

    @Test
    void namesThePrecedingBlockInTheStatusWhileTheOpenBlockIsEmpty() throws IOException {
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), 1000).finalizeReplica();
        }
        BlockVersion next = cluster.call(new ClientRequest.AddBlock(
                        "/file", 0, ScriptedCluster.WRITER, new BlockVersion(blockId, stamp, 1000), List.of()))
                .block();
        assertThat(requestStatus().lastBlockId()).isEqualTo(blockId);

        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, next, 1).markAcknowledged(1);
        }
        assertThat(requestStatus().lastBlockId()).isEqualTo(next.blockId());
    }

    @Test
    void addsAcknowledgedBytesToLengthsForGoAndRust() throws IOException {
        recordLength(1000);
        writeAcknowledgedReplicas(5000, 0, 1, 2);

        LocatedBlocks located = cluster.call(createWholeRead("/file"));

        assertThat(located.fileLength()).isEqualTo(5000);
        assertThat(located.blocks()).extracting(block -> block.block().length()).containsExactly(5000L);
        assertThat(requestStatus().length()).isEqualTo(5000);
        assertThat(requestListingEntry().length()).isEqualTo(5000);
    }

    @Test
    void failsStatusButNotListingWhileLengthIsUnknown() throws IOException {
        recordLength(1000);
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 1000);
        stopNodes(2);

        assertThatThrownBy(this::requestStatus).hasMessageContaining("is unknown");
        assertThat(requestListingEntry().length()).isEqualTo(1000);
    }

    private void recordLength(long length) {
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, length));
    }

    /** Closes the file with 1,000 bytes, and reopens it for {@code clientName}. */
    private void startAppend(String clientName) throws IOException {
        cluster.finishFile(file, file.members(), 1000);
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/file", clientName, false));
    }

    private void appendBytes(int length, int... nodes) throws IOException {
        for (int node : nodes) {
            ReplicaWriter writer =
                    cluster.getStore(cluster.getStorageNode(node)).resumeReplica(blockId, stamp, stamp, 1000, 1000);
            ScriptedCluster.writeBytes(writer, blockId, length);
            writer.sync();
            writer.markAcknowledged(length);
        }
    }

    private void writeAcknowledgedReplicas(int length, int... nodes) throws IOException {
        for (int node : nodes) {
            ReplicaWriter writer = cluster.writeReplica(cluster.getStorageNode(node), file.block(), length);
            writer.sync();
            writer.markAcknowledged(length);
        }
    }

    private void writeRestartedReplica(int node, int length) throws IOException {
        try (ReplicaWriter writer =
                cluster.getStore(cluster.getStorageNode(node)).createReplica(blockId, stamp, ChecksumFormat.DEFAULT)) {
            ScriptedCluster.writeBytes(writer, blockId, length);
            writer.sync();
        }
        restartNodes(node);
    }

    private void finalizeRecovery(int node, long recoveryStamp, long length) throws IOException {
        cluster.getStore(cluster.getStorageNode(node)).fenceReplica(blockId, recoveryStamp);
        cluster.getStore(cluster.getStorageNode(node)).finalizeRecovery(blockId, recoveryStamp, length);
    }

    private void deleteReplica(int node) throws IOException {
        cluster.getStore(cluster.getStorageNode(node)).deleteReplica(blockId, stamp);
    }

    private void markFanOutWriter() {
        file.members()
                .forEach(member ->
                        cluster.nodes.findStorageProcess(member).node().setFanOutBlocks(_ -> true));
    }

    private void stopNodes(int... nodes) {
        for (int node : nodes) {
            cluster.getStorageNode(node).crash();
        }
    }

    private void restartNodes(int... nodes) {
        for (int node : nodes) {
            stopNodes(node);
            cluster.nodes.startNode(cluster.getStorageNode(node));
        }
        cluster.runSeconds(2);
    }

    private LocatedBlock locateBlock() {
        return cluster.call(new GetBlockLocations("/file", 0, 1).withPurpose(Purpose.RANGE))
                .lastBlock();
    }

    private CompletableFuture<LocatedBlocks> submitStreamOpen() {
        return cluster.submitCall(new GetBlockLocations("/file", 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH));
    }

    private static GetBlockLocations createWholeRead(String path) {
        return new GetBlockLocations(path, 0, Long.MAX_VALUE).withPurpose(Purpose.WHOLE_READ);
    }

    private FileStatus requestStatus() {
        return cluster.call(new ClientRequest.GetFileInfo("/file", false, false, true))
                .orElseThrow();
    }

    private FileStatus requestListingEntry() {
        return cluster.call(new ClientRequest.GetListing("/", ByteString.EMPTY, false, true))
                .orElseThrow()
                .entries()
                .getFirst();
    }

    private long requestLength(LocatedBlock block) throws IOException {
        SimulatedNode node = cluster.simulation.getNode(block.nodes().getFirst().name());
        return FileReader.requestVisibleLength(cluster.nodes.findStorageProcess(node), block.block());
    }

    private long requestLength(int node, long numBytes) throws IOException {
        return FileReader.requestVisibleLength(
                cluster.nodes.findStorageProcess(cluster.getStorageNode(node)),
                new BlockVersion(blockId, stamp, numBytes));
    }

    private void assertReadable(int node, int length) throws IOException {
        assertThat(FileReader.readReplica(
                        cluster.nodes.findStorageProcess(cluster.getStorageNode(node)),
                        new BlockVersion(blockId, stamp, length)))
                .isEqualTo(ScriptedCluster.createContents(blockId, length));
    }
}
