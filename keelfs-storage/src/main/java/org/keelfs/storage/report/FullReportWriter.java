package org.keelfs.storage.report;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.keelfs.core.BlockId;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.FullReportChunkCodec;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.FullReportEnd;
import org.keelfs.core.report.proto.ReportAcknowledgement;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.ReplicaState;

/**
 * Produces the chunks of one volume's full block report. Finalized replicas go into {@link SlotGroup}s, and the others
 * are sent as entries. A group that the server could not match is read from the snapshot again and sent as entries.
 */
final class FullReportWriter {
    private static final ThreadLocal<ReplicaBatch> BATCH = ThreadLocal.withInitial(ReplicaBatch::new);

    /** A chunk with slot groups, and a cursor before the group with {@code nextGroupIndex}. */
    private static final class GroupedChunk {
        final long number;
        final InventorySnapshot cursor;
        final long maxGroupedStamp;
        final BitSet mismatchedGroups = new BitSet();
        int groupedReplicaCount;
        int nextGroupIndex;

        GroupedChunk(long number, InventorySnapshot cursor, long maxGroupedStamp) {
            this.number = number;
            this.cursor = cursor;
            this.maxGroupedStamp = maxGroupedStamp;
        }
    }

    private final int volumeIndex;
    private final String volumeId;
    private final InventorySnapshot cursor;
    private final ReplicaDigest digest = new ReplicaDigest();
    private final Queue<GroupedChunk> unacknowledgedChunks = new ArrayDeque<>();
    private final Queue<GroupedChunk> mismatchedChunks = new ArrayDeque<>();

    FullReportWriter(int volumeIndex, String volumeId, InventorySnapshot cursor) {
        this.volumeIndex = volumeIndex;
        this.volumeId = volumeId;
        this.cursor = cursor;
    }

    int getVolumeIndex() {
        return volumeIndex;
    }

    boolean hasChunk() {
        return !mismatchedChunks.isEmpty() || digest.getReplicaCount() < cursor.getReplicaCount();
    }

    /** Returns whether every replica has been sent as an entry, or in a group that has matched. */
    boolean isFinished() {
        return !hasChunk() && unacknowledgedChunks.isEmpty();
    }

    FullReportEnd createEnd() {
        return FullReportEnd.newBuilder().setDigest(digest.toMessage(volumeId)).build();
    }

    /** Returns the chunk that the connection counts as {@code chunkNumber}. Requires {@link #hasChunk}. */
    FullReportChunk createChunk(long chunkNumber, long maxGroupedStamp) {
        ReplicaBatch entries = BATCH.get();
        entries.clear();
        if (!mismatchedChunks.isEmpty()) {
            readMismatchedGroups(mismatchedChunks.element(), entries);
            mismatchedChunks.removeIf(chunk -> chunk.nextGroupIndex >= chunk.mismatchedGroups.length());
            return FullReportChunkCodec.encode(volumeId, entries);
        }
        GroupedChunk chunk = new GroupedChunk(chunkNumber, cursor.copyCursor(), maxGroupedStamp);
        ByteBuffer groups = SlotGroup.getEmptyBuffer();
        SlotGroup group = new SlotGroup();
        for (int count = 0; count < SlotGroup.MAX_GROUP_COUNT && fillGroup(group, entries, maxGroupedStamp); count++) {
            group.encode(groups);
            group.addTo(digest);
            chunk.groupedReplicaCount += group.size();
        }
        entries.addTo(digest);
        if (chunk.groupedReplicaCount > 0) {
            unacknowledgedChunks.add(chunk);
        }
        return FullReportChunkCodec.encode(volumeId, entries).toBuilder()
                .setSlotGroups(ByteString.copyFrom(groups.flip()))
                .build();
    }

    /** Ignores the acknowledgement of an earlier report's chunk. */
    void handleAcknowledgement(ReportAcknowledgement acknowledgement) {
        GroupedChunk chunk = unacknowledgedChunks.peek();
        if (chunk == null || chunk.number != acknowledgement.getAppliedChunkCount()) {
            return;
        }
        unacknowledgedChunks.remove();
        int groupCount = Math.ceilDiv(chunk.groupedReplicaCount, SlotGroup.CAPACITY);
        for (int groupIndex : acknowledgement.getMismatchedGroupsList()) {
            if (groupIndex < 0 || groupIndex >= groupCount) {
                throw new ProtocolViolationException(
                        "mismatched_groups has " + groupIndex + ", but the chunk has " + groupCount + " groups");
            }
            chunk.mismatchedGroups.set(groupIndex);
        }
        if (!chunk.mismatchedGroups.isEmpty()) {
            mismatchedChunks.add(chunk);
        }
    }

    /** Reads until {@code group} or {@code entries} is full, so only a chunk's last group is short. Returns false if it is empty. */
    private boolean fillGroup(SlotGroup group, ReplicaBatch entries, long maxGroupedStamp) {
        group.clear();
        while (group.size() < SlotGroup.CAPACITY && !entries.isFull() && cursor.advance()) {
            if (isGrouped(cursor, maxGroupedStamp)) {
                group.add(cursor.getBlockId(), cursor.getGenerationStamp(), cursor.getLength());
            } else {
                addEntry(cursor, entries);
            }
        }
        return group.size() > 0;
    }

    private static void readMismatchedGroups(GroupedChunk chunk, ReplicaBatch entries) {
        while (chunk.nextGroupIndex < chunk.mismatchedGroups.length()
                && entries.size() + SlotGroup.CAPACITY <= ReplicaBatch.CAPACITY) {
            boolean mismatched = chunk.mismatchedGroups.get(chunk.nextGroupIndex);
            int remainingCount =
                    Math.min(SlotGroup.CAPACITY, chunk.groupedReplicaCount - chunk.nextGroupIndex * SlotGroup.CAPACITY);
            while (remainingCount > 0 && chunk.cursor.advance()) {
                if (isGrouped(chunk.cursor, chunk.maxGroupedStamp)) {
                    remainingCount--;
                    if (mismatched) {
                        addEntry(chunk.cursor, entries);
                    }
                }
            }
            chunk.nextGroupIndex++;
        }
    }

    private static boolean isGrouped(InventorySnapshot cursor, long maxGroupedStamp) {
        return cursor.getGenerationStamp() <= maxGroupedStamp
                && cursor.getState() == ReplicaState.FINALIZED
                && BlockId.getSlot(cursor.getBlockId()) >= 0;
    }

    private static void addEntry(InventorySnapshot cursor, ReplicaBatch entries) {
        entries.add(
                cursor.getBlockId(),
                cursor.getGenerationStamp(),
                cursor.getLength(),
                ReportMessages.toStatus(cursor.getState()));
    }
}
