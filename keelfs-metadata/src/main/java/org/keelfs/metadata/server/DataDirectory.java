package org.keelfs.metadata.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.member.ServerDirectory;
import org.keelfs.journal.disk.FileReads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A metadata server's directory. It holds only caches, so an empty one needs no formatting. */
public final class DataDirectory {
    private static final String IDENTITY_FILE_NAME = "metadata-server-identity";
    private static final Set<String> NAMES_IN_EMPTY_DIRECTORY = Set.of(
            Disk.LOCK_FILE_NAME,
            IDENTITY_FILE_NAME + ".tmp",
            "lost+found",
            ServerDirectory.FILE_NAME,
            ServerDirectory.FILE_NAME + ".tmp");

    private static final Pattern WELL_FORMED_IDENTITY = Pattern.compile("format [0-9]+, cluster \\p{Print}+");
    private static final String WATERMARK_FILE_NAME = "journal-witness";
    private static final List<String> JOURNAL_FILE_NAMES =
            List.of(WATERMARK_FILE_NAME, "journal-marks.0", "journal-marks.1");
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    private DataDirectory() {}

    /** Locks {@code directory}, which must be missing, empty, or a metadata server's of the same cluster. It replaces a damaged identity file. */
    public static Closeable lockDirectory(Disk disk, Path directory, String clusterId) throws IOException {
        String identity = "format 1, cluster " + clusterId;
        Path identityFile = directory.resolve(IDENTITY_FILE_NAME);
        disk.createDirectories(directory);
        List<String> names = disk.list(directory);
        if (names.contains(IDENTITY_FILE_NAME)) {
            String storedIdentity = readIdentity(disk, identityFile);
            if (storedIdentity.equals(identity)) {
                Closeable lock = disk.lockDirectory(directory);
                if (names.contains(RollbackMarker.FILE_NAME)) {
                    LOG.warn(
                            "This server last followed rolled-back metadata, so it discards what it knew of the journal");
                    deleteJournalFiles(disk, directory);
                }
                return lock;
            }
            if (WELL_FORMED_IDENTITY.matcher(storedIdentity).matches()) {
                throw new IOException(identityFile + " says '" + storedIdentity + "', expected '" + identity
                        + "'. Check cluster.id and node.directory, or start the server with an empty directory.");
            }
        } else if (!names.contains(WATERMARK_FILE_NAME) && !NAMES_IN_EMPTY_DIRECTORY.containsAll(names)) {
            throw new IOException(directory + " is neither empty nor a metadata server's directory; it holds "
                    + names.subList(0, Math.min(names.size(), 5)));
        }
        Closeable lock = disk.lockDirectory(directory);
        if (!NAMES_IN_EMPTY_DIRECTORY.containsAll(names)) {
            LOG.warn("{} is damaged or missing, so the directory is rebuilt from the journal", identityFile);
            // An empty identity makes the next start repeat an interrupted rebuild.
            disk.replaceFile(identityFile, new byte[0]);
            // They may be another cluster's. Cached chunks are named by their hash, and stay valid.
            deleteJournalFiles(disk, directory);
        }
        disk.replaceFile(identityFile, (identity + "\n").getBytes(UTF_8));
        return lock;
    }

    private static void deleteJournalFiles(Disk disk, Path directory) throws IOException {
        for (String name : JOURNAL_FILE_NAMES) {
            disk.delete(directory.resolve(name));
        }
        disk.syncDirectory(directory);
        disk.delete(directory.resolve(RollbackMarker.FILE_NAME));
        disk.syncDirectory(directory);
    }

    private static String readIdentity(Disk disk, Path identityFile) throws IOException {
        try {
            return new String(FileReads.readAllBytes(disk, identityFile), UTF_8).strip();
        } catch (DamagedFileException e) {
            return "";
        }
    }
}
