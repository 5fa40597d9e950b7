package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;

/** Which writers get early acks, and what the metadata server records for them. */
class EarlyAckWriterTest {
    private static final String PLUGIN_NAME = "DFSClient_keelfs-marked-flushes_plugin_-77_1";

    @ParameterizedTest
    @CsvSource({
        "go-hdfs-x7Kq, true",
        "hdfs_native_client-5c0d9a1e-7b52-4c1f-9d0a-3f6e2b8c4a71, true",
        PLUGIN_NAME + ", true",
        "DFSClient_NONMAPREDUCE_-77_1, false",
        "DFSClient_keelfs-marked-flushes2_-77_1, false",
        "libhdfs3_client_random_1, false",
        "5c0d9a1e-7b52-4c1f-9d0a-3f6e2b8c4a71, false"
    })
    void onlyKnownWritersGetEarlyAcks(String clientName, boolean expected) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        LocatedBlock block = startFile(cluster, clientName);
        BlockTokens tokens = new BlockTokens(
                SimulatedCluster.SECRET,
                cluster.simulation.getNode("verifier").start().getClock(),
                Configuration.of(Map.of()));

        assertThat(tokens.verifyToken(
                                block.issueToken().toByteArray(), block.block().blockId())
                        .permitsEarlyAcks())
                .isEqualTo(expected);
    }

    /** One thread's hsync records the length that another thread has streamed meanwhile. */
    @Test
    void recordsOnlySyncedLengthSoThatRecoveryClosesFileAfterPowerLoss() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        LocatedBlock block = startFile(cluster, PLUGIN_NAME);
        Map<SimulatedNode, SimulatedDisk.Snapshot> syncedDisks = new LinkedHashMap<>();
        for (SimulatedNode member : cluster.nodes.storageMachines) {
            ReplicaWriter writer = cluster.writeReplica(member, block.block(), 700);
            writer.sync();
            writer.markAcknowledged(700);
            syncedDisks.put(member, member.getDisk().createSnapshot());
            ScriptedCluster.writeBytes(writer, block.block().blockId(), 1400);
        }

        cluster.call(new ClientRequest.Fsync("/file", 0, PLUGIN_NAME, 1400));
        syncedDisks.forEach((member, disk) -> {
            member.losePower();
            member.getDisk().restore(disk);
            cluster.nodes.startNode(member);
        });
        cluster.runSeconds(5);
        cluster.call(new ClientRequest.RecoverLease("/file", "recoverer"));
        cluster.runSeconds(20);

        cluster.assertClosedWithLength("/file", 700);
    }

    private static LocatedBlock startFile(ScriptedCluster cluster, String clientName) {
        long fileId = cluster.call(new ClientRequest.Create("/file", 0644, clientName, true, false, true, 3, 1 << 20))
                .fileId();
        return cluster.call(new ClientRequest.AddBlock("/file", fileId, clientName, null, List.of()));
    }
}
