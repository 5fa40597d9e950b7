package org.keelfs.core.report;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.keelfs.core.BlockId;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * Encodes the entries of a full report chunk as five bit-packed columns: slot minus previous slot, reuse count, stamp,
 * length and status. Unlike varints, this needs no unpredictable branch per value (journal/0033). Each column is:
 *
 * <pre>
 * 8 bytes  base: the smallest value
 * 1 byte   width in bits: 0 to 56, or 64
 * n bytes  each value minus the base, in that many bits, rounded up to a whole byte at the end; all little-endian
 * </pre>
 */
public final class FullReportChunkCodec {
    private static final int COLUMN_COUNT = 5;
    private static final int COLUMN_HEADER_BYTES = Long.BYTES + 1;
    private static final int MAX_BYTES = COLUMN_COUNT * (COLUMN_HEADER_BYTES + ReplicaBatch.CAPACITY * Long.BYTES);

    /** The widest value that one 8-byte access reaches at any bit offset. */
    private static final int MAX_PACKED_WIDTH = 56;

    /** Has room for an 8-byte access at the end of the longest chunk. */
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocate(MAX_BYTES + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN));

    private static final ThreadLocal<long[]> COLUMN = ThreadLocal.withInitial(() -> new long[ReplicaBatch.CAPACITY]);

    private FullReportChunkCodec() {}

    public static FullReportChunk encode(String volumeId, ReplicaBatch batch) {
        ByteBuffer buffer = BUFFER.get().clear();
        long[] column = COLUMN.get();
        int count = batch.size;
        int previousSlot = 0;
        for (int index = 0; index < count; index++) {
            int slot = BlockId.getSlot(batch.blockIds[index]);
            int slotDelta = slot - previousSlot;
            column[index] = slotDelta;
            previousSlot = slot;
        }
        // The first slot would widen the whole column, so it has a field of its own.
        int firstSlot = count == 0 ? 0 : BlockId.getSlot(batch.blockIds[0]);
        column[0] = 0;
        writeColumn(buffer, column, count);
        for (int index = 0; index < count; index++) {
            column[index] = BlockId.getReuseCount(batch.blockIds[index]);
        }
        writeColumn(buffer, column, count);
        writeColumn(buffer, batch.stamps, count);
        writeColumn(buffer, batch.lengths, count);
        writeColumn(buffer, batch.statusNumbers, count);
        return FullReportChunk.newBuilder()
                .setVolumeId(volumeId)
                .setReplicaCount(count)
                .setFirstSlot(firstSlot)
                .setEntries(ByteString.copyFrom(buffer.flip()))
                .build();
    }

    /**
     * Replaces the content of {@code batch} with the entries of {@code chunk}.
     *
     * @throws ProtocolViolationException if the chunk is malformed
     */
    public static void decode(FullReportChunk chunk, ReplicaBatch batch) {
        int count = chunk.getReplicaCount();
        int byteCount = chunk.getEntries().size();
        if (count < 0 || count > ReplicaBatch.CAPACITY || byteCount > MAX_BYTES) {
            throw new ProtocolViolationException("a full report chunk has at most " + ReplicaBatch.CAPACITY
                    + " entries in " + MAX_BYTES + " bytes, got " + count + " in " + byteCount);
        }
        batch.clear();
        ByteBuffer buffer = BUFFER.get().clear();
        chunk.getEntries().copyTo(buffer);
        buffer.clear();
        long[] reuseCounts = COLUMN.get();
        readColumn(buffer, byteCount, batch.blockIds, count);
        readColumn(buffer, byteCount, reuseCounts, count);
        readColumn(buffer, byteCount, batch.stamps, count);
        readColumn(buffer, byteCount, batch.lengths, count);
        readColumn(buffer, byteCount, batch.statusNumbers, count);
        if (buffer.position() != byteCount) {
            throw new ProtocolViolationException("full report chunk has bytes after its " + count + " entries");
        }
        int slot = chunk.getFirstSlot();
        for (int index = 0; index < count; index++) {
            long statusNumber = batch.statusNumbers[index];
            if (statusNumber < 0 || statusNumber >= ReplicaStatus.REPLICA_STATUS_REMOVED_VALUE) {
                throw new ProtocolViolationException("full report entry " + index + " has the status " + statusNumber);
            }
            slot += (int) batch.blockIds[index];
            batch.blockIds[index] = BlockId.of(slot, (int) reuseCounts[index]);
        }
        batch.size = count;
    }

    private static void writeColumn(ByteBuffer buffer, long[] values, int count) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, values[index]);
            max = Math.max(max, values[index]);
        }
        int neededWidth = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        int width = neededWidth > MAX_PACKED_WIDTH ? Long.SIZE : neededWidth;
        buffer.putLong(min).put((byte) width);
        int start = buffer.position();
        long partialByte = 0;
        for (int index = 0, bitOffset = 0; width > 0 && index < count; index++, bitOffset += width) {
            int shift = bitOffset & 7;
            long bits = partialByte | (values[index] - min) << shift;
            buffer.putLong(start + (bitOffset >>> 3), bits);
            partialByte = width == Long.SIZE ? 0 : bits >>> ((shift + width) & ~7);
        }
        buffer.position(start + Math.ceilDiv(count * width, Byte.SIZE));
    }

    private static void readColumn(ByteBuffer buffer, int byteCount, long[] values, int count) {
        if (buffer.position() + COLUMN_HEADER_BYTES > byteCount) {
            throw new ProtocolViolationException("full report chunk of " + byteCount + " bytes lacks a column");
        }
        long base = buffer.getLong();
        int width = Byte.toUnsignedInt(buffer.get());
        int start = buffer.position();
        int end = start + Math.ceilDiv(count * width, Byte.SIZE);
        if ((width > MAX_PACKED_WIDTH && width != Long.SIZE) || end > byteCount) {
            throw new ProtocolViolationException("full report chunk of " + byteCount + " bytes has a column of width "
                    + width + " that ends at " + end);
        }
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        for (int index = 0, bitOffset = 0; index < count; index++, bitOffset += width) {
            values[index] = base + ((buffer.getLong(start + (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask);
        }
        buffer.position(end);
    }
}
