package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.Throttle;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.StoredCheckpoint;
import org.keelfs.journal.protocol.JournalIdentities;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a journal node's store complete. Once a second it verifies one chunk, and copies from the peers a newer
 * checkpoint or the chunks that are damaged. It works on its own worker thread.
 */
final class CheckpointReplicator {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointReplicator.class);

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final CheckpointDirectory store;
    private final CheckpointClient peers;
    private final Supplier<JournalIdentity> identity;
    private final Supplier<Long> bytesPerSecond;
    private final Cancellable ticker;
    private final AtomicBoolean busy = new AtomicBoolean();
    private final AtomicReference<StoredCheckpoint> peerCheckpoint =
            new AtomicReference<>(StoredCheckpoint.getDefaultInstance());
    private String verifiedKey = "";

    /** After a failed copy the other kind comes first, so that an uncopyable checkpoint does not keep the other from being completed. */
    private volatile boolean repairsFirst;

    CheckpointReplicator(
            NodeRuntime runtime,
            Configuration configuration,
            MemberRegistry members,
            CheckpointDirectory store,
            Supplier<JournalIdentity> identity) {
        this.runtime = runtime;
        this.eventLoop = runtime.getEventLoop(CheckpointClient.EVENT_LOOP_NAME);
        this.worker = runtime.getWorkerPool("checkpoint-replication", 1);
        this.store = store;
        this.peers = new CheckpointClient(runtime, configuration, members);
        this.identity = identity;
        this.bytesPerSecond = configuration.watch(JournalSettings.CHECKPOINT_BANDWIDTH);
        this.ticker = eventLoop.scheduleRepeating(Duration.ofSeconds(1), this::tick);
    }

    void close() {
        ticker.cancel();
        peers.close();
    }

    private void tick() {
        peers.pollNodes(store.getNewestTransactionId(), this::handleListing);
        if (busy.compareAndSet(false, true)) {
            worker.execute(this::inspectStore);
        }
    }

    private void handleListing(CheckpointReply reply) {
        if (reply.getCheckpointsCount() > 0
                && JournalIdentities.of(reply.getNamespaceId(), reply.getRestoreEpoch())
                        .equals(identity.get())) {
            peerCheckpoint.accumulateAndGet(
                    reply.getCheckpointsList().getLast(),
                    (known, listed) -> listed.getTransactionId() > known.getTransactionId() ? listed : known);
        }
    }

    private void inspectStore() {
        store.findNextKey(verifiedKey).ifPresent(this::verifyChunk);
        Optional<StoredCheckpoint> newer = Optional.of(peerCheckpoint.getAndSet(StoredCheckpoint.getDefaultInstance()))
                .filter(listed -> listed.getTransactionId() > store.getNewestTransactionId());
        Optional<StoredCheckpoint> checkpoint = repairsFirst
                ? store.findIncompleteCheckpoint().or(() -> newer)
                : newer.or(store::findIncompleteCheckpoint);
        if (checkpoint.isPresent()) {
            new Copy(checkpoint.get()).copyNextChunk();
        } else {
            busy.set(false);
        }
    }

    private void verifyChunk(String key) {
        verifiedKey = key;
        try {
            store.getChunk(key);
        } catch (IOException e) {
            LOG.debug("Chunk '{}' failed verification, which the store has recorded", key, e);
        }
    }

    private final class Copy {
        private final StoredCheckpoint checkpoint;
        private final CheckpointDirectory.Pin pin = new CheckpointDirectory.Pin();
        private final Throttle throttle = new Throttle(runtime.getClock(), bytesPerSecond);
        private final Iterator<String> missingKeys;

        Copy(StoredCheckpoint checkpoint) {
            this.checkpoint = checkpoint;
            this.missingKeys = store.begin(pin, checkpoint).iterator();
        }

        void copyNextChunk() {
            if (!missingKeys.hasNext()) {
                commit();
                return;
            }
            String key = missingKeys.next();
            var _ = peers.fetchChunk(key).whenComplete((data, failure) -> {
                if (failure == null) {
                    eventLoop.schedule(
                            throttle.reserve(data.size()), () -> worker.execute(() -> storeChunk(key, data)));
                } else {
                    abort(failure);
                }
            });
        }

        private void storeChunk(String key, ByteString data) {
            try {
                store.putChunk(CheckpointProtocol.createChunk(key, data));
                copyNextChunk();
            } catch (IOException e) {
                abort(e);
            }
        }

        private void commit() {
            try {
                store.commit(checkpoint);
                finish();
            } catch (IOException e) {
                abort(e);
            }
        }

        private void abort(Throwable failure) {
            LOG.warn("Cannot copy checkpoint {} from the peers: {}", checkpoint.getTransactionId(), failure.toString());
            repairsFirst = checkpoint.getTransactionId() > store.getNewestTransactionId();
            finish();
        }

        private void finish() {
            pin.release();
            busy.set(false);
        }
    }
}
