package org.keelfs.metadata.admin;

import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelfs.metadata.admin.proto.BlockReport;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.RepairProgress;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.AbsencePolicy;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.order.OrderDispatcher;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.replication.BlockCounter;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.RepairManager;
import org.keelfs.metadata.replication.ReplicationScan;

/** Describes the state of repair for {@code admin status} and {@code admin fsck}. Apply thread only. */
public final class RepairReports {
    private static final int MAX_LISTED_BLOCK_COUNT = 10_000;

    private final ClusterView cluster;
    private final RepairManager repair;
    private final OrderDispatcher orders;
    private final Supplier<AbsencePolicy> absencePolicy;
    private final NamespaceState namespace;
    private final SubtreeWalker walker;
    private final VolumeProbe probe;

    public RepairReports(
            ClusterView cluster,
            RepairManager repair,
            OrderDispatcher orders,
            Supplier<AbsencePolicy> absencePolicy,
            NamespaceState namespace,
            EditLog editLog,
            VolumeProbe probe) {
        this.probe = probe;
        this.cluster = cluster;
        this.repair = repair;
        this.orders = orders;
        this.absencePolicy = absencePolicy;
        this.namespace = namespace;
        walker = new SubtreeWalker(cluster, editLog, namespace);
    }

    /** Sets the fields about repair and orders, from the latest scan. */
    public void fillStatus(ServerStatus.Builder status) {
        ReplicationScan scan = repair.getLastScan();
        RepairProgress.Builder progress = RepairProgress.newBuilder()
                .setCensusOutdated(repair.isScanOutdated()
                        || streamUnansweredNodes()
                                .anyMatch(node -> cluster.liveness().isResponsive(node.index())))
                .setCorruptBlocks(repair.getCorruptBlockCount())
                .setPendingDeletions(repair.getPendingDeletionCount())
                .setUnreportedSingleReplicaBlocks(scan.getUnreportedSingleReplicaCount())
                .setUnreadableBlocks(scan.getExpectedUnreadableBlockCount())
                .setDegradedOpenBlocks(scan.getDegradedOpenBlockCount())
                .setActiveCopyCount(repair.getActiveCopyCount())
                .setMissingBytes(scan.getMissingBytes())
                .setHeldBlocks(scan.getHeldBlockCount())
                .setHeldBytes(scan.getHeldBytes());
        AbsencePolicy policy = absencePolicy.get();
        List<Optional<Duration>> timesUntilLoss =
                streamAwaitedVolumes().map(policy::getTimeUntilLoss).toList();
        progress.setOperatorRequired(timesUntilLoss.contains(Optional.empty()));
        if (!progress.getOperatorRequired()) {
            Optional<Duration> heldFor =
                    timesUntilLoss.stream().flatMap(Optional::stream).max(Comparator.naturalOrder());
            heldFor.ifPresent(time -> progress.setHeldForMillis(time.toMillis()));
            if (scan.getUnderReplicatedBlockCount() + scan.getHeldBlockCount() > 0) {
                progress.setDeadlineMillis(repair.computeRepairTime(scan)
                        .plus(heldFor.orElse(Duration.ZERO))
                        .toMillis());
            }
        }
        status.setUnderReplicatedBlocks(repair.getUnderReplicatedBlockCount())
                .setCopyOrderCount(orders.getCopyOrderCount())
                .setRackMoveCount(repair.getRackMoveCount())
                .setDeleteOrderCount(orders.getDeleteOrderCount())
                .setRepair(progress);
        for (StorageNodeStatus.Builder nodeStatus : status.getNodesBuilderList()) {
            RosterNode node = cluster.roster().findNode(nodeStatus.getName());
            if (node != null && node.serviceState() == ServiceState.DRAINING) {
                nodeStatus.setDrainWaitReason(describeDrainWait(node, scan));
            }
        }
    }

    private String describeDrainWait(RosterNode node, ReplicationScan scan) {
        long blockId = scan.findDependentBlock(node.index());
        if (cluster.blocks().exists(blockId)) {
            return cluster.blocks().isOpen(blockId)
                    ? "the open file " + getPath(blockId)
                            + "; have its writer close it, or run 'hdfs debug recoverLease -path FILE'"
                    : "copies, as of " + getPath(blockId) + "; see 'keelfs admin fsck --block " + blockId + "'";
        }
        return scan.getExpectedUnreadableBlockCount() > 0
                ? "unreadable blocks that it may hold, which 'keelfs admin fsck' lists; bring them back, or run 'keelfs admin declare-lost --blocks', for an open file after 'hdfs debug recoverLease -path FILE'"
                : "its reports, and the next count of the replicas";
    }

    void checkBlocks(FsckRequest request, Reply<FsckReport> reply) throws ClientException {
        int maxListedCount = getMaxListedCount(request);
        SnapshotLosses losses = new SnapshotLosses(maxListedCount);
        // The scan comes last, so that its verdicts are the freshest part of the report.
        walker.visitSnapshotLosses(
                losses::addBlock,
                () -> scanBlocks(
                        new BitSet(),
                        maxListedCount,
                        (scan, absentVolumes) -> reply.succeed(losses.addToReport(createReport(scan, absentVolumes)))));
    }

    /** Scans without {@code excludedVolumes} and the volumes that do not answer now. {@code callback} also gets the union of both. */
    void scanBlocks(BitSet excludedVolumes, int maxListedCount, BiConsumer<ReplicationScan, BitSet> callback) {
        probe.findUnconfirmedVolumes(absentVolumes -> {
            excludedVolumes.stream()
                    .filter(volumeIndex -> probe.isExpected(cluster.roster().getVolume(volumeIndex)))
                    .forEach(absentVolumes::set);
            repair.scanBlocks(absentVolumes, maxListedCount, scan -> callback.accept(scan, absentVolumes));
        });
    }

    /** Checks the blocks as if every node in maintenance were stopped, and every delete order had run. */
    void checkMaintenance(FsckRequest request, Reply<FsckReport> reply) throws ClientException {
        List<RosterNode> nodes = cluster.roster().getNodes().stream()
                .filter(node -> node.serviceState() == ServiceState.MAINTENANCE)
                .toList();
        if (nodes.isEmpty()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "no storage node is in maintenance; see 'keelfs admin maintenance start'");
        }
        BitSet stoppedVolumes = new BitSet();
        // A rack's maintenance skips its decommissioned nodes, which may be stopped with it.
        Stream<RosterNode> stoppedNodes =
                cluster.roster().getNodes().stream().filter(AbsencePolicy::isExpectedToBeAbsent);
        Stream.concat(stoppedNodes, streamUnansweredNodes())
                .forEach(node -> node.volumeIndexes().forEach(stoppedVolumes::set));
        scanBlocks(
                stoppedVolumes,
                getMaxListedCount(request),
                (scan, absentVolumes) -> reply.succeed(createMaintenanceReport(scan, absentVolumes)));
    }

    void checkPath(FsckRequest request, Reply<FsckReport> reply) throws ClientException {
        int maxListedCount = getMaxListedCount(request);
        probe.findUnconfirmedVolumes(awaitedVolumes -> {
            try {
                walkPath(request.getPath(), maxListedCount, awaitedVolumes, reply);
            } catch (ClientException e) {
                reply.fail(e);
            }
        });
    }

    private void walkPath(String path, int maxListedCount, BitSet awaitedVolumes, Reply<FsckReport> reply)
            throws ClientException {
        BlockCounter counter = repair.createBlockCounter(awaitedVolumes, maxListedCount);
        SnapshotLosses losses = new SnapshotLosses(maxListedCount);
        walker.visitBlocks(
                path,
                counter::addBlock,
                losses::addBlock,
                () -> reply.succeed(losses.addToReport(createReport(counter.getTotals(), awaitedVolumes))));
    }

    /** A node in maintenance may hold a file that it cannot open, so a lost block waits for it until its loss is declared. */
    private FsckReport createMaintenanceReport(ReplicationScan scan, BitSet absentVolumes) {
        FsckReport report = createReport(scan, absentVolumes);
        return report.toBuilder()
                .setWaitingBlocks(report.getWaitingBlocks() + scan.getExpectedLostBlockCount())
                .setWaitingSingleReplicaBlocks(
                        report.getWaitingSingleReplicaBlocks() + scan.getExpectedLostSingleReplicaCount())
                .setLostBlocks(report.getLostBlocks() - scan.getExpectedLostBlockCount())
                .build();
    }

    private static int getMaxListedCount(FsckRequest request) throws ClientException {
        int maxListedCount = request.getMaxListedBlockCount();
        if (maxListedCount < 0 || maxListedCount > MAX_LISTED_BLOCK_COUNT) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the number of listed blocks must be from 0 to " + MAX_LISTED_BLOCK_COUNT + ", got "
                            + maxListedCount);
        }
        return maxListedCount;
    }

    BlockReport explainBlock(long blockId) {
        BlockTable blocks = cluster.blocks();
        BlockReport.Builder report =
                BlockReport.newBuilder().setBlockId(blockId).addAllExplanation(repair.explainBlock(blockId));
        if (blocks.exists(blockId)) {
            report.setPath(getPath(blockId))
                    .setGenerationStamp(blocks.getStamp(blockId))
                    .setLength(blocks.getLength(blockId))
                    .setReplication(blocks.getReplication(blockId));
        }
        for (ClassifiedReplica classified : cluster.locations().getReplicas(blockId)) {
            RosterNode node = cluster.roster().getNode(classified.nodeIndex());
            report.addReplicasBuilder()
                    .setNode(node.name())
                    .setRack(node.rack())
                    .setReachable(cluster.liveness().isResponsive(node.index()))
                    .setGenerationStamp(classified.replica().stamp())
                    .setLength(classified.replica().length())
                    .setVerdict(classified.verdict().name());
        }
        return report.build();
    }

    private FsckReport createReport(ReplicationScan scan, BitSet awaitedVolumes) {
        FsckReport.Builder report = FsckReport.newBuilder()
                .setBlockCount(scan.getClosedBlockCount())
                .setUnderReplicatedBlocks(scan.getUnderReplicatedBlockCount())
                .setMissingBytes(scan.getMissingBytes())
                .setHeldBlocks(scan.getHeldBlockCount())
                .setHeldBytes(scan.getHeldBytes())
                .setOpenBlocks(scan.getOpenBlockCount())
                .setDegradedOpenBlocks(scan.getDegradedOpenBlockCount())
                .setCleanupBlocks(scan.getCleanupBlockCount())
                .setWaitingBlocks(scan.getUnreadableBlockCount() - scan.getLostBlockCount())
                .setWaitingSingleReplicaBlocks(scan.getWaitingSingleReplicaCount())
                .setLostBlocks(scan.getLostBlockCount());
        awaitedVolumes.stream()
                .map(cluster.roster()::getNodeIndexOfVolume)
                .distinct()
                .forEach(nodeIndex -> report.addAwaitedNodes(
                        cluster.roster().getNode(nodeIndex).name()));
        scan.getUnreadableBlocks().stream()
                .filter(block -> cluster.blocks().exists(block.blockId()))
                .forEach(block -> report.addUnreadableBlocksBuilder()
                        .setBlockId(block.blockId())
                        .setPath(getPath(block.blockId()))
                        .setOpen(block.open())
                        .setLost(block.lost()));
        return report.addAllDegradedOpenFiles(listPaths(scan.getDegradedOpenBlockIds()))
                .addAllUnderReplicatedFiles(listPaths(scan.getUnderReplicatedBlockIds()))
                .build();
    }

    private List<String> listPaths(List<Long> blockIds) {
        return blockIds.stream()
                .filter(cluster.blocks()::exists)
                .map(this::getPath)
                .distinct()
                .toList();
    }

    private Stream<RosterNode> streamUnansweredNodes() {
        return cluster.roster().getNodes().stream()
                .filter(node -> !repair.hasNodeAnswered(node.index())
                        && !cluster.roster().isLost(node.index()));
    }

    String getPath(long blockId) {
        int owner = cluster.blocks().getOwner(blockId);
        String retainedPath = namespace.getSnapshots().findRetainedPath(owner, blockId);
        return retainedPath != null ? retainedPath : namespace.getTree().getPath(owner);
    }

    /** Returns the volumes that are not lost, and are absent, unreported or on a node that does not respond. */
    private Stream<RosterVolume> streamAwaitedVolumes() {
        return cluster.roster().getNodes().stream().flatMap(node -> {
            boolean isResponsive = cluster.liveness().isResponsive(node.index());
            Predicate<RosterVolume> isAwaited = volume -> !volume.isLost()
                    && (!isResponsive
                            || volume.isAbsent()
                            || !cluster.accounting().isVolumeAccounted(volume.index()));
            return cluster.roster().hasVolume(node, isAwaited)
                    ? cluster.roster().streamVolumes(node).filter(isAwaited)
                    : Stream.empty();
        });
    }
}
