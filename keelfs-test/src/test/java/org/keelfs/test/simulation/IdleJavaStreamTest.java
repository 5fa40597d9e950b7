package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.storage.replica.ReplicaWriter;

/** The block of a Java stream without a pipeline is repaired after one loss, and the stream keeps its lease. */
class IdleJavaStreamTest {
    private static final String CLIENT = "DFSClient_1";
    private static final int BLOCK_SIZE = 1 << 20;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 5, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAnAppendAfterTheRepairOfItsBlock(boolean restartsServers) throws IOException {
        BlockVersion block = startAppend();
        loseFirstMember();
        cluster.assertReplicas(block.blockId(), 3, BLOCK_LENGTH);
        if (restartsServers) {
            cluster.restartServers();
            cluster.runSeconds(10);
        }

        long stamp = cluster.call(new ClientRequest.UpdateBlockForPipeline(CLIENT, block))
                .block()
                .generation();
        List<SimulatedNode> members = cluster.nodes.storageMachines.subList(1, 3);
        for (SimulatedNode member : members) {
            try (ReplicaWriter writer = cluster.getStore(member)
                    .resumeReplica(block.blockId(), block.generation(), stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
                ScriptedCluster.writeBytes(writer, block.blockId(), 2 * BLOCK_LENGTH);
                writer.finalizeReplica();
            }
        }
        cluster.call(new ClientRequest.UpdatePipeline(
                CLIENT,
                block,
                new BlockVersion(block.blockId(), stamp, BLOCK_LENGTH),
                members.stream().map(SimulatedNode::getName).toList()));
        cluster.call(new ClientRequest.Complete(
                "/file", 0, CLIENT, new BlockVersion(block.blockId(), stamp, 2 * BLOCK_LENGTH)));
        cluster.runSeconds(10);

        cluster.assertClosedWithLength("/file", 2 * BLOCK_LENGTH);
        cluster.assertReplicas(block.blockId(), 3, 2 * BLOCK_LENGTH);
    }

    @Test
    void closesAnEmptyAppendAfterTheRepairOfItsBlock() throws IOException {
        BlockVersion block = startAppend();
        loseFirstMember();

        cluster.call(new ClientRequest.Complete("/file", 0, CLIENT, block));
        cluster.runSeconds(10);

        cluster.assertClosedWithLength("/file", BLOCK_LENGTH);
        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void reopensTheBlockOnlyForItsWriter() throws IOException {
        BlockVersion block = startAppend();
        loseFirstMember();

        assertThatThrownBy(() -> cluster.call(new ClientRequest.UpdateBlockForPipeline("DFSClient_2", block)))
                .isNotNull();
        cluster.killAndDeclareLost(cluster.getStorageNode(1));
        cluster.runSeconds(10);

        cluster.assertReplicas(block.blockId(), 3, BLOCK_LENGTH);
    }

    /** The stream can still give its replicas that stamp, and they would be stale for a closed block. */
    @Test
    void recoversTheLeaseIfTheStreamHasAnUnusedStamp() throws IOException {
        BlockVersion block = startAppend();
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(100);

        cluster.call(new ClientRequest.UpdateBlockForPipeline(CLIENT, block));
        cluster.runSeconds(100);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
        cluster.runSeconds(40);

        cluster.assertClosedWithLength("/file", BLOCK_LENGTH);
        cluster.assertReplicas(block.blockId(), 3, BLOCK_LENGTH);
    }

    @Test
    void addsABlockAfterTheRepairOfAFullOne() throws IOException {
        long fileId = cluster.call(new ClientRequest.Create("/file", 0644, CLIENT, true, false, true, 3, BLOCK_SIZE))
                .fileId();
        BlockVersion block = cluster.call(
                        new ClientRequest.AddBlock("/file", fileId, CLIENT, null, List.of("storage-3", "storage-4")))
                .block();
        for (SimulatedNode member : cluster.nodes.storageMachines.subList(0, 3)) {
            cluster.writeReplica(member, block, BLOCK_SIZE).finalizeReplica();
        }
        loseFirstMember();
        cluster.assertReplicas(block.blockId(), 3, BLOCK_SIZE);

        LocatedBlock nextBlock = cluster.call(new ClientRequest.AddBlock(
                "/file", fileId, CLIENT, new BlockVersion(block.blockId(), block.generation(), BLOCK_SIZE), List.of()));

        assertThat(nextBlock.offset()).isEqualTo(BLOCK_SIZE);
    }

    /** Hadoop's {@code hsync} with {@code END_BLOCK} finalizes a block at any length. */
    @Test
    void keepsTheLeaseBehindAShortFinalizedBlock() throws IOException {
        long fileId = cluster.call(new ClientRequest.Create("/file", 0644, CLIENT, true, false, true, 3, BLOCK_SIZE))
                .fileId();
        BlockVersion block = cluster.call(
                        new ClientRequest.AddBlock("/file", fileId, CLIENT, null, List.of("storage-3", "storage-4")))
                .block();
        for (SimulatedNode member : cluster.nodes.storageMachines.subList(0, 3)) {
            cluster.writeReplica(member, block, BLOCK_LENGTH).finalizeReplica();
        }
        loseFirstMember();

        LocatedBlock nextBlock = cluster.call(new ClientRequest.AddBlock(
                "/file",
                fileId,
                CLIENT,
                new BlockVersion(block.blockId(), block.generation(), BLOCK_LENGTH),
                List.of()));

        assertThat(nextBlock.offset()).isEqualTo(BLOCK_LENGTH);
    }

    @Test
    void reopensABlockWhoseReplicationASnapshotKeepsHigher() throws IOException {
        BlockVersion block = startAppend();
        cluster.call(new ClientRequest.AllowSnapshots("/"));
        cluster.call(new ClientRequest.CreateSnapshot("/", "before"));
        cluster.call(new ClientRequest.SetReplication("/file", 2));
        loseFirstMember();

        assertThat(cluster.call(new ClientRequest.UpdateBlockForPipeline(CLIENT, block))
                        .block()
                        .generation())
                .isGreaterThan(block.generation());
    }

    @Test
    void reopensABlockWhoseReservedQuotaIsGone() throws IOException {
        BlockVersion block = startAppend();
        loseFirstMember();
        cluster.call(new ClientRequest.SetQuota("/", Long.MAX_VALUE, 3L * BLOCK_LENGTH));

        assertThat(cluster.call(new ClientRequest.UpdateBlockForPipeline(CLIENT, block))
                        .block()
                        .generation())
                .isGreaterThan(block.generation());
    }

    /** The stream knows only the nodes of its append's reply. */
    @Test
    @ExpectedToFail(
            value = "The closed block of an idle append does not hold the decommission of its members",
            failure = "the states of the remaining members")
    void keepsAMemberOfAnIdleAppendInService() throws IOException {
        var _ = startAppend();
        loseFirstMember();
        cluster.call(new ClientRequest.SetReplication("/file", 2));
        List<SimulatedNode> members = cluster.nodes.storageMachines.subList(1, 3);

        members.forEach(member -> cluster.applyNodeAction(NodeActionRequest.Action.START_DECOMMISSION, member));
        cluster.runSeconds(140);

        assertThat(members.stream().map(cluster::getNodeState))
                .as("the states of the remaining members")
                .anyMatch(state -> state != StorageNodeStatus.State.DECOMMISSIONED);
    }

    @Test
    @ExpectedToFail(
            value = "An open block whose pipeline has every member is not repaired until its close",
            failure = "copies of the open block")
    void repairsAnOpenBlockWhoseReplicationIsRaised() throws IOException {
        BlockVersion block = startAppend();

        cluster.call(new ClientRequest.SetReplication("/file", 4));
        cluster.runSeconds(140);

        assertThat(cluster.findHolders(block.blockId()))
                .as("copies of the open block")
                .hasSize(4);
    }

    private BlockVersion startAppend() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(1);
        return Objects.requireNonNull(cluster.call(new ClientRequest.Append("/file", CLIENT, false))
                        .lastBlock())
                .block();
    }

    private void loseFirstMember() {
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(140);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
    }
}
