package org.keelfs.test.blackbox.workload;

import java.util.random.RandomGenerator;

/** One thread of the workload. */
interface Actor {
    /** Sends one call, or a few that belong together. */
    void runStep() throws InterruptedException;

    /** Returns an index below {@code count}, where index i has a probability of about 1/(i+1) (Zipf). */
    static int drawSkewedIndex(RandomGenerator random, int count) {
        return (int) Math.pow(count + 1.0, random.nextDouble()) - 1;
    }
}
