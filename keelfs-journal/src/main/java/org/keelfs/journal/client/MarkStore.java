package org.keelfs.journal.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.log.WriteQueue;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.HighWaterMarks;
import org.keelfs.journal.protocol.MarkTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a metadata server's copy of the high-water marks on its disk. The journal nodes hold copies too, and the server
 * must be able to lose its disk, so a failure is logged and the server carries on.
 */
final class MarkStore {
    private static final Logger LOG = LoggerFactory.getLogger(MarkStore.class);

    private final Disk disk;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final Path directory;
    private final MirroredFile<HighWaterMarks> file;
    private final MarkTable marks;
    private final Duration tickInterval;
    private final Runnable failureListener;
    private HighWaterMarks savedMarks = HighWaterMarks.getDefaultInstance();
    private DirectoryTable durableDirectories = DirectoryTable.getDefaultInstance();
    private boolean saving;
    private long savingTickCount;
    /** Confined to the worker. */
    private boolean initialized;

    /** {@code failureListener} runs on the event loop after each failed save. */
    MarkStore(
            NodeRuntime runtime,
            EventLoop eventLoop,
            Path directory,
            MarkTable marks,
            Duration tickInterval,
            Runnable failureListener) {
        this.disk = runtime.getDisk();
        this.eventLoop = eventLoop;
        this.worker = runtime.getWorkerPool("journal-marks", 1);
        this.directory = directory;
        this.file = new MirroredFile<>(disk, directory, "journal-marks", HighWaterMarks.parser());
        this.marks = marks;
        this.tickInterval = tickInterval;
        this.failureListener = failureListener;
    }

    /** Merges the stored marks into the table, and then runs {@code callback} on the event loop. */
    void load(Runnable callback) {
        worker.execute(() -> {
            try {
                file.load()
                        .ifPresent(stored -> eventLoop.execute(() -> {
                            marks.setIdentity(stored.getIdentity());
                            marks.merge(stored);
                        }));
            } catch (IOException e) {
                LOG.error("Cannot load the journal's high-water marks from {}: {}", directory, e.toString());
            }
            eventLoop.execute(callback);
        });
    }

    /** Returns whether one write has lasted for {@link WriteQueue#STALL_TIMEOUT}. */
    boolean isStalled() {
        return tickInterval.multipliedBy(savingTickCount).compareTo(WriteQueue.STALL_TIMEOUT) >= 0;
    }

    DirectoryTable getDurableDirectories() {
        return durableDirectories;
    }

    /** Saves the table if its directories are not durable. Another server may be waiting for that. */
    void saveDirectories() {
        if (!marks.getDirectories().equals(durableDirectories)) {
            save();
        }
    }

    void onTick() {
        savingTickCount = saving ? savingTickCount + 1 : 0;
    }

    /** Starts saving the table, if it has changed and no save is running. */
    void save() {
        HighWaterMarks snapshot = marks.getMarks();
        if (!saving
                && !(snapshot.equals(savedMarks) && snapshot.getDirectories().equals(durableDirectories))) {
            saving = true;
            savedMarks = snapshot;
            worker.execute(() -> {
                boolean succeeded = tryWrite(snapshot);
                eventLoop.execute(() -> finishSave(snapshot, succeeded));
            });
        }
    }

    private void finishSave(HighWaterMarks snapshot, boolean succeeded) {
        saving = false;
        if (succeeded) {
            durableDirectories = snapshot.getDirectories();
            saveDirectories();
        }
    }

    private boolean tryWrite(HighWaterMarks snapshot) {
        try {
            if (initialized) {
                file.save(snapshot);
            } else {
                disk.createDirectories(directory);
                file.initialize(snapshot);
                initialized = true;
            }
            return true;
        } catch (IOException e) {
            initialized = false;
            LOG.error("Cannot save the journal's high-water marks in {}: {}", directory, e.toString());
            eventLoop.execute(failureListener);
            return false;
        }
    }
}
