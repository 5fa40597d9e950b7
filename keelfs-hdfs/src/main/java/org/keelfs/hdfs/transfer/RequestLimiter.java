package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Makes new requests wait, in order, while {@code transfer.max-connections} are in progress. Thread-safe. */
final class RequestLimiter {
    /** One request's share of the limit. */
    interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private static final class Permits extends Semaphore {
        private static final long serialVersionUID = 1L;

        Permits(int count) {
            super(count, true);
        }

        void acquireBeyondLimit() {
            reducePermits(1);
        }
    }

    private final Permits permits;
    private final TransferSettings settings;

    RequestLimiter(TransferSettings settings) {
        this.permits = new Permits(settings.maxConnections());
        this.settings = settings;
    }

    /** Waits for a permit, and refuses the request on {@code socket} after {@code transfer.pipeline-timeout}. */
    Permit awaitPermit(DataSocket socket) throws IOException {
        try {
            if (permits.tryAcquire(settings.pipelineTimeout().toMillis(), TimeUnit.MILLISECONDS)) {
                return permits::release;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw RefusedRequestException.sendRefusal(
                socket,
                WireFormat.encodeError(new IOException(getActiveCount() + " requests are in progress; "
                        + TransferSettings.MAX_CONNECTIONS.name() + " is " + settings.maxConnections())));
    }

    /** Admits a request of a pipeline that another node has admitted. If those waited, nodes could wait for each other. */
    Permit takePermit() {
        permits.acquireBeyondLimit();
        return permits::release;
    }

    int getActiveCount() {
        return settings.maxConnections() - permits.availablePermits();
    }

    boolean isSaturated() {
        return permits.availablePermits() <= 0;
    }
}
