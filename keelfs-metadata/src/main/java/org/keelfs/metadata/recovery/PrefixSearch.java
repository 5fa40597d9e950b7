package org.keelfs.metadata.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;

/**
 * Finds what remains of an open block whose loss an operator accepts: the longest prefix that verifies on any member, also in a corrupt
 * replica. It changes nothing. Apply thread only.
 */
final class PrefixSearch {
    /**
     * @param length 0 if no prefix has the block's saved length
     * @param holders the nodes that have exactly {@code length} verified bytes
     * @param salvaged whether the replicas of {@code holders} are corrupt after that length
     * @param complete false if a corrupt replica's node has not answered, or has reinstated it
     */
    record KeptPrefix(long length, List<Integer> holders, boolean salvaged, boolean complete) {}

    private final OpenBlock block;
    private final Consumer<KeptPrefix> callback;
    private final List<Integer> holders;
    private long length;
    private boolean salvaged;
    private boolean complete = true;
    private int outstandingCount;

    private PrefixSearch(MeasuredBlock measured, Consumer<KeptPrefix> callback) {
        this.block = measured.block();
        this.callback = callback;
        length = OpenBlockLength.getLongestLength(measured.answers());
        holders = new ArrayList<>(OpenBlockLength.selectHolders(measured.answers(), length));
    }

    /** {@code callback} runs once, within this call if no member of {@code measured} is corrupt. */
    static void findKeptPrefix(MemberOrders orders, MeasuredBlock measured, Consumer<KeptPrefix> callback) {
        PrefixSearch search = new PrefixSearch(measured, callback);
        List<Integer> corruptNodes = measured.answers().stream()
                .filter(answer -> answer.kind() == MemberAnswer.Kind.CORRUPT)
                .map(MemberAnswer::nodeIndex)
                .toList();
        search.outstandingCount = corruptNodes.size();
        corruptNodes.forEach(nodeIndex ->
                orders.measurePrefix(nodeIndex, search.block.blockId(), result -> search.addResult(nodeIndex, result)));
        search.finishIfAnswered();
    }

    /** A file that cannot be opened has no prefix. */
    private void addResult(int nodeIndex, OrderResult result) {
        complete &= switch (result.getOutcome()) {
            case OUTCOME_UNKNOWN, OUTCOME_REFUSED, OUTCOME_MISMATCH -> false;
            default -> true;
        };
        long prefixLength = result.getReplica().getLength();
        boolean isUsable = result.getOutcome() == Outcome.OUTCOME_DONE
                && result.getReplica().getGenerationStamp() >= block.committedStamp()
                && prefixLength >= block.savedLength();
        if (isUsable && prefixLength > length) {
            length = prefixLength;
            salvaged = true;
            holders.clear();
        }
        if (isUsable && salvaged && prefixLength == length) {
            holders.add(nodeIndex);
        }
        outstandingCount--;
        finishIfAnswered();
    }

    private void finishIfAnswered() {
        if (outstandingCount == 0) {
            callback.accept(new KeptPrefix(length, List.copyOf(holders), salvaged, complete));
        }
    }
}
