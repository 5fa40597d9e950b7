package org.keelfs.cli.support;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition that no event announces. */
public final class Polling {
    /** A condition whose evaluation can fail, which ends the wait. */
    @FunctionalInterface
    public interface Condition {
        boolean isMet() throws IOException;
    }

    public static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private Polling() {}

    /** Returns once {@code condition} is met. {@code description} completes the sentence "waiting for ...". */
    public static void waitUntil(Duration timeout, Duration interval, String description, Condition condition)
            throws IOException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new WaitTimeoutException(
                        "timed out after " + timeout.toSeconds() + " s waiting for " + description);
            }
            try {
                Thread.sleep(interval);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for " + description);
            }
        }
    }
}
