package org.keelfs.metadata.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.metadata.table.TableMemory;

/**
 * Holds encoded slot groups off the heap, by slot range, so that a {@link RangeSweep} reads each range's groups in sequence.
 * Any threads may add chunks concurrently. Reading starts after the last addition has returned.
 *
 * <p>A page has groups of one range. Each is preceded by a little-endian tag of 4 bytes, {@code (chunk index + 1) << 10 | group
 * index}. A tag of 0 ends the page.
 */
public final class GroupBuffer implements AutoCloseable {
    static final int PAGE_BYTES = 2048;
    static final int MAX_PAGE_GROUP_COUNT = PAGE_BYTES / (Integer.BYTES + SlotGroup.HEADER_BYTES);

    private static final int GROUP_INDEX_BITS = Integer.numberOfTrailingZeros(SlotGroup.MAX_GROUP_COUNT);
    private static final int MAX_CHUNK_COUNT = Integer.MAX_VALUE >>> GROUP_INDEX_BITS;

    /** The pages of one range that one writer has filled. */
    private static final class PageList {
        final IntArrayList pageIndexes = new IntArrayList();
        long position;
        int freeBytes;
    }

    /** The pages that one thread at a time appends to. */
    private static final class Writer {
        final Int2ObjectOpenHashMap<PageList> pagesByRange = new Int2ObjectOpenHashMap<>();
        final byte[] record = new byte[Integer.BYTES + SlotGroup.MAX_ENCODED_BYTES];
    }

    private final TableMemory memory;
    private final MemorySegment pages;
    private final int pageCapacity;
    private final int rangeBits;
    private final AtomicInteger pageCount = new AtomicInteger();
    private final LongAdder replicaCount = new LongAdder();
    private final List<BufferedChunk> chunks = new ArrayList<>();
    private final List<Writer> writers = new ArrayList<>();
    private final Deque<Writer> idleWriters = new ArrayDeque<>();

    /** Uses at most {@code maxBytes} of {@code memory}. A range has {@code 1 << rangeBits} slots. */
    public GroupBuffer(TableMemory memory, long maxBytes, int rangeBits) {
        this.memory = memory;
        this.rangeBits = rangeBits;
        pages = memory.reserve(maxBytes);
        pageCapacity = (int) Math.min(Math.min(maxBytes, pages.byteSize()) / PAGE_BYTES, 1 << 30);
    }

    /**
     * Copies a chunk's {@code slot_groups}. Returns null if they do not fit.
     *
     * @throws ProtocolViolationException if a group's header is malformed
     */
    public @Nullable BufferedChunk tryAdd(ByteString slotGroups) {
        ByteBuffer encoded = SlotGroup.copyToBuffer(slotGroups);
        BufferedChunk chunk = new BufferedChunk();
        int firstTag;
        Writer writer;
        synchronized (this) {
            if (chunks.size() == MAX_CHUNK_COUNT) {
                return null;
            }
            chunks.add(chunk);
            firstTag = chunks.size() << GROUP_INDEX_BITS;
            if (idleWriters.isEmpty()) {
                writers.add(new Writer());
                idleWriters.push(writers.getLast());
            }
            writer = idleWriters.pop();
        }
        try {
            // The groups of a chunk that is not returned are never claimed.
            return appendGroups(writer, chunk, firstTag, encoded, slotGroups.size()) ? chunk : null;
        } finally {
            synchronized (this) {
                idleWriters.push(writer);
            }
        }
    }

    public long getReplicaCount() {
        return replicaCount.sum();
    }

    public long getUsedBytes() {
        return (long) Math.min(pageCount.get(), pageCapacity) * PAGE_BYTES;
    }

    @Override
    public void close() {
        memory.release(pages);
    }

    static int getChunkIndex(int tag) {
        return (tag >>> GROUP_INDEX_BITS) - 1;
    }

    static int getGroupIndex(int tag) {
        return tag & (SlotGroup.MAX_GROUP_COUNT - 1);
    }

    int getRangeBits() {
        return rangeBits;
    }

    synchronized BufferedChunk[] getChunks() {
        return chunks.toArray(BufferedChunk[]::new);
    }

    /** Returns the indexes of the ranges that have a group, in ascending order. */
    synchronized int[] getRanges() {
        IntSortedSet ranges = new IntAVLTreeSet();
        writers.forEach(writer -> ranges.addAll(writer.pagesByRange.keySet()));
        return ranges.toIntArray();
    }

    synchronized IntList getPageIndexes(int range) {
        IntList pageIndexes = new IntArrayList();
        for (Writer writer : writers) {
            PageList list = writer.pagesByRange.get(range);
            if (list != null) {
                pageIndexes.addAll(list.pageIndexes);
            }
        }
        return pageIndexes;
    }

    void copyPage(int pageIndex, byte[] target, int targetOffset) {
        MemorySegment.copy(pages, JAVA_BYTE, (long) pageIndex * PAGE_BYTES, target, targetOffset, PAGE_BYTES);
    }

    private boolean appendGroups(Writer writer, BufferedChunk chunk, int firstTag, ByteBuffer encoded, int byteCount) {
        int addedCount = 0;
        for (int position = 0, groupIndex = 0; position < byteCount; groupIndex++) {
            if (groupIndex == SlotGroup.MAX_GROUP_COUNT) {
                throw new ProtocolViolationException("a chunk has more than " + groupIndex + " slot_groups");
            }
            int nextPosition = SlotGroup.skipGroup(encoded, position, byteCount);
            if (!appendGroup(writer, firstTag | groupIndex, encoded, position, nextPosition - position)) {
                return false;
            }
            chunk.addGroup(SlotGroup.readSize(encoded, position), SlotGroup.readHashSum(encoded, position));
            addedCount += SlotGroup.readSize(encoded, position);
            position = nextPosition;
        }
        replicaCount.add(addedCount);
        return true;
    }

    private boolean appendGroup(Writer writer, int tag, ByteBuffer encoded, int position, int groupBytes) {
        int recordBytes = Integer.BYTES + groupBytes;
        int range = SlotGroup.readFirstSlot(encoded, position) >>> rangeBits;
        PageList list = writer.pagesByRange.get(range);
        if (list == null || list.freeBytes < recordBytes) {
            list = addPage(writer, range);
            if (list == null) {
                return false;
            }
        }
        for (int index = 0; index < Integer.BYTES; index++) {
            writer.record[index] = (byte) (tag >>> (index * Byte.SIZE));
        }
        System.arraycopy(encoded.array(), position, writer.record, Integer.BYTES, groupBytes);
        MemorySegment.copy(writer.record, 0, pages, JAVA_BYTE, list.position, recordBytes);
        list.position += recordBytes;
        list.freeBytes -= recordBytes;
        return true;
    }

    private @Nullable PageList addPage(Writer writer, int range) {
        int pageIndex = pageCount.getAndIncrement();
        if (pageIndex >= pageCapacity) {
            return null;
        }
        PageList list = writer.pagesByRange.computeIfAbsent(range, _ -> new PageList());
        list.pageIndexes.add(pageIndex);
        list.position = (long) pageIndex * PAGE_BYTES;
        list.freeBytes = PAGE_BYTES - Integer.BYTES;
        return list;
    }
}
