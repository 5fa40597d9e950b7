package org.keelfs.core.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Implements {@link Disk#lockDirectory} for the operating system's directories. */
final class DirectoryLocks {
    /** Closing any descriptor of a file drops the process's POSIX lock on it, so a second one is never opened. */
    private static final Set<Object> LOCKED_FILE_KEYS = ConcurrentHashMap.newKeySet();

    interface LockFileOpener {
        FileChannel openLockFile() throws IOException;
    }

    private DirectoryLocks() {}

    /** Locks {@code directory}, whose device and inode are {@code fileKey}. */
    static Closeable lockDirectory(Path directory, Object fileKey, LockFileOpener opener) throws IOException {
        if (!LOCKED_FILE_KEYS.add(fileKey)) {
            throw new IOException("directory " + directory + " is already in use by this process");
        }
        try {
            FileChannel channel = opener.openLockFile();
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException("directory " + directory + " is in use by another process");
            }
            return () -> {
                channel.close();
                LOCKED_FILE_KEYS.remove(fileKey);
            };
        } catch (IOException e) {
            LOCKED_FILE_KEYS.remove(fileKey);
            throw e;
        }
    }
}
