package org.keelfs.core.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.ClosedDirectoryStreamException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.LocalDisk.LocalFile;
import org.keelfs.core.libc.Descriptors;

/**
 * A held directory of the operating system. Files are reached with {@code openat} and its relatives. The rare calls for which
 * Java has no such form go through {@code /proc/self/fd}, which is slower (journal/1610).
 */
public final class LocalHeldDirectory implements HeldDirectory {
    private static final Path SELF = Path.of(".");
    private static final LocalDisk LOCAL_DISK = new LocalDisk();

    private interface Operation<T> {
        T run(Path relativePath) throws IOException;
    }

    private final Path root;
    private final int descriptor;
    private final Path descriptorPath;
    private final SecureDirectoryStream<Path> stream;
    private final Map<Path, LocalHeldDirectory> subdirectories = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** Holds the directory at {@code location} under the name {@code root}. */
    @SuppressWarnings("StreamResourceLeak") // close() closes the stream.
    LocalHeldDirectory(Path root, Path location) throws IOException {
        this.root = root;
        descriptor = Descriptors.openPath(Descriptors.AT_FDCWD, location, Descriptors.O_PATH);
        descriptorPath = Path.of("/proc/self/fd/" + descriptor);
        try {
            if (descriptor < 0) {
                // Java's own attempt throws the exception that names the cause.
                Files.newDirectoryStream(location).close();
                throw new FileSystemException(root.toString(), null, "it changed while it was opened");
            }
            stream = (SecureDirectoryStream<Path>) Files.newDirectoryStream(descriptorPath);
        } catch (FileSystemException e) {
            Descriptors.closeDescriptor(descriptor);
            throw replacePath(e, root);
        }
    }

    /** Returns a path that names this directory until it is closed, for code that cannot use a {@link Disk}. */
    public Path getDescriptorPath() {
        return descriptorPath;
    }

    @Override
    public boolean isReplaced() throws IOException {
        Object fileKey = readAttributes(root).fileKey();
        try {
            if (!fileKey.equals(LocalDisk.readFileKey(root))) {
                return true;
            }
        } catch (FileSystemException e) {
            return true;
        }
        for (LocalHeldDirectory subdirectory : subdirectories.values()) {
            if (!subdirectory.closed && subdirectory.isReplaced()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean isMountPoint() throws IOException {
        try (LocalHeldDirectory parent = new LocalHeldDirectory(root.resolve(".."), descriptorPath.resolve(".."))) {
            return !parent.readMountId().equals(readMountId());
        }
    }

    @Override
    public synchronized LocalHeldDirectory holdDirectory(Path directory) throws IOException {
        LocalHeldDirectory subdirectory =
                runOperation(directory, path -> new LocalHeldDirectory(directory, descriptorPath.resolve(path)));
        subdirectories.put(directory, subdirectory);
        return subdirectory;
    }

    @Override
    public synchronized void holdSubdirectories(List<Path> directories) throws IOException {
        List<String> mountId = readMountId();
        for (Path directory : directories) {
            LocalHeldDirectory subdirectory = holdDirectory(directory);
            if (!subdirectory.readMountId().equals(mountId)) {
                subdirectory.close();
                throw new IOException(directory + " is on another mount than " + root + "; expected no mount below it");
            }
        }
    }

    @Override
    public DiskFile open(Path file, OpenMode mode) throws IOException {
        LocalHeldDirectory holder = findHolder(file.getParent());
        return holder.runOperation(
                file,
                path -> new LocalFile(
                        file, holder.openChannel(path, LocalDisk.getOptions(mode)), holder.descriptor, path));
    }

    @Override
    public boolean exists(Path path) throws IOException {
        try {
            readAttributes(path);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public long getSize(Path file) throws IOException {
        return readAttributes(file).size();
    }

    @Override
    public void visitNames(Path directory, Consumer<String> visitor) throws IOException {
        LocalHeldDirectory holder = findHolder(directory);
        holder.runOperation(directory, path -> {
            try (DirectoryStream<Path> entries = holder.stream.newDirectoryStream(path)) {
                LocalDisk.visitEntries(directory, entries, visitor);
            }
            return path;
        });
    }

    /** It excludes {@link #close}, after which the descriptor's number can name another directory. */
    @Override
    public synchronized void createDirectories(Path directory) throws IOException {
        runOperation(directory, path -> {
            LOCAL_DISK.createDirectories(descriptorPath.resolve(path));
            return path;
        });
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        LocalHeldDirectory holder = findHolder(directory);
        holder.runOperation(directory, path -> {
            try (FileChannel channel = holder.openChannel(path, LocalDisk.getOptions(OpenMode.READ))) {
                channel.force(true);
            }
            return path;
        });
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        LocalHeldDirectory sourceHolder = findHolder(source.getParent());
        LocalHeldDirectory targetHolder = findHolder(target.getParent());
        sourceHolder.runOperation(source, path -> {
            sourceHolder.stream.move(path, targetHolder.stream, targetHolder.toRelativePath(target));
            return path;
        });
    }

    @Override
    public boolean delete(Path path) throws IOException {
        LocalHeldDirectory holder = findHolder(path.getParent());
        try {
            return holder.runOperation(path, relativePath -> {
                if (readAttributes(path).isDirectory()) {
                    holder.stream.deleteDirectory(relativePath);
                } else {
                    holder.stream.deleteFile(relativePath);
                }
                return true;
            });
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public Space getSpace(Path directory) throws IOException {
        return runOperation(directory, path -> Statvfs.readSpace(descriptorPath.resolve(path)));
    }

    @Override
    public Closeable lockDirectory(Path directory) throws IOException {
        return DirectoryLocks.lockDirectory(
                directory,
                readAttributes(directory).fileKey(),
                () -> runOperation(
                        directory.resolve(LOCK_FILE_NAME), path -> openChannel(path, Set.of(WRITE, CREATE))));
    }

    @Override
    public synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            Descriptors.closeDescriptor(descriptor);
            stream.close();
            for (LocalHeldDirectory subdirectory : subdirectories.values()) {
                subdirectory.close();
            }
        }
    }

    /** Returns the held subdirectory whose path is {@code directory}, or else this directory. */
    private LocalHeldDirectory findHolder(@Nullable Path directory) {
        return directory == null ? this : subdirectories.getOrDefault(directory, this);
    }

    /** Unlike the device number, the mount id also distinguishes a bind mount of the same file system. */
    private List<String> readMountId() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/fdinfo/" + descriptor)).stream()
                .filter(line -> line.startsWith("mnt_id:"))
                .toList();
    }

    private FileChannel openChannel(Path relativePath, Set<? extends OpenOption> options) throws IOException {
        return (FileChannel) stream.newByteChannel(relativePath, options);
    }

    private BasicFileAttributes readAttributes(Path path) throws IOException {
        LocalHeldDirectory holder = findHolder(path.getParent());
        return holder.runOperation(
                path,
                relativePath -> holder.stream
                        .getFileAttributeView(relativePath, BasicFileAttributeView.class)
                        .readAttributes());
    }

    private <T> T runOperation(Path path, Operation<T> operation) throws IOException {
        try {
            if (closed) {
                throw new ClosedDirectoryStreamException();
            }
            return operation.run(toRelativePath(path));
        } catch (FileSystemException e) {
            throw replacePath(e, path);
        } catch (ClosedDirectoryStreamException e) {
            throw new IOException("cannot reach " + path + ", because " + root + " has been released", e);
        }
    }

    private Path toRelativePath(Path path) {
        if (!path.startsWith(root)) {
            throw new IllegalArgumentException("path " + path + " is outside the held directory " + root);
        }
        int nameCount = path.getNameCount();
        return nameCount == root.getNameCount() ? SELF : path.subpath(root.getNameCount(), nameCount);
    }

    /** Returns an exception of the same kind as {@code failure} that names {@code path}, which the operator knows. */
    private static FileSystemException replacePath(FileSystemException failure, Path path) {
        String name = path.toString();
        return switch (failure) {
            case NoSuchFileException _ -> new NoSuchFileException(name);
            case FileAlreadyExistsException _ -> new FileAlreadyExistsException(name);
            case AccessDeniedException _ -> new AccessDeniedException(name);
            case NotDirectoryException _ -> new NotDirectoryException(name);
            case DirectoryNotEmptyException _ -> new DirectoryNotEmptyException(name);
            default -> new FileSystemException(name, failure.getOtherFile(), failure.getReason());
        };
    }
}
