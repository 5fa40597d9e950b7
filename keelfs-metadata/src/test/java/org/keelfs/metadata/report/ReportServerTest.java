package org.keelfs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_CORRUPT;
import static org.keelfs.core.report.proto.ReplicaStatus.REPLICA_STATUS_UNFINALIZED;
import static org.keelfs.metadata.report.BlockServer.BLOCK_LENGTH;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.report.proto.ReplicaChange;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;

class ReportServerTest {
    private final BlockCluster cluster = new BlockCluster(3, 3);
    private final ScriptedNode node = cluster.nodes.getFirst();

    /** HDFS-6094. */
    @Test
    void countsReplicaOnceWhenChangeAndFullReportBothReportIt() {
        long blockId = cluster.active.writeBlock(node);
        cluster.active.writeBlock(cluster.nodes.get(1));
        BlockServer server = cluster.restartActive();

        ScriptedStream stream = node.openStream(server);
        node.finalizeReplica(0, blockId, server.blocks.getStamp(blockId), BLOCK_LENGTH);
        stream.sendFullReport(0);
        stream.sendFullReport(0);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(server.safeMode.getStatus().getCoverage()).isEqualTo(0.5);
        assertThat(server.safeMode.isOn()).isTrue();
        assertThat(server.locations.getReplicas(blockId)).hasSize(1);
    }

    /** HDFS-12914. */
    @Test
    void requestsFullReportAgainWhenChunkIsMissing() {
        cluster.active.writeBlock(node);
        long blockId = cluster.active.writeBlock(node);
        BlockServer server = cluster.restartActive();
        ScriptedStream stream = node.openStream(server);
        stream.sendFullReport(1);

        stream.sendBegin(0);
        stream.sendChunk(0, List.copyOf(node.getInventory(0)).subList(0, 1));
        stream.sendEnd(0, node.getInventory(0));
        cluster.deliverMessages();

        assertThat(stream.requestedVolumeIds).containsExactly(node.getVolumeId(0));
        assertThat(server.accounting.isNodeAccounted(server.getNodeIndex(node))).isFalse();

        stream.sendFullReport(0);
        cluster.deliverMessages();

        assertThat(server.accounting.isNodeAccounted(server.getNodeIndex(node))).isTrue();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0");
    }

    /** HDFS-17093. */
    @Test
    void accountsForNodeOnlyAfterAllVolumesAcrossRetries() {
        cluster.active.writeBlock(node);
        BlockServer server = cluster.restartActive();
        ScriptedStream first = node.openStream(server);
        first.sendFullReport(0);
        first.sendBegin(1);
        cluster.deliverMessages();
        first.close();

        ScriptedStream second = node.openStream(server);
        second.sendFullReport(0);
        cluster.deliverMessages();

        assertThat(second.welcome.getCompleteVolumeIdsList()).containsExactly(node.getVolumeId(0));
        assertThat(server.accounting.getUnaccountedNodeCount()).isEqualTo(3);

        second.sendFullReport(1);
        cluster.deliverMessages();

        assertThat(server.accounting.getUnaccountedNodeCount()).isEqualTo(2);
        server.verifyCoverage(Set.of());
    }

    /** HDFS-10301. */
    @Test
    void keepsEveryReplicaWhileTwoAttemptsInterleave() {
        BlockServer server = cluster.active;
        List<Long> blockIds = List.of(server.writeBlock(node), server.writeBlock(node));
        cluster.deliverMessages();
        cluster.simulation.addInvariant(
                () -> assertThat(server.locations.getCoveredBlockCount()).isEqualTo(2));

        ScriptedStream first = cluster.streams.getFirst();
        first.sendBegin(0);
        first.sendChunk(0, List.copyOf(node.getInventory(0)).subList(0, 1));
        cluster.deliverMessages();
        ScriptedStream second = node.openStream(server);
        second.sendBegin(0);
        first.sendEnd(0, node.getInventory(0));
        second.sendChunk(0, node.getInventory(0));
        second.sendEnd(0, node.getInventory(0));
        cluster.deliverMessages();

        assertThat(blockIds)
                .allSatisfy(blockId -> assertThat(server.getHolders(blockId)).containsExactly("storage-0"));
        assertThat(server.witnessedLosses.toLongArray()).isEmpty();
        assertThat(server.accounting.getReportState(0)).isEqualTo(ReportState.STREAMING);
    }

    /** HDFS-17129. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullReportDoesNotUndoLaterAdditionOrRemoval(boolean sweeps) {
        BlockServer server = cluster.active;
        long removedBlockId = server.writeBlock(node);
        ScriptedStream stream = cluster.streams.getFirst();
        if (sweeps) {
            node.loseReplicaSilently(0, server.writeBlock(node));
            stream.sendFullReport(0);
        }
        Collection<ReplicaChange> fullReport = node.getInventory(0);

        stream.sendBegin(0);
        long addedBlockId = server.writeBlock(node);
        node.removeReplica(0, removedBlockId);
        stream.sendChunk(0, fullReport);
        stream.sendEnd(0, fullReport);
        cluster.deliverMessages();
        stream.sendDigestCheck(0);
        cluster.deliverMessages();

        assertThat(server.getHolders(addedBlockId)).containsExactly("storage-0");
        assertThat(server.locations.getCoveredBlockCount()).isEqualTo(1);
        assertThat(stream.requestedVolumeIds).hasSize(sweeps ? 1 : 0);
        assertThat(server.accounting.getReportState(0)).isEqualTo(ReportState.STREAMING);
    }

    @Test
    void witnessesLossOfReplicaThatNewFullReportLacks() {
        long blockId = cluster.active.writeBlock(node);
        node.loseReplicaSilently(0, blockId);

        cluster.streams.getFirst().sendFullReport(0);
        cluster.deliverMessages();
        assertThat(cluster.streams.getFirst().requestedVolumeIds).containsExactly(node.getVolumeId(0));
        cluster.streams.getFirst().sendFullReport(0);
        cluster.deliverMessages();

        assertThat(cluster.active.witnessedLosses.toLongArray()).containsExactly(blockId);
    }

    /** HDFS-16622. */
    @Test
    void rejectsChangeThatArrivesOutOfOrder() {
        BlockServer server = cluster.active;
        long blockId = server.allocateBlock(server.getNodeIndex(node));
        node.finalizeReplica(0, blockId, server.issueStamp(blockId), BLOCK_LENGTH);
        ReplicaChange olderChange = node.getInventory(0).iterator().next();
        long finalStamp = server.issueStamp(blockId);
        node.finalizeReplica(0, blockId, finalStamp, BLOCK_LENGTH);
        server.changeBlocks(table -> table.close(blockId, finalStamp, BLOCK_LENGTH));

        cluster.streams.getFirst().sendChange(1, olderChange);
        cluster.deliverMessages();

        assertThat(cluster.streams.getFirst().closedByServer).isTrue();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0");
    }

    /** HDFS-5438. */
    @Test
    void countsOnlyFinalStampAndRestoresReplicaByNewerReport() {
        BlockServer server = cluster.active;
        long blockId = server.allocateBlock(server.getNodeIndex(node));
        node.finalizeReplica(0, blockId, server.blocks.getStamp(blockId), BLOCK_LENGTH);
        long stamp = server.issueStamp(blockId);
        cluster.deliverMessages();
        assertThat(server.getHolders(blockId)).containsExactly("storage-0");
        assertThat(server.locations.countFinalizedNodes(blockId, stamp, BLOCK_LENGTH))
                .isZero();

        server.changeBlocks(table -> table.close(blockId, stamp, BLOCK_LENGTH));
        assertThat(getVerdicts(server, blockId)).containsExactly(Verdict.STALE);

        node.changeReplica(0, blockId, stamp, BLOCK_LENGTH, REPLICA_STATUS_CORRUPT);
        cluster.deliverMessages();
        assertThat(getVerdicts(server, blockId)).containsExactly(Verdict.CORRUPT);

        node.finalizeReplica(0, blockId, stamp, BLOCK_LENGTH);
        cluster.deliverMessages();
        assertThat(getVerdicts(server, blockId)).containsExactly(Verdict.CURRENT);
        server.verifyCoverage(Set.of());
    }

    /** HDFS-13840. */
    @Test
    void rejectsReplicaOfReturningNodeThatLeftOpenPipeline() {
        BlockServer server = cluster.active;
        ScriptedNode survivor = cluster.nodes.get(1);
        int survivorIndex = server.getNodeIndex(survivor);
        long blockId = server.allocateBlock(server.getNodeIndex(node), survivorIndex);
        long oldStamp = server.blocks.getStamp(blockId);
        node.changeReplica(0, blockId, oldStamp, 100, REPLICA_STATUS_UNFINALIZED);
        node.restart();
        long stamp = server.issueStamp(blockId);
        survivor.changeReplica(0, blockId, stamp, 500, REPLICA_STATUS_UNFINALIZED);
        server.changeBlocks(table -> table.commitPipeline(blockId, stamp, 500, new int[] {survivorIndex}));

        ScriptedStream stream = node.reportTo(server);
        cluster.deliverMessages();

        assertThat(server.getHolders(blockId)).containsExactly("storage-1");
        assertThat(stream.verdicts)
                .filteredOn(verdict -> verdict.getVolumeId().equals(node.getVolumeId(0)))
                .singleElement()
                .satisfies(verdict -> {
                    assertThat(verdict.getRejectedBlockIdsList()).containsExactly(blockId);
                    assertThat(verdict.getRejectedStampsList()).containsExactly(oldStamp);
                });
    }

    /** HDFS-15421. */
    @Test
    void standbyCountsReplicasOnceReplayExplainsThem() {
        BlockServer active = cluster.active;
        long appendedBlockId = active.writeBlock(node);
        BlockServer standby = cluster.startServer("metadata-1").load();
        appendToBlock(appendedBlockId);
        long newBlockId = active.writeBlock(node);

        node.reportTo(standby);
        cluster.deliverMessages();
        assertThat(getVerdicts(standby, appendedBlockId)).containsExactly(Verdict.UNKNOWN);
        assertThat(getVerdicts(standby, newBlockId)).containsExactly(Verdict.UNKNOWN);

        standby.replay();
        cluster.simulation.runUntil(() -> !standby.safeMode.isOn());

        assertThat(standby.locations.getCoveredBlockCount()).isEqualTo(2);
        assertThat(standby.locations.findIrregularSlot(0, standby.blocks.getSlotCount()))
                .isEqualTo(-1);
    }

    /** HDFS-17477. */
    @Test
    void failoverFindsNoLossAfterSupersededReports() {
        BlockServer active = cluster.active;
        long blockId = active.writeBlock(node);
        BlockServer standby = cluster.startServer("metadata-1").load();
        node.reportTo(standby);
        cluster.deliverMessages();
        standby.machine.pause();
        appendToBlock(blockId);
        appendToBlock(blockId);
        standby.replay();
        standby.machine.resume();
        cluster.deliverMessages();

        active.machine.crash();
        standby.promote(2);
        cluster.deliverMessages();

        assertThat(getVerdicts(standby, blockId)).containsExactly(Verdict.CURRENT);
        assertThat(standby.witnessedLosses.toLongArray()).isEmpty();
    }

    @Test
    void receivesChunksBeforeCheckpointIsLoaded() {
        long blockId = cluster.active.writeBlock(node);
        BlockServer server = cluster.startServer("metadata-1");
        ScriptedStream stream = node.reportTo(server);
        cluster.deliverMessages();
        assertThat(stream.welcome.getChunkWindow()).isPositive();
        assertThat(stream.appliedChunkCount).isZero();

        server.load();
        cluster.deliverMessages();

        assertThat(server.getHolders(blockId)).containsExactly("storage-0");
        assertThat(stream.appliedChunkCount).isEqualTo(1);
        assertThat(stream.verdicts).isEmpty();

        server.promote(2);
        cluster.deliverMessages();
        assertThat(stream.verdicts).hasSize(ScriptedNode.VOLUME_COUNT);
    }

    @Test
    void closesConnectionThatExceedsItsCredit() {
        cluster.active.writeBlock(node);
        ScriptedStream stream = node.openStream(cluster.startServer("metadata-1"));
        cluster.deliverMessages();

        stream.sendBegin(0);
        for (int count = 0; count <= stream.welcome.getChunkWindow(); count++) {
            stream.sendChunk(0, node.getInventory(0));
        }
        cluster.deliverMessages();

        assertThat(stream.closedByServer).isTrue();
    }

    @Test
    void resumesStreamWithoutFullReport() {
        BlockServer server = cluster.active;
        server.writeBlock(node);
        cluster.deliverMessages();
        cluster.streams.getFirst().close();
        cluster.deliverMessages();
        assertThat(server.accounting.getReportState(0)).isEqualTo(ReportState.INTERRUPTED);

        ScriptedStream stream = node.openStream(server);
        cluster.deliverMessages();

        assertThat(stream.welcome.getResumable()).isTrue();
        assertThat(stream.welcome.getAppliedSequence()).isEqualTo(1);
        assertThat(server.accounting.getReportState(0)).isEqualTo(ReportState.STREAMING);
    }

    @Test
    void requestsFullReportWhenDigestDiffers() {
        long blockId = cluster.active.writeBlock(node);
        ScriptedStream stream = cluster.streams.getFirst();
        stream.sendDigestCheck(0);
        cluster.deliverMessages();
        assertThat(stream.requestedVolumeIds).isEmpty();

        node.loseReplicaSilently(0, blockId);
        stream.sendDigestCheck(0);
        cluster.deliverMessages();

        assertThat(stream.requestedVolumeIds).containsExactly(node.getVolumeId(0));
    }

    @Test
    void witnessesLossOfFailedVolume() {
        BlockServer server = cluster.active;
        long blockId = server.writeBlock(node, cluster.nodes.get(1));

        cluster.streams.getFirst().sendVolumeFailure(0);
        cluster.deliverMessages();

        assertThat(server.getHolders(blockId)).containsExactly("storage-1");
        assertThat(server.witnessedLosses.toLongArray()).containsExactly(blockId);
        assertThat(server.accounting.getUnaccountedNodeCount()).isEqualTo(1);
    }

    @Test
    void refusesNodeOfAnotherNamespace() {
        ScriptedNode stranger = new ScriptedNode(cluster.simulation.getNode("storage-9"), "rack-0");
        stranger.namespaceId = 42;

        ScriptedStream stream = stranger.reportTo(cluster.active);
        cluster.deliverMessages();

        assertThat(stream.closedByServer).isTrue();
        assertThat(stranger.lastRefusal).contains("namespace 42");
        assertThat(cluster.active.roster.findNode("storage-9")).isNull();
    }

    private void appendToBlock(long blockId) {
        BlockServer active = cluster.active;
        int[] members = {active.getNodeIndex(node)};
        active.changeBlocks(table -> table.reopen(blockId, members));
        long stamp = active.issueStamp(blockId);
        long length = active.blocks.getLength(blockId) + 1;
        node.finalizeReplica(0, blockId, stamp, length);
        active.changeBlocks(table -> table.close(blockId, stamp, length));
    }

    private static List<Verdict> getVerdicts(BlockServer server, long blockId) {
        return server.locations.getReplicas(blockId).stream()
                .map(ClassifiedReplica::verdict)
                .toList();
    }
}
