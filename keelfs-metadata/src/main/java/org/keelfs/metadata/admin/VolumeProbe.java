package org.keelfs.metadata.admin;

import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.replication.ClusterView;

/**
 * Finds the volumes that a verdict for an operator may count. A node stays responsive for the silence timeout after it has hung, and
 * its replicas count while it scans after a restart. So a volume counts only if its report stream has answered a probe that is
 * newer than the question. Apply thread only.
 */
public final class VolumeProbe {
    /** A node that answers later only makes the verdict more cautious. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private record Probe(long number, long startListeningNanos, long deadlineNanos) {}

    private final ClusterView cluster;
    private final EditLog editLog;
    private final LongSupplier probeSender;

    /** {@code probeSender} sends a probe on every report stream, and returns its number. */
    public VolumeProbe(ClusterView cluster, EditLog editLog, LongSupplier probeSender) {
        this.cluster = cluster;
        this.editLog = editLog;
        this.probeSender = probeSender;
    }

    /** Passes the {@linkplain #isExpected expected} volumes that are not confirmed to {@code callback}, unless the epoch ends first. */
    void findUnconfirmedVolumes(Consumer<BitSet> callback) {
        awaitAnswers(
                new Probe(
                        probeSender.getAsLong(),
                        cluster.liveness().getListeningNanos(),
                        cluster.runtime().getClock().nowNanos() + TIMEOUT.toNanos()),
                callback);
    }

    /** Returns whether the volume is not declared lost, or is returning: its node has it again. */
    boolean isExpected(RosterVolume volume) {
        return !volume.isLost()
                || isStreaming(volume)
                || (cluster.liveness().isResponsive(volume.nodeIndex())
                        && cluster.liveness().hasWorkingVolume(volume));
    }

    private void awaitAnswers(Probe probe, Consumer<BitSet> callback) {
        if (!editLog.isOpen()) {
            return;
        }
        if (cluster.runtime().getClock().nowNanos() - probe.deadlineNanos() < 0
                && cluster.roster().getNodes().stream().anyMatch(node -> isAnswerDue(node, probe))) {
            cluster.applyLoop().schedule(POLL_INTERVAL, () -> awaitAnswers(probe, callback));
            return;
        }
        BitSet volumeIndexes = new BitSet();
        for (RosterNode node : cluster.roster().getNodes()) {
            boolean confirmed = cluster.liveness().isResponsive(node.index()) && hasAnswered(node, probe);
            cluster.roster()
                    .streamVolumes(node)
                    .filter(volume -> isExpected(volume) && !(confirmed && isStreaming(volume) && !volume.isAbsent()))
                    .forEach(volume -> volumeIndexes.set(volume.index()));
        }
        callback.accept(volumeIndexes);
    }

    private boolean isAnswerDue(RosterNode node, Probe probe) {
        return !hasAnswered(node, probe)
                && cluster.liveness().isResponsive(node.index())
                && cluster.roster().hasVolume(node, this::isStreaming);
    }

    /** A node of the previous release cannot answer, so its next heartbeat counts instead. */
    private boolean hasAnswered(RosterNode node, Probe probe) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(node.index());
        return (heartbeat != null && heartbeat.message().getSupportedVersion() < FeatureVersion.REPORT_PROBES)
                ? heartbeat.receivedNanos() > probe.startListeningNanos()
                : cluster.accounting().getAnsweredProbeNumber(node) >= probe.number();
    }

    private boolean isStreaming(RosterVolume volume) {
        return cluster.accounting().getReportState(volume.index()) == VolumeAccounting.ReportState.STREAMING;
    }
}
