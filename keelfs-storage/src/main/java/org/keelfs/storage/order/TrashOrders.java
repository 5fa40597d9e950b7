package org.keelfs.storage.order;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ListTrashOrder;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.order.proto.RestoreTrashOrder;
import org.keelfs.core.order.proto.TrashPage;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.TrashedReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the trash for the active server, and restores the entries that it selects. Thread-safe; the methods block on disks. */
final class TrashOrders {
    private static final Logger LOG = LoggerFactory.getLogger(TrashOrders.class);

    private final ReplicaStore store;
    private final Runnable rejectionRechecker;

    /** The latest listing, unless it has ended or an order is reading its next page. */
    private final AtomicReference<@Nullable TrashListing> pausedListing = new AtomicReference<>();

    private volatile Map<ReplicaVersion, TrashedReplica> latestPage = Map.of();

    /** {@code rejectionRechecker} runs at the start of each listing, which follows a restore. */
    TrashOrders(ReplicaStore store, Runnable rejectionRechecker) {
        this.rejectionRechecker = rejectionRechecker;
        this.store = store;
    }

    OrderResult listTrash(ListTrashOrder order) throws IOException {
        if (order.getStartIndex() != 0) {
            TrashListing listing = pausedListing.getAndSet(null);
            return listing != null && listing.getNextIndex() == order.getStartIndex()
                    ? takePage(listing)
                    : OrderProtocol.createResult(
                            Outcome.OUTCOME_FAILED, "no listing continues at start_index " + order.getStartIndex());
        }
        // A writer of the discarded history needs no metadata server to have its flushes acknowledged.
        store.stopWriters(order.getEndStamp());
        rejectionRechecker.run();
        return takePage(new TrashListing(store, order.getEndStamp(), order.getIncludesCorrupt()));
    }

    /** Tries every item. The result names the blocks of those that failed. */
    OrderResult restoreReplicas(RestoreTrashOrder order) {
        OrderResult.Builder result = OrderResult.newBuilder().setOutcome(Outcome.OUTCOME_DONE);
        for (RestoreTrashOrder.Item item : order.getItemsList()) {
            if (StallScope.isInnermostStalled()) {
                return OrderExecutor.VOLUME_TIMED_OUT;
            }
            try {
                result.setReplicaCount(result.getReplicaCount() + (restoreReplica(item) ? 1 : 0));
            } catch (IOException e) {
                long blockId = item.getReplica().getBlockId();
                LOG.warn("Cannot restore the replica of block {} from the trash: {}", blockId, e.toString());
                result.addFailedBlockIds(blockId);
            }
        }
        return result.build();
    }

    /** Returns false if the node's replica already has the entry's bytes. */
    private boolean restoreReplica(RestoreTrashOrder.Item item) throws IOException {
        ReplicaVersion version = item.getReplica();
        TrashedReplica trashed = latestPage.get(version);
        if (trashed == null) {
            throw new IOException("the latest page of the listing does not have it");
        }
        Replica existing = store.findReplica(version.getBlockId());
        if (existing != null) {
            if (existing.state() != ReplicaState.CORRUPT
                    && existing.generationStamp() == version.getGenerationStamp()
                    && existing.length() >= version.getLength()) {
                return false;
            }
            store.deleteReplica(version.getBlockId(), item.getReplacedStamp());
        }
        store.restoreReplica(trashed);
        return true;
    }

    private OrderResult takePage(TrashListing listing) throws IOException {
        List<TrashedReplica> entries = listing.takePage();
        Map<ReplicaVersion, TrashedReplica> entriesByVersion = new HashMap<>();
        TrashPage.Builder page = TrashPage.newBuilder().setLast(listing.isFinished());
        for (TrashedReplica trashed : entries) {
            ReplicaVersion version = getVersion(trashed);
            if (trashed.replica().state() == ReplicaState.CORRUPT) {
                entriesByVersion.putIfAbsent(version, trashed);
                page.addCorruptReplicas(version);
            } else {
                entriesByVersion.put(version, trashed);
                page.addReplicas(version);
            }
        }
        latestPage = entriesByVersion;
        pausedListing.set(listing.isFinished() ? null : listing);
        return OrderResult.newBuilder()
                .setOutcome(Outcome.OUTCOME_DONE)
                .setTrashPage(page)
                .build();
    }

    private static ReplicaVersion getVersion(TrashedReplica trashed) {
        Replica replica = trashed.replica();
        return OrderProtocol.createVersion(replica.blockId(), replica.generationStamp(), replica.length());
    }
}
