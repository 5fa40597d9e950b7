package org.keelfs.metadata.namespace;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.table.UndoLog;

/** Numbers the distinct pairs of owner and group, so that an inode stores 4 bytes for both. Pairs are never removed. */
public final class OwnershipTable {
    private final List<Ownership> ownerships = new ArrayList<>();
    private final Object2IntOpenHashMap<Ownership> idsByOwnership = new Object2IntOpenHashMap<>();
    private final UndoLog undoLog;

    OwnershipTable(UndoLog undoLog) {
        this.undoLog = undoLog;
    }

    public Ownership getOwnership(int ownershipId) {
        return ownerships.get(ownershipId);
    }

    /** Returns all pairs, in order of id. */
    public List<Ownership> getOwnerships() {
        return Collections.unmodifiableList(ownerships);
    }

    /** Returns the id of {@code ownership}, adding it if it is new. */
    int internOwnership(Ownership ownership) {
        int ownershipId = idsByOwnership.getOrDefault(ownership, ownerships.size());
        if (ownershipId == ownerships.size()) {
            undoLog.addAction(() -> idsByOwnership.removeInt(ownerships.removeLast()));
            ownerships.add(ownership);
            idsByOwnership.put(ownership, ownershipId);
        }
        return ownershipId;
    }

    /** Fails unless {@code ownership} is known or can be added. */
    public void checkStorable(Ownership ownership) throws ClientException {
        Limits.checkPrincipal("The length of an owner name", ownership.owner());
        Limits.checkPrincipal("The length of a group name", ownership.group());
        if (ownerships.size() >= Limits.MAX_OWNERSHIP_COUNT && !idsByOwnership.containsKey(ownership)) {
            throw new ClientException(
                    ErrorKind.IO,
                    "Cannot use " + ownership.owner() + ":" + ownership.group() + ": the limit of "
                            + Limits.MAX_OWNERSHIP_COUNT + " distinct pairs of owner and group is reached");
        }
    }
}
