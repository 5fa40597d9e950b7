package org.keelfs.bench.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Recorder;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.security.token.block.ExportedBlockKeys;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.NodeType;
import org.apache.hadoop.hdfs.server.common.StorageInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNodeLayoutVersion;
import org.apache.hadoop.hdfs.server.protocol.BlockCommand;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.hdfs.server.protocol.ReceivedDeletedBlockInfo;
import org.apache.hadoop.hdfs.server.protocol.ReceivedDeletedBlockInfo.BlockStatus;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReceivedDeletedBlocks;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.VersionInfo;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.SeededHash;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One simulated DataNode's calls to one NameNode: heartbeats every 3 s, the full report once it has a lease, and
 * finished and deleted replicas at once. It counts copy orders, but does not execute them.
 */
final class NameNodeSession implements InventoryListener {
    private static final Logger LOG = LoggerFactory.getLogger(NameNodeSession.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final Configuration CONFIGURATION = new HdfsConfiguration();

    static {
        CONFIGURATION.setInt("ipc.client.connect.max.retries", 0);
    }

    private final FleetSpec spec;
    private final int nodeIndex;
    private final ReplicaStore store;
    private final int servicePort;
    private final Recorder heartbeatLatencies;
    private final BlockingQueue<StorageReceivedDeletedBlocks> pendingChanges = new LinkedBlockingQueue<>();
    private final AtomicLong copyCount = new AtomicLong();
    private final AtomicLong deleteCount = new AtomicLong();
    private volatile boolean running;
    private volatile long reportEndNanos = Long.MIN_VALUE;

    NameNodeSession(FleetSpec spec, int nodeIndex, ReplicaStore store, int servicePort, Recorder heartbeatLatencies) {
        this.spec = spec;
        this.nodeIndex = nodeIndex;
        this.store = store;
        this.servicePort = servicePort;
        this.heartbeatLatencies = heartbeatLatencies;
        store.addListener(this);
        Thread.startVirtualThread(this::runSessions);
    }

    void setRunning(boolean running) {
        this.running = running;
    }

    long getReportEndNanos() {
        return reportEndNanos;
    }

    OrderCounts getOrderCounts() {
        return new OrderCounts(copyCount.get(), deleteCount.get(), 0, new long[0]);
    }

    @Override
    public void onReplicaChanged(ReplicaChange change) {
        Replica current = change.current();
        Replica replica = current == null ? change.previous() : current;
        if (replica != null && (current == null || current.state() == ReplicaState.FINALIZED)) {
            ReceivedDeletedBlockInfo[] blocks = {
                new ReceivedDeletedBlockInfo(
                        new Block(replica.blockId(), replica.length(), replica.generationStamp()),
                        current == null ? BlockStatus.DELETED_BLOCK : BlockStatus.RECEIVED_BLOCK,
                        null)
            };
            pendingChanges.add(new StorageReceivedDeletedBlocks(getStorage(change.volumeIndex()), blocks));
        }
    }

    @Override
    public void onVolumeChanged(VolumeStatus status) {}

    private void runSessions() {
        PrivilegedExceptionAction<DatanodeProtocol> connector = () -> new DatanodeProtocolClientSideTranslatorPB(
                new InetSocketAddress(FleetSpec.HOST, servicePort), CONFIGURATION);
        try {
            // Hadoop shares a connection among the callers of one UserGroupInformation instance.
            DatanodeProtocol nameNode = UserGroupInformation.createRemoteUser(System.getProperty("user.name"))
                    .doAs(connector);
            while (true) {
                try {
                    if (running) {
                        runSession(nameNode, register(nameNode));
                    }
                } catch (IOException e) {
                    LOG.debug("Node {} will register again", nodeIndex, e);
                }
                sleepUntilPhase(RETRY_INTERVAL);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("node " + nodeIndex + " has stopped", e);
        }
    }

    private void runSession(DatanodeProtocol nameNode, DatanodeRegistration registration)
            throws IOException, InterruptedException {
        String poolId = registration.getNamespaceInfo().getBlockPoolID();
        boolean reportDue = true;
        while (running) {
            long startNanos = System.nanoTime();
            HeartbeatResponse response = nameNode.sendHeartbeat(
                    registration,
                    createStorageReports(),
                    0,
                    0,
                    0,
                    0,
                    0,
                    null,
                    reportDue,
                    SlowPeerReports.EMPTY_REPORT,
                    SlowDiskReports.EMPTY_REPORT);
            heartbeatLatencies.recordValue((System.nanoTime() - startNanos) / 1_000);
            for (DatanodeCommand command : response.getCommands()) {
                executeCommand(command);
            }
            if (reportDue && response.getFullBlockReportLeaseId() != 0) {
                nameNode.blockReport(
                        registration,
                        poolId,
                        createBlockReports(),
                        new BlockReportContext(1, 0, startNanos, response.getFullBlockReportLeaseId()));
                reportEndNanos = System.nanoTime();
                reportDue = false;
            }
            long heartbeatNanos = System.nanoTime() + getNanosUntilPhase(HEARTBEAT_INTERVAL);
            for (StorageReceivedDeletedBlocks first; (first = pollChange(heartbeatNanos)) != null; ) {
                List<StorageReceivedDeletedBlocks> changes = new ArrayList<>(List.of(first));
                pendingChanges.drainTo(changes);
                nameNode.blockReceivedAndDeleted(
                        registration, poolId, changes.toArray(StorageReceivedDeletedBlocks[]::new));
            }
        }
    }

    private @Nullable StorageReceivedDeletedBlocks pollChange(long deadlineNanos) throws InterruptedException {
        long remainingNanos = deadlineNanos - System.nanoTime();
        return remainingNanos <= 0 ? null : pendingChanges.poll(remainingNanos, TimeUnit.NANOSECONDS);
    }

    private DatanodeRegistration register(DatanodeProtocol nameNode) throws IOException {
        NamespaceInfo namespace = nameNode.versionRequest();
        int port = FleetSpec.getPort(spec.firstPort(), nodeIndex);
        String hostName =
                HostNameRackMapping.getHostName(nodeIndex, spec.dataset().getRackCount());
        DatanodeRegistration registration = nameNode.registerDatanode(new DatanodeRegistration(
                new DatanodeID(FleetSpec.HOST, hostName, FleetSpec.getNodeName(nodeIndex), port, port, 0, port),
                new StorageInfo(
                        DataNodeLayoutVersion.getCurrentLayoutVersion(),
                        namespace.getNamespaceID(),
                        namespace.getClusterID(),
                        namespace.getCTime(),
                        NodeType.DATA_NODE),
                new ExportedBlockKeys(),
                VersionInfo.getVersion()));
        // The RPC translator takes the report encoding from this field.
        registration.setNamespaceInfo(namespace);
        return registration;
    }

    private void executeCommand(DatanodeCommand command) throws IOException {
        if (command.getAction() == DatanodeProtocol.DNA_REGISTER) {
            throw new IOException("the NameNode asks for a new registration");
        } else if (command.getAction() == DatanodeProtocol.DNA_TRANSFER) {
            for (var targets : ((BlockCommand) command).getTargets()) {
                copyCount.addAndGet(targets.length);
            }
        } else if (command.getAction() == DatanodeProtocol.DNA_INVALIDATE) {
            for (Block block : ((BlockCommand) command).getBlocks()) {
                deleteCount.incrementAndGet();
                try {
                    store.deleteReplica(block.getBlockId(), block.getGenerationStamp());
                } catch (ReplicaException e) {
                    LOG.debug("Node {} cannot delete {}", nodeIndex, block, e);
                }
            }
        }
    }

    private StorageReport[] createStorageReports() {
        return store.getVolumes().stream()
                .map(volume -> new StorageReport(
                        getStorage(volume.volumeIndex()),
                        false,
                        volume.capacityBytes(),
                        volume.usedBytes(),
                        volume.availableBytes(),
                        volume.usedBytes(),
                        0))
                .toArray(StorageReport[]::new);
    }

    private StorageBlockReport[] createBlockReports() {
        StorageBlockReport[] reports = new StorageBlockReport[DatasetSpec.VOLUMES_PER_NODE];
        for (int volumeIndex = 0; volumeIndex < reports.length; volumeIndex++) {
            BlockListAsLongs.Builder blocks = BlockListAsLongs.builder();
            for (InventorySnapshot replica = store.takeSnapshot(volumeIndex); replica.advance(); ) {
                if (replica.getState() == ReplicaState.FINALIZED) {
                    blocks.add(new BlockListAsLongs.BlockReportReplica(
                            new Block(replica.getBlockId(), replica.getLength(), replica.getGenerationStamp())));
                }
            }
            reports[volumeIndex] = new StorageBlockReport(getStorage(volumeIndex), blocks.build());
        }
        return reports;
    }

    private DatanodeStorage getStorage(int volumeIndex) {
        return new DatanodeStorage("DS-" + nodeIndex + "-" + volumeIndex);
    }

    private void sleepUntilPhase(Duration period) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(getNanosUntilPhase(period));
    }

    /** The nodes' phases are uniform over the period, as they are in a cluster that has run for a while. */
    private long getNanosUntilPhase(Duration period) {
        long phaseNanos = new SeededHash(spec.dataset().seed(), "phase").getLong(nodeIndex) >>> 2;
        return period.toNanos() - Math.floorMod(System.nanoTime() + phaseNanos, period.toNanos());
    }
}
