package org.keelfs.core.report;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Predicate;
import org.keelfs.core.BlockId;
import org.keelfs.core.net.ProtocolViolationException;

/**
 * Up to 256 finalized replicas, described by their slots and one {@link ReplicaDigest} hash of their ids, stamps, lengths
 * and states. The server reads those from its own rows, and uses them only if they have that hash. Reusable; not
 * thread-safe.
 *
 * <p>The sorted slots, minus the first, are in Elias-Fano coding. All values are little-endian:
 *
 * <pre>
 * 8 bytes  hash sum
 * 4 bytes  first slot
 * 1 byte   slot count - 1
 * 1 byte   low width: 0 to 31
 * 1 byte   high byte count
 * n bytes  the low bits of each value, rounded up to a whole byte at the end
 * n bytes  a bit set with the bit (value >> low width) + index for each value
 * </pre>
 */
public final class SlotGroup {
    public static final int CAPACITY = 256;

    /** The most groups in one chunk. */
    public static final int MAX_GROUP_COUNT = 1024;

    /** The most replicas that a node puts into one chunk's groups. */
    public static final int MAX_CHUNK_REPLICA_COUNT = 128 * CAPACITY;

    /** The largest {@code range_bits} with which the most groups and replicas fit into a chunk. */
    public static final int MAX_RANGE_BITS = 22;

    public static final int HEADER_BYTES = 15;

    /** The longest group that {@link #skipGroup} accepts. */
    public static final int MAX_ENCODED_BYTES = HEADER_BYTES + CAPACITY * 31 / Byte.SIZE + 255;

    private static final int FIRST_SLOT_OFFSET = 8;
    private static final int COUNT_OFFSET = 12;
    private static final int WIDTH_OFFSET = 13;
    private static final int HIGH_BYTES_OFFSET = 14;
    private static final int MAX_HIGH_BYTES = 3 * CAPACITY / Byte.SIZE;
    private static final int MAX_CHUNK_BYTES = 128 * HEADER_BYTES + MAX_CHUNK_REPLICA_COUNT * Integer.BYTES;

    /** Has room for an 8-byte access at the end of the longest chunk. */
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocate(MAX_CHUNK_BYTES + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN));

    private final int[] slots = new int[CAPACITY];
    private final long[] highWords = new long[MAX_HIGH_BYTES / Long.BYTES];
    private int size;
    private long hashSum;

    /** Returns the calling thread's empty buffer for {@link #encode}. */
    public static ByteBuffer getEmptyBuffer() {
        return BUFFER.get().clear();
    }

    /**
     * Passes each of the {@code encoded} groups to {@code action}, and returns the indexes of those for which it returned false.
     *
     * @throws ProtocolViolationException if a group is malformed
     */
    public static IntList decodeGroups(ByteString encoded, Predicate<SlotGroup> action) {
        ByteBuffer buffer = copyToBuffer(encoded);
        SlotGroup group = new SlotGroup();
        IntList refusedIndexes = new IntArrayList();
        for (int index = 0; buffer.position() < encoded.size(); index++) {
            require(index < MAX_GROUP_COUNT, "too many groups");
            group.decode(buffer, encoded.size());
            if (!action.test(group)) {
                refusedIndexes.add(index);
            }
        }
        return refusedIndexes;
    }

    /**
     * Returns the calling thread's buffer, which has an array, with {@code encoded} at its position 0.
     *
     * @throws ProtocolViolationException if no chunk has that many bytes
     */
    public static ByteBuffer copyToBuffer(ByteString encoded) {
        require(encoded.size() <= MAX_CHUNK_BYTES, "too many bytes");
        ByteBuffer buffer = getEmptyBuffer();
        encoded.copyTo(buffer);
        return buffer.clear();
    }

    /**
     * Returns the position after the group at {@code position}, from its header alone.
     *
     * @throws ProtocolViolationException if the header is malformed, or the group exceeds {@code endPosition}
     */
    public static int skipGroup(ByteBuffer buffer, int position, int endPosition) {
        require(position + HEADER_BYTES <= endPosition, "a truncated header");
        int width = Byte.toUnsignedInt(buffer.get(position + WIDTH_OFFSET));
        int nextPosition = position
                + HEADER_BYTES
                + (readSize(buffer, position) * width + 7) / Byte.SIZE
                + Byte.toUnsignedInt(buffer.get(position + HIGH_BYTES_OFFSET));
        require(width < Integer.SIZE && nextPosition <= endPosition, "a wrong width or length");
        return nextPosition;
    }

    /** Returns the replica count of the group at {@code position}. */
    public static int readSize(ByteBuffer buffer, int position) {
        return Byte.toUnsignedInt(buffer.get(position + COUNT_OFFSET)) + 1;
    }

    /** Returns the hash sum of the group at {@code position}. */
    public static long readHashSum(ByteBuffer buffer, int position) {
        return buffer.getLong(position);
    }

    /** Returns the first slot of the group at {@code position}. */
    public static int readFirstSlot(ByteBuffer buffer, int position) {
        return buffer.getInt(position + FIRST_SLOT_OFFSET);
    }

    /** Adds a finalized replica whose slot is not negative. Any order is valid, and slot order is fastest. */
    public void add(long blockId, long stamp, long length) {
        slots[size++] = BlockId.getSlot(blockId);
        hashSum += ReplicaDigest.computeHash(blockId, stamp, length);
    }

    public void clear() {
        size = 0;
        hashSum = 0;
    }

    public int size() {
        return size;
    }

    /** Returns the backing array. After decoding, its first {@link #size} slots can have any value. */
    public int[] getSlots() {
        return slots;
    }

    public void addTo(ReplicaDigest digest) {
        digest.addSum(size, hashSum);
    }

    /** Returns whether {@code digest} is of exactly this group's replicas. */
    public boolean matches(ReplicaDigest digest) {
        return digest.matchesSum(size, hashSum);
    }

    /** Appends this group, which is not empty, to {@code buffer}. */
    public void encode(ByteBuffer buffer) {
        int count = size;
        sortSlots();
        int firstSlot = slots[0];
        int range = slots[count - 1] - firstSlot;
        int width = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(Math.max(1, range / count));
        int highBytes = Math.ceilDiv((range >>> width) + count, Byte.SIZE);
        buffer.putLong(hashSum)
                .putInt(firstSlot)
                .put((byte) (count - 1))
                .put((byte) width)
                .put((byte) highBytes);
        int lowStart = buffer.position();
        long lowMask = (1L << width) - 1;
        long partialByte = 0;
        Arrays.fill(highWords, 0);
        for (int index = 0, bitOffset = 0; index < count; index++, bitOffset += width) {
            int value = slots[index] - firstSlot;
            int shift = bitOffset & 7;
            long bits = partialByte | (value & lowMask) << shift;
            buffer.putLong(lowStart + (bitOffset >>> 3), bits);
            partialByte = bits >>> ((shift + width) & ~7);
            int highBit = (value >>> width) + index;
            highWords[highBit >>> 6] |= 1L << highBit;
        }
        int highStart = lowStart + Math.ceilDiv(count * width, Byte.SIZE);
        for (int offset = 0; offset < highBytes; offset += Long.BYTES) {
            buffer.putLong(highStart + offset, highWords[offset / Long.BYTES]);
        }
        buffer.position(highStart + highBytes);
    }

    private void sortSlots() {
        int differences = 0;
        for (int index = 1; index < size; index++) {
            differences |= slots[index] - slots[index - 1];
        }
        if (differences < 0) {
            Arrays.sort(slots, 0, size);
        }
    }

    /**
     * Replaces this group with the one at the position of {@code buffer}, which has 8 more bytes after {@code endPosition}.
     *
     * @throws ProtocolViolationException if the group is malformed
     */
    public void decode(ByteBuffer buffer, int endPosition) {
        int position = buffer.position();
        int nextPosition = skipGroup(buffer, position, endPosition);
        hashSum = readHashSum(buffer, position);
        int firstSlot = readFirstSlot(buffer, position);
        int count = readSize(buffer, position);
        int width = buffer.get(position + WIDTH_OFFSET);
        int lowStart = position + HEADER_BYTES;
        int highStart = lowStart + (count * width + 7) / Byte.SIZE;
        int highBits = (nextPosition - highStart) * Byte.SIZE;
        long lowMask = (1L << width) - 1;
        int index = 0;
        for (int wordBit = 0; wordBit < highBits; wordBit += Long.SIZE) {
            long word = buffer.getLong(highStart + wordBit / Byte.SIZE)
                    & (-1L >>> Math.max(0, wordBit + Long.SIZE - highBits));
            int endIndex = index + Long.bitCount(word);
            require(endIndex <= count, "too many slots");
            for (; index < endIndex; index++, word &= word - 1) {
                int bitOffset = index * width;
                int low = (int) ((buffer.getLong(lowStart + (bitOffset >>> 3)) >>> (bitOffset & 7)) & lowMask);
                slots[index] = firstSlot + ((wordBit + Long.numberOfTrailingZeros(word) - index) << width | low);
            }
        }
        require(index == count, "too few slots");
        size = count;
        buffer.position(nextPosition);
    }

    private static void require(boolean condition, String defect) {
        if (!condition) {
            throw new ProtocolViolationException("a chunk's slot_groups have " + defect);
        }
    }
}
