package org.keelfs.test.simulation;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.hdfs.namenode.NameNodeProtocols;
import org.keelfs.hdfs.rpc.EmbeddedRpcConnection;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.StoredCheckpoint;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.volume.VolumeSettings;

/**
 * A simulated cluster for the fuzzers, after a short workload without faults. Every instance is in the same state, and
 * a node that halts throws from the simulation.
 */
public final class FuzzedCluster {
    private static final int RECORD_COUNT = 100;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            3,
            2,
            4,
            Configuration.of(Map.of())
                    .with(CheckpointSettings.INTERVAL_RECORDS, RECORD_COUNT / 2)
                    .with(VolumeSettings.RESERVED_BYTES, 0));
    private final List<EditRecord> editRecords = new ArrayList<>();
    private final List<NodeReportMessage> reports = new ArrayList<>();
    private StoredCheckpoint checkpoint;
    /** The checkers know only the workload, so they stop before the first input. */
    private boolean fuzzing;

    public FuzzedCluster() {
        ReferenceState reference = new ReferenceState(cluster, Workload.PATHS);
        DiskChecker disks = new DiskChecker(cluster, reference);
        Workload workload = new Workload(
                cluster,
                reference,
                disks,
                new ReadRefusalChecker(cluster, reference, disks, () -> Long.MAX_VALUE),
                Profile.UNBIASED);
        CommittedLog log = new CommittedLog(cluster, record -> {
            editRecords.add(record);
            reference.applyRecord(record);
            disks.observeRecord(record);
        });
        simulation.getNetwork().setMessageObserver((source, target, message) -> {
            log.observeMessage(source, target, message);
            if (message instanceof Order order) {
                disks.observeOrder(target, order);
            }
            recordMessage(source, target, message);
        });
        simulation.addInvariant(() -> {
            if (!fuzzing) {
                disks.checkStep();
            }
        });
        cluster.startStoppedNodes();
        simulation.runUntil(() -> reference.state.roster().getNodeCount() == cluster.storageMachines.size());
        workload.start();
        simulation.runUntil(() -> editRecords.size() >= RECORD_COUNT && checkpoint != null);
        workload.stop();
        simulation.runUntil(workload::isIdle);
        fuzzing = true;
        simulation.getNetwork().setMessageObserver(this::recordMessage);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Returns the log from its first record. */
    public List<EditRecord> getEditRecords() {
        return editRecords;
    }

    public StoredCheckpoint getCheckpoint() {
        return checkpoint;
    }

    /** Returns what one storage node has reported to one server, before and after it is restarted here. */
    public List<NodeReportMessage> recordReports() {
        cluster.storageMachines.getFirst().crash();
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofSeconds(1));
        return reports;
    }

    public MetadataState createEmptyState() {
        NodeRuntime runtime = new Simulation(1).getNode("metadata").start();
        return MetadataState.createEmpty(
                cluster.configuration, runtime.getClock(), runtime.getEventLoop("apply"), new SmallTableMemory());
    }

    /** Opens a Hadoop RPC connection to the active server. */
    public EmbeddedRpcConnection connect() {
        MetadataServer server = cluster.findServer(cluster.guessActiveServer());
        return new EmbeddedRpcConnection(
                cluster.configuration,
                NameNodeProtocols.createProtocols(
                        cluster.configuration.with(NamespaceSettings.SUPERUSER, SimulatedCluster.SUPERUSER),
                        server.getClientService(),
                        server.getAdminService(),
                        server.getAdminService()));
    }

    /** Opens an internal connection to the active server, whose replies are dropped. */
    public <C extends MessageLite, S extends MessageLite> Connection<C> connect(Protocol<C, S> protocol) {
        NodeRuntime runtime = cluster.clientMachine.getRuntime();
        ConnectionHandler<S> handler = new ConnectionHandler<>() {
            @Override
            public void onMessage(S message) {}

            @Override
            public void onClosed(String reason) {}
        };
        return runtime.getNetwork()
                .connect(cluster.guessActiveServer().getAddress(), protocol, runtime.getEventLoop("client"), handler);
    }

    /** Runs for long enough that a message is delivered and handled. */
    public void runBriefly() {
        simulation.runFor(Duration.ofMillis(15));
    }

    private void recordMessage(SimulatedNode source, SimulatedNode target, Object message) {
        if (message instanceof CheckpointRequest request && request.hasCommit()) {
            checkpoint = request.getCommit();
        } else if (message instanceof NodeReportMessage report
                && source.equals(cluster.storageMachines.getFirst())
                && target.equals(cluster.serverMachines.getFirst())) {
            reports.add(report);
        }
    }
}
