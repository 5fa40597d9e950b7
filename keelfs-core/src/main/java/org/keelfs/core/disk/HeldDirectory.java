package org.keelfs.core.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A {@link Disk} that is confined to one directory, which it holds by descriptor. Its methods take paths below the one that
 * {@link Disk#holdDirectory} received. They reach the same directory after a mount, an unmount or a rename has given that
 * path another meaning, so a node never writes to a directory that it has not identified (invariant I10).
 */
public interface HeldDirectory extends Disk, Closeable {
    /**
     * Returns whether the path has stopped naming this directory. A subdirectory that is held through it counts too.
     *
     * @throws IOException if the held directory itself cannot be examined
     */
    boolean isReplaced() throws IOException;

    /** Returns whether this directory is on another mount than its parent. */
    default boolean isMountPoint() throws IOException {
        return false;
    }

    /**
     * Holds the existing {@code directories} too, until {@link #close}. Later calls reach their entries through them, and so
     * follow no mount at or above them.
     *
     * @throws IOException if one of them is on another mount than this directory, which then has not been identified
     */
    void holdSubdirectories(List<Path> directories) throws IOException;
}
