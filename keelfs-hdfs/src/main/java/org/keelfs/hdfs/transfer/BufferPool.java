package org.keelfs.hdfs.transfer;

import java.nio.ByteBuffer;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Direct buffers for packets. A new one is small, because many writers of small files would otherwise add 2 MB to a node's
 * resident memory. A writer that needs more releases its larger buffer instead. Thread-safe.
 */
final class BufferPool {
    /** Holds one packet of the default size. */
    static final int MAX_BUFFER_BYTES = 68 << 10;

    private static final int NEW_BUFFER_BYTES = 8 << 10;
    private static final int MAX_IDLE_COUNT = 256;

    private final BlockingDeque<ByteBuffer> idleBuffers = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);
    private final AtomicInteger acquiredCount = new AtomicInteger();

    int getAcquiredCount() {
        return acquiredCount.get();
    }

    ByteBuffer acquireBuffer() {
        acquiredCount.incrementAndGet();
        ByteBuffer buffer = idleBuffers.pollFirst();
        return buffer == null ? ByteBuffer.allocateDirect(NEW_BUFFER_BYTES) : buffer.clear();
    }

    void releaseBuffer(ByteBuffer buffer) {
        acquiredCount.decrementAndGet();
        idleBuffers.offerFirst(buffer);
    }
}
