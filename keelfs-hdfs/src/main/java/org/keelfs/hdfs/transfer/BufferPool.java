package org.keelfs.hdfs.transfer;

import java.nio.ByteBuffer;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicInteger;

/** Direct buffers that each hold one packet of the default size. Thread-safe. */
final class BufferPool {
    static final int BUFFER_BYTES = 68 << 10;

    private static final int MAX_IDLE_COUNT = 256;

    private final BlockingDeque<ByteBuffer> idleBuffers = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);
    private final AtomicInteger acquiredCount = new AtomicInteger();

    int getAcquiredCount() {
        return acquiredCount.get();
    }

    ByteBuffer acquireBuffer() {
        acquiredCount.incrementAndGet();
        ByteBuffer buffer = idleBuffers.pollFirst();
        return buffer == null ? ByteBuffer.allocateDirect(BUFFER_BYTES) : buffer.clear();
    }

    void releaseBuffer(ByteBuffer buffer) {
        acquiredCount.decrementAndGet();
        idleBuffers.offerFirst(buffer);
    }
}
