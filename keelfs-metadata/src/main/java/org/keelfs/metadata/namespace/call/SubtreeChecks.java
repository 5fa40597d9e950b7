package org.keelfs.metadata.namespace.call;

import java.util.LinkedHashMap;
import java.util.Map;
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

    private final NamespaceState state;
    private final Permissions permissions;
    private final EventLoop loop;
    private final Map<CallKey, RunningCheck> runningChecks = new LinkedHashMap<>();

    public SubtreeChecks(NamespaceState state, Permissions permissions, EventLoop loop) {
        this.state = state;
        this.permissions = permissions;
        this.loop = loop;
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
        RunningCheck running = runningChecks.remove(key);
        SubtreeCheck check = running != null && running.check().hasParameters(root, maxHeight)
                ? running.check()
                : new SubtreeCheck(state.getTree(), permissions, call.getUser(), purpose, root, maxHeight);
        if (check.checkSlice()) {
            return true;
        }
        runningChecks.put(key, new RunningCheck(call, check));
        loop.execute(() -> resumeCall(key, call));
        return false;
    }

    private void resumeCall(CallKey key, Call call) {
        RunningCheck running = runningChecks.get(key);
        if (running == null || running.call() != call) {
            call.fail(new ClientException(ErrorKind.RETRIABLE, "Another attempt of this call has taken over"));
            return;
        }
        call.resume();
        if (call.isAnswered()) {
            runningChecks.remove(key);
        }
    }

    public void noteAccessChange(int inode) {
        for (RunningCheck running : runningChecks.values()) {
            running.check().noteAccessChange(inode);
        }
    }
}
