package org.keelfs.storage.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.report.NodeIdentity;
import org.keelfs.storage.volume.DiskReplicaStore;
import org.keelfs.storage.volume.VolumeFormatter;

/** A storage node with one simulated disk, and a test's direct access to its replicas. */
final class SimulatedStorageNode {
    static final Path VOLUME = Path.of("/volume");

    final SimulatedNode machine;
    DiskReplicaStore store;
    StorageNode node;

    private final Simulation simulation;
    private final Configuration configuration;

    SimulatedStorageNode(Simulation simulation, String name, Map<String, String> settings) throws IOException {
        this.simulation = simulation;
        machine = simulation.getNode(name);
        configuration = Configuration.of(settings)
                .with(ClusterSettings.CLUSTER_ID, "test")
                .with(
                        ClusterSettings.METADATA_SERVERS,
                        simulation.getNode("server").getAddress());
        VolumeFormatter.format(machine.start(), configuration, List.of(VOLUME));
        restartAfterPowerLoss();
    }

    static byte[] createContents(long blockId, int length) {
        byte[] contents = new byte[length];
        new SplittableRandom(blockId).nextBytes(contents);
        return contents;
    }

    void restartAfterPowerLoss() throws IOException {
        machine.losePower();
        NodeRuntime runtime = machine.start();
        store = DiskReplicaStore.open(runtime, configuration, List.of(VOLUME));
        NodeIdentity identity = new NodeIdentity(machine.getName(), "/rack", machine.getAddress());
        node = StorageNode.start(runtime, configuration, identity, store, () -> 0, runtime.getEventLoop("control"));
        simulation.runUntil(() -> store.getVolumes().getFirst().state().isServing());
        simulation.runFor(Duration.ofMillis(5));
    }

    ReplicaVersion writeReplica(long blockId, long stamp, int length) throws IOException {
        try (ReplicaWriter writer = store.createReplica(blockId, stamp, ChecksumFormat.DEFAULT)) {
            ByteBuffer data = ByteBuffer.wrap(createContents(blockId, length));
            writer.write(0, data, ChecksumFormat.DEFAULT.computeChecksums(data), ChecksumFormat.DEFAULT);
            writer.finalizeReplica();
        }
        return OrderProtocol.createVersion(blockId, stamp, length);
    }

    byte[] readReplica(long blockId) throws IOException {
        try (ReplicaReader reader = store.openReader(blockId, 0)) {
            int length = (int) reader.getReplica().length();
            ByteBuffer data = ByteBuffer.allocate(length);
            reader.readVerified(0, length, data, ByteBuffer.allocate(ChecksumFormat.DEFAULT.getChecksumBytes(length)));
            return data.array();
        }
    }

    /** Damages the last byte of the block's file. */
    void corruptReplica(long blockId) throws IOException {
        SimulatedDisk disk = machine.getDisk();
        Path largestFile = null;
        for (Path file : disk.findFiles(VOLUME)) {
            if (file.getFileName().toString().startsWith(blockId + "_")
                    && (largestFile == null || disk.getSize(file) > disk.getSize(largestFile))) {
                largestFile = file;
            }
        }
        disk.corrupt(largestFile, disk.getSize(largestFile) - 1);
    }

    boolean isReadable(long blockId) {
        return node.getReadGate().test(store.findReplica(blockId));
    }

    /** A simulated disk call cannot block, so each change reports the stall from within, as the watchdog would. */
    void stallDiskChanges() {
        machine.getDisk()
                .setChangeListener(
                        _ -> Optional.ofNullable(StallScope.findInnermost()).ifPresent(StallScope::reportStall));
    }
}
