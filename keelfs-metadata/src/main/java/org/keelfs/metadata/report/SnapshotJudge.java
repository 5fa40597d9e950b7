package org.keelfs.metadata.report;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.report.proto.SnapshotVerdict;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;

/**
 * Tells a restarted node which of its replicas it must not serve (P4). A request waits until this server is active. Used
 * on the apply thread; the work is done on the scan thread.
 */
final class SnapshotJudge {
    private static final int MAX_REPLICAS_PER_MESSAGE = 32_768;

    private record Request(Connection<ServerReportMessage> connection, String volumeId) {}

    private final Executor applyLoop;
    private final Executor scanThread;
    private final ReplicaScanner scanner;

    private Int2ObjectMap<Request> waitingRequests = new Int2ObjectLinkedOpenHashMap<>();
    private Int2ObjectMap<Request> runningRequests = new Int2ObjectLinkedOpenHashMap<>();
    private @Nullable EditLog editLog;

    SnapshotJudge(Executor applyLoop, Executor scanThread, ReplicaScanner scanner) {
        this.applyLoop = applyLoop;
        this.scanThread = scanThread;
        this.scanner = scanner;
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

    private void startPass() {
        EditLog log = editLog;
        if (log == null || !runningRequests.isEmpty() || waitingRequests.isEmpty()) {
            return;
        }
        Int2ObjectMap<Request> requests = waitingRequests;
        runningRequests = requests;
        waitingRequests = new Int2ObjectLinkedOpenHashMap<>();
        scanThread.execute(() -> {
            Int2ObjectMap<List<Replica>> rejectedByVolume = findRejectedReplicas(requests);
            applyLoop.execute(() -> {
                if (runningRequests == requests) {
                    log.runWhenCommitted(() -> finishPass(requests, rejectedByVolume));
                }
            });
        });
    }

    private Int2ObjectMap<List<Replica>> findRejectedReplicas(Int2ObjectMap<Request> requests) {
        Int2ObjectMap<List<Replica>> rejectedByVolume = new Int2ObjectOpenHashMap<>();
        scanner.visitReplicasNotCurrent(judged -> {
            int volumeIndex = judged.replica().volumeIndex();
            if (requests.containsKey(volumeIndex)) {
                rejectedByVolume
                        .computeIfAbsent(volumeIndex, _ -> new ArrayList<>())
                        .add(judged.replica());
            }
        });
        return rejectedByVolume;
    }

    private void finishPass(Int2ObjectMap<Request> requests, Int2ObjectMap<List<Replica>> rejectedByVolume) {
        scanThread.execute(() -> {
            for (Int2ObjectMap.Entry<Request> entry : requests.int2ObjectEntrySet()) {
                sendVerdict(entry.getValue(), rejectedByVolume.getOrDefault(entry.getIntKey(), List.of()));
            }
        });
        runningRequests = new Int2ObjectLinkedOpenHashMap<>();
        startPass();
    }

    private static void sendVerdict(Request request, List<Replica> rejected) {
        int start = 0;
        do {
            int end = Math.min(start + MAX_REPLICAS_PER_MESSAGE, rejected.size());
            SnapshotVerdict.Builder verdict =
                    SnapshotVerdict.newBuilder().setVolumeId(request.volumeId()).setLast(end == rejected.size());
            for (Replica replica : rejected.subList(start, end)) {
                verdict.addRejectedBlockIds(replica.blockId()).addRejectedStamps(replica.stamp());
            }
            request.connection()
                    .send(ServerReportMessage.newBuilder()
                            .setSnapshotVerdict(verdict)
                            .build());
            start = end;
        } while (start < rejected.size());
    }
}
