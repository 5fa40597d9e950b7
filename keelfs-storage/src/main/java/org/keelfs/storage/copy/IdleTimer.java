package org.keelfs.storage.copy;

import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;

/** Runs an action when a whole {@link CopyProtocol#IDLE_TIMEOUT} interval passes with no activity. */
final class IdleTimer {
    private final Cancellable timer;
    private boolean active;

    IdleTimer(EventLoop loop, Runnable onTimeout) {
        timer = loop.scheduleRepeating(CopyProtocol.IDLE_TIMEOUT, () -> {
            if (!active) {
                onTimeout.run();
            }
            active = false;
        });
    }

    void recordActivity() {
        active = true;
    }

    void cancel() {
        timer.cancel();
    }
}
