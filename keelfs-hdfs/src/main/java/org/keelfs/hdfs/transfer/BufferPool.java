package org.keelfs.hdfs.transfer;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Direct buffers for packets. A new one is small, because many writers of small files would otherwise add 2 MB to a node's
 * resident memory. A packet that is too large for the pool leases memory of its own. Thread-safe.
 */
final class BufferPool {
    /** Holds one packet of the default size. */
    static final int MAX_BUFFER_BYTES = 68 << 10;

    /** In place of a downstream count, it selects the budget of reads, which no stalled writer can hold. */
    static final int READ_BUDGET_INDEX = -1;

    private static final int NEW_BUFFER_BYTES = 8 << 10;
    private static final int MAX_IDLE_COUNT = 256;

    private static final int LEASE_BUDGET_BYTES = 512 << 20;

    /** The memory of one large packet, outside the JVM's direct memory limit. Only the thread that leased it may use it. */
    record Lease(Arena arena, Semaphore budget, int chargedBytes, long startNanos) implements AutoCloseable {
        /** Returns whether the lease is older than {@code timeout} while another packet waits for memory. Thread-safe. */
        boolean isOverdue(Duration timeout) {
            return System.nanoTime() - startNanos > timeout.toNanos() && budget.hasQueuedThreads();
        }

        @Override
        public void close() {
            arena.close();
            budget.release(chargedBytes);
        }
    }

    /** A holder waits only for members with fewer successors, so separate budgets keep nodes from waiting for each other. */
    private final Map<Integer, Semaphore> budgetsByDownstreamCount = new ConcurrentHashMap<>();

    private final BlockingDeque<ByteBuffer> idleBuffers = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);
    private final BlockingDeque<ByteBuffer> idleSendBuffers = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);
    private final AtomicInteger acquiredCount = new AtomicInteger();

    int getAcquiredCount() {
        return acquiredCount.get();
    }

    ByteBuffer acquireBuffer() {
        acquiredCount.incrementAndGet();
        ByteBuffer buffer = idleBuffers.pollFirst();
        return buffer == null ? ByteBuffer.allocateDirect(NEW_BUFFER_BYTES) : buffer.clear();
    }

    /** Returns a buffer for outgoing packets, for {@link #releaseSendBuffer}. */
    ByteBuffer acquireSendBuffer() {
        ByteBuffer buffer = idleSendBuffers.pollFirst();
        return buffer == null ? ByteBuffer.allocateDirect(MAX_BUFFER_BYTES) : buffer.clear();
    }

    void releaseSendBuffer(ByteBuffer buffer) {
        idleSendBuffers.offerFirst(buffer);
    }

    /** Waits until the members with {@code downstreamCount} successors have {@code byteCount} bytes left in their budget. */
    Lease leaseMemory(int byteCount, int downstreamCount) {
        Semaphore budget =
                budgetsByDownstreamCount.computeIfAbsent(downstreamCount, _ -> new Semaphore(LEASE_BUDGET_BYTES, true));
        int chargedBytes = Math.min(byteCount, LEASE_BUDGET_BYTES);
        budget.acquireUninterruptibly(chargedBytes);
        return new Lease(Arena.ofConfined(), budget, chargedBytes, System.nanoTime());
    }

    void releaseBuffer(ByteBuffer buffer) {
        acquiredCount.decrementAndGet();
        idleBuffers.offerFirst(buffer);
    }
}
