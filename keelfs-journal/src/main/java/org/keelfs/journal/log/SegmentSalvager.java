package org.keelfs.journal.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a segment that has bad sectors with a copy that has zeros there, which the scan then treats as damage. A repair
 * in place would fail, because the kernel reads a page before it overwrites a part of it. The original is kept (invariant I10).
 */
final class SegmentSalvager {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentSalvager.class);
    private static final int PAGE_BYTES = 4096;

    /** More errors suggest a failed or disconnected device, whose contents may still be intact. */
    private static final int MAX_UNREADABLE_PAGE_COUNT = 64;

    private SegmentSalvager() {}

    /** Returns the end offset of the last unreadable page, or 0. It blocks. */
    static long salvageSegment(Disk disk, Path path) throws IOException {
        Path copyPath = path.resolveSibling(path.getFileName() + ".tmp");
        Path originalPath = path.resolveSibling(path.getFileName() + ".unreadable");
        long unreadableEndOffset = 0;
        int unreadablePageCount = 0;
        try (DiskFile source = disk.open(path, Disk.OpenMode.READ);
                DiskFile copy = disk.open(copyPath, Disk.OpenMode.OVERWRITE)) {
            long size = source.getSize();
            for (long offset = 0; offset < size; offset += PAGE_BYTES) {
                ByteBuffer page = ByteBuffer.allocate((int) Math.min(PAGE_BYTES, size - offset));
                try {
                    source.readFully(page, offset);
                } catch (IOException e) {
                    if (++unreadablePageCount > MAX_UNREADABLE_PAGE_COUNT) {
                        throw new IOException(
                                "more than " + MAX_UNREADABLE_PAGE_COUNT + " pages cannot be read (" + e.getMessage()
                                        + "); repair the device, or start the node with an empty directory",
                                e);
                    }
                    unreadableEndOffset = offset + page.capacity();
                }
                copy.write(page.clear(), offset);
            }
            copy.sync();
        }
        disk.rename(path, originalPath);
        disk.rename(copyPath, path);
        disk.syncDirectory(path.resolveSibling(""));
        LOG.error(
                "{} pages of {} cannot be read. The node continues on a copy; {} is the original.",
                unreadablePageCount,
                path,
                originalPath);
        return unreadableEndOffset;
    }
}
