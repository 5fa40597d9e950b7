package org.keelfs.cli.node;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.keelfs.core.libc.ThreadScheduling;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.StartTimeline;
import org.keelfs.metadata.server.StartTimeline.Milestone;

/**
 * Raises the priority of the threads for which clients wait during a server's start (journal/1920, journal/2600). They include the
 * JIT compilers: a thread that requests a compilation blocks on the compile queue's lock, which a preempted compiler thread keeps.
 */
final class StartPriorities {
    private static final String C1_THREADS = "C1 Compiler";
    private static final String C2_THREADS = "C2 Compiler";

    private static final int COMPILER_NICE_VALUE = -10;

    /** The time after safe mode in which the clients' backlog drains. */
    private static final Duration DRAIN_TIME = Duration.ofSeconds(3);

    private final MetadataServer server;
    private final EventLoop applyLoop;

    /** Runs the changes in order, and off the apply thread, because each reads the name of every thread. */
    private final Executor worker;

    private StartPriorities(MetadataServer server) {
        this.server = server;
        applyLoop = server.getContext().getApplyLoop();
        worker = server.getContext().runtime().getWorkerPool("priorities", 1);
    }

    static void raiseUntilServing(MetadataServer server) {
        StartPriorities priorities = new StartPriorities(server);
        ThreadScheduling.setNiceValue(C1_THREADS, COMPILER_NICE_VALUE);
        ThreadScheduling.setNiceValue(C2_THREADS, COMPILER_NICE_VALUE);
        var _ = server.getTimeline()
                .awaitMilestone(Milestone.CHECKPOINT_LOADED)
                .thenRunAsync(priorities::handleCheckpointLoaded, priorities.applyLoop);
    }

    /** Beside another active server nobody waits, so this one yields to its router again before it replays. */
    private void handleCheckpointLoaded() {
        if (isAnotherServerActive()) {
            setNiceValue(C1_THREADS, 0);
            setNiceValue(C2_THREADS, 0);
            return;
        }
        applyLoop.raisePriority();
        StartTimeline timeline = server.getTimeline();
        // C2 takes seconds to compile the path of calls, and would take its processors from the backlog meanwhile.
        var _ = timeline.awaitMilestone(Milestone.LOG_REPLAYED).thenRun(() -> setNiceValue(C2_THREADS, 0));
        var _ = timeline.awaitMilestone(Milestone.SAFE_MODE_ENDED).thenRunAsync(this::handleSafeModeEnded, applyLoop);
    }

    private void handleSafeModeEnded() {
        applyLoop.schedule(DRAIN_TIME, () -> setNiceValue(C1_THREADS, 0));
    }

    private boolean isAnotherServerActive() {
        int ownIndex = server.getContext().serverIndex();
        return server.getInstance().getJournal().getActiveServerIndex().orElse(ownIndex) != ownIndex;
    }

    private void setNiceValue(String namePrefix, int niceValue) {
        worker.execute(() -> ThreadScheduling.setNiceValue(namePrefix, niceValue));
    }
}
