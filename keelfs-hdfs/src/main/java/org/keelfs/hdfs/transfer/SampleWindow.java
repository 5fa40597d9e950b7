package org.keelfs.hdfs.transfer;

import java.time.Duration;
import java.util.Arrays;

/** The latest samples of a duration, initially all 0. One thread adds samples, and any thread reads. */
final class SampleWindow {
    private final long[] samplesMillis;
    private int nextIndex;
    private volatile long medianMillis;
    private volatile long maxMillis;

    /** Covers {@code length} with one sample for each check of the {@link SocketWatchdog}. */
    SampleWindow(Duration length) {
        samplesMillis = new long[(int) length.dividedBy(SocketWatchdog.CHECK_INTERVAL)];
    }

    void addSample(long millis) {
        samplesMillis[nextIndex] = millis;
        nextIndex = (nextIndex + 1) % samplesMillis.length;
        long[] sortedMillis = samplesMillis.clone();
        Arrays.sort(sortedMillis);
        medianMillis = sortedMillis[sortedMillis.length / 2];
        maxMillis = sortedMillis[sortedMillis.length - 1];
    }

    long getMedianMillis() {
        return medianMillis;
    }

    long getMaxMillis() {
        return maxMillis;
    }
}
