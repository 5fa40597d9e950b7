package org.keelfs.metadata.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;

/**
 * Brings rows into the processor's cache. Java has no prefetch instruction, so it loads them in a loop so short that the
 * processor overlaps the misses.
 */
public final class RowPrefetcher {
    /** Written only so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private static int loadedSum;

    private RowPrefetcher() {}

    /** Loads the first and the last byte of each of {@code rows}. */
    public static void prefetchRows(RowTable table, IntArrayList rows) {
        MemorySegment memory = table.getReadOnlySegment();
        long rowBytes = table.getRowBytes();
        int[] elements = rows.elements();
        int sum = 0;
        for (int index = rows.size() - 1; index >= 0; index--) {
            long position = elements[index] * rowBytes;
            sum += memory.get(JAVA_BYTE, position) + memory.get(JAVA_BYTE, position + rowBytes - 1);
        }
        loadedSum = sum;
    }
}
