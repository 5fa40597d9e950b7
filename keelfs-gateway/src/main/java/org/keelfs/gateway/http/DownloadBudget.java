package org.keelfs.gateway.http;

import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.ipc.RetriableException;

/** Bounds the memory and the threads of open downloads, and leaves a part of them to other users. Thread-safe. */
public final class DownloadBudget {
    public static final int MAX_DOWNLOAD_COUNT = 4096;

    /** The gateway's buffer and that of Hadoop's block reader. */
    private static final long DOWNLOAD_BYTES = 384 << 10;

    private static final long BLOCK_BYTES = 512;

    /** A user may hold this multiple of the bytes that remain free. */
    private static final int SHARE_FACTOR = 3;

    private final Map<String, Long> bytesByUser = new HashMap<>();
    private long freeBytes = MAX_DOWNLOAD_COUNT * DOWNLOAD_BYTES;

    /** Admits a download that keeps the locations of {@code blockCount} blocks, and returns the action that ends it. */
    synchronized Runnable acquireShare(String user, int blockCount) throws RetriableException {
        long byteCount = DOWNLOAD_BYTES + blockCount * BLOCK_BYTES;
        long userBytes = bytesByUser.getOrDefault(user, 0L);
        // A download is refused rather than queued, because its client may hold the others open until it starts.
        if (byteCount > freeBytes || userBytes >= SHARE_FACTOR * freeBytes) {
            throw new RetriableException("Too many downloads are open: those of user " + user + " take " + userBytes
                    + " bytes of this gateway's memory, and " + freeBytes + " are free");
        }
        addBytes(user, byteCount);
        return () -> addBytes(user, -byteCount);
    }

    private synchronized void addBytes(String user, long byteCount) {
        freeBytes -= byteCount;
        bytesByUser.merge(user, byteCount, (first, second) -> first + second == 0 ? null : first + second);
    }
}
