package org.keelfs.bench.deployment;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.keelfs.bench.fleet.StorageFleet;

/** A running system under test: two metadata servers, three journal nodes and the storage fleet, on one dataset. */
public interface Deployment extends AutoCloseable {
    /** The key, in the result of {@link #restartCold}, of the time at which 99.9% of the blocks had a replica. */
    String COVERAGE_MILESTONE = "coverage reached";

    StorageFleet<?> getFleet();

    /** Returns the Hadoop client settings of {@link ClientProfile#GENERATED}. */
    Map<String, String> getClientSettings() throws IOException;

    /** Returns a number that grows with each election. */
    long getEpoch() throws IOException;

    /** Returns how many more edit records bring the log to the longest backlog that a restart can face, or 0. */
    long getMissingBacklogRecordCount() throws IOException;

    /**
     * Kills every metadata server, drops the page cache and starts one. Returns when it accepts writes and has
     * every node's report.
     *
     * @return the seconds from the start of the process to each of its milestones
     */
    Map<String, Double> restartCold() throws IOException;

    /** Applies a fault of the active server or its machine, and does not wait for its effect. */
    void injectFault(Fault fault) throws IOException;

    /** Applies {@code fault} to the active server, and returns when the other one is active. */
    void failOver(Fault fault) throws IOException;

    /** Ends any fault, restarts what is down, and returns when there is an active server and a ready standby. */
    void restoreStandby() throws IOException;

    /** Waits until the active server has checked the replication of every block, and its orders have had time to arrive. */
    void waitForReplicationScan() throws IOException;

    /** Moves the standby to the load's processors, and returns the processes that remain: the active and any routers. */
    List<ProcessHandle> isolateActive() throws IOException;

    /** Returns the peak resident memory of the active server, without any fixed young generation that HDFS is given. */
    long getResidentBytes() throws IOException;

    /** Returns the number of storage nodes that the active server takes for silent, dead or lost. */
    int countLostNodes() throws IOException;

    @Override
    void close() throws IOException;
}
