package org.keelfs.metadata.namespace.call;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.Permissions;

/**
 * Holds the calls whose {@link SubtreeCheck} needs more than one slice, and lets other work run between slices. A retry
 * takes over the check of its earlier attempt; otherwise a check longer than the client's timeout would never finish.
 */
public final class SubtreeChecks {
    /** What the attempts of one call have in common. */
    private record CallKey(String user, long clientIdHigh, long clientIdLow, int callId, ClientRequest<?> request) {}

    private record RunningCheck(Call call, SubtreeCheck check) {}

    /** How many checks of callers that have left are kept, without running, for a retry on a new connection. */
    private static final int MAX_SUSPENDED_COUNT = 64;

    /** How long such a check is kept. Each one adds work to every change below its root. */
    private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(30);

    /** Such a check is discarded once the changes that it has examined, times the number of the others, exceed this. */
    private static final int SUSPENDED_CHANGE_BUDGET = 1 << 17;

    private static final class Suspension {
        final CallKey key;
        final Cancellable timer;
        int remainingBudget = SUSPENDED_CHANGE_BUDGET;

        Suspension(CallKey key, Cancellable timer) {
            this.key = key;
            this.timer = timer;
        }
    }

    private final NamespaceState state;
    private final Permissions permissions;
    private final SliceScheduler scheduler;
    private final EventLoop loop;
    private final Map<CallKey, RunningCheck> runningChecks = new LinkedHashMap<>();
    private final SetMultimap<Long, SubtreeCheck> checksByRootId = LinkedHashMultimap.create();
    private final SequencedMap<SubtreeCheck, Suspension> suspensions = new LinkedHashMap<>();

    public SubtreeChecks(NamespaceState state, Permissions permissions, SliceScheduler scheduler, EventLoop loop) {
        this.loop = loop;
        this.state = state;
        this.permissions = permissions;
        this.scheduler = scheduler;
    }

    /** Checks one more slice. Returns true if the subtree has passed, and false if the call will be run again. */
    public boolean checkSubtree(Call call, SubtreeCheck.Purpose purpose, int root) throws ClientException {
        return checkSubtree(call, purpose, root, SubtreeCheck.UNLIMITED_HEIGHT);
    }

    /** Also checks that at most {@code maxHeight} levels are below {@code root}. */
    public boolean checkSubtree(Call call, SubtreeCheck.Purpose requestedPurpose, int root, int maxHeight)
            throws ClientException {
        SubtreeCheck.Purpose purpose = call.getUser().superuser() ? SubtreeCheck.Purpose.MOVE : requestedPurpose;
        if ((purpose == SubtreeCheck.Purpose.MOVE && maxHeight == SubtreeCheck.UNLIMITED_HEIGHT)
                || root == 0
                || !state.getInodes().isDirectory(root)) {
            return true;
        }
        CallContext context = call.getContext();
        CallKey key = new CallKey(
                context.user(), context.clientIdHigh(), context.clientIdLow(), context.callId(), call.getRequest());
        RunningCheck running = removeCheck(key);
        if (running != null && running.call() != call && !running.call().isAnswered()) {
            running.call()
                    .fail(new ClientException(ErrorKind.RETRIABLE, "Another attempt of this call has taken over"));
        }
        SubtreeCheck check = running != null && running.check().hasParameters(purpose, root, maxHeight)
                ? running.check()
                : new SubtreeCheck(state.getTree(), permissions, call.getUser(), purpose, root, maxHeight);
        if (check.checkSlice()) {
            return true;
        }
        runningChecks.put(key, new RunningCheck(call, check));
        checksByRootId.put(check.getRootId(), check);
        scheduler.scheduleSlice(call, () -> releaseIfAnswered(key, call));
        return false;
    }

    public void noteAccessChange(int inode, int oldParent) {
        if (checksByRootId.isEmpty()) {
            return;
        }
        for (int ancestor = inode; ancestor != 0; ancestor = state.getInodes().getParent(ancestor)) {
            long fileId = state.getInodes().getFileId(ancestor);
            if (checksByRootId.containsKey(fileId)) {
                for (SubtreeCheck check : List.copyOf(checksByRootId.get(fileId))) {
                    check.noteAccessChange(inode, oldParent);
                    chargeSuspension(check);
                }
            }
        }
    }

    private void chargeSuspension(SubtreeCheck check) {
        Suspension suspension = suspensions.get(check);
        if (suspension != null) {
            suspension.remainingBudget -= suspensions.size() - 1;
            if (suspension.remainingBudget < 0) {
                removeCheck(suspension.key);
            }
        }
    }

    private void releaseIfAnswered(CallKey key, Call call) {
        RunningCheck running = runningChecks.get(key);
        if (running == null || running.call() != call || !call.isAnswered()) {
            return;
        }
        if (!call.isAbandoned()) {
            removeCheck(key);
        } else if (!suspensions.containsKey(running.check())) {
            suspensions.put(
                    running.check(), new Suspension(key, loop.schedule(SUSPENSION_TIMEOUT, () -> removeCheck(key))));
            if (suspensions.size() > MAX_SUSPENDED_COUNT) {
                removeCheck(suspensions.firstEntry().getValue().key);
            }
        }
    }

    private @Nullable RunningCheck removeCheck(CallKey key) {
        RunningCheck running = runningChecks.remove(key);
        if (running != null) {
            Suspension suspension = suspensions.remove(running.check());
            if (suspension != null) {
                suspension.timer.cancel();
            }
            checksByRootId.remove(running.check().getRootId(), running.check());
        }
        return running;
    }
}
