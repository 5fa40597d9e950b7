package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.keelfs.journal.proto.Append;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.sim.SimulatedNode;

/**
 * Checks that a journal node which has granted a promise neither stores nor confirms what an older epoch's writer sends
 * afterwards, and that an emptied node does not vote before it is admitted. Each would lose a record or expose a stale read only after several further faults.
 */
final class JournalFenceChecker {
    /** What one node has promised and received. */
    private static final class Fence {
        boolean awaitsAdmission;
        long promisedEpoch;
        final Set<Position> timelyBatchEnds = new HashSet<>();
        final Set<Position> lateBatchEnds = new HashSet<>();
    }

    private final CommittedLog log;
    private final Map<SimulatedNode, Fence> fences = new HashMap<>();

    JournalFenceChecker(CommittedLog log) {
        this.log = log;
    }

    /** Discards a node's promise, because its disk has just been changed. Its log may still hold timely batches. */
    void resetNode(SimulatedNode node) {
        Fence fence = getFence(node);
        fence.promisedEpoch = 0;
        fence.lateBatchEnds.clear();
        fence.awaitsAdmission =
                node.getDisk().findFiles(SimulatedCluster.DATA_DIRECTORY).isEmpty();
    }

    void observeDeliveredMessage(SimulatedNode target, Object message) {
        if (message instanceof LogRequest request && request.hasAppend()) {
            Append append = request.getAppend();
            Fence fence = getFence(target);
            fence.awaitsAdmission &= !append.getAdmit();
            Set<Position> batchEnds =
                    append.getEpoch() < fence.promisedEpoch ? fence.lateBatchEnds : fence.timelyBatchEnds;
            append.getBatchesList().forEach(batch -> batchEnds.add(Positions.getEnd(batch)));
        }
    }

    void observeSentMessage(SimulatedNode source, Object message) {
        if (message instanceof LogReply reply && reply.getPromise().getGranted()) {
            Fence fence = getFence(source);
            check(!fence.awaitsAdmission, "I11: %s voted with an empty disk", source);
            fence.promisedEpoch =
                    Math.max(fence.promisedEpoch, reply.getPromise().getEpoch());
        } else if (message instanceof LogReply reply && reply.hasAppend()) {
            checkReply(source, reply.getAppend());
        }
    }

    private void checkReply(SimulatedNode node, AppendReply reply) {
        Fence fence = getFence(node);
        Position durable = reply.getDurable();
        // A node may also fetch a committed batch from its peers.
        check(
                !fence.lateBatchEnds.contains(durable)
                        || fence.timelyBatchEnds.contains(durable)
                        || log.isCommitted(durable),
                "I1: %s stored %s after promising epoch %d",
                node,
                Positions.format(durable),
                fence.promisedEpoch);
        check(
                reply.getEpoch() >= fence.promisedEpoch || reply.getPromisedEpoch() > reply.getEpoch(),
                "I1: %s confirmed epoch %d after promising epoch %d",
                node,
                reply.getEpoch(),
                fence.promisedEpoch);
    }

    private Fence getFence(SimulatedNode node) {
        return fences.computeIfAbsent(node, _ -> new Fence());
    }
}
