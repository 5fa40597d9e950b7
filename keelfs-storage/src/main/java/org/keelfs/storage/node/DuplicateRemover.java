package org.keelfs.storage.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.report.ReadGate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the unlisted second file of a block to the trash, once the listed replica is finalized, accepted by an active
 * server and verified. The node alone cannot tell which of the two is current (I10). Used on the control loop.
 */
final class DuplicateRemover {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateRemover.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final EventLoop loop;
    private final Executor worker;
    private final ReplicaStore store;
    private final ReadGate readGate;
    private Cancellable timer = () -> {};
    private boolean passRunning;

    DuplicateRemover(NodeRuntime runtime, EventLoop loop, ReplicaStore store, ReadGate readGate) {
        this.loop = loop;
        this.worker = runtime.getWorkerPool("duplicates", 1);
        this.store = store;
        this.readGate = readGate;
    }

    void start() {
        timer = loop.scheduleRepeating(CHECK_INTERVAL, this::startPass);
    }

    void close() {
        timer.cancel();
    }

    private void startPass() {
        if (!passRunning && !store.getDuplicatedBlockIds().isEmpty()) {
            passRunning = true;
            worker.execute(() -> {
                store.getDuplicatedBlockIds().forEach(this::removeDuplicates);
                loop.execute(() -> passRunning = false);
            });
        }
    }

    private void removeDuplicates(long blockId) {
        Replica listed = store.findReplica(blockId);
        if (listed != null
                && listed.state() == ReplicaState.FINALIZED
                && readGate.isValidated(listed.volumeIndex())
                && readGate.isReadable(listed)) {
            try {
                store.trashDuplicates(listed);
            } catch (IOException e) {
                LOG.warn("Cannot remove the duplicates of {}: {}", listed, e.toString());
            }
        }
    }
}
