package org.keelfs.bench.fleet;

import java.io.IOException;
import java.util.List;
import org.HdrHistogram.Histogram;

/** A child JVM that runs some of the storage nodes. A node's replicas and counters outlive its restarts. */
public interface StorageHost {
    /** Loads the inventories of {@code nodeIndexes}, without starting them. */
    void initialize(FleetSpec spec, List<Integer> nodeIndexes) throws IOException;

    void startNodes(List<Integer> nodeIndexes) throws IOException;

    /** Closes the nodes' connections and ports, as if their processes were killed. */
    void stopNodes(List<Integer> nodeIndexes) throws IOException;

    OrderCounts getOrderCounts();

    /** Returns the heartbeat round trips, in microseconds, since the previous call. */
    Histogram takeHeartbeatLatencies();
}
