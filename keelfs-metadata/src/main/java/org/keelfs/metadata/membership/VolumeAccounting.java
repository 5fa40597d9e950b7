package org.keelfs.metadata.membership;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.RunningOrders;

/**
 * Which rostered volumes this server has a complete full report of. A volume is accounted for when it has, or when its
 * loss is journaled; any other volume may hold a replica of any block (I8). Used on the apply thread only.
 */
public final class VolumeAccounting {
    /** How much this server knows about a volume's replicas. */
    public enum ReportState {
        UNREPORTED,
        /** A full report was complete, but the stream of changes has broken since. The replicas still count. */
        INTERRUPTED,
        /** A full report is complete, and the changes keep coming. */
        STREAMING
    }

    private final Roster roster;
    private final BitSet reportedVolumes = new BitSet();
    private final BitSet streamingVolumes = new BitSet();
    private final BitSet failedVolumes = new BitSet();

    /** The volumes that have failed since their last full report. Unlike {@code failedVolumes}, it outlasts the report stream. */
    private final BitSet purgedVolumes = new BitSet();

    private final BitSet unaccountedNodes = new BitSet();
    private final BitSet possibleHolders = new BitSet();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    private final Map<String, NodeReportMessage> barrierAnswersByNodeName = new HashMap<>();
    private final Map<String, Long> probeNumbersByNodeName = new HashMap<>();
    private final Map<Integer, Long> stateChangeStampsByNodeIndex = new ConcurrentHashMap<>();
    private final Map<Integer, Long> stateChangeNanosByNodeIndex = new ConcurrentHashMap<>();
    private final AtomicLong lastStateChangeNanos = new AtomicLong(Long.MIN_VALUE);
    private final Set<Integer> streamingLostVolumes = ConcurrentHashMap.newKeySet();
    private final UncountedVolumes uncountedVolumes = new UncountedVolumes();
    private boolean unaccountedNodesOutdated = true;

    public VolumeAccounting(Roster roster) {
        this.roster = roster;
        roster.addListener(new RosterListener() {
            @Override
            public void onVolumeLost(RosterVolume volume) {
                if (!reportedVolumes.get(volume.index())) {
                    // A report that is still arriving can add replicas after the holder digests have dropped them.
                    uncountedVolumes.addVolume(volume.index());
                }
                reportedVolumes.clear(volume.index());
                streamingVolumes.clear(volume.index());
                streamingLostVolumes.remove(volume.index());
            }

            @Override
            public void onVolumesRestored() {
                IntStream.range(0, roster.getVolumeCount()).forEach(uncountedVolumes::addVolume);
            }

            @Override
            public void onRosterChanged() {
                uncountedVolumes.followRoster(roster);
                unaccountedNodesOutdated = true;
                listeners.forEach(Runnable::run);
            }
        });
    }

    /** Adds a listener for every change of the roster or of a report state. It must not append an edit record. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    /** Thread-safe. */
    public UncountedVolumes getUncountedVolumes() {
        return uncountedVolumes;
    }

    public ReportState getReportState(int volumeIndex) {
        if (streamingVolumes.get(volumeIndex)) {
            return ReportState.STREAMING;
        }
        return reportedVolumes.get(volumeIndex) ? ReportState.INTERRUPTED : ReportState.UNREPORTED;
    }

    /** Returns whether the volume's absence or loss is journaled, and it has not reported again. */
    public boolean isOutOfService(int volumeIndex) {
        return roster.getVolume(volumeIndex).presence() != RosterVolume.Presence.PRESENT
                && !streamingVolumes.get(volumeIndex);
    }

    /** Returns whether the roster has the volume as present, or as lost although it has reported again. Thread-safe. */
    public boolean isPresent(RosterVolume volume) {
        return volume.presence() == RosterVolume.Presence.PRESENT
                || (volume.isLost() && streamingLostVolumes.contains(volume.index()));
    }

    public void setReportState(int volumeIndex, ReportState state) {
        if (state != getReportState(volumeIndex)) {
            reportedVolumes.set(volumeIndex, state != ReportState.UNREPORTED);
            streamingVolumes.set(volumeIndex, state == ReportState.STREAMING);
            if (state == ReportState.STREAMING && roster.getVolume(volumeIndex).isLost()) {
                streamingLostVolumes.add(volumeIndex);
            } else {
                streamingLostVolumes.remove(volumeIndex);
            }
            if (state == ReportState.STREAMING) {
                purgedVolumes.clear(volumeIndex);
            }
            updateNode(roster.getNode(roster.getNodeIndexOfVolume(volumeIndex)));
            listeners.forEach(Runnable::run);
        }
    }

    /** Records whether the current report stream of the volume's node has announced it as {@code failed}. */
    public void setFailed(int volumeIndex, boolean failed) {
        failedVolumes.set(volumeIndex, failed);
        if (failed) {
            purgedVolumes.set(volumeIndex);
        }
        updateNode(roster.getNode(roster.getNodeIndexOfVolume(volumeIndex)));
        listeners.forEach(Runnable::run);
    }

    /** Returns the failed volumes that the roster still expects in the holder digests. */
    public List<Integer> findUnjournaledFailures() {
        return purgedVolumes.stream()
                .filter(volumeIndex -> !reportedVolumes.get(volumeIndex)
                        && !roster.getVolume(volumeIndex).failed()
                        && !roster.getVolume(volumeIndex).isLost())
                .boxed()
                .toList();
    }

    /** Records that the node's changes are applied up to {@code answer}, its answer to a barrier. */
    public void recordBarrier(String nodeName, NodeReportMessage answer) {
        barrierAnswersByNodeName.put(nodeName, answer);
    }

    /** Returns what the node has answered to the barrier of {@code epoch}, or null if it has not. */
    public @Nullable RunningOrders findBarrierAnswer(RosterNode node, long epoch) {
        NodeReportMessage answer = barrierAnswersByNodeName.get(node.name());
        return answer != null && answer.getBarrierEpoch() == epoch ? answer.getRunningOrders() : null;
    }

    /** Returns whether a reported volume of the node may have changes from before that barrier that are not applied. */
    public boolean isBehindBarrier(RosterNode node, long epoch) {
        boolean answered = findBarrierAnswer(node, epoch) != null;
        return roster.hasVolume(
                node,
                volume -> reportedVolumes.get(volume.index()) && !(answered && streamingVolumes.get(volume.index())));
    }

    /** Records that the node's changes are applied up to its answer to {@code probeNumber}. */
    public void recordProbeAnswer(String nodeName, long probeNumber) {
        probeNumbersByNodeName.put(nodeName, probeNumber);
    }

    /** Returns the last probe that the node has answered, or 0. */
    public long getAnsweredProbeNumber(RosterNode node) {
        return probeNumbersByNodeName.getOrDefault(node.name(), 0L);
    }

    /** Records that a volume's report state has changed at {@code listeningNanos}, while {@code lastStamp} was the last generation stamp. Thread-safe. */
    public void recordStateChange(int nodeIndex, long lastStamp, long listeningNanos) {
        stateChangeStampsByNodeIndex.put(nodeIndex, lastStamp);
        stateChangeNanosByNodeIndex.put(nodeIndex, listeningNanos);
        lastStateChangeNanos.accumulateAndGet(listeningNanos, Math::max);
    }

    /** Returns whether any volume has changed its report state after {@code listeningNanos}. Thread-safe. */
    public boolean hasStateChangedAfter(long listeningNanos) {
        return lastStateChangeNanos.get() > listeningNanos;
    }

    /** The same for the volumes of one node. */
    public boolean hasStateChangedAfter(int nodeIndex, long listeningNanos) {
        return stateChangeNanosByNodeIndex.getOrDefault(nodeIndex, Long.MIN_VALUE) > listeningNanos;
    }

    /**
     * Returns whether no volume of the node has changed its report state since {@code stamp} was issued. Each replica that the node
     * has created under that stamp is then reported, or about to be. Thread-safe.
     */
    public boolean isStreamUnbrokenSince(int nodeIndex, long stamp) {
        return stateChangeStampsByNodeIndex.getOrDefault(nodeIndex, Long.MAX_VALUE) < stamp;
    }

    public boolean isVolumeAccounted(int volumeIndex) {
        return reportedVolumes.get(volumeIndex) || roster.getVolume(volumeIndex).isLost();
    }

    /** Returns whether every volume of the node is accounted for. */
    public boolean isNodeAccounted(int nodeIndex) {
        return !refreshUnaccountedNodes().get(nodeIndex);
    }

    public boolean hasUnaccountedVolume() {
        return !refreshUnaccountedNodes().isEmpty();
    }

    /** Returns the number of nodes with an unaccounted volume. */
    public int getUnaccountedNodeCount() {
        return refreshUnaccountedNodes().cardinality();
    }

    /** Returns whether the node has an unaccounted volume that is not known to have failed. Repair waits only for those. */
    public boolean isPossibleHolder(int nodeIndex) {
        return !isNodeAccounted(nodeIndex) && possibleHolders.get(nodeIndex);
    }

    /** Returns whether each of the node's volumes outside {@code volumeIds} is declared lost or known to have failed. */
    public boolean areOtherVolumesLostOrFailed(int nodeIndex, List<String> volumeIds) {
        return !roster.hasVolume(
                roster.getNode(nodeIndex),
                volume -> !volume.isLost() && !failedVolumes.get(volume.index()) && !volumeIds.contains(volume.id()));
    }

    /** Returns the nodes for which {@link #isPossibleHolder} holds. */
    public BitSet copyPossibleHolders() {
        return hasUnaccountedVolume() ? (BitSet) possibleHolders.clone() : new BitSet();
    }

    /** Returns the nodes with an unaccounted volume, in index order. */
    public List<RosterNode> getUnaccountedNodes() {
        return refreshUnaccountedNodes().stream().mapToObj(roster::getNode).toList();
    }

    private BitSet refreshUnaccountedNodes() {
        if (unaccountedNodesOutdated) {
            unaccountedNodesOutdated = false;
            roster.getNodes().forEach(this::updateNode);
        }
        return unaccountedNodes;
    }

    private void updateNode(RosterNode node) {
        unaccountedNodes.set(node.index(), roster.hasVolume(node, volume -> !isVolumeAccounted(volume.index())));
        possibleHolders.set(
                node.index(),
                unaccountedNodes.get(node.index())
                        && roster.hasVolume(
                                node,
                                volume -> !isVolumeAccounted(volume.index()) && !failedVolumes.get(volume.index())));
    }
}
