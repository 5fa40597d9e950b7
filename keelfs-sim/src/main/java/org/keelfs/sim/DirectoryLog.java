package org.keelfs.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.sim.Inode.Directory;

/**
 * Changes directory entries, and keeps an undo log of the changes that are not durable. A rename is atomic. Changes to
 * one name become durable in order; changes to different names become durable in any order.
 */
final class DirectoryLog {
    /** A name within a directory, which need not exist. */
    record Entry(Directory parent, String name) {
        @Nullable
        Inode getInode() {
            return parent.entries.get(name);
        }

        /** Returns the previous inode. */
        @Nullable
        Inode setInode(@Nullable Inode inode) {
            return inode == null ? parent.entries.remove(name) : parent.entries.put(name, inode);
        }
    }

    /** A creation or a deletion has the same source and target. */
    private record Change(
            Entry source,
            @Nullable Inode oldSourceInode,
            Entry target,
            @Nullable Inode oldTargetInode) {}

    private List<Change> unsyncedChanges = new ArrayList<>();

    void setInode(Entry entry, @Nullable Inode inode) {
        Inode oldInode = entry.setInode(inode);
        unsyncedChanges.add(new Change(entry, oldInode, entry, oldInode));
    }

    void rename(Entry source, Entry target) {
        Inode inode = source.setInode(null);
        unsyncedChanges.add(new Change(source, inode, target, target.setInode(inode)));
    }

    void sync(Directory directory) {
        commit(change ->
                change.source().parent() == directory || change.target().parent() == directory);
    }

    void sync(Entry entry) {
        commit(change -> change.source().equals(entry) || change.target().equals(entry));
    }

    void syncAll() {
        unsyncedChanges.clear();
    }

    /** Keeps none, all or a random subset of the unsynced changes. */
    void losePower(RandomGenerator random) {
        int keptHalves = random.nextInt(3);
        commit(_ -> random.nextInt(2) < keptHalves);
        for (Change change : unsyncedChanges.reversed()) {
            change.target().setInode(change.oldTargetInode());
            change.source().setInode(change.oldSourceInode());
        }
        unsyncedChanges.clear();
    }

    /** Makes the selected changes durable, with the earlier changes to the same names. */
    private void commit(Predicate<Change> selector) {
        Set<Entry> committedEntries = new HashSet<>();
        List<Change> remaining = new ArrayList<>();
        for (Change change : unsyncedChanges.reversed()) {
            if (selector.test(change)
                    || committedEntries.contains(change.source())
                    || committedEntries.contains(change.target())) {
                committedEntries.add(change.source());
                committedEntries.add(change.target());
            } else {
                remaining.add(change);
            }
        }
        unsyncedChanges = new ArrayList<>(remaining.reversed());
    }
}
