package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** {@code declare-lost --blocks} keeps the longest prefix of an open block that verifies on any replica. */
class PrefixSalvageTest {
    /** A replica file has a page of headers, and a page of checksums before every 512 KiB of data. */
    private static final int PAGE_BYTES = 4096;

    private static final int SEGMENT_BYTES = 512 << 10;
    private static final int FIRST_SYNC_LENGTH = 700_123;
    private static final int LENGTH = 800_000;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private OpenFile file;
    private @Nullable BlockLossPreview lastPreview;

    @ParameterizedTest
    @CsvSource({
        "1, 799999, 799744",
        "3, 799999, 799744",
        "3, 750000, 749568",
        "3, 524288, 524288",
        "1, 65535, 65024",
        "3, 512, 512"
    })
    void keepsTheChunksBeforeTheDamage(int replication, int damagedOffset, int expectedLength) throws IOException {
        writeOpenFile(replication);
        file.members().forEach(member -> corruptByte(member, damagedOffset));

        assertKeepsPrefix(expectedLength);
    }

    /** The bytes after the sync are unsynced, so the header still has the checksum of the partial chunk. */
    @Test
    void keepsEverySyncedByteBeforeDamageInTheSameChunk() throws IOException {
        file = cluster.createFile("/file", 1);
        ReplicaWriter writer = cluster.writeReplica(file.members().getFirst(), file.block(), FIRST_SYNC_LENGTH);
        writer.sync();
        ScriptedCluster.writeBytes(writer, file.block().blockId(), LENGTH);
        corruptByte(file.members().getFirst(), FIRST_SYNC_LENGTH + 1);

        assertKeepsPrefix(FIRST_SYNC_LENGTH);
    }

    @Test
    void takesTheReplicaWhoseDamageIsLast() throws IOException {
        writeOpenFile(3);
        corruptByte(file.members().get(0), 1000);
        corruptByte(file.members().get(1), 600_100);
        corruptByte(file.members().get(2), 0);

        assertKeepsPrefix(600_064);
    }

    @Test
    void prefersTheLongerPrefixOfACorruptReplicaToAnIntactOldDisk() throws IOException {
        writeOpenFile(2);
        SimulatedNode oldMember = file.members().getFirst();
        cluster.getStore(oldMember)
                .deleteReplica(file.block().blockId(), file.block().generation());
        cluster.writeReplica(oldMember, file.block(), 1000).sync();
        oldMember.crash();
        cluster.nodes.startStoppedNodes();
        corruptByte(file.members().getLast(), 600_100);

        assertKeepsPrefix(600_064);
    }

    @Test
    void keepsEveryByteOfAReplicaWithoutHeaders() throws IOException {
        writeOpenFile(1);
        SimulatedNode holder = file.members().getFirst();
        holder.crash();
        Path replicaFile = cluster.getReplicaFile(holder, file.block().blockId());
        byte[] bytes = holder.getDisk().readAllBytes(replicaFile);
        Arrays.fill(bytes, 0, PAGE_BYTES, (byte) 0);
        holder.getDisk().replaceFile(replicaFile, bytes);
        cluster.nodes.startStoppedNodes();

        assertKeepsPrefix(LENGTH);
    }

    @Test
    void dropsABlockWhoseFirstChunkIsDamaged() throws IOException {
        writeOpenFile(3);
        file.members().forEach(member -> corruptByte(member, 0));
        runRecovery();

        assertThat(previewLoss()).contains("of /file keeps 0 bytes");
        acceptLoss();

        cluster.assertClosedWithLength("/file", 0);
    }

    @Test
    void neverClosesAtLessThanTheOperatorWasTold() throws IOException {
        writeOpenFile(1);
        corruptByte(file.members().getFirst(), 600_100);
        runRecovery();
        assertThat(previewLoss()).contains("keeps 600,064 bytes");

        corruptByte(file.members().getFirst(), 1000);
        acceptLoss();

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
        assertKeepsPrefix(512);
    }

    private void writeOpenFile(int replication) throws IOException {
        file = cluster.createFile("/file", replication);
        for (SimulatedNode member : file.members()) {
            ReplicaWriter writer = cluster.writeReplica(member, file.block(), FIRST_SYNC_LENGTH);
            writer.sync();
            ScriptedCluster.writeBytes(writer, file.block().blockId(), LENGTH);
            writer.sync();
        }
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, FIRST_SYNC_LENGTH));
    }

    private void corruptByte(SimulatedNode node, int offset) {
        long position = PAGE_BYTES + PAGE_BYTES * (1L + offset / SEGMENT_BYTES) + offset;
        node.getDisk().corrupt(cluster.getReplicaFile(node, file.block().blockId()), position);
    }

    private void assertKeepsPrefix(int length) throws IOException {
        runRecovery();
        assertThat(previewLoss()).contains(String.format(Locale.ROOT, "of /file keeps %,d bytes", length));
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();

        acceptLoss();

        cluster.assertClosedWithLength("/file", length);
        cluster.assertReplicas(file.block().blockId(), file.members().size(), length);
    }

    private void runRecovery() {
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(5);
    }

    private String previewLoss() {
        lastPreview = cluster.previewBlockLoss();
        return lastPreview.getSummary();
    }

    private void acceptLoss() {
        cluster.callAdmin(
                RepairOperations.DECLARE_BLOCKS_LOST,
                Objects.requireNonNullElseGet(lastPreview, cluster::previewBlockLoss)
                        .getLosses());
        lastPreview = null;
        cluster.runSeconds(15);
    }
}
