package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.keelfs.metadata.block.ReplicaScanner;

/** Lists the blocks on a volume. All requests that are waiting share one pass over the map. Thread-safe. */
final class SharedScan {
    /** Bounds the memory of one pass's result. */
    private static final int MAX_VOLUMES_PER_PASS = 600;

    private record Request(int volumeIndex, Consumer<LongList> callback) {}

    private final Executor scanThread;
    private final ReplicaScanner scanner;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    SharedScan(Executor scanThread, ReplicaScanner scanner) {
        this.scanThread = scanThread;
        this.scanner = scanner;
    }

    /** Calls {@code callback} on the scan thread, with the result of a pass that starts after this call. */
    void findBlocks(int volumeIndex, Consumer<LongList> callback) {
        requests.add(new Request(volumeIndex, callback));
        scanThread.execute(this::runPass);
    }

    private void runPass() {
        List<Request> batch = new ArrayList<>();
        BitSet volumeIndexes = new BitSet();
        while (batch.size() < MAX_VOLUMES_PER_PASS && !requests.isEmpty()) {
            batch.add(requests.remove());
            volumeIndexes.set(batch.getLast().volumeIndex());
        }
        if (!batch.isEmpty()) {
            Int2ObjectMap<LongList> blockIdsByVolume = scanner.findBlocksOnVolumes(volumeIndexes);
            for (Request request : batch) {
                request.callback().accept(blockIdsByVolume.getOrDefault(request.volumeIndex(), LongList.of()));
            }
        }
    }
}
