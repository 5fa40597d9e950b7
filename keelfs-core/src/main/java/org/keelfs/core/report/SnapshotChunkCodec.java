package org.keelfs.core.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.keelfs.core.BlockId;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.SnapshotChunk;

/**
 * Encodes the entries of a snapshot chunk. Each entry is three or four varints:
 *
 * <pre>
 * (slot - previous slot) mod 2^32 &lt;&lt; 3 | length repeats &lt;&lt; 2 | status
 * reuse count
 * stamp
 * length, unless it repeats the previous entry's
 * </pre>
 */
public final class SnapshotChunkCodec {
    private static final int STATUS_MASK = 3;
    private static final int LENGTH_REPEATS = 4;
    private static final int SLOT_DELTA_SHIFT = 3;

    private SnapshotChunkCodec() {}

    public static SnapshotChunk encode(String volumeId, ReplicaBatch batch) {
        ByteString.Output bytes = ByteString.newOutput(batch.size * 12 + 16);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        int previousSlot = 0;
        long previousLength = 0;
        try {
            for (int index = 0; index < batch.size; index++) {
                int slot = BlockId.getSlot(batch.blockIds[index]);
                long length = batch.lengths[index];
                output.writeUInt64NoTag(Integer.toUnsignedLong(slot - previousSlot) << SLOT_DELTA_SHIFT
                        | (length == previousLength ? LENGTH_REPEATS : 0)
                        | batch.statusNumbers[index]);
                output.writeUInt32NoTag(BlockId.getReuseCount(batch.blockIds[index]));
                output.writeUInt64NoTag(batch.stamps[index]);
                if (length != previousLength) {
                    output.writeUInt64NoTag(length);
                }
                previousSlot = slot;
                previousLength = length;
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return SnapshotChunk.newBuilder()
                .setVolumeId(volumeId)
                .setReplicaCount(batch.size)
                .setEntries(bytes.toByteString())
                .build();
    }

    /**
     * Replaces the content of {@code batch} with the entries of {@code chunk}.
     *
     * @throws ProtocolViolationException if the chunk is malformed
     */
    public static void decode(SnapshotChunk chunk, ReplicaBatch batch) {
        int replicaCount = chunk.getReplicaCount();
        if (replicaCount < 0 || replicaCount > ReplicaBatch.CAPACITY) {
            throw new ProtocolViolationException(
                    "replica_count must be from 0 to " + ReplicaBatch.CAPACITY + ", got " + replicaCount);
        }
        batch.clear();
        CodedInputStream input = chunk.getEntries().newCodedInput();
        int slot = 0;
        long length = 0;
        try {
            for (int index = 0; index < replicaCount; index++) {
                long head = input.readRawVarint64();
                if ((head & STATUS_MASK) == ReplicaStatus.REPLICA_STATUS_REMOVED_VALUE) {
                    throw new ProtocolViolationException("snapshot entry " + index + " has the status REMOVED");
                }
                slot += (int) (head >>> SLOT_DELTA_SHIFT);
                batch.statusNumbers[index] = (byte) (head & STATUS_MASK);
                batch.blockIds[index] = BlockId.of(slot, input.readRawVarint32());
                batch.stamps[index] = input.readRawVarint64();
                if ((head & LENGTH_REPEATS) == 0) {
                    length = input.readRawVarint64();
                }
                batch.lengths[index] = length;
            }
            if (!input.isAtEnd()) {
                throw new ProtocolViolationException("snapshot chunk has bytes after its " + replicaCount + " entries");
            }
        } catch (IOException e) {
            throw new ProtocolViolationException("snapshot chunk is malformed: " + e.getMessage());
        }
        batch.size = replicaCount;
    }
}
