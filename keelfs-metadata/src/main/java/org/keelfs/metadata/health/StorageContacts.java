package org.keelfs.metadata.health;

import java.time.Duration;
import java.util.Arrays;
import org.keelfs.journal.proto.ServerHealth;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;

/** Counts the storage nodes whose heartbeats arrive, on a much shorter time scale than the silence timeout. Not thread-safe. */
final class StorageContacts {
    private final Roster roster;
    private final Liveness liveness;
    private final long punctualSampleCount;
    private final long reachableSampleCount;

    /** By node index, the last heartbeat's sequence number, and the sample that first saw it. */
    private long[] sequences = {};

    private long[] arrivalSamples = {};
    private long sampleNumber;

    StorageContacts(Roster roster, Liveness liveness, Duration heartbeatInterval, Duration sampleInterval) {
        this.roster = roster;
        this.liveness = liveness;
        long samplesPerHeartbeat = Math.ceilDiv(heartbeatInterval.toNanos(), sampleInterval.toNanos());
        punctualSampleCount = samplesPerHeartbeat + 1;
        reachableSampleCount = 2 * samplesPerHeartbeat;
    }

    /** Sets the node counts of {@code health}. Call it once in each sample interval. */
    void sampleNodes(ServerHealth.Builder health) {
        sampleNumber++;
        int nodeCount = roster.getNodeCount();
        if (nodeCount > sequences.length) {
            sequences = Arrays.copyOf(sequences, nodeCount);
            arrivalSamples = Arrays.copyOf(arrivalSamples, nodeCount);
        }
        int punctualCount = 0;
        int reachableCount = 0;
        int expectedCount = 0;
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
            long age = sampleHeartbeatAge(nodeIndex);
            punctualCount += age < punctualSampleCount ? 1 : 0;
            reachableCount += age < reachableSampleCount ? 1 : 0;
            expectedCount += roster.isLost(nodeIndex) ? 0 : 1;
        }
        health.setPunctualNodeCount(punctualCount)
                .setReachableNodeCount(reachableCount)
                .setExpectedNodeCount(expectedCount);
    }

    /** Returns the number of samples since the node's last heartbeat, or {@link Long#MAX_VALUE} if it has no connection. */
    private long sampleHeartbeatAge(int nodeIndex) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        if (heartbeat == null || !heartbeat.connected()) {
            return Long.MAX_VALUE;
        }
        if (heartbeat.message().getSequence() != sequences[nodeIndex]) {
            sequences[nodeIndex] = heartbeat.message().getSequence();
            arrivalSamples[nodeIndex] = sampleNumber;
        }
        return sampleNumber - arrivalSamples[nodeIndex];
    }
}
