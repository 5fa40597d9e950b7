package org.keelfs.storage.copy;

import java.time.Duration;
import java.util.function.Consumer;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;

/** Reports a timeout, with its reason, whenever a whole interval passes with no activity. */
final class IdleTimer {
    private final Cancellable timer;
    private boolean active;

    IdleTimer(EventLoop loop, Duration interval, Consumer<String> onTimeout) {
        timer = loop.scheduleRepeating(interval, () -> {
            if (!active) {
                onTimeout.accept("no message for " + interval.toSeconds() + " s");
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
