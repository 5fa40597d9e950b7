package org.keelfs.journal.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.ProcessIds;
import org.keelfs.journal.protocol.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata server's {@link Watermark}: the last epoch and position that it has relied on without an answer from every
 * journal node. It is what reveals a journal node's old disk while another node is unreachable (invariants I2 and I11).
 *
 * <p>The file is one sector that is overwritten in place, so a save is one sync. A missing or damaged file makes the
 * watermark incomplete, which delays an election at worst. Confined to one event loop.
 */
final class WatermarkStore {
    private static final Logger LOG = LoggerFactory.getLogger(WatermarkStore.class);
    private static final int SAVE_TIMEOUT_TICK_COUNT = 4 * Ticks.PER_LINK_TIMEOUT;

    /** Keeps the file within one sector. */
    private static final int MAX_REPLACED_PROCESS_COUNT = 40;

    /** A longer list of node processes has removed nodes, which the file leaves out. */
    private static final int MAX_DENSE_PROCESS_COUNT = 9;

    private final Disk disk;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final Path directory;
    private final Path file;
    private final Runnable saveListener;
    private Watermark current = Watermark.getDefaultInstance();
    private Watermark durable = Watermark.getDefaultInstance();
    private boolean saving;
    private int savingTickCount;
    private boolean lastSaveFailed;
    private boolean probeRequested;
    private boolean identityVerified;

    /** While the watermark is incomplete, an upper bound on what the lost file held. */
    private @Nullable Watermark upperBound;

    private boolean closed;
    /** Confined to the worker. */
    private boolean initialized;

    /** Confined to the worker. */
    private boolean intactFileLoaded;

    /** {@code saveListener} runs on the event loop after each successful save. */
    WatermarkStore(NodeRuntime runtime, EventLoop eventLoop, Path directory, Runnable saveListener) {
        this.disk = runtime.getDisk();
        this.eventLoop = eventLoop;
        // One thread for the whole process, so that a load follows the last save of a closed store.
        this.worker = runtime.getWorkerPool("journal-watermark", 1);
        this.directory = directory;
        this.file = directory.resolve("journal-witness");
        this.saveListener = saveListener;
    }

    /** Reads the file, and then runs {@code callback} on the event loop. */
    void load(Runnable callback) {
        worker.execute(() -> {
            Watermark stored = read();
            eventLoop.execute(() -> {
                // The file may not have been synced, so it is saved again before anything relies on it.
                update(stored);
                callback.run();
            });
        });
    }

    Watermark getCurrent() {
        return current;
    }

    boolean isComplete() {
        return current.getComplete();
    }

    /**
     * Returns the watermark for a heartbeat. It verifies a process only after the replacement of its predecessor is saved,
     * unless the disk fails.
     */
    Watermark getAnnounced() {
        if (isFailing() || current.getNodeProcessIdsList().equals(durable.getNodeProcessIdsList())) {
            return current;
        }
        return current.toBuilder().clearComplete().build();
    }

    /**
     * Raises the process id of each current journal node to the one that this server reaches, or that another node reports.
     */
    void raiseProcesses(NodeLinks links) {
        Watermark.Builder watermark = current.toBuilder().clearNodeProcessIds();
        for (NodeLink link : links.getAllWithJoining()) {
            while (watermark.getNodeProcessIdsCount() < link.getIndex()) {
                watermark.addNodeProcessIds(0);
            }
            long reportedId = ProcessIds.max(
                    link.isReachable() ? link.getReport().getProcessId() : 0,
                    links.findHighestProcessId(link.getIndex()));
            watermark.addNodeProcessIds(ProcessIds.max(getProcessId(link.getIndex()), reportedId));
        }
        update(watermark.build());
    }

    /**
     * Without a membership, records the process that this server reaches for each journal node, by its index; 0 means none. A replaced process may be the paused
     * original of a copy, and then lacks what the copy acknowledges.
     */
    void recordProcesses(SortedMap<Integer, Long> processIds) {
        Watermark.Builder watermark = current.toBuilder().clearNodeProcessIds().clearReplacedProcessIds();
        List<Long> replacedIds = new ArrayList<>(current.getReplacedProcessIdsList());
        for (int index = 0; index <= processIds.lastKey(); index++) {
            long previousId = processIds.containsKey(index) ? getProcessId(index) : 0;
            long reachedId = processIds.getOrDefault(index, 0L);
            long processId = reachedId == 0 ? previousId : reachedId;
            watermark.addNodeProcessIds(processId);
            if (previousId != 0 && previousId != processId && replacedIds.size() < MAX_REPLACED_PROCESS_COUNT) {
                replacedIds.add(previousId);
            }
        }
        // An unreachable node has not learned of the replacements, so none is dropped until it returns.
        int firstIndex =
                processIds.containsValue(0L) ? 0 : Math.max(0, replacedIds.size() - MAX_REPLACED_PROCESS_COUNT / 2);
        update(watermark
                .addAllReplacedProcessIds(replacedIds.subList(firstIndex, replacedIds.size()))
                .build());
    }

    Watermark getDurable() {
        return durable.getIdentity().equals(current.getIdentity()) ? durable : Watermark.getDefaultInstance();
    }

    /** Sets the journal that a majority has confirmed. The first call discards a stored watermark of any other. */
    void setIdentity(JournalIdentity identity) {
        if (!identity.equals(current.getIdentity())) {
            if (!identityVerified && current.getComplete()) {
                LOG.warn("{} belongs to another journal than the journal nodes hold; it is rebuilt from them", file);
            }
            Watermark.Builder watermark =
                    identityVerified ? current.toBuilder().clearMembershipVersion() : Watermark.newBuilder();
            update((identity.getNamespaceId() == 0 ? watermark : watermark.setIdentity(identity)).build());
        }
        identityVerified = true;
    }

    void setDirectoryId(long directoryId) {
        update(current.toBuilder().setDirectoryId(directoryId).build());
    }

    /** Makes the watermark incomplete, because another directory of this server can hold a later one. */
    void invalidate() {
        if (current.getComplete()) {
            LOG.warn("This server has run on another directory since it last used {}; the file is rebuilt", file);
        }
        upperBound = null;
        update(current.toBuilder().clearComplete().build());
    }

    /** Returns whether the disk fails or hangs, so that this server can only work with every journal node. */
    boolean isFailing() {
        return lastSaveFailed || savingTickCount > SAVE_TIMEOUT_TICK_COUNT;
    }

    /** Raises the watermark to at least {@code epoch} and {@code position}, and starts saving it. */
    void raise(long epoch, Position position) {
        raise(epoch, position, 0);
    }

    /** Also records that {@code position} commits {@code membershipVersion}. */
    void raise(long epoch, Position position, int membershipVersion) {
        update(createRaised(epoch, position, membershipVersion).build());
    }

    /**
     * Completes the watermark once the admitted nodes bound all that this server did before it lost its file, and the commit
     * position has passed that bound. Until then one node alone may hold it, and no election without that node would reach it.
     *
     * @param isTrusted whether a node's admission counts; see {@link WatermarkRebuilder}
     * @param unusedProcessId is recorded for each node that this server has not reached. The lost file may have verified a
     *     copy of it, and an admitted node that is told of an unknown process must be verified again.
     */
    void completeFrom(NodeLinks links, Predicate<NodeLink> isTrusted, long unusedProcessId) {
        if (upperBound == null
                && links.count(link -> link.isVoting() && link.getReport().getAdmitted() && isTrusted.test(link))
                        >= links.getMajority()) {
            upperBound = Watermark.newBuilder()
                    .setEpoch(links.getHighestPromisedEpoch())
                    .setPosition(findHighestPosition(links, NodeReport::getDurable))
                    .build();
        }
        if (upperBound != null
                && !Positions.isBefore(
                        findHighestPosition(links, NodeReport::getCommitted), upperBound.getPosition())) {
            Watermark.Builder named = current.toBuilder();
            for (NodeLink link : links.getAllWithJoining()) {
                int index = link.getIndex();
                if (index < named.getNodeProcessIdsCount()
                        && !link.isReachable()
                        && links.getMembers().getVersion() > 0) {
                    named.setNodeProcessIds(
                            index,
                            ProcessIds.createAbove(
                                    ProcessIds.max(getProcessId(index), links.findHighestProcessId(index)),
                                    unusedProcessId));
                } else if (index < named.getNodeProcessIdsCount() && getProcessId(index) == 0) {
                    named.setNodeProcessIds(index, unusedProcessId);
                }
            }
            current = named.build();
            update(createRaised(
                            upperBound.getEpoch(),
                            upperBound.getPosition(),
                            links.getMembers().getVersion())
                    .setComplete(true)
                    .build());
        }
    }

    /** Saves the watermark even if it is unchanged, as a standby's is, so that {@link #isFailing} describes the disk. */
    void probeDisk() {
        probeRequested = true;
    }

    /** Repeats a failed save. */
    void onTick() {
        savingTickCount = saving ? savingTickCount + 1 : 0;
        startSave();
    }

    void close() {
        closed = true;
    }

    private static Position findHighestPosition(NodeLinks links, Function<NodeReport, Position> property) {
        return links.getAll().stream()
                .filter(NodeLink::isVoting)
                .map(NodeLink::getReport)
                .map(property)
                .reduce(Positions.ORIGIN, Positions::max);
    }

    long getProcessId(int nodeIndex) {
        return ProcessIds.getEntry(current.getNodeProcessIdsList(), nodeIndex);
    }

    private Watermark.Builder createRaised(long epoch, Position position, int membershipVersion) {
        return current.toBuilder()
                .setMembershipVersion(Math.max(current.getMembershipVersion(), membershipVersion))
                .setEpoch(Math.max(current.getEpoch(), epoch))
                .setPosition(Positions.max(current.getPosition(), position));
    }

    private void update(Watermark watermark) {
        current = watermark;
        if (!lastSaveFailed) {
            startSave();
        }
    }

    private void startSave() {
        eventLoop.assertInEventLoop();
        if (saving || closed || (current.equals(durable) && !probeRequested)) {
            return;
        }
        saving = true;
        Watermark snapshot = current;
        worker.execute(() -> {
            try {
                write(snapshot);
                eventLoop.execute(() -> finishSave(snapshot));
            } catch (IOException e) {
                eventLoop.execute(() -> failSave(e));
            }
        });
    }

    private void finishSave(Watermark snapshot) {
        saving = false;
        savingTickCount = 0;
        lastSaveFailed = false;
        probeRequested = false;
        durable = snapshot;
        startSave();
        saveListener.run();
    }

    private void failSave(IOException cause) {
        if (!lastSaveFailed) {
            LOG.error("Cannot save {}, so this server can be active only with every journal node", file, cause);
        }
        saving = false;
        lastSaveFailed = true;
    }

    /** Only a journal at feature version 3 has an identity. Before that, an earlier release may load the file. */
    private static Watermark toStoredForm(Watermark watermark) {
        int processCount = watermark.getNodeProcessIdsCount();
        if (watermark.hasIdentity() && processCount > MAX_DENSE_PROCESS_COUNT) {
            Watermark.Builder sparse = watermark.toBuilder().clearNodeProcessIds();
            for (int index = 0; index < processCount; index++) {
                if (watermark.getNodeProcessIds(index) != 0 || index == processCount - 1) {
                    sparse.addNodeIndexes(index).addNodeProcessIds(watermark.getNodeProcessIds(index));
                }
            }
            return sparse.build();
        }
        return watermark.hasIdentity()
                ? watermark
                : watermark.toBuilder()
                        .clearNodeProcessIds()
                        .addAllUnfinalizedProcessIds(watermark.getNodeProcessIdsList())
                        .build();
    }

    private static Watermark fromStoredForm(Watermark stored) {
        Watermark.Builder watermark = stored.toBuilder().clearUnfinalizedProcessIds();
        if (stored.getNodeProcessIdsCount() == 0) {
            watermark.addAllNodeProcessIds(stored.getUnfinalizedProcessIdsList());
        } else if (stored.getNodeIndexesCount() > 0) {
            watermark.clearNodeIndexes().clearNodeProcessIds();
            for (int index = 0; index <= stored.getNodeIndexesList().getLast(); index++) {
                int storedIndex = stored.getNodeIndexesList().indexOf(index);
                watermark.addNodeProcessIds(storedIndex < 0 ? 0 : stored.getNodeProcessIds(storedIndex));
            }
        }
        return watermark.build();
    }

    private Watermark read() {
        try {
            if (disk.exists(file)) {
                Watermark stored = RecordFile.VERSIONED.decode(file, disk.readAllBytes(file), Watermark.parser());
                intactFileLoaded = true;
                return fromStoredForm(stored);
            }
        } catch (IOException e) {
            LOG.warn("Cannot load {}; it is rebuilt from the journal nodes: {}", file, e.toString());
        }
        return Watermark.getDefaultInstance();
    }

    private void write(Watermark snapshot) throws IOException {
        byte[] contents = RecordFile.VERSIONED.encode(toStoredForm(snapshot));
        // Overwriting needs no free space.
        if (initialized || (intactFileLoaded && disk.exists(file))) {
            boolean syncsDirectory = !initialized;
            initialized = false;
            try (DiskFile openFile = disk.open(file, Disk.OpenMode.WRITE)) {
                openFile.write(ByteBuffer.wrap(contents), 0);
                openFile.sync();
            }
            if (syncsDirectory) {
                disk.syncDirectory(directory);
            }
        } else {
            disk.createDirectories(directory);
            disk.replaceFile(file, contents);
        }
        initialized = true;
    }
}
