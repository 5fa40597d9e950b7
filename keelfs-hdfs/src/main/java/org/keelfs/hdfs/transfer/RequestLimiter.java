package org.keelfs.hdfs.transfer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Makes new requests wait, in order, while as many of their kind are in progress as a setting permits. An idle stream keeps its permit, so
 * there is a reserve beyond that limit. A client may use it while it holds fewer permits than the reserve has free. Thread-safe.
 */
final class RequestLimiter {
    /** An encrypted request can hold two pooled buffers. With a larger reserve, the default limits could exceed a node's direct memory. */
    private static final int PERMITS_PER_RESERVE_PERMIT = 8;

    /** One request's share of the limit. */
    final class Permit implements AutoCloseable {
        private final String clientKey;
        private final CountDownLatch granted = new CountDownLatch(1);
        private boolean fromReserve;

        private Permit(String clientKey) {
            this.clientKey = clientKey;
        }

        @Override
        public void close() {
            releasePermit(this);
        }
    }

    private final String keyName;
    private final int maxCount;
    private final Supplier<Duration> timeout;
    private final Multiset<String> activeClientKeys = HashMultiset.create();
    private final Set<Permit> waitingPermits = new LinkedHashSet<>();
    private int freeReserveCount;

    /** Recoveries can make it negative. Heartbeats read it without the lock (I12). */
    private volatile int freeCount;

    private volatile int activeCount;

    /** {@code maxCount} is the value of the setting {@code keyName}. */
    RequestLimiter(String keyName, int maxCount, Supplier<Duration> timeout) {
        this.keyName = keyName;
        this.maxCount = maxCount;
        this.timeout = timeout;
        freeCount = maxCount;
        freeReserveCount = getCapacity() - maxCount;
    }

    /** Returns the number of permits, with the reserve. */
    int getCapacity() {
        return maxCount + maxCount / PERMITS_PER_RESERVE_PERMIT;
    }

    /** Waits for a permit, and refuses the request on {@code socket} after the timeout. */
    Permit awaitPermit(DataSocket socket, String clientKey) throws IOException {
        Permit permit = new Permit(clientKey);
        synchronized (this) {
            if (tryGrantPermit(permit)) {
                return permit;
            }
            waitingPermits.add(permit);
        }
        try {
            if (permit.granted.await(timeout.get().toMillis(), TimeUnit.MILLISECONDS)) {
                return permit;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        synchronized (this) {
            if (!waitingPermits.remove(permit)) {
                return permit;
            }
        }
        throw refuseRequest(socket, clientKey);
    }

    /** Admits a new block that another node has admitted, or refuses it on {@code socket}. If it waited, nodes could wait for each other. */
    Permit tryPermit(DataSocket socket, String clientKey) throws IOException {
        Permit permit = new Permit(clientKey);
        if (!tryGrantPermit(permit)) {
            throw refuseRequest(socket, clientKey);
        }
        return permit;
    }

    /** Admits the recovery of a pipeline, whose earlier request may still hold a permit. */
    synchronized Permit takePermit(String clientKey) {
        Permit permit = new Permit(clientKey);
        if (!tryGrantPermit(permit)) {
            grantPermit(permit);
        }
        return permit;
    }

    int getActiveCount() {
        return activeCount;
    }

    boolean isSaturated() {
        return freeCount <= 0;
    }

    private synchronized boolean tryGrantPermit(Permit permit) {
        if (freeCount <= 0) {
            if (activeClientKeys.count(permit.clientKey) >= freeReserveCount) {
                return false;
            }
            permit.fromReserve = true;
        }
        grantPermit(permit);
        return true;
    }

    private synchronized void grantPermit(Permit permit) {
        addUsage(permit, 1);
        permit.granted.countDown();
    }

    private synchronized void releasePermit(Permit permit) {
        addUsage(permit, -1);
        Iterator<Permit> iterator = waitingPermits.iterator();
        while (iterator.hasNext() && (freeCount > 0 || freeReserveCount > 0)) {
            if (tryGrantPermit(iterator.next())) {
                iterator.remove();
            }
        }
    }

    private synchronized void addUsage(Permit permit, int permitCount) {
        activeClientKeys.setCount(permit.clientKey, activeClientKeys.count(permit.clientKey) + permitCount);
        activeCount = activeClientKeys.size();
        if (permit.fromReserve) {
            freeReserveCount -= permitCount;
        } else {
            freeCount -= permitCount;
        }
    }

    private RefusedRequestException refuseRequest(DataSocket socket, String clientKey) throws IOException {
        String message;
        synchronized (this) {
            message = activeCount + " requests are in progress, " + activeClientKeys.count(clientKey) + " of them from "
                    + clientKey + "; " + keyName + " is " + maxCount;
        }
        return RefusedRequestException.sendRefusal(socket, WireFormat.encodeError(new IOException(message)));
    }
}
