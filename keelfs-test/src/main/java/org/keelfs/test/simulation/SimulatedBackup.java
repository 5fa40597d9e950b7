package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.backup.CommittedLogSource;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.keelfs.journal.checkpoint.CheckpointDirectory;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.restore.RestoreRecords;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** A backup: a checkpoint with its chunks by key, or none, and the committed log after it. */
record SimulatedBackup(
        BackupManifest manifest,
        List<List<Batch>> logFiles,
        Optional<Checkpoint> checkpoint,
        Map<String, ByteString> chunks) {
    private static final Path DIRECTORY = Path.of("/backup");

    /** Restore epochs are Unix times. */
    private static final long FIRST_RESTORE_EPOCH = 1_800_000_000;

    /** Returns a backup of the whole log. The journal nodes must not have trimmed it, which they do only after a second checkpoint. */
    static SimulatedBackup createBackup(SimulatedCluster cluster) {
        // The writer tells the journal nodes of the latest commit.
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return downloadLog(cluster, Optional.empty(), Map.of());
    }

    /** Returns a backup that starts at the newest checkpoint, if there is one. */
    static SimulatedBackup createBackupFromCheckpoint(SimulatedCluster cluster) {
        Simulation simulation = cluster.simulation;
        simulation.runFor(Duration.ofSeconds(1));
        try (CheckpointClient client = new CheckpointClient(
                cluster.clientMachine.getRuntime(), cluster.getConfiguration(cluster.clientMachine))) {
            Optional<Checkpoint> newest = simulation.awaitResult(client.list(Duration.ofMillis(500))).stream()
                    .findFirst();
            Map<String, ByteString> chunks = new HashMap<>();
            newest.ifPresent(checkpoint -> checkpoint
                    .chunkKeys()
                    .forEach(key -> chunks.put(key, simulation.awaitResult(client.fetchChunk(key)))));
            return downloadLog(cluster, newest, chunks);
        }
    }

    private static SimulatedBackup downloadLog(
            SimulatedCluster cluster, Optional<Checkpoint> checkpoint, Map<String, ByteString> chunks) {
        Configuration configuration = cluster.getConfiguration(cluster.clientMachine);
        long checkpointId = checkpoint.map(Checkpoint::transactionId).orElse(0L);
        try (CommittedLogSource log = new CommittedLogSource(
                cluster.clientMachine.getRuntime(), configuration, new MemberRegistry(configuration))) {
            Position end = cluster.simulation.awaitResult(log.findEnd()).position();
            List<List<Batch>> logFiles = new ArrayList<>();
            for (long nextId = checkpointId + 1; nextId <= end.getTransactionId(); ) {
                logFiles.add(cluster.simulation.awaitResult(log.read(nextId, end)));
                nextId = Positions.getLastTransactionId(logFiles.getLast().getLast()) + 1;
            }
            BackupManifest manifest = BackupManifest.newBuilder()
                    .setClusterId(cluster.configuration.get(ClusterSettings.CLUSTER_ID))
                    .setNamespaceId(cluster.simulation.awaitResult(log.findNamespaceId()))
                    .setCheckpointTransactionId(checkpointId)
                    .setLogBase(
                            logFiles.isEmpty()
                                    ? end
                                    : Positions.getPrevious(logFiles.getFirst().getFirst()))
                    .setLogEnd(end)
                    .setLogFileCount(logFiles.size())
                    .build();
            return new SimulatedBackup(manifest, logFiles, checkpoint, chunks);
        }
    }

    /** Returns this backup with {@code version} in its upgrade records, so that its records are replayed as those of an earlier release. */
    SimulatedBackup withFeatureVersion(int version) {
        return new SimulatedBackup(
                manifest,
                logFiles.stream()
                        .map(batches -> batches.stream()
                                .map(batch -> replaceFeatureVersion(batch, version))
                                .toList())
                        .toList(),
                checkpoint,
                chunks);
    }

    private static Batch replaceFeatureVersion(Batch batch, int version) {
        Batch.Builder replaced = batch.toBuilder();
        for (int index = 0; index < batch.getRecordsCount(); index++) {
            EditRecord record = parseRecord(batch.getRecords(index));
            if (record.hasFeatureVersion()) {
                replaced.setRecords(
                        index,
                        record.toBuilder().setFeatureVersion(version).build().toByteString());
            }
        }
        return replaced.build();
    }

    private static EditRecord parseRecord(ByteString bytes) {
        try {
            return EditRecord.parseFrom(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Follows the runbook until the journal nodes and the metadata servers have been started on the restored log. */
    void restoreJournal(SimulatedCluster cluster) {
        restoreJournal(cluster, RestoreRecords.createRecords("simulated backup"));
    }

    /** Like {@link #restoreJournal(SimulatedCluster)}, with {@code finalRecords} at the end of the restored log. */
    void restoreJournal(SimulatedCluster cluster, List<ByteString> finalRecords) {
        long epoch = FIRST_RESTORE_EPOCH + cluster.simulation.nowNanos() / 1_000_000;
        for (SimulatedNode machine : cluster.serverMachines) {
            machine.crash();
            machine.getDisk().erase();
        }
        for (SimulatedNode machine : cluster.journalMachines) {
            machine.crash();
            machine.getDisk().erase();
            if (cluster.disabledMachines.contains(machine)) {
                continue;
            }
            NodeRuntime runtime = machine.start();
            try {
                writeBackup(new BackupDirectory(runtime.getDisk(), DIRECTORY));
                new NodeRestorer(runtime, cluster.getConfiguration(machine), DIRECTORY, epoch)
                        .restore(
                                cluster.journalMachines.indexOf(machine),
                                SimulatedCluster.DATA_DIRECTORY,
                                finalRecords);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            machine.crash();
        }
        cluster.journalMachines.forEach(cluster::startNode);
        cluster.serverMachines.forEach(cluster::startNode);
    }

    private void writeBackup(BackupDirectory directory) throws IOException {
        CheckpointDirectory store = directory.create();
        if (checkpoint.isPresent()) {
            store.write(checkpoint.get(), key -> requireNonNull(chunks.get(key)));
        }
        for (int fileIndex = 0; fileIndex < logFiles.size(); fileIndex++) {
            directory.writeLogFile(fileIndex, logFiles.get(fileIndex));
        }
        directory.writeManifest(manifest);
    }
}
