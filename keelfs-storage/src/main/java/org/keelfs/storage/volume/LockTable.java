package org.keelfs.storage.volume;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.replica.ReplicaException;

/**
 * Reentrant locks that are held during disk calls, one for each key. No two keys share a lock, and nobody waits for a
 * holder whose volume has timed out, so a hung disk keeps only the threads that have called it. Thread-safe.
 */
final class LockTable {
    /** A held lock. Each {@link #acquire} is matched by one {@link #close}. */
    final class Lock implements AutoCloseable {
        private final long key;
        private final Thread holder = Thread.currentThread();
        private final StallScope scope = StallScope.open(() -> failWaiters(this));
        private int holdCount;
        private boolean stalled;

        private Lock(long key) {
            this.key = key;
        }

        @Override
        public void close() {
            if (--holdCount == 0) {
                scope.close();
                releaseKey(key);
            }
        }
    }

    private final Long2ObjectMap<Lock> locksByKey = new Long2ObjectOpenHashMap<>();

    synchronized Lock acquire(long key) throws IOException {
        Lock lock = locksByKey.get(key);
        while (lock != null && !lock.holder.equals(Thread.currentThread())) {
            if (lock.stalled) {
                throw new ReplicaException(
                        ReplicaException.Reason.VOLUME_UNAVAILABLE,
                        "An earlier operation is blocked on a volume that has timed out");
            }
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for the lock with key " + key);
            }
            lock = locksByKey.get(key);
        }
        if (lock == null) {
            lock = new Lock(key);
            locksByKey.put(key, lock);
        }
        lock.holdCount++;
        return lock;
    }

    private synchronized void releaseKey(long key) {
        locksByKey.remove(key);
        notifyAll();
    }

    private synchronized void failWaiters(Lock lock) {
        lock.stalled = true;
        notifyAll();
    }
}
