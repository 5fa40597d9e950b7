package org.keelfs.core.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file's contents are not what was written. */
public final class DamagedFileException extends IOException {
    public DamagedFileException(Path file, String reason) {
        super(file + " is damaged: " + reason);
    }
}
