package org.keelfs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.core.report.proto.SweepResult;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.VolumeSet;

/** Each node holds the blocks in slots 1 to 15, which are four ranges. */
class RangeSweepTest {
    private static final int RANGE_BITS = 2;

    private BlockCluster cluster;
    private ScriptedNode node;
    private List<Long> blockIds;
    private BlockServer server;

    @Test
    void buffersReportsDuringTheLoadAndAccountsForThemAtTheirEnd() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        cluster.deliverMessages();
        assertThat(stream.welcome.getRangeBits()).isEqualTo(RANGE_BITS);
        assertThat(stream.lastKnownStamp).isEqualTo(-1);

        server.reportServer.announceStamp(15);
        sendGroups(stream, node);
        cluster.deliverMessages();
        assertThat(stream.lastKnownStamp).isEqualTo(15);
        assertThat(stream.bufferedChunkNumber).isEqualTo(1);

        loadServer();
        assertThat(awaitMismatchedGroups(stream)).isEmpty();
        assertThat(server.locations.getCoveredBlockCount()).isEqualTo(15);
        assertThat(getReportState()).isEqualTo(ReportState.UNREPORTED);
        stream.sendEnd(0, node.getInventory(0));
        assertReportIsExact(stream);
    }

    @Test
    void refusesOnlyTheGroupOfABlockThatChangedBeforeTheSweep() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        List<ReplicaChange> report = sendGroups(stream, node);
        node.removeReplica(0, blockIds.get(4));
        cluster.deliverMessages();

        loadServer();

        assertThat(awaitMismatchedGroups(stream)).containsExactly(1);
        stream.sendChunk(0, report.subList(3, 7));
        stream.sendEnd(0, report);
        assertReportIsExact(stream);
    }

    @Test
    void holdsAChangeUntilTheSweepHasEnded() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        List<ReplicaChange> report = sendGroups(stream, node);
        startSlowSweep();

        node.removeReplica(0, blockIds.getLast());

        assertThat(awaitMismatchedGroups(stream)).isEmpty();
        stream.sendEnd(0, report);
        assertReportIsExact(stream);
    }

    @Test
    void removesTheSweptReplicasOfAVolumeThatIsLostDuringTheSweep() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        sendGroups(stream, node);
        startSlowSweep();

        server.append(EditRecord.newBuilder()
                .setRoster(
                        RosterEdit.newBuilder().setLost(VolumeSet.newBuilder().addVolumeIndexes(getVolumeIndex()))));

        awaitMismatchedGroups(stream);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(server.locations.getCoveredBlockCount()).isZero();
        assertThat(stream.requestedVolumeIds).containsExactly(node.getVolumeId(0));
    }

    @Test
    void countsEachReplicaOnceIfTheNodeReconnectsDuringTheSweep() {
        startUnloadedServer("4GiB");
        sendGroups(node.openStream(server), node);
        startSlowSweep();

        node.restart();
        ScriptedStream stream = node.openStream(server);
        stream.sendFullReport(0);

        assertReportIsExact(stream);
        assertThat(stream.welcome.getRangeBits()).isZero();
        assertThat(stream.sweepResults).isEmpty();
    }

    @Test
    void appliesReportsByVolumeOnceTheMemoryIsUsedUp() {
        startUnloadedServer("6KiB");
        ScriptedStream stream = node.openStream(server);
        sendGroups(stream, node);
        stream.sendEnd(0, node.getInventory(0));
        cluster.deliverMessages();

        loadServer();

        assertReportIsExact(stream);
        assertThat(stream.bufferedChunkNumber).isZero();
        assertThat(stream.appliedChunkCount).isEqualTo(1);
    }

    @Test
    void sweepsTheReportsThatFollowAnyNumberOfPauses() {
        startUnloadedServer("4GiB");
        loadServer();
        for (ScriptedNode lateNode : cluster.nodes) {
            cluster.simulation.runFor(Duration.ofSeconds(3));
            ScriptedStream stream = lateNode.openStream(server);
            sendGroups(stream, lateNode);
            assertThat(awaitMismatchedGroups(stream)).isEmpty();
        }
        assertThat(blockIds)
                .allSatisfy(blockId -> assertThat(server.getHolders(blockId)).hasSize(3));
        server.verifyCoverage(Set.of());
    }

    @Test
    void appliesReportsByVolumeAfterFiveSecondsWithoutAChunk() {
        startUnloadedServer("4GiB");
        loadServer();
        cluster.simulation.runFor(Duration.ofSeconds(6));
        ScriptedStream stream = node.openStream(server);
        sendGroups(stream, node);
        stream.sendEnd(0, node.getInventory(0));
        assertReportIsExact(stream);
        assertThat(stream.welcome.getRangeBits()).isZero();
    }

    @Test
    void attachesOnlyTheListedSlotsOfASparseBatch() {
        startUnloadedServer("4GiB");
        Set<Long> keptIds = Set.of(blockIds.get(1), blockIds.get(4), blockIds.get(13));
        blockIds.stream()
                .filter(blockId -> !keptIds.contains(blockId))
                .forEach(blockId -> node.removeReplica(0, blockId));
        ScriptedStream stream = node.openStream(server);
        sendGroups(stream, node);
        loadServer();
        assertThat(awaitMismatchedGroups(stream)).isEmpty();
        stream.sendEnd(0, node.getInventory(0));
        assertReportIsExact(stream);
    }

    @Test
    void refusesAGroupThatCrossesARangeBoundary() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        stream.sendBegin(0);
        stream.sendGroups(0, ScriptedStream.encodeGroups(node.getInventory(0), RANGE_BITS + 1));

        loadServer();

        assertThat(awaitMismatchedGroups(stream)).containsExactly(0, 1);
        assertThat(server.locations.getCoveredBlockCount()).isZero();
    }

    @Test
    void closesTheConnectionAfterATruncatedGroup() {
        startUnloadedServer("4GiB");
        ScriptedStream stream = node.openStream(server);
        ByteString groups = ScriptedStream.encodeGroups(node.getInventory(0), RANGE_BITS);
        stream.sendBegin(0);
        stream.sendGroups(0, groups.substring(0, groups.size() - 1));

        loadServer();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(stream.closedByServer).isTrue();
        assertThat(server.locations.getCoveredBlockCount()).isZero();
    }

    @Test
    void attachesOnlyTrueReplicasWhicheverBitOfTheGroupsIsFlipped() {
        startUnloadedServer("4GiB");
        byte[] groups = ScriptedStream.encodeGroups(
                        node.getInventory(0).stream().limit(6).toList(), RANGE_BITS)
                .toByteArray();
        for (int bit = 0; bit < groups.length * Byte.SIZE; bit++) {
            byte[] damaged = groups.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            startUnloadedServer("4GiB");
            ScriptedStream stream = node.openStream(server);
            stream.sendBegin(0);
            stream.sendGroups(0, ByteString.copyFrom(damaged));

            loadServer();
            cluster.simulation.runUntil(() -> stream.closedByServer || !stream.sweepResults.isEmpty());

            assertThat(blockIds.subList(6, 15))
                    .allSatisfy(
                            blockId -> assertThat(server.getHolders(blockId)).isEmpty());
            server.verifyCoverage(Set.of());
        }
    }

    private void startUnloadedServer(String sweepMemory) {
        cluster = new BlockCluster(
                1, 3, 1, Map.of("report.sweep-range-bits", "" + RANGE_BITS, "report.sweep-memory", sweepMemory));
        node = cluster.nodes.getFirst();
        blockIds = Stream.generate(() -> cluster.active.writeBlock(cluster.nodes.toArray(ScriptedNode[]::new)))
                .limit(15)
                .toList();
        server = cluster.startServer(cluster.active.machine.getName());
    }

    private void loadServer() {
        server.replay();
        server.load();
    }

    /** Returns when the first range is applied. The last one follows 100 ms later. */
    private void startSlowSweep() {
        cluster.deliverMessages();
        server.machine.setEventLoopDelay(Duration.ofMillis(50), Duration.ofMillis(50));
        loadServer();
        cluster.simulation.runUntil(() -> server.locations.getCoveredBlockCount() > 0);
        assertThat(server.getHolders(blockIds.getLast())).isEmpty();
    }

    private static List<ReplicaChange> sendGroups(ScriptedStream stream, ScriptedNode source) {
        Collection<ReplicaChange> report = source.getInventory(0);
        stream.sendBegin(0);
        stream.sendGroups(0, ScriptedStream.encodeGroups(report, RANGE_BITS));
        return List.copyOf(report);
    }

    private List<Integer> awaitMismatchedGroups(ScriptedStream stream) {
        cluster.simulation.runUntil(() -> !stream.sweepResults.isEmpty());
        assertThat(stream.sweepResults).extracting(SweepResult.Chunk::getNumber).containsExactly(1L);
        return stream.sweepResults.getFirst().getMismatchedGroupsList();
    }

    private void assertReportIsExact(ScriptedStream stream) {
        stream.sendDigestCheck(0);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(stream.requestedVolumeIds).isEmpty();
        assertThat(getReportState()).isEqualTo(ReportState.STREAMING);
        assertThat(blockIds.stream()
                        .filter(blockId -> !server.getHolders(blockId).isEmpty()))
                .containsExactlyElementsOf(node.getInventory(0).stream()
                        .map(ReplicaChange::getBlockId)
                        .toList());
        server.verifyCoverage(Set.of());
    }

    private ReportState getReportState() {
        return server.accounting.getReportState(getVolumeIndex());
    }

    private int getVolumeIndex() {
        return server.roster.findNode(node.getName()).volumeIndexes().getInt(0);
    }
}
