package org.keelfs.metadata.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.keelfs.core.disk.Disk;

/** A metadata server's directory. It holds only caches, so an empty one needs no formatting. */
public final class DataDirectory {
    private static final String IDENTITY_FILE_NAME = "metadata-server-identity";
    private static final Set<String> NAMES_IN_EMPTY_DIRECTORY =
            Set.of(Disk.LOCK_FILE_NAME, IDENTITY_FILE_NAME + ".tmp", "lost+found");

    private DataDirectory() {}

    /** Locks {@code directory}, which must be missing, empty, or a metadata server's of the same cluster. */
    public static Closeable lockDirectory(Disk disk, Path directory, String clusterId) throws IOException {
        String identity = "format 1, cluster " + clusterId;
        Path identityFile = directory.resolve(IDENTITY_FILE_NAME);
        disk.createDirectories(directory);
        List<String> names = disk.list(directory);
        if (names.contains(IDENTITY_FILE_NAME)) {
            String storedIdentity = new String(disk.readAllBytes(identityFile), UTF_8).strip();
            if (!storedIdentity.equals(identity)) {
                throw new IOException(identityFile + " says '" + storedIdentity + "', expected '" + identity + "'");
            }
            return disk.lockDirectory(directory);
        }
        if (!NAMES_IN_EMPTY_DIRECTORY.containsAll(names)) {
            throw new IOException(directory + " is neither empty nor a metadata server's directory; it holds "
                    + names.subList(0, Math.min(names.size(), 5)));
        }
        Closeable lock = disk.lockDirectory(directory);
        disk.replaceFile(identityFile, (identity + "\n").getBytes(UTF_8));
        return lock;
    }
}
