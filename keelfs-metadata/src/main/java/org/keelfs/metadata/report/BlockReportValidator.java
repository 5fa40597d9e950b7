package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.report.proto.FullReportVerdict;
import org.keelfs.core.report.proto.RecheckRequest;
import org.keelfs.core.report.proto.RecheckResult;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;

/**
 * Tells a node which of its replicas it must not serve (P4). A request for a verdict waits until this server is active.
 * Used on the apply thread; the work is done on the scan thread.
 */
final class BlockReportValidator {
    private static final int MAX_REPLICAS_PER_MESSAGE = 32_768;

    /** Bounds the heap that one pass uses, at 16 bytes for each rejected replica. */
    private static final int MAX_REPLICAS_PER_PASS = 4_000_000;

    private record Request(Connection<ServerReportMessage> connection, String volumeId) {}

    private record Rejections(LongList blockIds, LongList stamps) {}

    private final Executor applyLoop;
    private final Executor scanThread;
    private final ReplicaScanner scanner;
    private final ReplicaLocations locations;
    private Int2ObjectMap<Request> waitingRequests = new Int2ObjectLinkedOpenHashMap<>();
    private Int2ObjectMap<Request> runningRequests = new Int2ObjectLinkedOpenHashMap<>();
    private @Nullable EditLog editLog;

    BlockReportValidator(Executor applyLoop, Executor scanThread, ReplicaScanner scanner, ReplicaLocations locations) {
        this.applyLoop = applyLoop;
        this.scanThread = scanThread;
        this.scanner = scanner;
        this.locations = locations;
    }

    /** Sets the log while this server is active, or null. An unfinished pass is repeated in the next epoch. */
    void setEditLog(@Nullable EditLog newEditLog) {
        editLog = newEditLog;
        runningRequests.forEach(waitingRequests::putIfAbsent);
        runningRequests = new Int2ObjectLinkedOpenHashMap<>();
        startPass();
    }

    void requestVerdict(int volumeIndex, String volumeId, Connection<ServerReportMessage> connection) {
        waitingRequests.put(volumeIndex, new Request(connection, volumeId));
        startPass();
    }

    /** Tells the node which of the requested replicas it may serve, if this server is active and any is. */
    void recheckReplicas(int nodeIndex, RecheckRequest request, Connection<ServerReportMessage> connection) {
        EditLog log = editLog;
        if (log == null) {
            return;
        }
        RecheckResult.Builder result = RecheckResult.newBuilder();
        for (long blockId : request.getBlockIdsList()) {
            for (ClassifiedReplica classified : locations.getReplicas(blockId)) {
                if (classified.nodeIndex() == nodeIndex && locations.isReadable(classified)) {
                    result.addCurrentBlockIds(blockId)
                            .addCurrentStamps(classified.replica().stamp());
                }
            }
        }
        if (result.getCurrentBlockIdsCount() > 0) {
            log.runWhenCommitted(() -> connection.send(
                    ServerReportMessage.newBuilder().setRecheckResult(result).build()));
        }
    }

    private void startPass() {
        EditLog log = editLog;
        if (log == null || !runningRequests.isEmpty() || waitingRequests.isEmpty()) {
            return;
        }
        Int2ObjectMap<Request> requests = waitingRequests;
        runningRequests = requests;
        waitingRequests = new Int2ObjectLinkedOpenHashMap<>();
        scanThread.execute(() -> {
            Int2ObjectMap<Rejections> rejectionsByVolume = findRejectedReplicas(requests);
            applyLoop.execute(() -> {
                if (runningRequests == requests) {
                    log.runWhenCommitted(() -> finishPass(requests, rejectionsByVolume));
                }
            });
        });
    }

    /** Leaves out the volumes that do not fit into this pass, latest request first. */
    private Int2ObjectMap<Rejections> findRejectedReplicas(Int2ObjectMap<Request> requests) {
        Int2ObjectLinkedOpenHashMap<Rejections> rejectionsByVolume = new Int2ObjectLinkedOpenHashMap<>();
        for (int volumeIndex : requests.keySet().toIntArray()) {
            rejectionsByVolume.put(volumeIndex, new Rejections(new LongArrayList(), new LongArrayList()));
        }
        AtomicInteger replicaCount = new AtomicInteger();
        scanner.visitReplicasNotCurrent(classified -> {
            Rejections rejections = rejectionsByVolume.get(classified.replica().volumeIndex());
            if (rejections != null && !locations.isReadable(classified)) {
                rejections.blockIds().add(classified.replica().blockId());
                rejections.stamps().add(classified.replica().stamp());
                replicaCount.incrementAndGet();
                while (replicaCount.get() > MAX_REPLICAS_PER_PASS && rejectionsByVolume.size() > 1) {
                    replicaCount.addAndGet(
                            -rejectionsByVolume.removeLast().blockIds().size());
                }
            }
        });
        return rejectionsByVolume;
    }

    private void finishPass(Int2ObjectMap<Request> requests, Int2ObjectMap<Rejections> rejectionsByVolume) {
        for (Int2ObjectMap.Entry<Request> entry : requests.int2ObjectEntrySet()) {
            if (!rejectionsByVolume.containsKey(entry.getIntKey())) {
                waitingRequests.putIfAbsent(entry.getIntKey(), entry.getValue());
            }
        }
        scanThread.execute(() -> {
            for (Int2ObjectMap.Entry<Rejections> entry : rejectionsByVolume.int2ObjectEntrySet()) {
                sendVerdict(requests.get(entry.getIntKey()), entry.getValue());
            }
        });
        runningRequests = new Int2ObjectLinkedOpenHashMap<>();
        startPass();
    }

    private static void sendVerdict(Request request, Rejections rejections) {
        int count = rejections.blockIds().size();
        int start = 0;
        do {
            int end = Math.min(start + MAX_REPLICAS_PER_MESSAGE, count);
            FullReportVerdict.Builder verdict = FullReportVerdict.newBuilder()
                    .setVolumeId(request.volumeId())
                    .addAllRejectedBlockIds(rejections.blockIds().subList(start, end))
                    .addAllRejectedStamps(rejections.stamps().subList(start, end))
                    .setLast(end == count);
            request.connection()
                    .send(ServerReportMessage.newBuilder()
                            .setFullReportVerdict(verdict)
                            .build());
            start = end;
        } while (start < count);
    }
}
