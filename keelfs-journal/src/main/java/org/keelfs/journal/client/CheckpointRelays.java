package org.keelfs.journal.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the writer bring checkpoints to the nodes that reach too few peers, which could otherwise neither catch up nor trim. Confined to one event loop. */
final class CheckpointRelays {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointRelays.class);
    private static final int TICKS_PER_CHECK = 2 * Ticks.PER_LINK_TIMEOUT;

    private final NodeLinks links;
    private final Supplier<CheckpointClient> clientFactory;
    private final Map<Integer, CompletableFuture<Void>> copiesByTarget = new HashMap<>();
    private @Nullable CheckpointClient client;
    private long tickCount;

    CheckpointRelays(NodeLinks links, Supplier<CheckpointClient> clientFactory) {
        this.links = links;
        this.clientFactory = clientFactory;
    }

    void onTick() {
        if (++tickCount % TICKS_PER_CHECK != 0) {
            return;
        }
        copiesByTarget.values().removeIf(CompletableFuture::isDone);
        for (NodeLink target : links.getAllWithJoining()) {
            if (target.isReachable()
                    && target.getReport().getPeersUnreachable()
                    && !copiesByTarget.containsKey(target.getIndex())) {
                findSource(target).ifPresent(source -> startCopy(source, target));
            }
        }
    }

    void close() {
        if (client != null) {
            client.close();
        }
    }

    /** Equal sources take turns, because one can have a damaged chunk. */
    private Optional<NodeLink> findSource(NodeLink target) {
        long turn = tickCount / TICKS_PER_CHECK;
        return links.getAll().stream()
                .filter(link -> link.isVoting() && getCheckpointId(link) > getCheckpointId(target))
                .max(Comparator.comparingLong(CheckpointRelays::getCheckpointId)
                        .thenComparingLong(link ->
                                (link.getIndex() + turn) % links.getAll().size()));
    }

    private void startCopy(NodeLink source, NodeLink target) {
        if (client == null) {
            client = clientFactory.get();
        }
        int targetIndex = target.getIndex();
        copiesByTarget.put(
                targetIndex,
                client.relayCheckpoint(source.getIndex(), targetIndex, links.getIdentity())
                        .exceptionally(failure -> {
                            LOG.warn("Cannot relay a checkpoint to journal-{}: {}", targetIndex, failure.toString());
                            return null;
                        }));
    }

    private static long getCheckpointId(NodeLink link) {
        return link.getReport().getCheckpointTransactionId();
    }
}
