package org.keelfs.core.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The operating system's file system. */
public final class LocalDisk implements Disk {
    /** Closing any descriptor of a file drops the process's POSIX lock on it, so a second one is never opened. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    /** An open file. Its channel is exposed for {@code sendfile}. */
    public record LocalFile(Path path, FileChannel channel) implements DiskFile {
        @Override
        public void readFully(ByteBuffer target, long position) throws IOException {
            long nextPosition = position;
            while (target.hasRemaining()) {
                int byteCount = channel.read(target, nextPosition);
                if (byteCount < 0) {
                    throw new EOFException(path + " ends before offset " + (nextPosition + target.remaining()));
                }
                nextPosition += byteCount;
            }
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        }

        @Override
        public long transferTo(long position, long byteCount, WritableByteChannel target) throws IOException {
            return channel.transferTo(position, byteCount, target);
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void startWriteback(long position, long byteCount) {
            Writeback.startRange(path, position, byteCount);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    @Override
    public LocalFile open(Path file, OpenMode mode) throws IOException {
        FileChannel channel = switch (mode) {
            case READ -> FileChannel.open(file, READ);
            case WRITE -> FileChannel.open(file, READ, WRITE);
            case CREATE_NEW -> FileChannel.open(file, READ, WRITE, CREATE_NEW);
            case OVERWRITE -> FileChannel.open(file, READ, WRITE, CREATE, TRUNCATE_EXISTING);
        };
        return new LocalFile(file, channel);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        // Files.exists would report an I/O error as absence.
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public long getSize(Path file) throws IOException {
        return Files.size(file);
    }

    @Override
    public List<String> list(Path directory) throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            entries.forEach(entry -> names.add(entry.getFileName().toString()));
        } catch (DirectoryIteratorException e) {
            throw new IOException("cannot list " + directory, e);
        }
        names.sort(null);
        return names;
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public boolean delete(Path path) throws IOException {
        return Files.deleteIfExists(path);
    }

    @Override
    public Space getSpace(Path directory) throws IOException {
        return Statvfs.readSpace(directory);
    }

    @Override
    public Closeable lockDirectory(Path directory) throws IOException {
        Path realDirectory = directory.toRealPath();
        if (!LOCKED_DIRECTORIES.add(realDirectory)) {
            throw new IOException("directory " + directory + " is already in use by this process");
        }
        try {
            FileChannel channel = FileChannel.open(realDirectory.resolve(LOCK_FILE_NAME), WRITE, CREATE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException("directory " + directory + " is in use by another process");
            }
            return () -> {
                channel.close();
                LOCKED_DIRECTORIES.remove(realDirectory);
            };
        } catch (IOException e) {
            LOCKED_DIRECTORIES.remove(realDirectory);
            throw e;
        }
    }
}
