package org.keelfs.metadata.namespace.events;

import com.google.common.base.Splitter;
import com.google.protobuf.CodedOutputStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.namespace.proto.UpdateWatchesEdit;
import org.keelfs.metadata.namespace.proto.Watch;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;

/**
 * The watched paths and their most recent events. Used on the apply thread only.
 *
 * <p>Each event has the next txid, and so has the start of a watch: no position from before the start can pass for a later one.
 * An entry of the ring is a 16-bit count, that many 16-bit ids of the watches that the event concerns, and the {@link ChangeEvent}.
 * A watch's row has the txid after which the ring holds all of its events, and the txid of its last event.
 */
public final class ChangeFeed {
    public static final int MAX_WATCH_COUNT = 4096;
    public static final long MAX_CAPACITY_BYTES = EventRing.MAX_CAPACITY_BYTES;

    /** Leaves every txid below 2^53, which JSON readers represent exactly. */
    private static final int INCARNATION_SHIFT = 46;

    private static final int MAX_ENTRY_BYTES = 1 << 20;
    private static final int COMPLETE_AFTER_TXID = 0;
    private static final int LAST_EVENT_TXID = 8;
    private static final int ROW_BYTES = 16;
    private static final Splitter NAME_SPLITTER = Splitter.on('/').omitEmptyStrings();

    private final EventRing ring;
    private final RowTable watchRows;
    private final UndoLog undoLog;
    private final NavigableMap<Integer, Watch> watchesById = new TreeMap<>();
    private final WatchTree watchTree = new WatchTree();

    public ChangeFeed(TableMemory memory, UndoLog undoLog) {
        this.undoLog = undoLog;
        ring = new EventRing(memory);
        watchRows = new RowTable(memory, "feed-watches", ROW_BYTES, MAX_WATCH_COUNT);
    }

    public static List<String> splitPath(String path) {
        return NAME_SPLITTER.splitToList(path);
    }

    public List<RowTable> getTables() {
        List<RowTable> tables = new ArrayList<>(ring.getTables());
        tables.add(watchRows);
        return tables;
    }

    public boolean hasWatches() {
        return !watchesById.isEmpty();
    }

    /** Returns a view of the watches, in the order of their ids. */
    public Collection<Watch> getWatches() {
        return watchesById.values();
    }

    public WatchTree getWatchTree() {
        return watchTree;
    }

    /** Returns the ids of the watches of the path {@code names} and of its ancestors, deepest first. */
    public IntList findCoveringWatches(List<String> names) {
        IntList watchIds = new IntArrayList();
        WatchTree node = watchTree;
        for (int depth = 0; node != null; depth++) {
            if (node.getWatchId() != WatchTree.NO_WATCH) {
                watchIds.add(0, node.getWatchId());
            }
            node = depth < names.size() ? node.findChild(names.get(depth)) : null;
        }
        return watchIds;
    }

    public @Nullable Watch findWatch(int watchId) {
        return watchesById.get(watchId);
    }

    /** Returns the lowest unused id, which is {@link #MAX_WATCH_COUNT} if there is none. */
    public int findFreeWatchId() {
        int watchId = 0;
        for (int usedId : watchesById.keySet()) {
            if (usedId != watchId) {
                break;
            }
            watchId++;
        }
        return watchId;
    }

    public long getMaxCapacityBytes() {
        return ring.getMaxCapacityBytes();
    }

    public long getNewestTxid() {
        return ring.getNewestNumber();
    }

    /** Returns the lowest position from which a reader of the watch misses no event. */
    public long getCompleteAfterTxid(int watchId) {
        return watchRows.getLong(watchId, COMPLETE_AFTER_TXID);
    }

    /** Returns a txid after which the watch has no event. */
    public long getLastEventTxid(int watchId) {
        return watchRows.getLong(watchId, LAST_EVENT_TXID);
    }

    public long getOldestTxid() {
        return ring.getOldestNumber();
    }

    /** Returns the serialized event {@code txid}, which the ring must hold, or null if it does not concern the watch. */
    public byte @Nullable [] findEvent(long txid, int watchId) {
        CharBuffer watchIds = readWatchIds(txid);
        while (watchIds.hasRemaining()) {
            if (watchIds.get() == watchId) {
                return ring.readTail(txid, (watchIds.limit() + 1) * Character.BYTES);
            }
        }
        return null;
    }

    /** Applies {@code edit}. The txids of an {@code incarnation} lie above those of all earlier ones. */
    public void updateWatches(UpdateWatchesEdit edit, int incarnation) {
        if (!hasWatches()) {
            ring.reset(Math.max(getNewestTxid(), (long) incarnation << INCARNATION_SHIFT) + 1, edit.getCapacityBytes());
        }
        edit.getStoppedIdsList().forEach(watchId -> replaceWatch(watchId, null));
        for (Watch watch : edit.getWatchesList()) {
            if (replaceWatch(watch.getId(), watch) == null) {
                addGap(IntList.of(watch.getId()));
            }
        }
    }

    /** Ends every watch, so that each reader of a history that a restore has discarded learns of its gap. */
    public void stopWatches() {
        List.copyOf(watchesById.keySet()).forEach(watchId -> replaceWatch(watchId, null));
    }

    public void loadWatches(List<Watch> watches) {
        watches.forEach(watch -> replaceWatch(watch.getId(), watch));
    }

    /** Gives {@code event} the next txid, and stores it for the distinct {@code watchIds}. */
    public void addEvent(IntList watchIds, ChangeEvent.Builder event) {
        long txid = getNewestTxid() + 1;
        ChangeEvent message = event.setTxid(txid).build();
        int headerBytes = (watchIds.size() + 1) * Character.BYTES;
        int entryBytes = headerBytes + message.getSerializedSize();
        if (entryBytes > Math.min(MAX_ENTRY_BYTES, ring.getCapacityBytes())) {
            addGap(watchIds);
            return;
        }
        ByteBuffer entry = ByteBuffer.allocate(entryBytes).putChar((char) watchIds.size());
        for (int watchId : watchIds) {
            entry.putChar((char) watchId);
            watchRows.putLong(watchId, LAST_EVENT_TXID, txid);
        }
        try {
            message.writeTo(CodedOutputStream.newInstance(entry.array(), headerBytes, entryBytes - headerBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        addEntry(entry.array());
    }

    /** Uses the next txid for no event, and invalidates all earlier positions in the watches. */
    public void addGap(IntList watchIds) {
        addEntry(new byte[Character.BYTES]);
        for (int watchId : watchIds) {
            watchRows.putLong(watchId, COMPLETE_AFTER_TXID, getNewestTxid());
            watchRows.putLong(watchId, LAST_EVENT_TXID, getNewestTxid());
        }
    }

    private void addEntry(byte[] entry) {
        while (!ring.hasSpace(entry.length)) {
            long txid = ring.getOldestNumber();
            for (CharBuffer watchIds = readWatchIds(txid); watchIds.hasRemaining(); ) {
                int watchId = watchIds.get();
                // A later watch with the same id has started after this event.
                watchRows.putLong(watchId, COMPLETE_AFTER_TXID, Math.max(txid, getCompleteAfterTxid(watchId)));
            }
            ring.removeOldest();
        }
        ring.addEntry(entry);
    }

    private CharBuffer readWatchIds(long txid) {
        int watchCount =
                ByteBuffer.wrap(ring.readBytes(txid, 0, Character.BYTES)).getChar();
        return ByteBuffer.wrap(ring.readBytes(txid, Character.BYTES, watchCount * Character.BYTES))
                .asCharBuffer();
    }

    /** Returns the replaced watch. */
    private @Nullable Watch replaceWatch(int watchId, @Nullable Watch watch) {
        Watch oldWatch = watch == null ? watchesById.remove(watchId) : watchesById.put(watchId, watch);
        undoLog.addAction(() -> replaceWatch(watchId, oldWatch));
        if (oldWatch != null) {
            watchTree.setWatchId(splitPath(oldWatch.getPath()), WatchTree.NO_WATCH);
        }
        if (watch != null) {
            watchTree.setWatchId(splitPath(watch.getPath()), watchId);
        }
        return oldWatch;
    }
}
