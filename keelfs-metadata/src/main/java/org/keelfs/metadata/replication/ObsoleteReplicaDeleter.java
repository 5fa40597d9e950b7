package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.DeleteOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.order.OrderSender;

/**
 * Deletes the replicas of deleted blocks, and of a discarded history. Every server keeps them in its replica map until their removal is reported, so
 * a new active simply carries on. A worker collects them in bounded passes; the orders pass the commit gate, so none
 * leaves before the record that deleted the block has committed. Called on the apply thread.
 */
final class ObsoleteReplicaDeleter implements AutoCloseable {
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
    private static final Duration BACKLOG_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_SLOTS_PER_PASS = 20_000;

    /** A pass can have an order for every node, and sending them all at once would stall client calls for milliseconds. */
    private static final int MAX_ORDERS_PER_SLICE = 4;

    private static final Duration SLICE_INTERVAL = Duration.ofMillis(1);

    /** A replica that is still reported is ordered again after one to two times this interval. */
    private static final long REORDER_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** Shortens that interval in a large delete, which bounds the heap that the recent orders take. */
    private static final int MAX_RECENT_ORDER_COUNT = 750_000;

    private final ClusterView cluster;
    private final OrderSender orders;
    private final LongConsumer corruptBlockListener;
    private final BitSet busyNodes = new BitSet();
    private Cancellable timer;
    private boolean closed;

    // Only the running pass uses these.
    private LongSet recentlyOrdered = new LongOpenHashSet();
    private LongSet previouslyOrdered = new LongOpenHashSet();
    private long rotationNanos;
    private int nextSlot;
    private long visitedObsoleteCount;
    private long visitedCorruptCount;

    // The totals of the last rotation through all slots.
    private volatile long obsoleteReplicaCount;
    private volatile long corruptBlockCount;

    /** {@code corruptBlockListener} gets each block in which a pass has found a corrupt replica and no current one. */
    ObsoleteReplicaDeleter(ClusterView cluster, OrderSender orders, LongConsumer corruptBlockListener) {
        this.corruptBlockListener = corruptBlockListener;
        this.cluster = cluster;
        this.orders = orders;
        rotationNanos = cluster.nowNanos();
        timer = cluster.applyLoop().schedule(IDLE_INTERVAL, this::startPass);
    }

    long getObsoleteReplicaCount() {
        return obsoleteReplicaCount;
    }

    /** Returns the number of blocks with a corrupt replica, whose slots the passes visit too. */
    long getCorruptBlockCount() {
        return corruptBlockCount;
    }

    @Override
    public void close() {
        closed = true;
        timer.cancel();
    }

    private void startPass() {
        if (cluster.safeMode().isOn()) {
            timer = cluster.applyLoop().schedule(IDLE_INTERVAL, this::startPass);
            return;
        }
        BitSet skippedNodes = (BitSet) busyNodes.clone();
        BitSet streamingVolumes = new BitSet();
        IntStream.range(0, cluster.roster().getVolumeCount())
                .filter(cluster::isVolumeStreaming)
                .forEach(streamingVolumes::set);
        cluster.runtime().getWorkerPool("obsolete-replicas", 1).execute(() -> {
            LongList corruptBlockIds = new LongArrayList();
            Int2ObjectMap<DeleteOrder.Builder> ordersByNode =
                    collectOrders(skippedNodes, streamingVolumes, corruptBlockIds);
            boolean hasBacklog = (nextSlot != 0 && !ordersByNode.isEmpty())
                    || ordersByNode.values().stream().anyMatch(ObsoleteReplicaDeleter::isFull);
            cluster.applyLoop().execute(() -> finishPass(ordersByNode, corruptBlockIds, hasBacklog));
        });
    }

    private Int2ObjectMap<DeleteOrder.Builder> collectOrders(
            BitSet skippedNodes, BitSet streamingVolumes, LongList corruptBlockIds) {
        if (cluster.nowNanos() - rotationNanos > REORDER_INTERVAL_NANOS
                || recentlyOrdered.size() > MAX_RECENT_ORDER_COUNT) {
            rotationNanos = cluster.nowNanos();
            previouslyOrdered = recentlyOrdered;
            recentlyOrdered = new LongOpenHashSet();
        }
        Int2ObjectMap<DeleteOrder.Builder> ordersByNode = new Int2ObjectOpenHashMap<>();
        // The replicas of a discarded history can lie beyond the block table.
        int slotCount = cluster.locations().getIrregularSlotLimit();
        int slot = cluster.locations().findIrregularSlot(nextSlot, slotCount);
        for (int visitedCount = 0; slot >= 0 && visitedCount < MAX_SLOTS_PER_PASS; visitedCount++) {
            long corruptBlockId = 0;
            boolean hasCurrentReplica = false;
            for (ClassifiedReplica classified : cluster.locations().getReplicasAt(slot)) {
                if (classified.verdict() == Verdict.CORRUPT) {
                    corruptBlockId = classified.replica().blockId();
                }
                hasCurrentReplica |= classified.verdict() == Verdict.CURRENT;
                visitedObsoleteCount += classified.verdict() == Verdict.OBSOLETE ? 1 : 0;
                if (classified.verdict() == Verdict.OBSOLETE
                        && !skippedNodes.get(classified.nodeIndex())
                        && streamingVolumes.get(classified.replica().volumeIndex())
                        && cluster.liveness().isResponsive(classified.nodeIndex())) {
                    addToOrder(classified, ordersByNode);
                }
            }
            visitedCorruptCount += corruptBlockId != 0 ? 1 : 0;
            if (corruptBlockId != 0 && !hasCurrentReplica) {
                corruptBlockIds.add(corruptBlockId);
            }
            slot = cluster.locations().findIrregularSlot(slot + 1, slotCount);
        }
        if (slot < 0) {
            obsoleteReplicaCount = visitedObsoleteCount;
            corruptBlockCount = visitedCorruptCount;
            visitedObsoleteCount = 0;
            visitedCorruptCount = 0;
        }
        nextSlot = Math.max(0, slot);
        return ordersByNode;
    }

    private void addToOrder(ClassifiedReplica classified, Int2ObjectMap<DeleteOrder.Builder> ordersByNode) {
        Replica replica = classified.replica();
        // A collision only delays a deletion.
        long key = HashCommon.murmurHash3(HashCommon.murmurHash3(replica.blockId()) + replica.stamp())
                + replica.volumeIndex();
        if (recentlyOrdered.contains(key) || previouslyOrdered.contains(key)) {
            return;
        }
        DeleteOrder.Builder order = ordersByNode.computeIfAbsent(classified.nodeIndex(), _ -> DeleteOrder.newBuilder());
        if (!isFull(order)) {
            order.addReplicas(OrderProtocol.createVersion(replica.blockId(), replica.stamp(), 0));
            recentlyOrdered.add(key);
        }
    }

    private void finishPass(
            Int2ObjectMap<DeleteOrder.Builder> ordersByNode, LongList corruptBlockIds, boolean hasBacklog) {
        if (closed) {
            return;
        }
        corruptBlockIds.forEach(corruptBlockListener);
        boolean isWorking = hasBacklog || !busyNodes.isEmpty();
        sendOrders(ordersByNode.int2ObjectEntrySet().iterator(), isWorking ? BACKLOG_INTERVAL : IDLE_INTERVAL);
    }

    private void sendOrders(Iterator<Int2ObjectMap.Entry<DeleteOrder.Builder>> unsentOrders, Duration nextPassDelay) {
        for (int sentCount = 0; unsentOrders.hasNext() && !cluster.safeMode().isOn(); sentCount++) {
            if (sentCount == MAX_ORDERS_PER_SLICE) {
                timer = cluster.applyLoop().schedule(SLICE_INTERVAL, () -> sendOrders(unsentOrders, nextPassDelay));
                return;
            }
            Int2ObjectMap.Entry<DeleteOrder.Builder> entry = unsentOrders.next();
            int nodeIndex = entry.getIntKey();
            busyNodes.set(nodeIndex);
            orders.sendOrder(
                    nodeIndex, Order.newBuilder().setDelete(entry.getValue()), _ -> busyNodes.clear(nodeIndex));
        }
        timer = cluster.applyLoop().schedule(nextPassDelay, this::startPass);
    }

    private static boolean isFull(DeleteOrder.Builder order) {
        return order.getReplicasCount() == OrderProtocol.MAX_BLOCKS_PER_ORDER;
    }
}
