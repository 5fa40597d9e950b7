package org.keelfs.storage.volume;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/**
 * One volume's replicas in slot order, at 24 bytes each. Rows live in small immutable pages, so a snapshot copies
 * only the list of pages. Not thread-safe.
 */
final class ReplicaTable {
    /** A row is the sort key, the generation stamp, and {@code length << STATE_BITS | state}. */
    private static final int ROW_LONGS = 3;

    private static final int STATE_BITS = 2;
    private static final int MAX_PAGE_LONGS = 64 * ROW_LONGS;
    private static final List<ReplicaState> STATES = List.of(ReplicaState.values());

    private final int volumeIndex;
    private final List<long[]> pages = new ArrayList<>();
    private int replicaCount;
    private long usedBytes;

    ReplicaTable(int volumeIndex) {
        this.volumeIndex = volumeIndex;
    }

    int getReplicaCount() {
        return replicaCount;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    @Nullable
    Replica findReplica(long blockId) {
        if (pages.isEmpty()) {
            return null;
        }
        long key = swapHalves(blockId);
        long[] page = pages.get(findPageIndex(key));
        int row = findRow(page, key);
        return row < page.length && page[row] == key
                ? new Replica(blockId, page[row + 1], decodeLength(page, row), decodeState(page, row), volumeIndex)
                : null;
    }

    /** Adds or replaces a replica, and returns the previous entry. */
    @Nullable
    Replica putReplica(Replica replica) {
        Replica previous = removeReplica(replica.blockId());
        long key = swapHalves(replica.blockId());
        int pageIndex = findPageIndex(key);
        long[] oldPage = pages.isEmpty() ? new long[0] : pages.remove(pageIndex);
        int row = findRow(oldPage, key);
        long[] page = Arrays.copyOf(oldPage, oldPage.length + ROW_LONGS);
        System.arraycopy(oldPage, row, page, row + ROW_LONGS, oldPage.length - row);
        page[row] = key;
        page[row + 1] = replica.generationStamp();
        page[row + 2] = replica.length() << STATE_BITS | replica.state().ordinal();
        if (page.length > MAX_PAGE_LONGS) {
            pages.add(pageIndex, Arrays.copyOfRange(page, MAX_PAGE_LONGS / 2, page.length));
            page = Arrays.copyOf(page, MAX_PAGE_LONGS / 2);
        }
        pages.add(pageIndex, page);
        replicaCount++;
        usedBytes += replica.length();
        return previous;
    }

    @Nullable
    Replica removeReplica(long blockId) {
        Replica previous = findReplica(blockId);
        if (previous == null) {
            return null;
        }
        long key = swapHalves(blockId);
        int pageIndex = findPageIndex(key);
        long[] oldPage = pages.get(pageIndex);
        if (oldPage.length == ROW_LONGS) {
            pages.remove(pageIndex);
        } else {
            int row = findRow(oldPage, key);
            long[] page = Arrays.copyOf(oldPage, oldPage.length - ROW_LONGS);
            System.arraycopy(oldPage, row + ROW_LONGS, page, row, page.length - row);
            pages.set(pageIndex, page);
        }
        replicaCount--;
        usedBytes -= previous.length();
        return previous;
    }

    InventorySnapshot takeSnapshot(long changeNumber) {
        return new Snapshot(pages.toArray(long[][]::new), replicaCount, changeNumber);
    }

    /** Returns the last page that starts at or before {@code key}, or 0. */
    private int findPageIndex(long key) {
        int low = 0;
        int high = pages.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (pages.get(middle)[0] <= key) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the array index of the first row at or after {@code key}. */
    private static int findRow(long[] page, long key) {
        int row = 0;
        while (row < page.length && page[row] < key) {
            row += ROW_LONGS;
        }
        return row;
    }

    /** Converts between a block id and its sort key, in which the slot is most significant. */
    private static long swapHalves(long value) {
        return Long.rotateLeft(value, Integer.SIZE);
    }

    private static long decodeLength(long[] page, int row) {
        return page[row + 2] >>> STATE_BITS;
    }

    private static ReplicaState decodeState(long[] page, int row) {
        return STATES.get((int) (page[row + 2] & ((1 << STATE_BITS) - 1)));
    }

    private static final class Snapshot implements InventorySnapshot {
        private final long[][] pages;
        private final int replicaCount;
        private final long changeNumber;
        private int nextPageIndex;
        private long[] page = new long[0];
        private int row;

        Snapshot(long[][] pages, int replicaCount, long changeNumber) {
            this.pages = pages;
            this.replicaCount = replicaCount;
            this.changeNumber = changeNumber;
        }

        @Override
        public long getChangeNumber() {
            return changeNumber;
        }

        @Override
        public int getReplicaCount() {
            return replicaCount;
        }

        @Override
        public boolean advance() {
            if (row + ROW_LONGS < page.length) {
                row += ROW_LONGS;
            } else if (nextPageIndex < pages.length) {
                page = pages[nextPageIndex++];
                row = 0;
            } else {
                return false;
            }
            return true;
        }

        @Override
        public InventorySnapshot copyCursor() {
            Snapshot copy = new Snapshot(pages, replicaCount, changeNumber);
            copy.nextPageIndex = nextPageIndex;
            copy.page = page;
            copy.row = row;
            return copy;
        }

        @Override
        public long getBlockId() {
            return swapHalves(page[row]);
        }

        @Override
        public long getGenerationStamp() {
            return page[row + 1];
        }

        @Override
        public long getLength() {
            return decodeLength(page, row);
        }

        @Override
        public ReplicaState getState() {
            return decodeState(page, row);
        }
    }
}
