package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;

/** A volume that the holder digests exclude reports again. */
class ReturningVolumeTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 6, Map.of());
    private final SimulatedNode node = cluster.getStorageNode(0);

    @Test
    void lostNodeReturnsWhileOtherBlocksAreTrimmed() throws IOException {
        int fileCount = 300;
        for (int index = 0; index < fileCount; index++) {
            cluster.writeFile("/file-" + index, 3, 1, 2, 3);
        }
        cluster.killAndDeclareLost(node);
        for (int index = 0; index < fileCount; index++) {
            cluster.call(new ClientRequest.SetReplication("/file-" + index, 2));
            cluster.simulation.runFor(Duration.ofMillis(5));
            if (index == 50) {
                cluster.nodes.startNode(node);
            }
        }

        assertThat(cluster.getNodeState(node)).isEqualTo(StorageNodeStatus.State.IN_SERVICE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesNothingAfterAFailedVolumeReturnsToRestartedServers(boolean restartsAgain) throws IOException {
        long blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        failVolumesInSafeMode(blockId);
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.getStorageNode(1).crash();
        node.crash();
        node.getDisk().clearFaults();
        cluster.nodes.startNode(node);
        cluster.restartServers();
        cluster.runSeconds(5);
        if (restartsAgain) {
            cluster.restartServers();
        }
        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.runSeconds(20);
        cluster.assertOrderCounts(0, 0);

        // The returned replica is counted once, so that a real loss does not wait for the unreported node.
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        cluster.runSeconds(10);
        cluster.assertOrderCounts(1, 0);
    }

    /** The repair copy on the node's other volume has only the prefix, so the node prefers the returning file. */
    @Test
    void copiesNothingWhenALongerFileOfATruncatedBlockReturns() throws IOException {
        ScriptedCluster smallCluster = new ScriptedCluster(1, 3, Map.of());
        SimulatedNode holder = smallCluster.getStorageNode(0);
        long blockId = smallCluster.writeFile("/file", 3);
        Path file = truncateAndRepairToOtherVolume(smallCluster, blockId);

        holder.getDisk().clearFaults();
        ReplicaLocations locations = smallCluster
                .nodes
                .findServer(smallCluster.awaitActiveServer())
                .getInstance()
                .getState()
                .locations();
        smallCluster.simulation.addInvariant(
                () -> assertThat(locations.getCurrentNodes(blockId)).hasSize(3));
        smallCluster.runSeconds(120);

        assertThat(smallCluster.getReplicaFile(holder, blockId)).isEqualTo(file);
        smallCluster.assertOrderCounts(1, 0);
    }

    @Test
    @ExpectedToFail(
            value =
                    "A node lists the second file of a block only after a restart, so a volume that fails again at once causes a copy",
            failure = "Expected size: 1 but was: 2")
    void copiesNothingWhenAReturnedVolumeFailsBeforeTheSecondFileIsRemoved() throws IOException {
        ScriptedCluster smallCluster = new ScriptedCluster(1, 3, Map.of());
        SimulatedNode holder = smallCluster.getStorageNode(0);
        long blockId = smallCluster.writeFile("/file", 3);
        Path file = truncateAndRepairToOtherVolume(smallCluster, blockId);
        holder.getDisk().clearFaults();
        smallCluster.simulation.runUntil(
                () -> !smallCluster.getStore(holder).getDuplicatedBlockIds().isEmpty());

        SimulatedCluster.VOLUMES.stream().filter(file::startsWith).forEach(holder.getDisk()::failOperations);
        smallCluster.runSeconds(30);

        smallCluster.assertOrderCounts(1, 0);
    }

    /** Fails the volume of the block's file on the first of three nodes, and returns that file. */
    private static Path truncateAndRepairToOtherVolume(ScriptedCluster smallCluster, long blockId) {
        SimulatedNode holder = smallCluster.getStorageNode(0);
        smallCluster.call(new ClientRequest.Truncate("/file", 1000, "other"));
        Path file = smallCluster.getReplicaFile(holder, blockId);
        SimulatedCluster.VOLUMES.stream().filter(file::startsWith).forEach(holder.getDisk()::failOperations);
        smallCluster.runSeconds(30);
        smallCluster.assertOrderCounts(1, 0);
        return file;
    }

    private void failVolumesInSafeMode(long blockId) {
        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        SimulatedCluster.VOLUMES.forEach(node.getDisk()::failOperations);
        cluster.simulation.runUntil(() -> !cluster.findHolders(blockId).contains(node));
        cluster.runSeconds(1);
    }
}
