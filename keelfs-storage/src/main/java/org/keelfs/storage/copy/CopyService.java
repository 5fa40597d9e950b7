package org.keelfs.storage.copy;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.CopyOrder;
import org.keelfs.core.order.proto.ExtendOrder;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;

/** A node's repair copies in both directions. Methods and callbacks run on the control loop unless they say otherwise. */
public final class CopyService {
    /** Most of a small copy is two syncs, and the file system commits concurrent syncs together. */
    private static final int WRITER_THREAD_COUNT = 64;

    private static final int READER_THREAD_COUNT = 16;

    private final NodeRuntime runtime;
    private final ReplicaStore store;
    private final ThrottledIo incomingContext;
    private final PieceBuffers buffers = new PieceBuffers();
    private final Listener listener;
    private final Long2ObjectMap<IncomingCopy> incomingByBlockId = new Long2ObjectOpenHashMap<>(0);
    private final Map<String, SourceConnection> connectionsBySource = new HashMap<>();
    private final AtomicInteger incomingCount = new AtomicInteger();

    /** Starts serving copies at {@code address}. Any thread may call it. */
    public CopyService(
            NodeRuntime runtime, EventLoop loop, ReplicaStore store, NodeAddress address, Supplier<Long> bytesPerSecond)
            throws IOException {
        this.runtime = runtime;
        this.store = store;
        incomingContext = new ThrottledIo(
                loop,
                runtime.getBackgroundPool("copy-write", WRITER_THREAD_COUNT),
                store,
                new BandwidthLimiter(runtime.getClock(), loop, bytesPerSecond));
        ThrottledIo outgoingContext = new ThrottledIo(
                loop,
                runtime.getBackgroundPool("copy-read", READER_THREAD_COUNT),
                store,
                new BandwidthLimiter(runtime.getClock(), loop, bytesPerSecond));
        listener = runtime.getNetwork()
                .listen(
                        address,
                        CopyProtocol.PROTOCOL,
                        List.of(loop),
                        connection -> new TargetConnection(outgoingContext, buffers, connection));
    }

    /** Fetches the replica that {@code order} names. {@code callback} runs once, possibly within this call. */
    public void startCopy(CopyOrder order, Consumer<OrderResult> callback) {
        startCopy(order, ReplicaState.FINALIZED, callback);
    }

    /** Like {@link #startCopy}, for a prefix of an open block, whose replica stays open. */
    public void startExtension(ExtendOrder order, Consumer<OrderResult> callback) {
        // As for a sealed block, any replica with at least this stamp and length is a source.
        CopyOrder copy = CopyOrder.newBuilder()
                .setReplica(order.getReplica().toBuilder().setSealed(true))
                .setSourceAddress(order.getSourceAddress())
                .build();
        startCopy(copy, ReplicaState.OPEN, callback);
    }

    private void startCopy(CopyOrder order, ReplicaState targetState, Consumer<OrderResult> callback) {
        ReplicaVersion version = order.getReplica();
        long blockId = version.getBlockId();
        if (FinalizedReplicas.matchesVersion(store.findReplica(blockId), version)) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_DONE, "the node already has the replica"));
            return;
        }
        if (incomingByBlockId.containsKey(blockId)) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "another copy of the block is running"));
            return;
        }
        SourceConnection source;
        try {
            source = connectionsBySource.computeIfAbsent(order.getSourceAddress(), this::connectToSource);
        } catch (IllegalArgumentException e) {
            callback.accept(
                    OrderProtocol.createResult(Outcome.OUTCOME_SOURCE_FAILED, "source_address: " + e.getMessage()));
            return;
        }
        IncomingCopy copy = new IncomingCopy(
                incomingContext, buffers, source, version, targetState, order.getTargetVolumeId(), result -> {
                    incomingByBlockId.remove(blockId);
                    incomingCount.decrementAndGet();
                    callback.accept(result);
                });
        incomingByBlockId.put(blockId, copy);
        incomingCount.incrementAndGet();
    }

    /** Stops the block's incoming copy, unless it is writing its last piece. */
    public void cancelCopy(long blockId) {
        IncomingCopy copy = incomingByBlockId.get(blockId);
        if (copy != null) {
            copy.cancel();
        }
    }

    public LongList getIncomingBlockIds() {
        return new LongArrayList(incomingByBlockId.keySet());
    }

    public boolean isReceiving(long blockId) {
        return incomingByBlockId.containsKey(blockId);
    }

    /** Returns the number of incoming copies. Thread-safe. */
    public int getTransferCount() {
        return incomingCount.get();
    }

    /** Thread-safe. */
    public void close() {
        listener.close();
        incomingContext
                .loop()
                .execute(() -> List.copyOf(incomingByBlockId.values()).forEach(IncomingCopy::cancel));
    }

    private SourceConnection connectToSource(String sourceAddress) {
        return new SourceConnection(
                runtime.getNetwork(),
                incomingContext.loop(),
                NodeAddress.parse(sourceAddress),
                closed -> connectionsBySource.remove(sourceAddress, closed));
    }
}
