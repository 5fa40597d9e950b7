package org.keelfs.metadata.namespace;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.table.UndoLog;

/** Numbers the distinct pairs of owner and group, so that an inode stores 4 bytes for both. */
public final class OwnershipTable {
    private static final Ownership FREE = new Ownership("", "");

    private final BitSet freeIds = new BitSet();

    /** The ids that were marked or assigned since {@link #clearMarks}. Not durable. */
    private final BitSet markedIds = new BitSet();

    private final List<Ownership> ownerships = new ArrayList<>();
    private final Object2IntOpenHashMap<Ownership> idsByOwnership = new Object2IntOpenHashMap<>();
    private final Multiset<String> pairCountsByOwner = HashMultiset.create();
    private final UndoLog undoLog;

    OwnershipTable(UndoLog undoLog) {
        this.undoLog = undoLog;
    }

    public Ownership getOwnership(int ownershipId) {
        return ownerships.get(ownershipId);
    }

    /** Returns all pairs, in order of id, with an empty pair for a free id. */
    public List<Ownership> getOwnerships() {
        return Collections.unmodifiableList(ownerships);
    }

    /** Returns the id of {@code ownership}, adding it if it is new. */
    int internOwnership(Ownership ownership) {
        int ownershipId = idsByOwnership.getOrDefault(ownership, -1);
        if (ownershipId < 0 && freeIds.isEmpty()) {
            ownershipId = ownerships.size();
            appendOwnership(ownership);
        } else if (ownershipId < 0) {
            ownershipId = freeIds.nextSetBit(0);
            replaceOwnership(ownershipId, ownership);
        }
        markUsed(ownershipId);
        return ownershipId;
    }

    void appendOwnership(Ownership ownership) {
        undoLog.addAction(() -> {
            ownerships.removeLast();
            freeIds.clear(ownerships.size());
        });
        ownerships.add(FREE);
        replaceOwnership(ownerships.size() - 1, ownership);
    }

    void releaseOwnership(int ownershipId) {
        replaceOwnership(ownershipId, FREE);
    }

    public boolean isHalfFull() {
        return idsByOwnership.size() >= Limits.MAX_OWNERSHIP_COUNT / 2;
    }

    public void clearMarks() {
        markedIds.clear();
    }

    public void markUsed(int ownershipId) {
        markedIds.set(ownershipId);
    }

    /** Returns up to {@code maxCount} ids that are neither marked nor free. */
    public List<Integer> findUnmarkedIds(int maxCount) {
        return IntStream.range(0, ownerships.size())
                .filter(id -> !markedIds.get(id) && !freeIds.get(id))
                .limit(maxCount)
                .boxed()
                .toList();
    }

    private void replaceOwnership(int ownershipId, Ownership ownership) {
        Ownership oldOwnership = ownerships.set(ownershipId, ownership);
        undoLog.addAction(() -> replaceOwnership(ownershipId, oldOwnership));
        idsByOwnership.removeInt(oldOwnership);
        pairCountsByOwner.remove(oldOwnership.owner());
        freeIds.set(ownershipId, ownership.equals(FREE));
        if (!ownership.equals(FREE)) {
            idsByOwnership.put(ownership, ownershipId);
            pairCountsByOwner.add(ownership.owner());
        }
    }

    /** Fails unless {@code ownership} is known or can be added. */
    public void checkStorable(Ownership ownership) throws ClientException {
        Limits.checkPrincipal("The length of an owner name", ownership.owner());
        Limits.checkPrincipal("The length of a group name", ownership.group());
        int ownerPairCount = pairCountsByOwner.count(ownership.owner());
        int maxCount = Limits.MAX_OWNERSHIP_COUNT
                + (ownerPairCount < Limits.MIN_OWNERSHIP_SHARE ? Limits.RESERVED_OWNERSHIP_COUNT : 0);
        if (idsByOwnership.size() >= maxCount && !idsByOwnership.containsKey(ownership)) {
            throw new ClientException(
                    ErrorKind.IO,
                    "Cannot use " + ownership.owner() + ":" + ownership.group() + ": the limit of " + maxCount
                            + " distinct pairs of owner and group is reached, and this owner has " + ownerPairCount);
        }
    }
}
