package org.keelfs.sim;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file's bytes, with an undo log of the changes since the last sync. A sector is written whole or not at all. */
final class FileContents implements Inode {
    private static final int SECTOR_BYTES = 512;
    private static final byte[] EMPTY = new byte[0];

    /** The range {@code [start, end)} held {@code oldBytes} followed by zeros. */
    private record Change(int start, int end, byte[] oldBytes, int oldSize) {
        byte getOldByte(int position) {
            return position - start < oldBytes.length ? oldBytes[position - start] : 0;
        }
    }

    private final List<Change> unsyncedChanges = new ArrayList<>();

    /** What the device holds at each position whose cached byte no sync will write. */
    private final NavigableMap<Integer, Byte> deviceBytesByPosition = new TreeMap<>();

    /** Zero from {@code size} on. */
    private byte[] bytes = EMPTY;

    private int size;

    @Override
    public FileContents copy() {
        FileContents copy = new FileContents();
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        return copy;
    }

    @Override
    public long getByteCount() {
        return size;
    }

    /** Returns a view of up to {@code maxByteCount} bytes from {@code position}. */
    ByteBuffer getRange(long position, long maxByteCount) {
        int start = (int) Math.min(position, size);
        return ByteBuffer.wrap(bytes, start, (int) Math.min(maxByteCount, size - start));
    }

    void write(ByteBuffer source, long position) {
        if (!source.hasRemaining()) {
            return;
        }
        int end = Math.toIntExact(position + source.remaining());
        int start = (int) position;
        recordChange(start, end);
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, bytes.length * 2));
        }
        source.get(bytes, start, end - start);
        size = Math.max(size, end);
    }

    void truncate(long newSize) {
        if (newSize < size) {
            recordChange((int) newSize, size);
            Arrays.fill(bytes, (int) newSize, size, (byte) 0);
            size = (int) newSize;
        }
    }

    void sync() {
        if (!deviceBytesByPosition.isEmpty()) {
            unsyncedChanges.forEach(change ->
                    deviceBytesByPosition.subMap(change.start(), change.end()).clear());
        }
        unsyncedChanges.clear();
    }

    void dropDirtyPages() {
        for (Change change : unsyncedChanges) {
            for (int position = change.start(); position < change.end(); position++) {
                deviceBytesByPosition.putIfAbsent(position, change.getOldByte(position));
            }
        }
        unsyncedChanges.clear();
    }

    void flipBit(long position, int bitIndex) {
        if (position < 0 || position >= size) {
            throw new IllegalArgumentException("position " + position + " is outside a file of " + size + " bytes");
        }
        bytes[(int) position] ^= (byte) (1 << bitIndex);
    }

    /** Keeps none, all or a random mixture of the unsynced changes. */
    void losePower(RandomGenerator random) {
        int changeCount = unsyncedChanges.size();
        if (changeCount > 0) {
            switch (random.nextInt(4)) {
                case 0 -> rollBack(new int[getSectorCount()], getSizeAfter(0));
                case 1 -> {}
                case 2 -> rollBack(createUniformCounts(changeCount), drawSize(random));
                default ->
                    rollBack(random.ints(getSectorCount(), 0, changeCount + 1).toArray(), drawSize(random));
            }
        }
        unsyncedChanges.clear();
        deviceBytesByPosition.headMap(size).forEach((position, value) -> bytes[position] = value);
        deviceBytesByPosition.clear();
    }

    private int[] createUniformCounts(int count) {
        int[] counts = new int[getSectorCount()];
        Arrays.fill(counts, count);
        return counts;
    }

    /** Returns a size that the file had since the last sync, or one in the middle of a write that extended it. */
    private int drawSize(RandomGenerator random) {
        int index = random.nextInt(unsyncedChanges.size());
        int before = getSizeAfter(index);
        int after = getSizeAfter(index + 1);
        return after > before && random.nextBoolean() ? random.nextInt(before, after) : after;
    }

    private int getSizeAfter(int changeCount) {
        return changeCount == unsyncedChanges.size()
                ? size
                : unsyncedChanges.get(changeCount).oldSize();
    }

    /** Reverts each sector to its state after the first {@code keptChangeCounts[sector]} changes. */
    private void rollBack(int[] keptChangeCounts, int newSize) {
        for (int index = unsyncedChanges.size() - 1; index >= 0; index--) {
            Change change = unsyncedChanges.get(index);
            for (int position = change.start(); position < change.end(); position++) {
                if (keptChangeCounts[position / SECTOR_BYTES] <= index) {
                    bytes[position] = change.getOldByte(position);
                }
            }
        }
        size = newSize;
        Arrays.fill(bytes, size, bytes.length, (byte) 0);
    }

    private int getSectorCount() {
        return Math.ceilDiv(bytes.length, SECTOR_BYTES);
    }

    private void recordChange(int start, int end) {
        byte[] oldBytes = start < size ? Arrays.copyOfRange(bytes, start, Math.min(end, size)) : EMPTY;
        unsyncedChanges.add(new Change(start, end, oldBytes, size));
    }
}
