package org.keelfs.test.blackbox.history;

/** Microseconds since the epoch. Monotonic, so the order of two readings is their real order. */
public final class HistoryClock {
    private static final long OFFSET_MICROS = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

    private HistoryClock() {}

    public static long readMicros() {
        return OFFSET_MICROS + System.nanoTime() / 1000;
    }
}
