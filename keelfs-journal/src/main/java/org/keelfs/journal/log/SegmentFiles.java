package org.keelfs.journal.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.journal.disk.FileReads;
import org.keelfs.journal.log.FrameCodec.Frame;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/**
 * The segment files, each named {@code TRANSACTION-EPOCH.log} after the position before its first batch. Every method
 * blocks. {@link #read} is thread-safe, and one thread calls the others.
 */
final class SegmentFiles implements Closeable {
    private static final Pattern FILE_NAME = Pattern.compile("([0-9]{18})-([0-9]{18})\\.log");

    private static final int REWRITE_BUFFER_BYTES = 1 << 20;

    private final Disk disk;
    private final Path directory;
    private final FrameCodec codec;
    private final int preallocationBytes;
    private @Nullable DiskFile currentFile;
    private long writtenBytes;
    private long syncedBytes;
    private long allocatedBytes;

    SegmentFiles(Disk disk, Path directory, FrameCodec codec, int preallocationBytes) {
        this.disk = disk;
        this.directory = directory;
        this.codec = codec;
        this.preallocationBytes = Math.max(1, preallocationBytes);
    }

    /** Returns the bases of the existing files, in ascending order. */
    List<Position> listBases() throws IOException {
        List<Position> bases = new ArrayList<>();
        for (String name : disk.list(directory)) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                bases.add(Positions.of(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(1))));
            }
        }
        return bases;
    }

    Path getPath(Position base) {
        return directory.resolve(
                String.format(Locale.ROOT, "%018d-%018d.log", base.getTransactionId(), base.getEpoch()));
    }

    /** Durably creates a file without frames and makes it the current one. */
    void create(Position base) throws IOException {
        sync();
        disk.open(getPath(base), Disk.OpenMode.OVERWRITE).close();
        disk.syncDirectory(directory);
        if (currentFile != null) {
            // Only the last file has padding, so the loss of that file shows in its predecessor.
            currentFile.truncate(writtenBytes);
            currentFile.sync();
        }
        resume(base, 0);
    }

    /** Durably removes the padding after {@code byteCount} bytes from a file that is not the last. */
    void removePadding(Position base, long byteCount) throws IOException {
        try (DiskFile file = disk.open(getPath(base), Disk.OpenMode.WRITE)) {
            file.truncate(byteCount);
            file.sync();
        }
    }

    /** Durably cuts a file to {@code byteCount} bytes and one of padding, and makes it the current one. */
    void resume(Position base, long byteCount) throws IOException {
        close();
        currentFile = disk.open(getPath(base), Disk.OpenMode.WRITE);
        currentFile.truncate(byteCount + 1);
        currentFile.write(createPadding(1), byteCount);
        currentFile.sync();
        writtenBytes = byteCount;
        syncedBytes = byteCount;
        allocatedBytes = byteCount;
    }

    /**
     * Writes a byte range again, for the next sync. After a failed sync the kernel marks the pages clean, so a restarted
     * process can read bytes that the disk lacks.
     */
    void rewriteRange(Position base, long startOffset, long endOffset) throws IOException {
        try (DiskFile file = disk.open(getPath(base), Disk.OpenMode.WRITE)) {
            for (long offset = startOffset; offset < endOffset; offset += REWRITE_BUFFER_BYTES) {
                ByteBuffer contents = ByteBuffer.allocate((int) Math.min(REWRITE_BUFFER_BYTES, endOffset - offset));
                file.readFully(contents, offset);
                file.write(contents.flip(), offset);
            }
        }
    }

    /** Calls {@link SegmentScanner#scan}. A read error is a {@code DamagedFileException}. */
    SegmentScanner.Result scanSegment(Position base, @Nullable Position nextBase, long committedTransactionId)
            throws IOException {
        Path path = getPath(base);
        try (DiskFile file = disk.open(path, Disk.OpenMode.READ)) {
            return SegmentScanner.scan(createReader(file, path), base, nextBase, committedTransactionId);
        }
    }

    /** Calls {@link FrameReader#isUnrecognizable}. A file with a bad sector is left to {@link SegmentSalvager}. */
    boolean isUnrecognizable(Position base) throws IOException {
        Path path = getPath(base);
        try (DiskFile file = disk.open(path, Disk.OpenMode.READ)) {
            return createReader(file, path).isUnrecognizable();
        } catch (DamagedFileException e) {
            return false;
        }
    }

    /** Durably takes a file out of the log under an unused name, which it returns (invariant I10). */
    Path keepAsDamaged(Position base) throws IOException {
        Path path = getPath(base);
        Path keptPath = path.resolveSibling(path.getFileName() + ".damaged");
        for (int number = 1; disk.exists(keptPath); number++) {
            keptPath = path.resolveSibling(path.getFileName() + "." + number + ".damaged");
        }
        disk.rename(path, keptPath);
        disk.syncDirectory(directory);
        return keptPath;
    }

    private FrameReader createReader(DiskFile file, Path path) throws IOException {
        return new FrameReader(
                codec, (target, position) -> FileReads.readFully(file, path, target, position), file.getSize());
    }

    void append(Batch batch) throws IOException {
        DiskFile file = Objects.requireNonNull(currentFile);
        file.write(codec.encode(batch, syncedBytes), writtenBytes);
        writtenBytes += FrameCodec.getFrameBytes(batch);
        if (writtenBytes >= allocatedBytes) {
            // Overwriting padding changes no file system metadata, so later syncs do not wait for its journal.
            file.write(createPadding(preallocationBytes), writtenBytes);
            allocatedBytes = writtenBytes + preallocationBytes;
        }
    }

    private static ByteBuffer createPadding(int byteCount) {
        byte[] padding = new byte[byteCount];
        Arrays.fill(padding, FrameCodec.PADDING_BYTE);
        return ByteBuffer.wrap(padding);
    }

    void sync() throws IOException {
        if (currentFile != null && syncedBytes != writtenBytes) {
            currentFile.sync();
            syncedBytes = writtenBytes;
        }
    }

    /** Durably rewrites a damaged range. */
    void overwrite(Position base, long offset, List<Batch> batches) throws IOException {
        try (DiskFile file = disk.open(getPath(base), Disk.OpenMode.WRITE)) {
            long frameOffset = offset;
            for (Batch batch : batches) {
                file.write(codec.encode(batch, offset), frameOffset);
                frameOffset += FrameCodec.getFrameBytes(batch);
            }
            file.sync();
        }
    }

    void delete(Position base) throws IOException {
        disk.delete(getPath(base));
        disk.syncDirectory(directory);
    }

    /** Returns the batches in a byte range, up to the first that is not intact. */
    List<Batch> read(Position base, long offset, int byteCount) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(byteCount);
        try (DiskFile file = disk.open(getPath(base), Disk.OpenMode.READ)) {
            file.readFully(contents, offset);
        }
        List<Batch> batches = new ArrayList<>();
        int frameOffset = 0;
        for (Frame frame = codec.decode(contents, 0); frame != null; frame = codec.decode(contents, frameOffset)) {
            batches.add(frame.batch());
            frameOffset += frame.byteCount();
        }
        return batches;
    }

    @Override
    public void close() throws IOException {
        if (currentFile != null) {
            currentFile.close();
            currentFile = null;
        }
    }
}
