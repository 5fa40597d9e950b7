package org.keelfs.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in shared memory that holds one metadata server's {@link AuditQueue}, after the path of that server's directory.
 * It outlives the process, and unlike a mapped file on a disk, no store to it can wait for I/O or fail (journal/1650).
 */
public final class AuditQueueFile {
    private static final Logger LOG = LoggerFactory.getLogger(AuditQueueFile.class);

    /** Changes with the layout of the file or the encoding of an entry. */
    private static final String SUFFIX = ".audit-1";

    /** Linux's {@code PATH_MAX}. The path is padded with zeros. */
    private static final int PATH_BYTES = 4096;

    static final int QUEUE_BYTES = 16 << 20;

    private final Path file;
    private final String nodeDirectory;

    /** Names the queue of the server with {@code nodeDirectory}. Only the holder of that directory's lock may open it. */
    public AuditQueueFile(Path nodeDirectory) {
        this(Path.of("/dev/shm", "keelfs-" + System.getProperty("user.name")), nodeDirectory);
    }

    AuditQueueFile(Path queueDirectory, Path nodeDirectory) {
        this.nodeDirectory = nodeDirectory.toAbsolutePath().normalize().toString();
        file = queueDirectory.resolve(Hashing.sha256().hashString(this.nodeDirectory, UTF_8) + SUFFIX);
    }

    /** Returns the queue with any entries of an earlier process, or one on the heap if shared memory is unavailable. */
    AuditQueue openQueue() {
        try {
            Files.createDirectories(
                    getQueueDirectory(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            checkQueueDirectory();
            if (Files.notExists(file)) {
                createFile();
            }
            return mapQueue();
        } catch (IOException e) {
            LOG.error("Cannot use {}, so a kill of this process loses its last audit entries: {}", file, e.toString());
            return new AuditQueue(ByteBuffer.allocate(QUEUE_BYTES));
        }
    }

    /** Frees the memory, unless it holds entries. The server must have exited, or acknowledge no further call. */
    public void deleteIfEmpty() {
        try {
            if (Files.exists(file)) {
                checkQueueDirectory();
                if (mapQueue().isEmpty()) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", file, e.toString());
        }
    }

    /** Deletes the queues of this account's servers whose directories have been deleted. */
    void deleteOrphanedFiles() {
        try (DirectoryStream<Path> queueFiles = Files.newDirectoryStream(getQueueDirectory(), "*" + SUFFIX)) {
            checkQueueDirectory();
            for (Path queueFile : queueFiles) {
                if (Files.notExists(readNodeDirectory(queueFile))) {
                    Files.deleteIfExists(queueFile);
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot delete the orphaned files in {}", getQueueDirectory(), e);
        }
    }

    private Path getQueueDirectory() {
        return file.resolveSibling("");
    }

    /** Any account can create a name in {@code /dev/shm}, and could then read or forge entries. */
    private void checkQueueDirectory() throws IOException {
        Path directory = getQueueDirectory();
        if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
                || !Files.getOwner(directory).equals(Files.getOwner(Path.of("/proc/self/task")))) {
            throw new IOException(directory + " is not a directory that this account owns");
        }
    }

    /** Writes every page, because a store to a hole in a full file system would crash the process. */
    private void createFile() throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                output.write(Arrays.copyOf(nodeDirectory.getBytes(UTF_8), PATH_BYTES));
                byte[] zeros = new byte[64 << 10];
                for (int offset = 0; offset < QUEUE_BYTES; offset += zeros.length) {
                    output.write(zeros);
                }
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private AuditQueue mapQueue() throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            return new AuditQueue(channel.map(FileChannel.MapMode.READ_WRITE, PATH_BYTES, QUEUE_BYTES));
        }
    }

    private static Path readNodeDirectory(Path queueFile) throws IOException {
        try (InputStream input = Files.newInputStream(queueFile)) {
            return Path.of(new String(input.readNBytes(PATH_BYTES), UTF_8).replace("\0", ""));
        }
    }
}
