package org.keelfs.core.runtime;

/** The source of time. Time decides when something is tried, never whether it is safe. */
public interface Clock {
    /** Returns monotonic time with an arbitrary origin. */
    long nowNanos();

    /** Returns milliseconds since the Unix epoch. The value can jump in either direction. */
    long wallTimeMillis();
}
