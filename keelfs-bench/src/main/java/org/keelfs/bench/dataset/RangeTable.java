package org.keelfs.bench.dataset;

import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Divides the items {@code [0, itemCount)} into consecutive ranges, one for each owner. */
final class RangeTable {
    private final int[] starts;

    /** Gives each owner {@code minimum} items, and a share of the others proportional to its weight. */
    RangeTable(int ownerCount, int itemCount, IntUnaryOperator minimum, IntToDoubleFunction weight) {
        starts = new int[ownerCount + 1];
        IntStream.range(0, ownerCount)
                .parallel()
                .forEach(owner -> starts[owner + 1] = Float.floatToIntBits((float) weight.applyAsDouble(owner)));
        double totalWeight = 0;
        for (int owner = 1; owner <= ownerCount; owner++) {
            totalWeight += Float.intBitsToFloat(starts[owner]);
        }
        int sharedCount =
                itemCount - IntStream.range(0, ownerCount).map(minimum).sum();
        int cumulativeMinimum = 0;
        double cumulativeWeight = 0;
        for (int owner = 1; owner <= ownerCount; owner++) {
            cumulativeWeight += Float.intBitsToFloat(starts[owner]);
            cumulativeMinimum += minimum.applyAsInt(owner - 1);
            starts[owner] = cumulativeMinimum + (int) (cumulativeWeight / totalWeight * sharedCount);
        }
    }

    int getStart(int owner) {
        return starts[owner];
    }

    int getCount(int owner) {
        return starts[owner + 1] - starts[owner];
    }

    /** Returns the owner whose range contains {@code item}. Ranges may be empty. */
    int findOwner(int item) {
        int low = 0;
        int high = starts.length - 1;
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (starts[middle] <= item) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
