package org.keelfs.test.simulation;

import java.util.List;

/** The planted bugs that only a simulation with {@code --snapshots} can catch. */
final class SnapshotBugs {
    static final List<PlantedBug> ALL = List.of(
            new PlantedBug(
                    "A snapshot's block is deleted by a truncate",
                    "metadata.namespace.snapshot.SavedBlockLists",
                    "return !blocks.isOpen(blockId); }",
                    "return false; }"),
            new PlantedBug(
                    "A snapshot's block is shortened by a truncate",
                    "metadata.namespace.FileBlocks",
                    "&& !savedLists.tryCutBlock(blockId, remainingLength)",
                    ""),
            new PlantedBug(
                    "A snapshot's block is deleted with another snapshot",
                    "metadata.namespace.DirectorySnapshotEdits",
                    "int holderId = trees.findNewestSnapshot(inode, firstId, deletedId);",
                    "int holderId = 0;"),
            new PlantedBug(
                    "A snapshot's block loses replicas with its live file",
                    "metadata.namespace.FileBlocks",
                    "savedLists.findReplicationFloor(file)",
                    "ReplicationFloor.NONE"),
            new PlantedBug(
                    "A snapshot's block outlasts it",
                    "metadata.namespace.snapshot.SavedBlockLists",
                    "blocks.delete(blockId);",
                    ""),
            new PlantedBug(
                    "A snapshot shows later files", "metadata.namespace.TreeEdits", "retention.recordLink(inode);", ""),
            new PlantedBug(
                    "A snapshot of an open file grows",
                    "metadata.namespace.EditTargets",
                    "onChange(edit.getFsync().getInode());",
                    "{}"),
            new PlantedBug(
                    "A snapshot's deleted file stays open",
                    "metadata.namespace.write.LeaseManager",
                    "if (state.isReachable(lease.getInode())",
                    "if (tree.isWithin(lease.getInode(), DirectoryTree.ROOT)"),
            new PlantedBug(
                    "A snapshot's cut block has its full length after a restart",
                    "metadata.namespace.snapshot.DirectorySnapshotState",
                    "retainedBlocks.indexRows();",
                    ""),
            new PlantedBug(
                    "A snapshot is read before its record commits",
                    "metadata.namespace.read.ConcurrentQueries",
                    "VarHandle.acquireFence(); return versions.getLastVersion();",
                    "return 0;"),
            new PlantedBug(
                    "A schedule keeps one snapshot too few",
                    "metadata.namespace.schedule.SnapshotScheduler",
                    "keptCount < rule.getKeptCount(); endIndex--",
                    "keptCount < rule.getKeptCount() - 1; endIndex--"),
            new PlantedBug(
                    "A schedule repeats a period",
                    "metadata.namespace.schedule.SnapshotScheduler",
                    "ScheduleRules.isDone(rule, periodStart);",
                    "false;"),
            new PlantedBug(
                    "A schedule deletes the snapshots of another rule",
                    "metadata.namespace.schedule.SnapshotScheduler",
                    "&& snapshot.name().startsWith(prefix)",
                    ""));

    private SnapshotBugs() {}
}
