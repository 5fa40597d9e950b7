package org.keelfs.metadata.lease;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.table.UndoLog;

/** The lease of every open file. Only edit records change it. {@link #findLease} is thread-safe. */
public final class LeaseTable {
    /** A client with leases. They share its strings, which would otherwise take most of their memory. */
    static final class Holder {
        private final Lease firstLease;
        private int leaseCount;

        /** Soft state of {@link LeaseRenewals}. */
        OptionalLong renewalNanos = OptionalLong.empty();

        private Holder(Lease firstLease) {
            this.firstLease = firstLease;
        }
    }

    private final Map<Integer, Lease> leasesByInode = new ConcurrentHashMap<>();
    private final BitSet leasedInodes = new BitSet();
    private final IntSet recoveringInodes = new IntLinkedOpenHashSet();
    private final Map<String, Holder> holdersByClient = new HashMap<>();
    private final Object2IntOpenHashMap<String> leaseCountsByUser = new Object2IntOpenHashMap<>();
    private final UndoLog undoLog;
    private volatile RestoreMarks restoreMarks = RestoreMarks.NONE;
    private int restoredCount;
    private int sentinelInode;

    public LeaseTable(UndoLog undoLog) {
        this.undoLog = undoLog;
    }

    public @Nullable Lease findLease(int inode) {
        Lease stored = leasesByInode.get(inode);
        return stored == null ? null : restoreMarks.applyMark(stored);
    }

    /** Returns the lease on the lowest inode above {@code inode}, or null. */
    public @Nullable Lease findNextLease(int inode) {
        return inode < 0 || inode == Integer.MAX_VALUE ? null : findLease(leasedInodes.nextSetBit(inode + 1));
    }

    public int getLeaseCount() {
        return leasesByInode.size();
    }

    public int getLeaseCount(String user) {
        return leaseCountsByUser.getInt(user);
    }

    /** Returns the number of files that have been open since a restored backup, including deleted ones that are not freed yet. */
    public int getRestoredCount() {
        return restoredCount;
    }

    /** Returns a copy of all leases, in the order of their inodes. */
    public List<Lease> getLeases() {
        return captureLeases().get().toList();
    }

    /** Like {@link #getLeases}, but leaves most of the work to the thread that calls the result. */
    public Supplier<Stream<Lease>> captureLeases() {
        List<Lease> storedLeases = new ArrayList<>(leasesByInode.values());
        RestoreMarks marks = restoreMarks.createCopy();
        return () -> {
            storedLeases.sort(Comparator.comparingInt(Lease::getInode));
            return storedLeases.stream().map(marks::applyMark);
        };
    }

    public long[] getRecoveringInodes() {
        return IntStream.concat(restoreMarks.streamInodes(), recoveringInodes.intStream())
                .asLongStream()
                .toArray();
    }

    /** Sets {@code recovering} and {@code restored} in every lease, without visiting them. It cannot be undone. */
    public void markAllRestored() {
        RestoreMarks marks = new RestoreMarks(leasedInodes);
        marks.clearMark(sentinelInode);
        restoreMarks = marks;
        restoredCount = getLeaseCount();
        recoveringInodes.clear();
    }

    public void markRestored(Lease lease) {
        putLease(RestoreMarks.markRestored(lease));
    }

    /** Adds a lease, which replaces any other on the same file. */
    public void putLease(Lease lease) {
        recordUndo(lease.getInode());
        Holder holder = holdersByClient.computeIfAbsent(lease.getClientName(), _ -> new Holder(lease));
        holder.leaseCount++;
        leaseCountsByUser.addTo(lease.getUser(), 1);
        releaseLease(leasesByInode.put(lease.getInode(), shareStrings(lease, holder.firstLease)));
        leasedInodes.set(lease.getInode());
        // Clearing the highest bit makes a BitSet search for the next one, so a bit above every lease stays set.
        if (lease.getInode() >= sentinelInode) {
            leasedInodes.set(lease.getInode() + 1);
            leasedInodes.set(sentinelInode, sentinelInode == lease.getInode());
            sentinelInode = lease.getInode() + 1;
        }
        if (lease.getRecovering()) {
            recoveringInodes.add(lease.getInode());
        }
        restoredCount += lease.getRestored() ? 1 : 0;
    }

    /** Removes the lease on {@code inode}, if there is one. */
    public void removeLease(int inode) {
        if (leasedInodes.get(inode)) {
            recordUndo(inode);
        }
        releaseLease(leasesByInode.remove(inode));
    }

    @Nullable
    Holder findHolder(String clientName) {
        return holdersByClient.get(clientName);
    }

    private void recordUndo(int inode) {
        if (undoLog.isRecording()) {
            Lease oldLease = findLease(inode);
            undoLog.addAction(oldLease == null ? () -> removeLease(inode) : () -> putLease(oldLease));
        }
    }

    private void releaseLease(@Nullable Lease lease) {
        if (lease == null) {
            return;
        }
        leasedInodes.clear(lease.getInode());
        recoveringInodes.remove(lease.getInode());
        if (lease.getRestored() || restoreMarks.isMarked(lease.getInode())) {
            restoreMarks.clearMark(lease.getInode());
            if (--restoredCount == 0) {
                restoreMarks = RestoreMarks.NONE;
            }
        }
        holdersByClient.computeIfPresent(
                lease.getClientName(), (_, holder) -> --holder.leaseCount == 0 ? null : holder);
        if (leaseCountsByUser.addTo(lease.getUser(), -1) == 1) {
            leaseCountsByUser.removeInt(lease.getUser());
        }
    }

    private static Lease shareStrings(Lease lease, Lease firstLease) {
        if (!lease.getClientHost().equals(firstLease.getClientHost())
                || !lease.getUser().equals(firstLease.getUser())) {
            return lease;
        }
        return lease.toBuilder()
                .setClientName(firstLease.getClientName())
                .setClientHost(firstLease.getClientHost())
                .setUser(firstLease.getUser())
                .build();
    }
}
