package org.keelfs.storage.volume;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;

/**
 * What one sync saved. A replica file has two header slots, in separate sectors. Sync number {@code sequence}
 * writes slot {@code sequence % 2}, so a torn write leaves the previous sync's header intact. Big-endian:
 *
 * <pre>
 *  0 u8  format version        14 i64 block id
 *  1 u8  1 if finalized        22 i64 generation stamp
 *  2 u32 checksum format:      30 i64 length
 *        algorithm &lt;&lt; 24 |     38 u32 tail checksum
 *        chunk bytes           42 u32 CRC32C of bytes 0 to 41
 *  6 i64 sequence
 * </pre>
 *
 * @param tailChecksum the CRC of the partial chunk that ends at {@code length}; a later write replaces that
 *     chunk's entry among the other checksums
 */
record ReplicaHeader(
        long sequence,
        long blockId,
        long generationStamp,
        long length,
        int tailChecksum,
        boolean finalized,
        ChecksumFormat format) {
    private static final byte FORMAT_VERSION = 1;
    private static final int SLOT_BYTES = 512;
    private static final int BODY_BYTES = 42;
    private static final int ENCODED_BYTES = BODY_BYTES + Integer.BYTES;
    private static final int ALGORITHM_SHIFT = 24;

    /** The bit of {@code sequence} for {@link #mayBePrefix}. Earlier releases read it as part of the number, and keep it. */
    private static final long PREFIX_FLAG = 1L << 62;

    static ReplicaHeader createEmpty(long blockId, long generationStamp, ChecksumFormat format) {
        return new ReplicaHeader(0, blockId, generationStamp, 0, 0, false, format);
    }

    /** Returns the valid headers of {@code blockId}, oldest first. */
    static List<ReplicaHeader> readSlots(DiskFile file, long blockId) throws IOException {
        List<ReplicaHeader> headers = readSlots(file);
        headers.removeIf(header -> header.blockId() != blockId);
        return headers;
    }

    /** Returns the header of the finalized {@code replica}, or null if the newest of {@code headers} does not match it. */
    static @Nullable ReplicaHeader findFinalized(List<ReplicaHeader> headers, Replica replica) {
        return !headers.isEmpty()
                        && headers.getLast().finalized()
                        && headers.getLast().generationStamp() == replica.generationStamp()
                        && headers.getLast().length() == replica.length()
                ? headers.getLast()
                : null;
    }

    static List<ReplicaHeader> readSlots(DiskFile file) throws IOException {
        ByteBuffer slots = readSlotBytes(file);
        List<ReplicaHeader> headers = new ArrayList<>(2);
        for (int offset = 0; offset <= SLOT_BYTES; offset += SLOT_BYTES) {
            ByteBuffer slot = slots.slice(offset, ENCODED_BYTES);
            if (slot.get(0) == FORMAT_VERSION && slot.getInt(BODY_BYTES) == computeSlotChecksum(slot)) {
                headers.add(decodeSlot(slot));
            }
        }
        headers.sort(Comparator.comparingLong(ReplicaHeader::sequence));
        return headers;
    }

    /** Returns whether the slot of the first sync has never been written, as opposed to damaged. */
    static boolean isFirstSyncSlotBlank(DiskFile file) throws IOException {
        return readSlotBytes(file).slice(SLOT_BYTES, ENCODED_BYTES).equals(ByteBuffer.allocate(ENCODED_BYTES));
    }

    private static ByteBuffer readSlotBytes(DiskFile file) throws IOException {
        ByteBuffer slots = ByteBuffer.allocate(SLOT_BYTES + ENCODED_BYTES);
        try {
            file.readFully(slots, 0);
        } catch (EOFException e) {
            // A file that was never synced can end anywhere; the missing bytes stay zero.
            file.readFully(slots.clear().limit((int) Math.min(slots.capacity(), file.getSize())), 0);
        }
        return slots.clear();
    }

    /** See {@link org.keelfs.storage.replica.ReplicaReader#mayBePrefix}. */
    boolean mayBePrefix() {
        return (sequence & PREFIX_FLAG) != 0;
    }

    ReplicaHeader withPrefixFlag() {
        return new ReplicaHeader(
                sequence | PREFIX_FLAG, blockId, generationStamp, length, tailChecksum, finalized, format);
    }

    void writeSlot(DiskFile file) throws IOException {
        file.write(encodeSlot(), sequence % 2 * SLOT_BYTES);
    }

    /**
     * Copies this header, after its sync, to the slot that the next sync will use. Two equal headers prove that
     * the sync completed, so that damage below the length is corruption rather than a torn tail.
     */
    void mirrorSlot(DiskFile file) throws IOException {
        file.write(encodeSlot(), (sequence + 1) % 2 * SLOT_BYTES);
    }

    private ByteBuffer encodeSlot() {
        ByteBuffer slot = ByteBuffer.allocate(ENCODED_BYTES)
                .put(FORMAT_VERSION)
                .put((byte) (finalized ? 1 : 0))
                .putInt(format.algorithm().ordinal() << ALGORITHM_SHIFT | format.chunkBytes())
                .putLong(sequence)
                .putLong(blockId)
                .putLong(generationStamp)
                .putLong(length)
                .putInt(tailChecksum);
        return slot.putInt(computeSlotChecksum(slot)).flip();
    }

    private static ReplicaHeader decodeSlot(ByteBuffer slot) {
        ChecksumFormat format = new ChecksumFormat(
                ChecksumFormat.Algorithm.values()[slot.get(2)], slot.getInt(2) & ((1 << ALGORITHM_SHIFT) - 1));
        return new ReplicaHeader(
                slot.getLong(6),
                slot.getLong(14),
                slot.getLong(22),
                slot.getLong(30),
                slot.getInt(38),
                slot.get(1) == 1,
                format);
    }

    private static int computeSlotChecksum(ByteBuffer slot) {
        return ChecksumFormat.DEFAULT.computeChecksum(slot.slice(0, BODY_BYTES));
    }
}
