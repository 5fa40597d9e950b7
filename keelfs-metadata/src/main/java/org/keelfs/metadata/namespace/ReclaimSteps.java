package org.keelfs.metadata.namespace;

import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** The steps that remain for one edit that frees rows. What each step costs is part of the log format: replay must free the same rows. */
final class ReclaimSteps {
    private final InodeTable inodes;
    private final boolean chargesRows;
    private int remainingCount;

    ReclaimSteps(InodeTable inodes, FileBlocks fileBlocks, int maxCount) {
        this.inodes = inodes;
        chargesRows = fileBlocks.isAtLeast(FeatureVersion.RECLAIM_ROW_COSTS);
        remainingCount = maxCount;
    }

    boolean isExhausted() {
        return remainingCount <= 0;
    }

    void chargeSteps(int stepCount) {
        remainingCount -= stepCount;
    }

    /** Charges further rows that one step has visited, which were free before feature version 5. */
    void chargeRows(int rowCount) {
        chargeSteps(chargesRows ? rowCount : 0);
    }

    /** Call it before {@code inode}, which may be a copy, is freed. Its own step covers one extended attribute. */
    void chargeAttributes(int inode) {
        chargeRows(Math.max(0, inodes.countXAttrs(inode) - 1));
    }
}
