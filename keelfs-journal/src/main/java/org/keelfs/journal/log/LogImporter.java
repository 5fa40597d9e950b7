package org.keelfs.journal.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.keelfs.core.disk.Disk;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/** Writes a new log for a node that is not running. Every method blocks. */
public final class LogImporter implements Closeable {
    private final SegmentFiles files;
    private Position last;

    public LogImporter(Disk disk, Path directory, long frameSalt, Position base) throws IOException {
        disk.createDirectories(directory);
        files = new SegmentFiles(disk, directory, new FrameCodec(frameSalt), 0);
        last = base;
    }

    public Position getLast() {
        return last;
    }

    /** Durably writes {@code batches}, which must continue the log, as one segment. */
    public void writeSegment(List<Batch> batches) throws IOException {
        files.create(last);
        for (Batch batch : batches) {
            if (!Positions.isWellFormed(batch) || !Positions.getPrevious(batch).equals(last)) {
                throw new IOException("the batch after " + Positions.format(Positions.getPrevious(batch))
                        + " does not continue the log at " + Positions.format(last));
            }
            files.append(batch);
            last = Positions.getEnd(batch);
        }
        files.sync();
    }

    @Override
    public void close() throws IOException {
        files.close();
    }
}
