package org.keelfs.core.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A file system. Every method blocks and is thread-safe. File contents survive power loss only after
 * {@link DiskFile#sync}; creations, renames and deletions only after {@link #syncDirectory} of the parent.
 *
 * <p>A missing path throws {@link java.nio.file.NoSuchFileException}, and an existing one, where that is an error,
 * {@link java.nio.file.FileAlreadyExistsException}.
 */
public interface Disk {
    enum OpenMode {
        /** Reads an existing file. */
        READ,
        /** Reads and writes an existing file. */
        WRITE,
        /** Creates a file that must not exist. */
        CREATE_NEW,
        /** Creates a file, or truncates an existing one to zero bytes. */
        OVERWRITE
    }

    /** The bytes and inodes of a file system. One without a limit on inodes can have an {@code inodeCount} of 0. */
    record Space(long capacityBytes, long availableBytes, long inodeCount, long availableInodeCount) {}

    DiskFile open(Path file, OpenMode mode) throws IOException;

    boolean exists(Path path) throws IOException;

    long getSize(Path file) throws IOException;

    /** Passes each name in {@code directory} to {@code visitor}, in any order, and holds none of them. */
    void visitNames(Path directory, Consumer<String> visitor) throws IOException;

    /** Returns the names in {@code directory}, sorted. */
    default List<String> list(Path directory) throws IOException {
        List<String> names = new ArrayList<>();
        visitNames(directory, names::add);
        names.sort(null);
        return names;
    }

    /** Creates {@code directory} and its missing ancestors, and makes each new entry durable. */
    void createDirectories(Path directory) throws IOException;

    void syncDirectory(Path directory) throws IOException;

    /** Renames atomically, replacing {@code target} if it exists. */
    void rename(Path source, Path target) throws IOException;

    /** Deletes a file or an empty directory, and returns false if it did not exist. */
    boolean delete(Path path) throws IOException;

    Space getSpace(Path directory) throws IOException;

    /**
     * Takes an exclusive lock on {@code directory} until the result is closed or the process ends. It creates a file
     * called {@link #LOCK_FILE_NAME} there.
     *
     * @throws IOException if another holder has the lock
     */
    Closeable lockDirectory(Path directory) throws IOException;

    /** Opens the existing {@code directory} until the result is closed or the process ends. It changes nothing. */
    HeldDirectory holdDirectory(Path directory) throws IOException;

    String LOCK_FILE_NAME = "lock";

    default byte[] readAllBytes(Path file) throws IOException {
        try (DiskFile source = open(file, OpenMode.READ)) {
            ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(source.getSize()));
            source.readFully(contents, 0);
            return contents.array();
        }
    }

    /** Replaces {@code file} atomically and durably, through a sibling with the suffix {@code .tmp}. */
    default void replaceFile(Path file, byte[] contents) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (DiskFile target = open(temporaryFile, OpenMode.OVERWRITE)) {
            target.write(ByteBuffer.wrap(contents), 0);
            target.sync();
        }
        rename(temporaryFile, file);
        syncDirectory(file.resolveSibling(""));
    }
}
