package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.keelfs.metadata.block.ReplicaScanner;

/**
 * Lists the blocks on a volume. The requests that are waiting share one pass over the map, and the next pass starts
 * when their callbacks have run. Thread-safe.
 */
final class SharedScan {
    /** Bounds the heap that one pass's result uses, at 8 bytes for each replica. */
    private static final long MAX_REPLICAS_PER_PASS = 8_000_000;

    private record Request(int volumeIndex, long replicaCount, Executor executor, Consumer<LongList> callback) {}

    private final Executor scanThread;
    private final ReplicaScanner scanner;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pendingCallbackCount = new AtomicInteger();

    SharedScan(Executor scanThread, ReplicaScanner scanner) {
        this.scanThread = scanThread;
        this.scanner = scanner;
    }

    /**
     * Calls {@code callback} on {@code executor}, with the result of a pass that starts after this call.
     *
     * @param replicaCount the expected size of the result
     */
    void findBlocks(int volumeIndex, long replicaCount, Executor executor, Consumer<LongList> callback) {
        requests.add(new Request(volumeIndex, replicaCount, executor, callback));
        scanThread.execute(this::runPass);
    }

    private void runPass() {
        if (pendingCallbackCount.get() > 0 || requests.isEmpty()) {
            return;
        }
        List<Request> batch = new ArrayList<>();
        BitSet volumeIndexes = new BitSet();
        for (long replicaCount = 0; replicaCount < MAX_REPLICAS_PER_PASS && !requests.isEmpty(); ) {
            batch.add(requests.remove());
            volumeIndexes.set(batch.getLast().volumeIndex());
            replicaCount += batch.getLast().replicaCount();
        }
        pendingCallbackCount.set(batch.size());
        Int2ObjectMap<LongList> blockIdsByVolume = scanner.findBlocksOnVolumes(volumeIndexes);
        for (Request request : batch) {
            LongList blockIds = blockIdsByVolume.getOrDefault(request.volumeIndex(), LongList.of());
            request.executor().execute(() -> {
                request.callback().accept(blockIds);
                if (pendingCallbackCount.decrementAndGet() == 0) {
                    scanThread.execute(this::runPass);
                }
            });
        }
    }
}
