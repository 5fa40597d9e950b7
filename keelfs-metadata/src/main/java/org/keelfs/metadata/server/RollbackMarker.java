package org.keelfs.metadata.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that exists while the server follows a journal whose rollback no operator has accepted. The next start then discards
 * the marks and the watermark, because their epochs would make the intact journal look old. Used on the apply thread.
 */
final class RollbackMarker {
    static final String FILE_NAME = "rolled-back";
    private static final Logger LOG = LoggerFactory.getLogger(RollbackMarker.class);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    private final NodeRuntime runtime;
    private final EventLoop applyLoop;
    private final Path directory;
    private boolean present;

    RollbackMarker(NodeRuntime runtime, EventLoop applyLoop, Path directory) {
        this.applyLoop = applyLoop;
        this.runtime = runtime;
        this.directory = directory;
    }

    void setPresent(boolean newPresent) {
        if (present != newPresent) {
            present = newPresent;
            startUpdate();
        }
    }

    private void startUpdate() {
        boolean creates = present;
        runtime.getWorkerPool("rollback-marker", 1).execute(() -> updateFile(creates));
    }

    private void updateFile(boolean creates) {
        Disk disk = runtime.getDisk();
        Path file = directory.resolve(FILE_NAME);
        try {
            if (creates) {
                disk.replaceFile(file, new byte[0]);
            } else {
                disk.delete(file);
                disk.syncDirectory(directory);
            }
        } catch (IOException e) {
            LOG.warn("Cannot {} {}: {}", creates ? "create" : "delete", file, e.toString());
            applyLoop.execute(() -> applyLoop.schedule(RETRY_INTERVAL, this::startUpdate));
        }
    }
}
