package org.keelfs.metadata.block;

import static org.keelfs.metadata.block.HolderDigest.PRIME;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the set of nodes that a {@link HolderDigest} stands for, given a set that differs little from it. Known nodes that the set
 * lacks are <b>excluded</b>, and its other nodes are <b>missing</b>. One thread reuses an instance, without allocating.
 */
public final class HolderDecoder {
    /** The two sums determine this many missing nodes. Further ones are searched for. */
    public static final int SOLVED_COUNT = 2;

    /** Bounds the time of one call to a few microseconds. */
    private static final int MAX_EQUATION_COUNT = 512;

    /** A 32nd of the digests. If the true set is outside the search, that is the highest chance of finding another. */
    private static final int MAX_SET_COUNT = 1 << 21;

    private static final int INVERSE_OF_TWO = (PRIME + 1) / 2;

    private final IntArrayList excludedNodes = new IntArrayList();
    private final IntArrayList missingNodes = new IntArrayList();
    private final DistinctIntList holders = new DistinctIntList();

    private IntList knownNodes = IntList.of();
    private BitSet candidates = new BitSet(0);
    private int nodeCount;
    private int missingCount;
    private int matchCount;
    private boolean doubtsEveryPair;

    /** Whether the match is a pair with a node that is no candidate. Three missing candidates yield one in 200 cases. */
    private boolean isMatchDoubtful;

    /**
     * Returns the nodes of {@code digest}, which are valid until the next call, or null if no set matches. If several do, it
     * returns their union.
     *
     * @param newKnownNodes distinct nodes that probably belong to the set
     * @param newCandidates the nodes that are tried if more than two are missing
     * @param mayLackKnownNodes whether the set is as likely to lack known nodes, so that a match with two missing nodes does not end the search
     * @param rosterNodeCount an upper bound on the node indexes
     */
    public @Nullable IntList decodeDigest(
            int digest, IntList newKnownNodes, BitSet newCandidates, boolean mayLackKnownNodes, int rosterNodeCount) {
        matchCount = 0;
        int knownDigest = HolderDigest.computeDigest(newKnownNodes);
        if (digest == HolderDigest.UNKNOWN || knownDigest == HolderDigest.UNKNOWN) {
            return null;
        }
        if (digest == knownDigest) {
            return newKnownNodes;
        }
        if (HolderDigest.getCount(digest) == HolderDigest.MAX_COUNT) {
            return null;
        }
        knownNodes = newKnownNodes;
        candidates = newCandidates;
        doubtsEveryPair = mayLackKnownNodes;
        nodeCount = Math.min(rosterNodeCount, HolderDigest.MAX_NODE_COUNT);
        holders.clear();
        int sum = HolderDigest.getSum(digest) - HolderDigest.getSum(knownDigest);
        int squareSum = HolderDigest.getSquareSum(digest) - HolderDigest.getSquareSum(knownDigest);
        int countDifference = HolderDigest.getCount(digest) - knownNodes.size();
        for (int excludedCount = Math.max(0, -countDifference);
                excludedCount <= knownNodes.size() && (matchCount == 0 || isMatchDoubtful);
                excludedCount++) {
            missingCount = countDifference + excludedCount;
            if (!isSearchable(excludedCount)) {
                break;
            }
            isMatchDoubtful = false;
            excludeNodes(0, excludedCount, sum, squareSum);
        }
        return matchCount > 0 ? holders : null;
    }

    /** Returns whether the last {@link #decodeDigest} has returned the union of several sets. */
    public boolean isAmbiguous() {
        return matchCount > 1;
    }

    private boolean isSearchable(int excludedCount) {
        if (excludedCount == 0 && missingCount <= SOLVED_COUNT) {
            return true;
        }
        int choiceCount = missingCount <= SOLVED_COUNT ? nodeCount : candidates.cardinality();
        if (choiceCount < missingCount) {
            return false;
        }
        double exclusionCount = (double) LongMath.binomial(knownNodes.size(), excludedCount);
        long searchCount = LongMath.binomial(choiceCount, Math.max(0, missingCount - SOLVED_COUNT));
        return exclusionCount * (double) searchCount <= MAX_EQUATION_COUNT
                && exclusionCount * (double) LongMath.binomial(choiceCount, missingCount) <= MAX_SET_COUNT;
    }

    /** Tries each way to exclude {@code remainingCount} more known nodes. The sums are those of the missing nodes. */
    private void excludeNodes(int firstPosition, int remainingCount, int sum, int squareSum) {
        if (remainingCount == 0) {
            findMissingNodes(0, Math.floorMod(sum, PRIME), Math.floorMod(squareSum, PRIME));
            return;
        }
        for (int position = firstPosition; position <= knownNodes.size() - remainingCount; position++) {
            int element = HolderDigest.getElement(knownNodes.getInt(position));
            excludedNodes.add(knownNodes.getInt(position));
            excludeNodes(position + 1, remainingCount - 1, sum + element, squareSum + element * element);
            excludedNodes.popInt();
        }
    }

    /** Completes {@code missingNodes} with nodes from {@code firstNode} on, so that each set is found once. */
    private void findMissingNodes(int firstNode, int sum, int squareSum) {
        int remainingCount = missingCount - missingNodes.size();
        if (remainingCount == 0) {
            if (sum == 0 && squareSum == 0) {
                recordMatch();
            }
        } else if (remainingCount == 1) {
            tryMissingNode(HolderDigest.getNodeIndex(sum), firstNode, sum, squareSum);
        } else if (remainingCount == SOLVED_COUNT) {
            // (x - y)^2 = 2 (x^2 + y^2) - (x + y)^2
            int difference = HolderDigest.findSquareRoot(Math.floorMod(2 * squareSum - sum * sum, PRIME));
            if (difference >= 0) {
                int element = (sum + difference) * INVERSE_OF_TWO % PRIME;
                int lowerNode = Math.min(
                        HolderDigest.getNodeIndex(element),
                        HolderDigest.getNodeIndex(Math.floorMod(sum - element, PRIME)));
                tryMissingNode(lowerNode, firstNode, sum, squareSum);
            }
        } else {
            for (int nodeIndex = candidates.nextSetBit(firstNode);
                    nodeIndex >= 0;
                    nodeIndex = candidates.nextSetBit(nodeIndex + 1)) {
                tryMissingNode(nodeIndex, firstNode, sum, squareSum);
            }
        }
    }

    private void tryMissingNode(int nodeIndex, int firstNode, int sum, int squareSum) {
        if (nodeIndex < firstNode
                || nodeIndex >= nodeCount
                || knownNodes.contains(nodeIndex)
                || (missingCount > SOLVED_COUNT && !candidates.get(nodeIndex))) {
            return;
        }
        int element = HolderDigest.getElement(nodeIndex);
        missingNodes.add(nodeIndex);
        findMissingNodes(
                nodeIndex + 1,
                Math.floorMod(sum - element, PRIME),
                Math.floorMod(squareSum - element * element, PRIME));
        missingNodes.popInt();
    }

    private void recordMatch() {
        matchCount++;
        isMatchDoubtful = missingCount == SOLVED_COUNT
                && (doubtsEveryPair
                        || !(candidates.get(missingNodes.getInt(0)) && candidates.get(missingNodes.getInt(1))));
        holders.addAllAbsent(missingNodes);
        for (int position = 0; position < knownNodes.size(); position++) {
            if (!excludedNodes.contains(knownNodes.getInt(position))) {
                holders.add(knownNodes.getInt(position));
            }
        }
    }
}
