package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.HeldDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata server's local copies of checkpoint chunks, one file per key. Any of them can be missing or damaged: a read
 * verifies the chunk and removes a damaged file. Every method blocks and is thread-safe.
 */
public final class ChunkCache implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkCache.class);

    private interface Flush {
        void flushFile(DiskFile file) throws IOException;
    }

    private final HeldDirectory disk;
    private final Path directory;

    /** Holds the cache's directory, which can be the mount point of a disk of its own. */
    public ChunkCache(Disk disk, Path dataDirectory) throws IOException {
        directory = getDirectory(dataDirectory);
        disk.createDirectories(directory);
        this.disk = disk.holdDirectory(directory);
    }

    public static Path getDirectory(Path dataDirectory) {
        return dataDirectory.resolve("checkpoint-cache");
    }

    @Override
    public void close() throws IOException {
        disk.close();
    }

    boolean contains(String key) throws IOException {
        return disk.exists(directory.resolve(key));
    }

    /** Puts the chunk into the cleared buffer {@code target}, and returns false if there is no intact copy. */
    boolean readInto(String key, ByteBuffer target) {
        try {
            readVerified(key, target);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            LOG.warn("Ignoring the cached checkpoint chunk {}: {}", directory.resolve(key), e.toString());
            return false;
        }
    }

    ByteString read(String key) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(disk.getSize(directory.resolve(key))));
        readVerified(key, contents);
        return UnsafeByteOperations.unsafeWrap(contents.array());
    }

    /** Writes and syncs a chunk; the sync keeps the kernel from flushing gigabytes at once. */
    void write(String key, ByteBuffer contents) throws IOException {
        writeFile(key, contents, file -> {
            file.sync();
            disk.syncDirectory(directory);
        });
    }

    /** Writes a chunk without waiting for the disk. A failure is only logged, because any chunk can be missing. */
    void tryWrite(String key, ByteBuffer contents) {
        try {
            writeFile(key, contents, file -> file.startWriteback(0, file.getSize()));
        } catch (IOException e) {
            LOG.warn("Cannot cache the checkpoint chunk {}: {}", directory.resolve(key), e.toString());
        }
    }

    /** Deletes every other chunk, and no file of another kind (invariant I10). */
    void retainOnly(Set<String> keys) throws IOException {
        for (String key : disk.list(directory)) {
            if (!keys.contains(key) && ChunkKeys.isKey(key)) {
                try {
                    disk.delete(directory.resolve(key));
                } catch (IOException e) {
                    LOG.warn("Cannot delete the cached checkpoint chunk {}: {}", directory.resolve(key), e.toString());
                }
            }
        }
    }

    private void writeFile(String key, ByteBuffer contents, Flush flush) throws IOException {
        try (DiskFile file = disk.open(directory.resolve(key), Disk.OpenMode.OVERWRITE)) {
            file.write(contents, 0);
            flush.flushFile(file);
        } catch (IOException e) {
            disk.delete(directory.resolve(key));
            throw e;
        }
    }

    private void readVerified(String key, ByteBuffer target) throws IOException {
        Path path = directory.resolve(key);
        try (DiskFile file = disk.open(path, Disk.OpenMode.READ)) {
            file.readFully(target.limit((int) Math.min(file.getSize(), target.capacity())), 0);
            if (!ChunkKeys.matches(key, target.flip())) {
                throw new IOException("checksum mismatch in " + path);
            }
        } catch (IOException e) {
            disk.delete(path);
            throw e;
        }
    }
}
