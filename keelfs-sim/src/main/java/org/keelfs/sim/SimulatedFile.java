package org.keelfs.sim;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import org.keelfs.core.disk.DiskFile;

/** An open file. It follows its contents through renames and deletion, and closes when its process ends. */
final class SimulatedFile implements DiskFile {
    private final SimulatedDisk disk;
    private final Path path;
    private final FileContents contents;
    private final boolean writable;
    private final int processGeneration;
    private boolean closed;

    SimulatedFile(SimulatedDisk disk, Path path, FileContents contents, boolean writable) {
        this.disk = disk;
        this.path = path;
        this.contents = contents;
        this.writable = writable;
        processGeneration = disk.getProcessGeneration();
    }

    @Override
    public void readFully(ByteBuffer target, long position) throws IOException {
        checkAccess();
        disk.checkReadable(path, contents, position, target.remaining());
        target.put(contents.getRange(position, target.remaining()));
        if (target.hasRemaining()) {
            throw new EOFException(path + " ends at " + contents.getByteCount() + ", in a read from " + position);
        }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
        beginChange();
        long growthBytes = position + source.remaining() - contents.getByteCount();
        long excessBytes = growthBytes <= 0 ? 0 : growthBytes - disk.getRemainingBytes(path);
        if (excessBytes > 0) {
            contents.write(
                    source.slice(source.position(), (int) Math.max(0, source.remaining() - excessBytes)), position);
            throw new IOException("No space left on device");
        }
        contents.write(source, position);
        disk.injectTimeout(path);
    }

    @Override
    public long transferTo(long position, long byteCount, WritableByteChannel target) throws IOException {
        checkAccess();
        return target.write(contents.getRange(position, byteCount));
    }

    @Override
    public long getSize() throws IOException {
        checkAccess();
        return contents.getByteCount();
    }

    @Override
    public void truncate(long size) throws IOException {
        beginChange();
        contents.truncate(size);
    }

    @Override
    public void sync() throws IOException {
        checkAccess();
        disk.beginChange(path);
        contents.sync();
        disk.injectTimeout(path);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void beginChange() throws IOException {
        checkAccess();
        if (!writable) {
            throw new NonWritableChannelException();
        }
        disk.beginChange(path);
    }

    private void checkAccess() throws IOException {
        disk.checkAccess(path);
        if (closed || processGeneration != disk.getProcessGeneration()) {
            throw new ClosedChannelException();
        }
    }
}
