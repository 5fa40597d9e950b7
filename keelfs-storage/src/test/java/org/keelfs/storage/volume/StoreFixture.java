package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.keelfs.core.config.Configuration;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** A store on a simulated disk. */
final class StoreFixture {
    static final Configuration CONFIGURATION = Configuration.of(Map.of("cluster.id", "test"));

    /** The position of block offset 0 in a replica's file. */
    static final int DATA_POSITION = 8192;

    final Simulation simulation;
    final SimulatedNode node;
    final SimulatedDisk disk;
    final List<Path> directories;
    DiskReplicaStore store;

    StoreFixture(long seed, int volumeCount) throws IOException {
        simulation = new Simulation(seed);
        node = simulation.getNode("storage-0");
        disk = node.getDisk();
        directories = IntStream.range(0, volumeCount)
                .mapToObj(index -> Path.of("/volume-" + index))
                .toList();
        VolumeFormatter.format(node.start(), CONFIGURATION, directories);
        restartStore();
    }

    static byte[] createBytes(long seed, int byteCount) {
        byte[] bytes = new byte[byteCount];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    static void writeRange(ReplicaWriter writer, byte[] contents, int start, int end, ChecksumFormat format)
            throws IOException {
        ByteBuffer data = ByteBuffer.wrap(Arrays.copyOfRange(contents, start, end));
        writer.write(start, data, format.computeChecksums(data), format);
    }

    static void writeAll(ReplicaWriter writer, byte[] contents) throws IOException {
        writeRange(writer, contents, 0, contents.length, ChecksumFormat.DEFAULT);
    }

    static byte[] readAll(ReplicaReader reader) throws IOException {
        int length = (int) reader.getReplica().length();
        ByteBuffer data = ByteBuffer.allocate(length);
        reader.readVerified(
                0, length, data, ByteBuffer.allocate(reader.getChecksumFormat().getChecksumBytes(length)));
        return data.array();
    }

    static void assertRefused(ReplicaException.Reason reason, ThrowingCallable operation) {
        assertThatThrownBy(operation)
                .isInstanceOfSatisfying(
                        ReplicaException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
    }

    void restartStore() throws IOException {
        node.crash();
        store = DiskReplicaStore.open(node.start(), CONFIGURATION, directories);
        simulation.runUntil(() -> !getVolumeStates().contains(VolumeState.SCANNING));
    }

    List<VolumeState> getVolumeStates() {
        return store.getVolumes().stream().map(VolumeStatus::state).toList();
    }

    ReplicaWriter writeOpen(long blockId, long stamp, byte[] contents) throws IOException {
        ReplicaWriter writer = store.createReplica(blockId, stamp, ChecksumFormat.DEFAULT);
        writeAll(writer, contents);
        return writer;
    }

    Replica writeFinalized(long blockId, long stamp, byte[] contents) throws IOException {
        try (ReplicaWriter writer = writeOpen(blockId, stamp, contents)) {
            return writer.finalizeReplica();
        }
    }

    Replica writeCopy(long blockId, long stamp, byte[] contents) throws IOException {
        try (ReplicaWriter writer = store.createCopy(blockId, stamp, ChecksumFormat.DEFAULT)) {
            writeAll(writer, contents);
            return writer.finalizeReplica();
        }
    }

    byte[] readBlock(long blockId) throws IOException {
        try (ReplicaReader reader = store.openReader(blockId, 0)) {
            return readAll(reader);
        }
    }

    /** Returns the block's files outside the trash. */
    List<Path> findFiles(long blockId) {
        return disk.findFiles(Path.of("/")).stream()
                .filter(file -> file.getFileName().toString().startsWith(blockId + "_"))
                .toList();
    }
}
