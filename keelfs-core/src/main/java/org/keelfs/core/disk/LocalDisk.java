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
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.Consumer;
import org.keelfs.core.libc.Descriptors;

/** The operating system's file system. */
public final class LocalDisk implements Disk {
    private static final Set<OpenOption> READ_OPTIONS = Set.of(READ);
    private static final Set<OpenOption> WRITE_OPTIONS = Set.of(READ, WRITE);
    private static final Set<OpenOption> CREATE_NEW_OPTIONS = Set.of(READ, WRITE, CREATE_NEW);
    private static final Set<OpenOption> OVERWRITE_OPTIONS = Set.of(READ, WRITE, CREATE, TRUNCATE_EXISTING);

    /** An open file, which was found at {@code relativePath} from {@code directoryDescriptor}. */
    record LocalFile(Path path, FileChannel channel, int directoryDescriptor, Path relativePath) implements DiskFile {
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
            Writeback.startRange(directoryDescriptor, relativePath, position, byteCount);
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
    public DiskFile open(Path file, OpenMode mode) throws IOException {
        return new LocalFile(file, FileChannel.open(file, getOptions(mode)), Descriptors.AT_FDCWD, file);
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
    public void visitNames(Path directory, Consumer<String> visitor) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            visitEntries(directory, entries, visitor);
        }
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            // A node's directories hold every user's data, so they are private under any umask.
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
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
        return DirectoryLocks.lockDirectory(
                directory,
                readFileKey(directory),
                () -> FileChannel.open(directory.resolve(LOCK_FILE_NAME), WRITE, CREATE));
    }

    @Override
    public LocalHeldDirectory holdDirectory(Path directory) throws IOException {
        return new LocalHeldDirectory(directory, directory);
    }

    static Set<OpenOption> getOptions(OpenMode mode) {
        return switch (mode) {
            case READ -> READ_OPTIONS;
            case WRITE -> WRITE_OPTIONS;
            case CREATE_NEW -> CREATE_NEW_OPTIONS;
            case OVERWRITE -> OVERWRITE_OPTIONS;
        };
    }

    /** Returns the device and inode of {@code path}. */
    static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    /** Returns the sorted names of the {@code entries} of {@code directory}. */
    static void visitEntries(Path directory, DirectoryStream<Path> entries, Consumer<String> visitor)
            throws IOException {
        try {
            entries.forEach(entry -> visitor.accept(entry.getFileName().toString()));
        } catch (DirectoryIteratorException e) {
            throw new IOException("cannot list " + directory, e);
        }
    }
}
