package org.keelfs.metadata.lease;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.lease.proto.Lease;

/** When each lease holder last renewed. Every lease counts as renewed when a server becomes active. */
public final class LeaseRenewals {
    private final LeaseTable leases;
    private final Clock clock;
    private final long softLimitNanos;
    private final long hardLimitNanos;
    private final Object2LongOpenHashMap<String> renewalNanosByClient = new Object2LongOpenHashMap<>();

    public LeaseRenewals(LeaseTable leases, Clock clock, Duration softLimit, Duration hardLimit) {
        this.leases = leases;
        this.clock = clock;
        this.softLimitNanos = softLimit.toNanos();
        this.hardLimitNanos = hardLimit.toNanos();
        renewalNanosByClient.defaultReturnValue(clock.nowNanos());
    }

    public void renewLeases(String clientName) {
        if (leases.isHolder(clientName)) {
            renewalNanosByClient.put(clientName, clock.nowNanos());
        }
    }

    /** Returns whether another writer may take the file over. */
    public boolean isPastSoftLimit(Lease lease) {
        return getAgeNanos(lease) > softLimitNanos;
    }

    /** Returns whether the server closes the file unasked. */
    public boolean isPastHardLimit(Lease lease) {
        return getAgeNanos(lease) > hardLimitNanos;
    }

    /** Removes the clients that hold no lease any more. */
    public void removeFormerHolders() {
        renewalNanosByClient.keySet().removeIf(clientName -> !leases.isHolder(clientName));
    }

    private long getAgeNanos(Lease lease) {
        return clock.nowNanos() - renewalNanosByClient.getLong(lease.getClientName());
    }
}
