package org.keelfs.journal.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;

/** Reads that report a bad sector as damage. A failure to open the file, such as a lack of permission, is none. */
public final class FileReads {
    private FileReads() {}

    /** Like {@link Disk#readAllBytes}, but a read error is a {@link DamagedFileException}. */
    public static byte[] readAllBytes(Disk disk, Path path) throws IOException {
        try (DiskFile file = disk.open(path, Disk.OpenMode.READ)) {
            ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            readFully(file, path, contents, 0);
            return contents.array();
        }
    }

    public static void readFully(DiskFile file, Path path, ByteBuffer target, long position)
            throws DamagedFileException {
        try {
            file.readFully(target, position);
        } catch (IOException e) {
            throw new DamagedFileException(path, "it cannot be read: " + e.getMessage());
        }
    }
}
