package org.keelfs.metadata.replication;

import java.util.List;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.ServiceState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Journals a draining node as decommissioned once no block depends on it. Called on the apply thread. */
final class DrainMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DrainMonitor.class);

    private final ClusterView cluster;
    private final EditLog editLog;

    /** A scan is no snapshot and can miss a block that is being closed, so two in a row must agree. */
    private List<RosterNode> previouslyUnneededNodes = List.of();

    DrainMonitor(ClusterView cluster, EditLog editLog) {
        this.cluster = cluster;
        this.editLog = editLog;
    }

    /** Returns the draining nodes whose replicas are all known. */
    List<RosterNode> findDrainingNodes() {
        return cluster.roster().getNodes().stream()
                .filter(node -> node.serviceState() == ServiceState.DRAINING
                        && cluster.accounting().isNodeAccounted(node.index()))
                .toList();
    }

    /** {@code drainingNodes} is the result of {@link #findDrainingNodes} when the scan began. */
    void applyScan(ReplicationScan scan, List<RosterNode> drainingNodes) {
        List<RosterNode> unneededNodes = drainingNodes.stream()
                .filter(node -> !mayBeNeeded(scan, node)
                        && cluster.roster().getNode(node.index()).equals(node))
                .toList();
        List<RosterNode> drainedNodes =
                unneededNodes.stream().filter(previouslyUnneededNodes::contains).toList();
        previouslyUnneededNodes = unneededNodes;
        if (!drainedNodes.isEmpty() && !cluster.safeMode().isOn()) {
            drainedNodes.forEach(node -> LOG.info("Storage node {} is decommissioned and can be stopped", node.name()));
            editLog.append(EditRecord.newBuilder()
                    .setRoster(cluster.roster().createServiceStateEdit(drainedNodes, ServiceState.DECOMMISSIONED, 0)));
        }
    }

    /** The scan does not see the replicas of a lost volume, which can be the only ones of an unreadable block. */
    private boolean mayBeNeeded(ReplicationScan scan, RosterNode node) {
        return scan.isNeeded(node.index())
                || (scan.hasExpectedUnreadableBlock() && cluster.roster().hasVolume(node, RosterVolume::isLost));
    }
}
