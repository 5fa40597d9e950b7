package org.keelfs.bench.deployment;

import java.io.IOException;
import java.util.Map;
import org.keelfs.bench.fleet.StorageFleet;

/** A running system under test: two metadata servers, three journal nodes and the storage fleet, on one dataset. */
public interface Deployment extends AutoCloseable {
    /** The key, in the result of {@link #restartCold}, of the time at which 99.9% of the blocks had a replica. */
    String COVERAGE_MILESTONE = "coverage reached";

    StorageFleet<?> getFleet();

    /** Returns the Hadoop client settings of {@link ClientProfile#GENERATED}. */
    Map<String, String> getClientSettings();

    /** Returns a number that grows with each election. */
    long getEpoch() throws IOException;

    /** Returns how many more edit records bring the log to the longest backlog that a restart can face, or 0. */
    long getMissingBacklogRecordCount() throws IOException;

    /**
     * Drops the page cache, kills every metadata server and starts one at once. Returns when it accepts writes and has
     * every node's report.
     *
     * @return the seconds from the start of the process to each of its milestones
     */
    Map<String, Double> restartCold() throws IOException;

    /** Applies {@code fault} to the active server, and returns when the other one is active. */
    void failOver(Fault fault) throws IOException;

    /** Restarts or resumes the server that failed, and returns when it is a ready standby. */
    void restoreStandby() throws IOException;

    /** Returns the peak resident memory of the active server. */
    long getResidentBytes() throws IOException;

    /** Returns the number of storage nodes that the active server takes for silent, dead or lost. */
    int countLostNodes() throws IOException;

    @Override
    void close() throws IOException;
}
