package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.sim.SimulatedNode;

/** What the committed log, the clients and the fault injector establish about one block. */
final class BlockFacts {
    static final int BLOCK_SIZE = 1536;

    final long blockId;

    /** The correct bytes after each writer began. A writer's bytes are a function of its name and the block id. */
    final List<byte[]> contentVersions = new ArrayList<>();

    /** The bytes that must survive every fault: those that a pipeline has synced and acknowledged, or the log has closed. */
    long savedLength;

    /** The longest length that a reader has learned while the block was open. */
    long visibleLength;

    /** The bytes that must survive unless every member is in {@link #unreliableNodes}. Equals {@link #savedLength} by default. */
    private long flushedLength;

    /** The nodes that have lost power or a disk, or have been declared lost, since the block was created. */
    final Set<String> unreliableNodes = new HashSet<>();

    /** Whether an injected fault has destroyed a replica. */
    boolean damaged;

    /** The node in whose replica an injected fault has changed a byte. */
    @Nullable
    SimulatedNode corruptedNode;

    /** The finalized version that each node held when an injected read error made it fail verification. */
    final Map<SimulatedNode, BlockVersion> versionsWithReadError = new HashMap<>();

    /** The nodes on which an injected read error has hit the replica, finalized or not. */
    final Set<SimulatedNode> nodesWithReadError = new HashSet<>();

    /** The storage processes that a writer has made members of the block's pipeline. */
    final Set<SimulatedCluster.StorageProcess> writingProcesses = new HashSet<>();

    int lowestReplication;

    /** Whether a committed record has sealed the block. */
    boolean sealed;

    /** Whether the block, while closed, was ever short of replicas or racks. */
    boolean neededRepair;

    private final Map<String, Long> finalLengthsByWriter = new HashMap<>();
    private String writer = "";

    BlockFacts(long blockId, int replication) {
        this.blockId = blockId;
        this.lowestReplication = replication;
    }

    /** Streams that share a client name use different client ids, by which the checks tell them apart. */
    static String formatStreamName(String clientName, long clientId) {
        return clientName + "@" + clientId;
    }

    static byte[] generateContent(String writer, long blockId) {
        byte[] content = new byte[BLOCK_SIZE];
        new SplittableRandom(blockId * 1_000_003 + writer.hashCode()).nextBytes(content);
        return content;
    }

    byte[] getContent() {
        return contentVersions.getLast();
    }

    /** Returns whether the promises no longer cover the block: it lost a disk, and its replication tolerates no loss. */
    boolean isOutsideFaultModel() {
        return damaged && lowestReplication < 3;
    }

    /** Records that the log has sealed the block at {@code length}, after which no node owes a later byte. */
    void seal(long length) {
        sealed = true;
        savedLength = length;
        flushedLength = length;
    }

    void beginWriter(String streamName) {
        check(!sealed, "I6: sealed block %d was reopened", blockId);
        byte[] content = generateContent(streamName, blockId);
        if (!contentVersions.isEmpty()) {
            System.arraycopy(getContent(), 0, content, 0, (int) savedLength);
        }
        contentVersions.add(content);
        writer = streamName;
    }

    /** Records that the log has closed the block at {@code length}, or dropped it from its file if that is 0. */
    void endWriter(long length, List<String> members) {
        long expectedLength = unreliableNodes.containsAll(members) ? savedLength : flushedLength;
        check(
                length >= expectedLength || isOutsideFaultModel(),
                "P1: block %d was closed at %d bytes, but %d were acknowledged",
                blockId,
                length,
                expectedLength);
        finalLengthsByWriter.put(writer, length);
        savedLength = length;
        flushedLength = length;
    }

    boolean hasEnded(String streamName) {
        return finalLengthsByWriter.containsKey(streamName);
    }

    /** Records that a client's pipeline has acknowledged {@code length} bytes, which can be after its writer ended. */
    void acknowledgeBytes(String streamName, long length, boolean synced) {
        Long finalLength = finalLengthsByWriter.get(streamName);
        if (finalLength != null) {
            check(
                    length <= finalLength || (!synced && !unreliableNodes.isEmpty()) || isOutsideFaultModel(),
                    "P1: block %d acknowledged %d bytes, but was closed at %d",
                    blockId,
                    length,
                    finalLength);
        } else {
            flushedLength = Math.max(flushedLength, length);
            savedLength = synced ? Math.max(savedLength, length) : savedLength;
        }
    }
}
