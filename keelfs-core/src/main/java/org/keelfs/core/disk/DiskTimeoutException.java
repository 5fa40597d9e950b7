package org.keelfs.core.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A disk gave up waiting for its device. The operation may have taken effect. */
public final class DiskTimeoutException extends IOException {
    private static final long serialVersionUID = 1L;

    public DiskTimeoutException(Path path) {
        super("an operation on " + path + " timed out");
    }
}
