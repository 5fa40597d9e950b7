package org.keelfs.metadata.namespace.call;

import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.FairQueue;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;

/**
 * Resumes the calls whose work takes several slices (I14). Together they occupy one task of the apply thread at a time,
 * whose time their users share equally.
 */
public final class SliceScheduler {
    private final EventLoop loop;
    private final FairQueue<String, Runnable> slicesByUser;
    private boolean taskScheduled;

    public SliceScheduler(EventLoop loop, Clock clock) {
        this.loop = loop;
        slicesByUser = new FairQueue<>(clock::nowNanos);
    }

    /** Resumes {@code call} in its user's turn, or fails it if its caller has left. Then runs {@code afterSlice}. */
    public void scheduleSlice(Call call, Runnable afterSlice) {
        slicesByUser.add(call.getUser().name(), () -> {
            resumeCall(call);
            afterSlice.run();
        });
        scheduleTask();
    }

    private static void resumeCall(Call call) {
        if (call.isAnswered()) {
            return;
        }
        if (call.isAbandoned()) {
            call.fail(new ClientException(ErrorKind.STANDBY, "The client closed its connection"));
        } else {
            call.resume();
        }
    }

    private void scheduleTask() {
        if (!taskScheduled && !slicesByUser.isEmpty()) {
            taskScheduled = true;
            loop.execute(() -> {
                slicesByUser.runSlice(Runnable::run);
                taskScheduled = false;
                scheduleTask();
            });
        }
    }
}
