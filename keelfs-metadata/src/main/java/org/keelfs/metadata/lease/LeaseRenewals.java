package org.keelfs.metadata.lease;

import java.time.Duration;
import java.util.OptionalLong;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.lease.proto.Lease;

/** When each lease holder last renewed. Every lease counts as renewed when a server becomes active. */
public final class LeaseRenewals {
    private final LeaseTable leases;
    private final Clock clock;
    private final long softLimitNanos;
    private final long hardLimitNanos;
    private final long startNanos;

    public LeaseRenewals(LeaseTable leases, Clock clock, Duration softLimit, Duration hardLimit) {
        this.leases = leases;
        this.clock = clock;
        this.softLimitNanos = softLimit.toNanos();
        this.hardLimitNanos = hardLimit.toNanos();
        this.startNanos = clock.nowNanos();
    }

    public void renewLeases(String clientName) {
        LeaseTable.Holder holder = leases.findHolder(clientName);
        if (holder != null) {
            holder.renewalNanos = OptionalLong.of(clock.nowNanos());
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

    private long getAgeNanos(Lease lease) {
        LeaseTable.Holder holder = leases.findHolder(lease.getClientName());
        long renewalNanos = holder == null ? startNanos : holder.renewalNanos.orElse(startNanos);
        return Math.min(clock.nowNanos() - startNanos, clock.nowNanos() - renewalNanos);
    }
}
