package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HolderDecoderTest {
    private static final int TRIAL_COUNT = 20_000;

    private final HolderDecoder decoder = new HolderDecoder();
    private final Random random = new Random(1);

    @Test
    void decodesEverySetOfASmallClusterThatHasAKnownNode() {
        int nodeCount = 10;
        BitSet candidates = new BitSet();
        candidates.set(0, nodeCount);
        for (long bits = 1; bits < 1 << nodeCount; bits++) {
            IntList holders = IntArrayList.toList(BitSet.valueOf(new long[] {bits}).stream());

            assertThat(decodeDigest(holders, holders.subList(0, 1), candidates, nodeCount))
                    .isEqualTo(Set.copyOf(holders));
        }
    }

    /** The missing nodes are among {@code candidateCount}. The failures are the decoded sets that are wrong or absent. */
    @ParameterizedTest
    @CsvSource({
        // nodeCount, knownCount, missingCount, excludedCount, candidateCount, maxWrongCount, maxAbsentCount
        "900, 2, 1, 0, 45, 0, 0",
        "900, 1, 2, 0, 45, 0, 0",
        "8190, 8, 2, 0, 45, 0, 0",
        "900, 3, 0, 3, 45, 0, 0",
        "900, 2, 0, 4, 45, 0, 0",
        "900, 1, 0, 40, 45, 0, 0",
        "900, 2, 1, 1, 45, 0, 5",
        "900, 1, 2, 1, 45, 2, 200",
        "900, 1, 3, 0, 46, 0, 20",
        "900, 1, 3, 0, 135, 0, 200",
        "900, 0, 3, 1, 135, 10, 400"
    })
    void decodesSetsOfALargeCluster(
            int nodeCount,
            int knownCount,
            int missingCount,
            int excludedCount,
            int candidateCount,
            int maxWrongCount,
            int maxAbsentCount) {
        int wrongCount = 0;
        int absentCount = 0;
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            IntList nodes = IntArrayList.toList(
                    random.ints(0, nodeCount).distinct().limit(excludedCount + knownCount + candidateCount));
            BitSet candidates = new BitSet();
            nodes.subList(excludedCount + knownCount, nodes.size()).forEach((int node) -> candidates.set(node));
            IntList holders = nodes.subList(excludedCount, excludedCount + knownCount + missingCount);

            Set<Integer> decoded =
                    decodeDigest(holders, nodes.subList(0, excludedCount + knownCount), candidates, nodeCount);

            absentCount += decoded == null ? 1 : 0;
            wrongCount += decoded != null && !decoded.equals(Set.copyOf(holders)) ? 1 : 0;
        }
        assertThat(wrongCount).isLessThanOrEqualTo(maxWrongCount);
        assertThat(absentCount).isLessThanOrEqualTo(maxAbsentCount);
    }

    /** Three holders are among 135 candidates, and the only known node is a holder or not. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsEveryHolderOfAnAmbiguousDigest(boolean lacksKnownNode) {
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            IntList nodes = IntArrayList.toList(random.ints(0, 900).distinct().limit(136));
            BitSet candidates = new BitSet();
            nodes.subList(1, nodes.size()).forEach((int node) -> candidates.set(node));
            IntList holders = nodes.subList(lacksKnownNode ? 1 : 0, 4);

            IntList decoded = decoder.decodeDigest(
                    HolderDigest.computeDigest(holders), nodes.subList(0, 1), candidates, lacksKnownNode, 900);

            assertThat((List<Integer>) decoded).containsAll(holders).hasSizeLessThanOrEqualTo(10);
        }
    }

    @Test
    void decodesASetWithASaturatedCountOnlyIfAllNodesAreKnown() {
        IntList holders = IntArrayList.toList(IntStream.range(0, 20));

        assertThat(decodeDigest(holders, holders, new BitSet(), 900)).isEqualTo(Set.copyOf(holders));
        assertThat(decodeDigest(holders, holders.subList(0, 14), new BitSet(), 900))
                .isNull();
    }

    @Test
    void hasNoDigestForANodeBeyondTheField() {
        assertThat(HolderDigest.computeDigest(IntList.of(0, HolderDigest.MAX_NODE_COUNT)))
                .isEqualTo(HolderDigest.UNKNOWN);
    }

    private @Nullable Set<Integer> decodeDigest(IntList holders, IntList knownNodes, BitSet candidates, int nodeCount) {
        IntList decoded =
                decoder.decodeDigest(HolderDigest.computeDigest(holders), knownNodes, candidates, false, nodeCount);
        return decoded == null || decoder.isAmbiguous() ? null : Set.copyOf(decoded);
    }
}
