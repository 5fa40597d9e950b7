package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedNode;

/** Where blocks and readers go when nodes heartbeat but serve badly. Nine nodes in three racks; times are virtual. */
class SuspicionTest {
    private static final int NODE_COUNT = 9;

    private final ScriptedCluster cluster = new ScriptedCluster(1, NODE_COUNT, Map.of());
    private int fileCount;

    @Test
    void steersWritesAndReadsAwayFromSlowDiskAndBackWithoutOrders() throws IOException {
        cluster.writeFile("/earlier", 3, 0, 1, 2);
        reportStatus(0, DataPathStatus.newBuilder().setDiskWaitMillis(800).setIpAddress("client"));
        cluster.runSeconds(2);
        assertThat(getCauses()).isEqualTo(Map.of("storage-0", "SLOW_DISK"));
        assertThat(writeFiles()).hasSize(NODE_COUNT - 1).doesNotContain(cluster.getStorageNode(0));
        assertThat(getReadOrder("/earlier")).hasSize(3).endsWith("storage-0");

        cluster.failOver();
        assertThat(getCauses()).containsOnlyKeys("storage-0");
        cluster.runSeconds(900);

        reportStatus(0, DataPathStatus.newBuilder());
        cluster.runSeconds(2);
        assertThat(writeFiles()).hasSize(NODE_COUNT);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void suspectsOnlyTheOutlierOfABusyCluster() {
        for (int index = 0; index < NODE_COUNT; index++) {
            reportStatus(
                    index,
                    DataPathStatus.newBuilder()
                            .setSaturated(true)
                            .setDiskWaitMillis(index == 4 ? 9000 : 500 + 100 * index));
        }
        cluster.runSeconds(2);
        assertThat(getCauses()).isEqualTo(Map.of("storage-4", "SLOW_DISK"));
    }

    @Test
    void suspectsNodeWhoseThreadsRunLate() {
        reportStatus(2, DataPathStatus.newBuilder().setSchedulingDelayMillis(300));
        reportStatus(3, DataPathStatus.newBuilder().setSchedulingDelayMillis(50));
        cluster.runSeconds(2);
        assertThat(getCauses()).isEqualTo(Map.of("storage-2", "SLOW_PROCESS"));
    }

    @Test
    void usesSlowRackRatherThanCopyingLater() throws IOException {
        for (int index : new int[] {0, 3, 6}) {
            reportStatus(index, DataPathStatus.newBuilder().setDiskWaitMillis(800));
        }
        cluster.runSeconds(2);
        assertThat(getCauses()).hasSize(3);
        assertThat(writeFiles()).hasSize(NODE_COUNT);
        cluster.runSeconds(900);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void suspectsTheNodeThatFailedLinksHaveInCommon() {
        reportStatus(
                1, DataPathStatus.newBuilder().addUnreachablePeers("storage-0").addUnreachablePeers("unknown"));
        cluster.runSeconds(2);
        assertThat(getCauses()).isEmpty();

        reportStatus(2, DataPathStatus.newBuilder().addUnreachablePeers("storage-0"));
        reportStatus(5, DataPathStatus.newBuilder().addAllSlowPeers(List.of("storage-3", "storage-4", "storage-6")));
        cluster.runSeconds(2);
        assertThat(getCauses()).isEqualTo(Map.of("storage-0", "UNREACHABLE", "storage-5", "SLOW_NETWORK"));
    }

    /** Peers keep probing the old address, and report the failures under the node's name. */
    @Test
    void ignoresFailedLinksToAMovedNodesOldAddress() {
        reportFailedLinksToFirstNode("old-host:9000");
        cluster.runSeconds(5);
        assertThat(getCauses()).isEmpty();

        cluster.restartServers();
        cluster.runSeconds(10);
        assertThat(getCauses()).isEmpty();

        reportFailedLinksToFirstNode("storage-0:9000");
        cluster.runSeconds(2);
        assertThat(getCauses()).isEqualTo(Map.of("storage-0", "UNREACHABLE"));
    }

    @Test
    void notifiesOnlyUnreachableNodeUntilItsLinksRecover() {
        Map<Integer, Boolean> unreachableByNode = new HashMap<>();
        for (int index : new int[] {0, 1}) {
            cluster.nodes
                    .findStorageProcess(cluster.getStorageNode(index))
                    .node()
                    .setUnreachableListener(unreachable -> unreachableByNode.put(index, unreachable));
        }
        cluster.runSeconds(3);
        reportStatus(0, DataPathStatus.newBuilder().addAllUnreachablePeers(List.of("storage-1", "storage-2")));
        cluster.runSeconds(3);
        assertThat(unreachableByNode).isEqualTo(Map.of(0, true, 1, false));

        reportStatus(0, DataPathStatus.newBuilder());
        cluster.runSeconds(3);
        assertThat(unreachableByNode).isEqualTo(Map.of(0, false, 1, false));
    }

    @Test
    void doesNotSuspectSurvivorWhenMostNodesHaveDied() {
        cluster.runSeconds(3);
        IntStream.rangeClosed(1, 6).mapToObj(cluster::getStorageNode).forEach(SimulatedNode::pause);
        reportStatus(0, DataPathStatus.newBuilder().addAllUnreachablePeers(List.of("storage-1", "storage-2")));
        cluster.runSeconds(3);
        assertThat(getCauses()).isEmpty();
    }

    @Test
    void avoidsDeadRackLongBeforeTheSilenceTimeout() throws IOException {
        List<SimulatedNode> rack =
                IntStream.of(0, 3, 6).mapToObj(cluster::getStorageNode).toList();
        rack.forEach(SimulatedNode::pause);
        cluster.runSeconds(3);
        assertThat(getCauses().values()).hasSize(3).containsOnly("LATE_HEARTBEAT");
        assertThat(writeFiles()).doesNotContainAnyElementsOf(rack);
    }

    @Test
    void avoidsNodeThatOnlyClientsCannotReachAndTriesItAgain() throws IOException {
        for (int attempt = 0; attempt < 3; attempt++) {
            ScriptedCluster.OpenFile file = cluster.createFile("/abandoned-" + attempt, 3, 0, 1, 2);
            cluster.call(
                    new ClientRequest.AbandonBlock(file.path(), file.fileId(), ScriptedCluster.WRITER, file.block()));
            cluster.call(new ClientRequest.AddBlock(
                    file.path(), file.fileId(), ScriptedCluster.WRITER, null, List.of("storage-0")));
        }
        cluster.runSeconds(1);
        assertThat(getCauses()).isEqualTo(Map.of("storage-0", "CLIENT_FAILURES"));
        assertThat(writeFiles()).doesNotContain(cluster.getStorageNode(0));

        cluster.runSeconds(10);
        assertThat(getCauses()).isEmpty();
    }

    @Test
    void usesStoppingNodeOnlyIfABlockWouldOtherwiseBeRefused() {
        reportStatus(0, DataPathStatus.newBuilder().setStopping(true));
        cluster.runSeconds(2);
        assertThat(cluster.createFile("/a", 3, 0, 1, 2).members()).hasSize(2).doesNotContain(cluster.getStorageNode(0));
        assertThat(cluster.createFile("/b", 3, 0, 1).members()).hasSize(2);
    }

    @Test
    void offersMembersLostEarlierWhenAStreamHasExcludedAllOthers() {
        ScriptedCluster.OpenFile file = cluster.createFile("/stream", 3, 0, 1, 2);
        List<String> excluded = IntStream.of(3, 4, 5, 6, 7, 8, 2)
                .mapToObj(index -> "storage-" + index)
                .toList();
        LocatedBlock block = cluster.call(new ClientRequest.GetAdditionalNodes(
                file.path(),
                file.fileId(),
                ScriptedCluster.WRITER,
                file.block(),
                List.of("storage-0", "storage-1"),
                excluded,
                1));
        assertThat(block.nodes().getLast().name()).isIn("storage-5", "storage-8");
    }

    @Test
    void offersExcludedNodesOnlyToReachTheMinimumReplicaCount() {
        assertThat(cluster.createFile("/short", 3, 0).members())
                .hasSize(2)
                .doesNotHaveDuplicates()
                .startsWith(cluster.getStorageNode(0));
        assertThat(cluster.createFile("/sufficient", 2, 0).members()).containsExactly(cluster.getStorageNode(0));
    }

    private void reportFailedLinksToFirstNode(String address) {
        for (int nodeIndex : new int[] {1, 2}) {
            reportStatus(
                    nodeIndex,
                    DataPathStatus.newBuilder().addUnreachablePeers("storage-0").addUnreachableAddresses(address));
        }
    }

    private void reportStatus(int nodeIndex, DataPathStatus.Builder status) {
        cluster.nodes
                .findStorageProcess(cluster.getStorageNode(nodeIndex))
                .node()
                .setDataPathSource(status::build);
    }

    /** Returns the nodes that got a replica. */
    private Set<SimulatedNode> writeFiles() throws IOException {
        Set<SimulatedNode> holders = new HashSet<>();
        for (int index = 0; index < 40; index++) {
            holders.addAll(cluster.findHolders(cluster.writeFile("/file-" + fileCount++, 3)));
        }
        return holders;
    }

    private List<String> getReadOrder(String path) {
        return cluster.call(new ClientRequest.GetBlockLocations(path, 0, 1)).blocks().getFirst().nodes().stream()
                .map(NodeLocation::name)
                .toList();
    }

    private Map<String, String> getCauses() {
        return cluster.getStatus().getNodesList().stream()
                .filter(node -> !node.getSuspicion().isEmpty())
                .collect(Collectors.toMap(StorageNodeStatus::getName, StorageNodeStatus::getSuspicionCause));
    }
}
