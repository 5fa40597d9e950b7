package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * The 30-bit digest of a set of storage nodes. Each node stands for an element x of a prime field, and the digest holds the size of
 * the set, the sum of x, and the sum of x squared. It is too short to list three of 900 nodes, but identifies up to two nodes beside
 * known ones (journal/3000).
 *
 * <pre>
 * bits  0-12  the sum of x
 * bits 13-25  the sum of x squared
 * bits 26-29  the number of nodes, at most MAX_COUNT
 * bits 30-31  01, which no earlier content of a row's field has
 * </pre>
 */
public final class HolderDigest {
    /** Any node may be a holder. */
    public static final int UNKNOWN = 0;

    /** A set with a node at or above this index has an {@link #UNKNOWN} digest. */
    public static final int MAX_NODE_COUNT = 8190;

    /** Larger sets have this count too. */
    static final int MAX_COUNT = 15;

    static final int PRIME = MAX_NODE_COUNT + 1;

    /** Its powers are the nodes' elements, because consecutive integers have many sets with equal sums. */
    private static final int PRIMITIVE_ROOT = 17;

    private static final int SUM_BITS = 13;
    private static final int TAG_SHIFT = 30;

    /** The width of each sum in a term, which lets 4,096 terms be added before a reduction. */
    private static final int TERM_FIELD_BITS = 25;

    private static final int TERM_FIELD_MASK = (1 << TERM_FIELD_BITS) - 1;
    private static final int[] ELEMENTS_BY_NODE = new int[MAX_NODE_COUNT];
    private static final int[] NODES_BY_ELEMENT = new int[PRIME];
    private static final int[] SQUARE_ROOTS = new int[PRIME];

    static {
        Arrays.fill(SQUARE_ROOTS, -1);
        NODES_BY_ELEMENT[0] = MAX_NODE_COUNT;
        int element = 1;
        for (int nodeIndex = 0; nodeIndex < MAX_NODE_COUNT; nodeIndex++) {
            element = element * PRIMITIVE_ROOT % PRIME;
            ELEMENTS_BY_NODE[nodeIndex] = element;
            NODES_BY_ELEMENT[element] = nodeIndex;
            SQUARE_ROOTS[element * element % PRIME] = element;
        }
    }

    private HolderDigest() {}

    /** Returns the digest of {@code nodeIndexes}, which are distinct. */
    public static int computeDigest(IntList nodeIndexes) {
        long termSum = 0;
        for (int position = 0; position < nodeIndexes.size(); position++) {
            if (nodeIndexes.getInt(position) >= MAX_NODE_COUNT) {
                return UNKNOWN;
            }
            termSum += getTerm(nodeIndexes.getInt(position));
        }
        return encodeTermSum(termSum);
    }

    /** Returns what {@code nodeIndex}, which is below {@link #MAX_NODE_COUNT}, adds to the argument of {@link #encodeTermSum}. */
    public static long getTerm(int nodeIndex) {
        int element = getElement(nodeIndex);
        return 1L << (2 * TERM_FIELD_BITS) | (long) (element * element % PRIME) << TERM_FIELD_BITS | element;
    }

    public static int encodeTermSum(long termSum) {
        int count = Math.min(MAX_COUNT, (int) (termSum >>> (2 * TERM_FIELD_BITS)));
        int squareSum = ((int) (termSum >>> TERM_FIELD_BITS) & TERM_FIELD_MASK) % PRIME;
        int sum = ((int) termSum & TERM_FIELD_MASK) % PRIME;
        return 1 << TAG_SHIFT | count << (2 * SUM_BITS) | squareSum << SUM_BITS | sum;
    }

    /** Returns whether {@code field} is a digest other than {@link #UNKNOWN}. */
    static boolean isDigest(int field) {
        return field >>> TAG_SHIFT == 1;
    }

    static int getCount(int digest) {
        return digest >>> (2 * SUM_BITS) & MAX_COUNT;
    }

    static int getSum(int digest) {
        return digest & ((1 << SUM_BITS) - 1);
    }

    static int getSquareSum(int digest) {
        return getSum(digest >>> SUM_BITS);
    }

    static int getElement(int nodeIndex) {
        return ELEMENTS_BY_NODE[nodeIndex];
    }

    /** Returns {@link #MAX_NODE_COUNT} for the {@code element} 0, which no node has. */
    static int getNodeIndex(int element) {
        return NODES_BY_ELEMENT[element];
    }

    /** Returns a square root of {@code element}, or -1 if it is 0 or has none. */
    static int findSquareRoot(int element) {
        return SQUARE_ROOTS[element];
    }
}
