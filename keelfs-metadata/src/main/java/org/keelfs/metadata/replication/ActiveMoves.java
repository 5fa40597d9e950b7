package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.proto.PendingMove;

/**
 * Starts the balancer's moves and follows them to their end. A move only adds a replica and tells {@link ReplicaTrimmer}
 * which one to prefer, so every deletion passes the delete protocol (I9). Called on the apply thread.
 */
final class ActiveMoves {
    /** A trim can be impossible for long, as when a holder cannot confirm. Repair then finishes it without the balancer. */
    private static final long TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

    private static final class Progress {
        final ReplicaMove move;
        final long startNanos;

        /** The listening time at which the move was last seen unfinished. */
        long lastActiveNanos;

        boolean finished;

        Progress(ReplicaMove move, long startNanos) {
            this.move = move;
            this.startNanos = startNanos;
        }
    }

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BlockPlacement placement;
    private final RepairQueue queue;
    private final BlockAssessment block;
    private final Long2ObjectMap<Progress> progressByBlockId = new Long2ObjectLinkedOpenHashMap<>();
    private long movedBytes;

    ActiveMoves(ClusterView cluster, RepairEvidence evidence, BlockPlacement placement, RepairQueue queue) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.placement = placement;
        this.queue = queue;
        block = new BlockAssessment(cluster, evidence);
    }

    List<ReplicaMove> getMoves() {
        return progressByBlockId.values().stream()
                .map(progress -> progress.move)
                .toList();
    }

    Stream<ReplicaMove> streamUnfinishedMoves() {
        return progressByBlockId.values().stream()
                .filter(progress -> !progress.finished)
                .map(progress -> progress.move);
    }

    /** Follows a move that an earlier active server may have started. */
    void adoptMove(PendingMove move) {
        if (cluster.isClosed(move.getBlockId())) {
            trackMove(new ReplicaMove(
                    cluster.getVersion(move.getBlockId()),
                    cluster.roster().getVolume(move.getSourceVolumeIndex()),
                    cluster.roster().getVolume(move.getTargetVolumeIndex())));
        }
    }

    long getMovedBytes() {
        return movedBytes;
    }

    void setMovedBytes(long byteCount) {
        movedBytes = byteCount;
    }

    /** Starts the move and returns true, unless its block or its nodes have changed since it was planned. */
    boolean tryStartMove(ReplicaMove move) {
        long blockId = move.version().getBlockId();
        int targetNode = move.target().nodeIndex();
        if (!cluster.isCurrent(move.version())
                || progressByBlockId.containsKey(blockId)
                || hasOrderInProgress(blockId)
                || !block.assessBlock(blockId)) {
            return false;
        }
        IntList otherHolders = new IntArrayList(block.getCountedNodes());
        if (block.getShortfall() != 0
                || otherHolders.contains(targetNode)
                || !otherHolders.rem(move.source().nodeIndex())
                || placement.countInSameRack(otherHolders, targetNode)
                        > placement.countInSameRack(otherHolders, move.source().nodeIndex())
                || !placement.isWritable(targetNode, move.version().getLength())
                || !queue.getCopies().tryStartMove(move, queue.countNodes())) {
            return false;
        }
        trackMove(move);
        return true;
    }

    private void trackMove(ReplicaMove move) {
        long blockId = move.version().getBlockId();
        queue.getTrimmer().setPreferredVictim(blockId, move.source().nodeIndex());
        progressByBlockId.put(blockId, new Progress(move, cluster.liveness().getListeningNanos()));
    }

    /** Removes the moves that have ended, once the heartbeats of both nodes include their effect. */
    void removeFinishedMoves() {
        progressByBlockId.values().removeIf(progress -> {
            if (!progress.finished) {
                updateProgress(progress);
            }
            return progress.finished
                    && hasHeartbeatSince(progress.move.source(), progress.lastActiveNanos)
                    && hasHeartbeatSince(progress.move.target(), progress.lastActiveNanos);
        });
    }

    private void updateProgress(Progress progress) {
        ReplicaMove move = progress.move;
        long blockId = move.version().getBlockId();
        progress.lastActiveNanos = cluster.liveness().getListeningNanos();
        boolean ordered = hasOrderInProgress(blockId);
        boolean closed = block.assessBlock(blockId);
        if (closed
                && (ordered || block.getShortfall() < 0 || isUnanswered(move.source()) || isUnanswered(move.target()))
                && progress.lastActiveNanos - progress.startNanos < TIMEOUT_NANOS) {
            return;
        }
        progress.finished = true;
        queue.getTrimmer().clearPreferredVictim(blockId);
        if (closed
                && block.getCountedNodes().contains(move.target().nodeIndex())
                && !block.getCountedNodes().contains(move.source().nodeIndex())) {
            movedBytes += move.version().getLength();
        }
    }

    private boolean isUnanswered(RosterVolume volume) {
        return !volume.isLost()
                && !(queue.getBarrier().getAnsweredNodes().get(volume.nodeIndex())
                        && cluster.accounting().isVolumeAccounted(volume.index()));
    }

    private boolean hasOrderInProgress(long blockId) {
        return !queue.getCopies().getTargetNodes(blockId).isEmpty()
                || evidence.getAwaitedNodes(blockId).length > 0
                || queue.getTrimmer().isTrimming(blockId);
    }

    private boolean hasHeartbeatSince(RosterVolume volume, long listeningNanos) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(volume.nodeIndex());
        return heartbeat == null
                || heartbeat.receivedNanos() > listeningNanos
                || cluster.liveness().isSilent(volume.nodeIndex());
    }
}
