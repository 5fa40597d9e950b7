package org.keelfs.bench.outage;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of each kind of client.
 *
 * @param sessionCount the number of writing clients, and also of reading clients
 * @param period the time between two operations of one client
 * @param maxStreamBytes the length at which an output stream is closed and another one begins
 */
record ProbeSpec(int sessionCount, Duration period, int writeChunkBytes, int readChunkBytes, int maxStreamBytes) {
    /** A synthetic storage node keeps at most 1 MiB of a replica. A stream lasts 50 s. */
    static final ProbeSpec SYNTHETIC_STORAGE = new ProbeSpec(4, Duration.ofMillis(50), 2 << 10, 64 << 10, 1 << 20);

    /** Enough streams for three to pass through each of nine nodes. */
    static final ProbeSpec REAL_STORAGE = new ProbeSpec(9, Duration.ofMillis(500), 256 << 10, 512 << 10, 64 << 20);

    /** Returns a copy with those of the values that are not null. */
    ProbeSpec withOverrides(@Nullable Integer newSessionCount, @Nullable Duration newPeriod) {
        return new ProbeSpec(
                Objects.requireNonNullElse(newSessionCount, sessionCount),
                Objects.requireNonNullElse(newPeriod, period),
                writeChunkBytes,
                readChunkBytes,
                maxStreamBytes);
    }
}
