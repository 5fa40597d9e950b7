package org.keelfs.core;

/**
 * The suffix of the pool id of a file's first block. A Java stream that opens its file again compares pool ids and block ids, but of
 * later blocks only some. So the suffix changes whenever the file may have lost bytes. Storage nodes ignore it.
 */
public final class PoolIds {
    private static final char HISTORY_SEPARATOR = '@';

    private PoolIds() {}

    /** Returns an empty string if {@code truncateMarker} and {@code historyId} are 0. */
    public static String formatSuffix(long truncateMarker, int historyId) {
        return (truncateMarker == 0 ? "" : "-" + Long.toHexString(truncateMarker))
                + (historyId == 0 ? "" : HISTORY_SEPARATOR + Integer.toString(historyId));
    }

    /** Returns the part of {@code poolId} that a restore does not change. */
    public static String removeHistoryId(String poolId) {
        int index = poolId.indexOf(HISTORY_SEPARATOR);
        return index < 0 ? poolId : poolId.substring(0, index);
    }
}
