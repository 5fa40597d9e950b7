package org.keelfs.metadata.supervision;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.supervision.ProcessControl;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kills a storage process that hangs, so that its sockets reset. Nothing else frees a default client that reads from it, or
 * has it as the first member of a pipeline. A restart can cost more than a pause, so every doubt means no kill. Belongs to
 * one event loop.
 */
public final class StorageSupervisor {
    /** A connected storage process, as its latest heartbeat describes it. */
    public record StorageProcess(
            int nodeIndex,
            String name,
            NodeAddress address,
            long sessionId,
            long heartbeatSequence,
            int transferCount) {}

    /** An open block's members, the number that its writer needs, and whether that writer can drop a member. */
    public record Pipeline(int[] members, int minReplicaCount, boolean recoverable) {}

    /** How often {@link #checkProcesses} must run. Silence is counted in checks, so a pause of this server is none. */
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    static final Duration PROBE_TIMEOUT = Duration.ofMillis(1200);
    /** How long after a probe's start a standby keeps its result, for a failover just before the active's kill. */
    static final Duration MAX_PROBE_AGE = PROBE_TIMEOUT.plusSeconds(1);

    /** A kill fails a writer that cannot drop a member. Such a writer can wait for ever, so after this long an error serves it better. */
    static final Duration UNRECOVERABLE_WRITER_TIMEOUT = Duration.ofSeconds(60);

    static final Duration RATE_WINDOW = Duration.ofMinutes(1);
    static final int MAX_KILLS_PER_WINDOW = 3;
    /** A node with many streams can stall for their sake, and its kill fails them all. So every 20 of them delay the kill by one check. */
    private static final int TRANSFER_COUNT_PER_CHECK = 20;

    /** If a larger share of the nodes is overdue, and more than one, they probably have a common cause. */
    private static final double MAX_OVERDUE_SHARE = 0.01;

    private static final Logger LOG = LoggerFactory.getLogger(StorageSupervisor.class);

    private static final class Observation {
        final StorageProcess process;
        int silentCheckCount;
        long probeCheckNumber;

        @Nullable
        CompletableFuture<Boolean> probe;

        Observation(StorageProcess process) {
            this.process = process;
        }
    }

    private final ProcessControl control;
    private final long overdueCheckCount;
    private final Queue<Long> killCheckNumbers = new ArrayDeque<>();
    private Map<Integer, Observation> observationsByNode = Map.of();
    private long checkNumber;

    public StorageSupervisor(ProcessControl control, Duration heartbeatInterval) {
        this.control = control;
        overdueCheckCount = heartbeatInterval.dividedBy(CHECK_INTERVAL) + 2;
    }

    /**
     * Observes and probes the processes, and kills those that hang.
     *
     * @param pipelines returns the pipeline of each open block
     * @param mayKill false on a standby, which only observes, so that a failover does not restart the detection
     */
    public void checkProcesses(List<StorageProcess> processes, Supplier<Stream<Pipeline>> pipelines, boolean mayKill) {
        checkNumber++;
        killCheckNumbers.removeIf(number -> checkNumber - number >= RATE_WINDOW.dividedBy(CHECK_INTERVAL));
        List<Observation> overdue = observeHeartbeats(processes);
        if (overdue.size() > Math.max(1, MAX_OVERDUE_SHARE * processes.size())) {
            overdue.forEach(observation -> observation.probe = null);
            return;
        }
        for (Observation observation : overdue) {
            StorageProcess process = observation.process;
            if (observation.probe == null) {
                observation.probe = control.probeForHang(process.address(), PROBE_TIMEOUT);
                observation.probeCheckNumber = checkNumber;
            } else if (!mayKill) {
                if (observation.probe.isDone()
                        && checkNumber - observation.probeCheckNumber >= MAX_PROBE_AGE.dividedBy(CHECK_INTERVAL)) {
                    observation.probe = null;
                }
            } else if (observation.probe.isDone()) {
                if (observation.probe.join()
                        && observation.silentCheckCount
                                >= overdueCheckCount + process.transferCount() / TRANSFER_COUNT_PER_CHECK
                        && killCheckNumbers.size() < MAX_KILLS_PER_WINDOW
                        && pipelines.get().noneMatch(pipeline -> dependsOnNode(pipeline, observation))) {
                    LOG.warn(
                            "Killing the process of {}: it sends no heartbeat, and its kernel accepts connections that it does not serve",
                            process.name());
                    killCheckNumbers.add(checkNumber);
                    control.killProcess(process.address(), process.sessionId());
                    // A process that ignores the request must not use up the rate limit.
                    observation.probe = new CompletableFuture<>();
                } else {
                    observation.probe = null;
                }
            }
        }
    }

    private List<Observation> observeHeartbeats(List<StorageProcess> processes) {
        Map<Integer, Observation> observations = HashMap.newHashMap(processes.size());
        for (StorageProcess process : processes) {
            Observation observation = observationsByNode.get(process.nodeIndex());
            if (observation != null && observation.process.equals(process)) {
                observation.silentCheckCount++;
            } else {
                observation = new Observation(process);
            }
            observations.put(process.nodeIndex(), observation);
        }
        observationsByNode = observations;
        return observations.values().stream()
                .filter(observation -> observation.silentCheckCount >= overdueCheckCount)
                .toList();
    }

    /** Returns whether the pipeline's write can fail if the node is killed. */
    private boolean dependsOnNode(Pipeline pipeline, Observation node) {
        return Arrays.stream(pipeline.members()).anyMatch(member -> member == node.process.nodeIndex())
                && (Arrays.stream(pipeline.members()).filter(this::isRunning).count() < pipeline.minReplicaCount()
                        || (!canDropMember(pipeline)
                                && node.silentCheckCount < UNRECOVERABLE_WRITER_TIMEOUT.dividedBy(CHECK_INTERVAL)));
    }

    /** At replication 3 or more, a Java writer with Hadoop's defaults fails unless it gets a replacement. */
    private boolean canDropMember(Pipeline pipeline) {
        return pipeline.recoverable()
                && (pipeline.minReplicaCount() < 2
                        || observationsByNode.keySet().stream()
                                .anyMatch(node -> isRunning(node) && !Ints.contains(pipeline.members(), node)));
    }

    private boolean isRunning(int nodeIndex) {
        Observation observation = observationsByNode.get(nodeIndex);
        return observation != null && observation.silentCheckCount < overdueCheckCount;
    }
}
