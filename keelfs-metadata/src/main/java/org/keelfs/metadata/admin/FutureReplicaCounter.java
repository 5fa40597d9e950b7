package org.keelfs.metadata.admin;

import java.util.LongSummaryStatistics;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.block.ReplicaScanner;

/** Counts the replicas that are newer than the metadata, on a worker and only on demand. Apply thread only. */
public final class FutureReplicaCounter {
    private record Count(long replicaCount, long byteCount) {}

    private final EventLoop applyLoop;
    private final Executor worker;
    private final ReplicaScanner scanner;
    private @Nullable Count latestCount;
    private boolean scanning;

    public FutureReplicaCounter(NodeRuntime runtime, EventLoop applyLoop, ReplicaScanner scanner) {
        this.applyLoop = applyLoop;
        this.worker = runtime.getWorkerPool("admin", 1);
        this.scanner = scanner;
    }

    /** Sets the result of the latest scan, if one has finished, and starts the next. */
    void fill(ServerStatus.Builder status) {
        if (latestCount != null) {
            status.setFutureReplicas(latestCount.replicaCount()).setFutureBytes(latestCount.byteCount());
        }
        if (!scanning) {
            scanning = true;
            worker.execute(this::scanReplicas);
        }
    }

    private void scanReplicas() {
        LongSummaryStatistics lengths = scanner.summarizeUnknownReplicas();
        applyLoop.execute(() -> {
            latestCount = new Count(lengths.getCount(), lengths.getSum());
            scanning = false;
        });
    }
}
