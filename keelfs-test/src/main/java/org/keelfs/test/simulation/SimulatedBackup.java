package org.keelfs.test.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.backup.BackupDirectory;
import org.keelfs.journal.backup.CommittedLogSource;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.restore.RestoreRecords;
import org.keelfs.sim.SimulatedNode;

/** A backup of the whole committed log. The journal nodes must not have trimmed it, which they do only after a second checkpoint. */
record SimulatedBackup(BackupManifest manifest, List<List<Batch>> logFiles) {
    private static final Path DIRECTORY = Path.of("/backup");

    /** Restore epochs are Unix times. */
    private static final long FIRST_RESTORE_EPOCH = 1_800_000_000;

    static SimulatedBackup createBackup(SimulatedCluster cluster) {
        // The writer tells the journal nodes of the latest commit.
        cluster.simulation.runFor(Duration.ofSeconds(1));
        try (CommittedLogSource log = new CommittedLogSource(
                cluster.clientMachine.getRuntime(), cluster.configuration, new MemberRegistry(cluster.configuration))) {
            Position end = cluster.simulation.awaitResult(log.findEnd()).position();
            List<List<Batch>> logFiles = new ArrayList<>();
            for (long nextId = 1; nextId <= end.getTransactionId(); ) {
                logFiles.add(cluster.simulation.awaitResult(log.read(nextId, end)));
                nextId = Positions.getLastTransactionId(logFiles.getLast().getLast()) + 1;
            }
            BackupManifest manifest = BackupManifest.newBuilder()
                    .setClusterId(cluster.configuration.get(ClusterSettings.CLUSTER_ID))
                    .setNamespaceId(cluster.simulation.awaitResult(log.findNamespaceId()))
                    .setLogBase(Positions.ORIGIN)
                    .setLogEnd(end)
                    .setLogFileCount(logFiles.size())
                    .build();
            return new SimulatedBackup(manifest, logFiles);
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
                        .toList());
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
            NodeRuntime runtime = machine.start();
            try {
                writeBackup(new BackupDirectory(runtime.getDisk(), DIRECTORY));
                new NodeRestorer(runtime, cluster.configuration, DIRECTORY, epoch)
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
        directory.create();
        for (int fileIndex = 0; fileIndex < logFiles.size(); fileIndex++) {
            directory.writeLogFile(fileIndex, logFiles.get(fileIndex));
        }
        directory.writeManifest(manifest);
    }
}
