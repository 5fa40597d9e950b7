package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.recovery.MemberAnswer.Kind;
import org.keelfs.metadata.replication.ClusterView;

/** Turns a node's order result into a {@link MemberAnswer}, by the roster, the reports and the node's session. Apply thread only. */
record AnswerClassifier(ClusterView cluster, NodeSessions sessions, boolean syncsOnFlush) {
    LengthDecision decideLength(OpenBlock block, List<MemberAnswer> answers) {
        return OpenBlockLength.decideLength(block, answers, syncsOnFlush);
    }

    /** Classifies the result of a fence order, or the default instance for a node that has not answered. */
    MemberAnswer classifyFence(OpenBlock block, int nodeIndex, OrderResult result) {
        boolean inPipeline = IntList.of(block.members()).contains(nodeIndex);
        boolean continuous = inPipeline
                && result.getContinuousSessionId() != 0
                && result.getContinuousSessionId() == sessions.findSessionBefore(nodeIndex, block.openingStamp());
        Kind kind = switch (result.getOutcome()) {
            case OUTCOME_DONE -> classifyReplica(block, result, continuous);
            case OUTCOME_NOT_FOUND -> classifyAbsence(block, nodeIndex, continuous);
            case OUTCOME_MISMATCH -> result.hasReplica() ? Kind.STALE : Kind.CORRUPT;
            default -> classifyFailure(nodeIndex, result);
        };
        long length = kind == Kind.CORRUPT
                ? findCorruptLength(block, nodeIndex)
                : result.getReplica().getLength();
        return new MemberAnswer(nodeIndex, kind, length, inPipeline);
    }

    /** Classifies the result of a length query. Unlike a fence, that returns an acknowledged length where the node knows one. */
    MemberAnswer classifyQuery(OpenBlock block, int nodeIndex, OrderResult result) {
        MemberAnswer answer = classifyFence(block, nodeIndex, result);
        // Until a recovery commits the stamp under which it has finalized a replica, a later one can choose a shorter
        // length.
        boolean isAcknowledged = result.getOpenInPipeline()
                ? answer.isUsable()
                : answer.isComplete() && result.getReplica().getGenerationStamp() == block.committedStamp();
        if (!isAcknowledged) {
            return answer;
        }
        Kind kind = result.getFanOut() ? Kind.ACKNOWLEDGED_ALONE : Kind.ACKNOWLEDGED;
        // Every member has acknowledged the recorded length, so a shorter replica predates an append without a new
        // stamp.
        return new MemberAnswer(
                nodeIndex, answer.length() < block.recordedLength() ? Kind.STORED : kind, answer.length(), true);
    }

    /** Returns what a member would answer to a length query, judging by its heartbeat and its complete report. */
    MemberAnswer predictAnswer(OpenBlock block, int nodeIndex) {
        Replica replica = listReported(block).stream()
                .filter(reported -> reported.nodeIndex() == nodeIndex)
                .map(ClassifiedReplica::replica)
                .findFirst()
                .orElse(null);
        if (replica == null) {
            return new MemberAnswer(nodeIndex, lacksVolume(nodeIndex) ? Kind.LOST : Kind.EMPTY, 0, true);
        }
        if (replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT) {
            return new MemberAnswer(nodeIndex, Kind.CORRUPT, findCorruptLength(block, nodeIndex), true);
        }
        long sessionId = sessions.findSessionBefore(nodeIndex, block.openingStamp());
        OrderResult result = OrderResult.newBuilder()
                .setOutcome(Outcome.OUTCOME_DONE)
                .setReplica(OrderProtocol.createVersion(block.blockId(), replica.stamp(), replica.length()))
                .setContinuousSessionId(sessionId)
                .setPossiblyShort(!replica.isFinalized() && sessionId == 0)
                .setOpenInPipeline(!replica.isFinalized() && sessionId != 0)
                .build();
        return classifyQuery(block, nodeIndex, result);
    }

    private static Kind classifyReplica(OpenBlock block, OrderResult result, boolean continuous) {
        ReplicaVersion replica = result.getReplica();
        if (replica.getGenerationStamp() < block.committedStamp() || replica.getLength() < block.savedLength()) {
            return Kind.STALE;
        }
        if (result.getPossiblyShort()) {
            return Kind.STORED;
        }
        // An append without a new stamp leaves no trace on an old disk or outside its pipeline.
        boolean mayPredateAppend = block.mayAppendWithoutNewStamp()
                && block.savedLength() > 0
                && replica.getLength() == block.savedLength()
                && replica.getGenerationStamp() == block.committedStamp();
        return mayPredateAppend && !continuous ? Kind.UNCHANGED : Kind.COMPLETE;
    }

    private Kind classifyAbsence(OpenBlock block, int nodeIndex, boolean continuous) {
        if (continuous
                && listReported(block).stream()
                        .allMatch(reported -> reported.replica().length() == 0)) {
            return Kind.UNWRITTEN;
        }
        return lacksVolume(nodeIndex) ? Kind.EMPTY_WITHOUT_VOLUME : Kind.EMPTY;
    }

    private boolean lacksVolume(int nodeIndex) {
        return cluster.roster()
                .hasVolume(cluster.roster().getNode(nodeIndex), volume -> volume.isAbsent() || volume.isLost());
    }

    private Kind classifyFailure(int nodeIndex, OrderResult result) {
        boolean isVolumeLost = result.getOutcome() == Outcome.OUTCOME_VOLUME_UNAVAILABLE
                && cluster.roster().areOtherVolumesLost(nodeIndex, result.getSearchedVolumeIdsList());
        if (isVolumeLost || cluster.roster().isLost(nodeIndex)) {
            return Kind.LOST;
        }
        return result.getOutcome() == Outcome.OUTCOME_UNKNOWN ? Kind.SILENT : Kind.UNAVAILABLE;
    }

    /** A node reports length 0 for a corrupt replica whose header it could not read. */
    private long findCorruptLength(OpenBlock block, int nodeIndex) {
        return listReported(block).stream()
                .filter(reported -> reported.nodeIndex() == nodeIndex && reported.verdict() == Verdict.CORRUPT)
                .mapToLong(reported -> reported.replica().length())
                .filter(length -> length > 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private List<ClassifiedReplica> listReported(OpenBlock block) {
        return cluster.locations().getReplicas(block.blockId());
    }
}
