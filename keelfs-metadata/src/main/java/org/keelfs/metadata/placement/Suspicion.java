package org.keelfs.metadata.placement;

/**
 * Why clients are steered away from a node that is not known to be down. It is never a reason to copy or delete (I8, I15).
 *
 * @param detail the evidence, for operators
 */
public record Suspicion(Cause cause, String detail) {
    /** The kinds of evidence. */
    public enum Cause {
        STOPPING(true),
        LATE_HEARTBEAT(true),
        UNREACHABLE(true),
        SLOW_PROCESS(false),
        SLOW_NETWORK(false),
        SLOW_DISK(false),
        SATURATED(false),
        CLIENT_FAILURES(false);

        private final boolean failsWrites;

        Cause(boolean failsWrites) {
            this.failsWrites = failsWrites;
        }
    }

    /** Returns whether a write to the node would fail, so that a block would end up elsewhere in any case. */
    boolean failsWrites() {
        return cause.failsWrites;
    }
}
