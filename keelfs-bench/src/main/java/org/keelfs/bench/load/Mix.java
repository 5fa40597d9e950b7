package org.keelfs.bench.load;

import java.util.random.RandomGenerator;

/** The relative frequencies of the operations, in the order of {@link OperationKind}. */
public enum Mix {
    /** After Spotify's published HDFS trace. */
    PRODUCTION(68.7, 0, 17, 9, 2.7, 1.3, 0.75, 0.05, 0.5),
    /** Half of all calls are changes. */
    INGEST(36.3, 0, 9, 4.7, 13, 6, 5, 0, 0),
    /** Only opens of the largest hot files, for light clients. */
    LARGE_OPENS(0, 1, 0, 0, 0, 0, 0, 0, 0);

    private static final OperationKind[] KINDS = OperationKind.values();

    @SuppressWarnings("ImmutableEnumChecker") // Private, and never written after construction.
    private final double[] weights;

    Mix(double... weights) {
        this.weights = weights;
    }

    /** Returns the mean number of metadata calls in an operation. */
    public double getCallsPerOperation() {
        return 1 + 2 * weights[OperationKind.WRITE.ordinal()] / (sumWeights(true) + sumWeights(false));
    }

    /** Returns the fraction of the operations that are changes, or that are not. */
    double getShare(boolean changes) {
        return sumWeights(changes) / (sumWeights(true) + sumWeights(false));
    }

    /** Draws among the changes, or among the reads. */
    OperationKind drawKind(RandomGenerator random, boolean changes) {
        double remainder = random.nextDouble(sumWeights(changes));
        for (OperationKind kind : KINDS) {
            if (kind.isChange() == changes) {
                remainder -= weights[kind.ordinal()];
                if (remainder < 0) {
                    return kind;
                }
            }
        }
        return changes ? OperationKind.WRITE : OperationKind.OPEN;
    }

    private double sumWeights(boolean changes) {
        double sum = 0;
        for (OperationKind kind : KINDS) {
            sum += kind.isChange() == changes ? weights[kind.ordinal()] : 0;
        }
        return sum;
    }
}
