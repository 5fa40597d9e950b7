package org.keelfs.bench.deployment;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Prints what a benchmark is doing, on standard error. */
public final class Progress {
    private Progress() {}

    public static void print(String message) {
        System.err.printf(
                Locale.ROOT,
                "%6.1f s  %s%n",
                ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
                message);
    }
}
