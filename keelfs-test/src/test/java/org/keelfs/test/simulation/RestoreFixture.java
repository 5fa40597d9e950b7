package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** The steps that the tests of restores share. Each restore replaces the journal by a real backup. */
abstract class RestoreFixture {
    static final String JAVA_CLIENT = "DFSClient_1";
    static final String GO_CLIENT = "go-hdfs-1";

    ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    SimulatedBackup createBackup() {
        return SimulatedBackup.createBackup(cluster.nodes);
    }

    /** Follows the runbook up to and including {@code override-rollback}. */
    void startRestore(SimulatedBackup backup) {
        backup.restoreJournal(cluster.nodes);
        cluster.runSeconds(5);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
    }

    void restoreBackup(SimulatedBackup backup) {
        startRestore(backup);
        awaitSafeModeEnd();
    }

    void awaitSafeModeEnd() {
        cluster.simulation.runUntil(
                () -> !cluster.nodes
                        .findServer(cluster.nodes.guessActiveServer())
                        .getInstance()
                        .getState()
                        .safeMode()
                        .isOn(),
                Duration.ofMinutes(5));
    }

    void discardHistory() {
        cluster.callAdmin(RepairOperations.DISCARD_HISTORY, Empty.getDefaultInstance());
    }

    /** Deletes a file, and waits until its replicas are in the trash. */
    void deleteFile(String path) {
        cluster.call(new ClientRequest.Delete(path, false));
        cluster.runSeconds(3);
    }

    /** Doubles a file of {@link ScriptedCluster#BLOCK_LENGTH} bytes on its holders, and leaves it open. Returns its block. */
    BlockVersion startAppend(String path, String clientName) throws IOException {
        LocatedBlock located =
                cluster.call(new ClientRequest.Append(path, clientName, false)).lastBlock();
        BlockVersion old = located.block();
        boolean renewsStamp = clientName.equals(JAVA_CLIENT);
        BlockVersion block = renewsStamp
                ? cluster.call(new ClientRequest.UpdateBlockForPipeline(clientName, old))
                        .block()
                : old;
        List<String> names = located.nodes().stream().map(NodeLocation::name).toList();
        for (String name : names) {
            try (ReplicaWriter writer = cluster.getStore(cluster.simulation.getNode(name))
                    .resumeReplica(block.blockId(), old.generation(), block.generation(), BLOCK_LENGTH, BLOCK_LENGTH)) {
                ScriptedCluster.writeBytes(writer, block.blockId(), 2 * BLOCK_LENGTH);
                writer.finalizeReplica();
            }
        }
        if (renewsStamp) {
            cluster.call(new ClientRequest.UpdatePipeline(clientName, old, block, names));
        }
        return new BlockVersion(block.blockId(), block.generation(), 2 * BLOCK_LENGTH);
    }

    void appendToFile(String path, String clientName) throws IOException {
        BlockVersion block = startAppend(path, clientName);
        assertThat(cluster.call(new ClientRequest.Complete(path, 0, clientName, block)))
                .isTrue();
    }

    /** Damages a replica, and has the node detect it as its scrubber would. */
    void corruptLastByte(int nodeIndex, long blockId) throws IOException {
        cluster.corruptReplica(getNode(nodeIndex), blockId);
        try (ReplicaReader reader = getStore(nodeIndex).openReader(blockId, 0)) {
            assertThatIOException().isThrownBy(() -> reader.verifyRange(0, Long.MAX_VALUE));
        }
    }

    /** Asserts that the file is closed, and starts with the first {@code length} bytes of the block on every listed node. */
    void assertFile(String path, long blockId, int length, int replicaCount) throws IOException {
        cluster.assertClosedWithLength(path, length);
        LocatedBlock block = getBlocks(path).getFirst();
        assertThat(block.nodes()).hasSize(replicaCount);
        for (NodeLocation node : block.nodes()) {
            assertThat(readReplica(node, block)).isEqualTo(ScriptedCluster.createContents(blockId, length));
        }
    }

    byte[] readFile(String path) throws IOException {
        byte[] bytes = {};
        for (LocatedBlock block : getBlocks(path)) {
            bytes = Bytes.concat(bytes, readReplica(block.nodes().getFirst(), block));
        }
        return bytes;
    }

    List<LocatedBlock> getBlocks(String path) {
        return cluster.call(new ClientRequest.GetBlockLocations(path, 0, Long.MAX_VALUE))
                .blocks();
    }

    SimulatedNode getNode(int nodeIndex) {
        return cluster.getStorageNode(nodeIndex);
    }

    ReplicaStore getStore(int nodeIndex) {
        return cluster.getStore(getNode(nodeIndex));
    }

    private byte[] readReplica(NodeLocation node, LocatedBlock block) throws IOException {
        return FileReader.readReplica(
                cluster.nodes.findStorageProcess(cluster.simulation.getNode(node.name())), block.block());
    }
}
