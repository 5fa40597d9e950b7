package org.keelfs.metadata.admin;

import com.google.common.collect.Iterables;
import org.keelfs.metadata.admin.proto.FsckReport;

/** Collects the blocks that a declared loss has taken from snapshots, which the block table no longer shows. */
final class SnapshotLosses {
    private final FsckReport.Builder losses = FsckReport.newBuilder();
    private final int maxListedCount;

    SnapshotLosses(int maxListedCount) {
        this.maxListedCount = maxListedCount;
    }

    void addBlock(long blockId, String path) {
        losses.setLostBlocks(losses.getLostBlocks() + 1);
        if (losses.getUnreadableBlocksCount() < maxListedCount) {
            losses.addUnreadableBlocksBuilder()
                    .setBlockId(blockId)
                    .setPath(path)
                    .setLost(true);
        }
    }

    FsckReport addToReport(FsckReport report) {
        return report.toBuilder()
                .setLostBlocks(report.getLostBlocks() + losses.getLostBlocks())
                .addAllUnreadableBlocks(Iterables.limit(
                        losses.getUnreadableBlocksList(),
                        Math.max(0, maxListedCount - report.getUnreadableBlocksCount())))
                .build();
    }
}
