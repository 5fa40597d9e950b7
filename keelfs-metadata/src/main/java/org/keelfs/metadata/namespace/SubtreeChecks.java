package org.keelfs.metadata.namespace;

import java.util.LinkedHashMap;
import java.util.Map;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ClientException;

/** Holds the calls whose {@link SubtreeCheck} needs more than one slice, and lets other work run between slices. */
final class SubtreeChecks {
    private final NamespaceState state;
    private final Permissions permissions;
    private final EventLoop loop;
    private final Map<Call, SubtreeCheck> checksByCall = new LinkedHashMap<>();

    SubtreeChecks(NamespaceState state, Permissions permissions, EventLoop loop) {
        this.state = state;
        this.permissions = permissions;
        this.loop = loop;
    }

    /** Checks one more slice. Returns true if the subtree has passed, and false if the call will be run again. */
    boolean checkSubtree(Call call, SubtreeCheck.Purpose purpose, int root) throws ClientException {
        if (call.getUser().superuser() || root == 0 || !state.getInodes().isDirectory(root)) {
            return true;
        }
        SubtreeCheck check = checksByCall.remove(call);
        if (check == null || check.getRootId() != state.getInodes().getFileId(root)) {
            check = new SubtreeCheck(state.getTree(), permissions, call.getUser(), purpose, root);
        }
        if (check.checkSlice()) {
            return true;
        }
        checksByCall.put(call, check);
        loop.execute(() -> {
            call.resume();
            if (call.isAnswered()) {
                checksByCall.remove(call);
            }
        });
        return false;
    }

    void noteAccessChange(int inode) {
        for (SubtreeCheck check : checksByCall.values()) {
            check.noteAccessChange(inode);
        }
    }
}
