package org.keelfs.journal.node;

import java.util.List;
import java.util.function.LongSupplier;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.log.DamagedRange;
import org.keelfs.journal.log.SegmentedLog;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.HighWaterMark;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.protocol.Directories;
import org.keelfs.journal.protocol.JournalIdentities;
import org.keelfs.journal.protocol.MarkTable;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.ProcessIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal node's promise, log and commit position, and the rules for changing them. Changes are durable after {@link
 * #flush}. Confined to one event loop.
 */
final class LogReplica {
    private static final Logger LOG = LoggerFactory.getLogger(LogReplica.class);
    private static final int MAX_STORED_PROCESS_COUNT = 64;

    /** Reacts to changes, on the event loop. */
    interface Observer {
        void onCommitAdvanced();

        void onIdentityChanged();

        void onDirectoriesSaved();

        /**
         * Promises and acknowledgements that were sent on the open connections can no longer be relied on. The connections
         * must close, because a candidate assumes that a node which lacks its vote twice on one had none in between.
         */
        void onVotingStopped();
    }

    private final NodeRuntime runtime;
    private final SegmentedLog log;
    private final MirroredFile<StoredNodeState> stateFile;
    private final String resolvedAddress;
    private final MarkTable marks;
    private final StoredNodeState.Builder state;
    private final LongSupplier newestCheckpointId;
    private final Observer observer;

    /** Whether the configuration lists more nodes than this directory knows of, which only a membership can confirm. */
    private final boolean listGrown;

    private StoredNodeState savedState;
    private long durablePromisedEpoch;
    private long durableNamespaceId;
    private boolean durablyRecovering;
    private DirectoryTable durableDirectories;
    /** The highest position that is committed in the cluster, which this log may not have reached. */
    private Position clusterCommitted;

    private boolean admitted;
    private boolean tailRemoved;

    LogReplica(
            NodeRuntime runtime,
            SegmentedLog log,
            MirroredFile<StoredNodeState> stateFile,
            StoredNodeState storedState,
            String resolvedAddress,
            MarkTable marks,
            LongSupplier newestCheckpointId,
            Observer observer) {
        this.runtime = runtime;
        this.log = log;
        this.stateFile = stateFile;
        this.resolvedAddress = resolvedAddress;
        this.marks = marks;
        this.newestCheckpointId = newestCheckpointId;
        this.observer = observer;
        this.state = storedState.toBuilder();
        this.savedState = storedState;
        this.durablePromisedEpoch = storedState.getPromisedEpoch();
        this.durablyRecovering = storedState.getRecovering();
        this.durableDirectories = storedState.getMarks().getDirectories();
        this.clusterCommitted = storedState.getCommitted();
        durableNamespaceId = storedState.getNamespaceId();
        marks.setIdentity(getIdentity());
        marks.merge(storedState.getMarks());
        int storedNodeCount = storedState.getMarks().getMarksCount();
        listGrown = storedState.hasMarks()
                && !storedState.getMarks().hasMembership()
                && storedNodeCount
                        < marks.getRegistry()
                                .getConfiguredMembers()
                                .journalNodes()
                                .slotCount();
        if (listGrown) {
            LOG.warn(
                    "This directory belongs to one of {} journal nodes, but {} lists more. This node does not vote until it hears that 'keelfs admin journal' has added them",
                    storedNodeCount,
                    ClusterSettings.JOURNAL_NODES.name());
        }
        log.setDamageListener(this::handleDamage);
        tailRemoved = storedState.getTailRemoved() || log.hasRemovedTail();
        savedState =
                state.setTailRemoved(tailRemoved && durableNamespaceId != 0).build();
        if (state.getAdmittedAddress().isEmpty()) {
            state.setAdmittedAddress(resolvedAddress);
        } else if (hasMoved()) {
            LOG.warn(
                    "This directory was last admitted at {}, so only the other journal nodes can verify it at {}",
                    state.getAdmittedAddress(),
                    resolvedAddress);
        }
        if (log.getLast().getTransactionId() < clusterCommitted.getTransactionId()) {
            state.setCommitted(log.getLast());
            markRecovering("its log ends before the committed " + Positions.format(clusterCommitted));
        }
    }

    SegmentedLog getLog() {
        return log;
    }

    int getNodeIndex() {
        return state.getNodeIndex();
    }

    long getProcessId() {
        return state.getProcessIds(state.getProcessIdsCount() - 1);
    }

    /** Returns this process and the latest ones before it that have run on this directory. */
    List<Long> getStoredProcessIds() {
        return state.getProcessIdsList();
    }

    /** Appends a process id above {@code knownId} and the last one to {@code state}, and returns {@code state}. */
    static StoredNodeState.Builder addProcessId(NodeRuntime runtime, StoredNodeState.Builder state, long knownId) {
        long highestId = state.getProcessIdsList().stream().reduce(knownId, ProcessIds::max);
        int maxCount = state.getMarks().hasMembership() ? 1 : MAX_STORED_PROCESS_COUNT;
        List<Long> retainedIds = state.getProcessIdsList().stream()
                .skip(Math.max(0, state.getProcessIdsCount() + 1 - maxCount))
                .toList();
        return state.clearProcessIds()
                .addAllProcessIds(retainedIds)
                .addProcessIds(
                        ProcessIds.createAbove(highestId, runtime.createRandom().nextLong()));
    }

    /** Takes a process id above {@code knownId}, for which no admission holds. */
    void renewProcessId(long knownId) {
        addProcessId(runtime, state, knownId);
        admitted = false;
        saveState();
    }

    DirectoryTable getDirectories() {
        return marks.getDirectories();
    }

    long getPromisedEpoch() {
        return state.getPromisedEpoch();
    }

    long getRestoreEpoch() {
        return state.getRestoreEpoch();
    }

    /** Returns the namespace id once it is durable, and 0 before. */
    long getNamespaceId() {
        return durableNamespaceId;
    }

    JournalIdentity getIdentity() {
        return JournalIdentities.of(durableNamespaceId, getRestoreEpoch());
    }

    /** Records that this log belongs to {@code namespaceId}, unless the node has an id already. */
    void adoptNamespaceId(long namespaceId) {
        if (state.getNamespaceId() == 0 && namespaceId != 0) {
            state.setNamespaceId(namespaceId);
            saveState();
            flush(() -> {
                durableNamespaceId = namespaceId;
                marks.setIdentity(getIdentity());
                observer.onIdentityChanged();
            });
        }
    }

    /** Returns the highest durable position that is known to be committed. */
    Position getCommitted() {
        return state.getCommitted();
    }

    boolean isMissingCommittedBatches() {
        return Positions.isBefore(getCommitted(), clusterCommitted) && !log.contains(clusterCommitted);
    }

    /** Such a log can be neither adopted nor compared with the writer's. */
    boolean hasUncommittedDamage() {
        return log.hasDamageAfter(getCommitted());
    }

    /** The end of a recovery counts only once it is durable, because an operator may then replace the next disk. */
    boolean isVoting() {
        return !state.getRecovering()
                && !durablyRecovering
                && !hasUncommittedDamage()
                && !isRemoved()
                && !awaitsMembership();
    }

    /** Majorities of two different lists need not overlap. */
    private boolean awaitsMembership() {
        return listGrown && marks.getRegistry().getMembers().getVersion() == 0;
    }

    boolean isRemoved() {
        return marks.getRegistry().getMembers().journalNodes().isRemoved(getNodeIndex());
    }

    boolean isAdmitted() {
        return admitted;
    }

    /** Returns whether the log has lost broken frames at its end since the last admission. */
    boolean hasRemovedTail() {
        return tailRemoved;
    }

    /**
     * Returns whether the last admission was at another address, where the original of this directory may still run. With a membership,
     * the order of the process ids excludes the original.
     */
    boolean hasMoved() {
        return marks.getRegistry().getMembers().getVersion() == 0
                && !state.getAdmittedAddress().equals(resolvedAddress);
    }

    NodeReport.Builder createReport() {
        marks.raise(
                state.getNodeIndex(),
                HighWaterMark.newBuilder()
                        .setPromisedEpoch(durablePromisedEpoch)
                        .setCommitted(log.containsDurably(getCommitted()) ? getCommitted() : Positions.ORIGIN)
                        .build());
        return NodeReport.newBuilder()
                .setNodeIndex(state.getNodeIndex())
                .setPromisedEpoch(getPromisedEpoch())
                .setDurable(log.getDurable())
                .setCommitted(getCommitted())
                .setVoting(isVoting())
                .setAdmitted(admitted)
                .setDiskStalled(log.getWriteQueue().isStalled())
                .setCheckpointTransactionId(newestCheckpointId.getAsLong())
                .setCheckpointMissing(
                        newestCheckpointId.getAsLong() < log.getBase().getTransactionId())
                .setProcessId(getProcessId())
                .setNamespaceId(durableNamespaceId)
                .setMarks(marks.getMarks())
                .setDirectoryId(state.getFrameSalt())
                .setDirectoriesSaved(getDirectories().equals(durableDirectories))
                .setRestoreEpoch(getRestoreEpoch());
    }

    /**
     * Stops voting if {@code heartbeat} proves that this disk is empty, old or superseded (invariant I11). It takes proof, because a
     * candidate counts a node without a vote against the minority that may have lost data.
     */
    void verifyDisk(Heartbeat heartbeat) {
        if (heartbeat.getMarks().getIdentity().getNamespaceId() != durableNamespaceId) {
            return;
        }
        if (heartbeat.getRestoreEpoch() > getRestoreEpoch()) {
            joinRestoredJournal(heartbeat.getRestoreEpoch());
        }
        marks.merge(heartbeat.getMarks());
        HighWaterMark mark = marks.getMark(state.getNodeIndex());
        if (Positions.isBefore(log.getLast(), mark.getCommitted()) && !state.getRecovering()) {
            startRecovery("its log ends before its high-water mark, " + Positions.format(mark.getCommitted()));
        }
        if (Directories.isNodeSuperseded(getDirectories(), getNodeIndex(), state.getFrameSalt())
                && !state.getRecovering()) {
            startRecovery("it has run on another directory since this one was last admitted");
        }
        if (!getDirectories().equals(savedState.getMarks().getDirectories())) {
            saveState();
        }
        // A forgotten promise proves nothing about this disk: an earlier one may have lost it, before an admission.
        promise(mark.getPromisedEpoch());
    }

    /** Refuses the epochs below {@code epoch} from now on. */
    void promise(long epoch) {
        if (epoch > getPromisedEpoch()) {
            state.setPromisedEpoch(epoch);
            saveState();
        }
    }

    void admit() {
        admitted = true;
        tailRemoved = false;
        state.clearTailRemoved().setAdmittedAddress(resolvedAddress);
        if (state.getRecovering()) {
            LOG.info("Caught up to {}; voting again", Positions.format(log.getDurable()));
            state.setRecovering(false);
            saveState();
        }
    }

    /**
     * Stores batches that are committed or come from the promised epoch's writer, replacing any that conflict with them.
     * Returns false if they do not connect to the log.
     */
    boolean accept(List<Batch> batches) {
        if (hasUncommittedDamage()) {
            return false;
        }
        for (Batch batch : batches) {
            Position previous = Positions.getPrevious(batch);
            if (Positions.getLastTransactionId(batch) <= getCommitted().getTransactionId()
                    || log.contains(Positions.getEnd(batch))) {
                continue;
            }
            if (!log.contains(previous)
                    || previous.getTransactionId() < getCommitted().getTransactionId()) {
                return false;
            }
            promise(batch.getEpoch());
            if (!previous.equals(log.getLast())) {
                LOG.info("Removing the uncommitted batches after {}", Positions.format(previous));
                log.truncateAfter(previous);
            }
            log.append(batch);
        }
        return true;
    }

    /** Records that {@code position} is committed in the cluster. */
    void learnCommit(Position position) {
        clusterCommitted = Positions.max(clusterCommitted, position);
        Position durable = log.getDurable();
        boolean isPrefix = durable.getEpoch() == position.getEpoch() && Positions.isBefore(durable, position);
        Position candidate = isPrefix ? durable : position;
        if (Positions.isBefore(getCommitted(), candidate) && log.containsDurably(candidate)) {
            state.setCommitted(candidate);
            observer.onCommitAdvanced();
        }
    }

    /** Runs {@code callback} once every change so far is durable. */
    void flush(Runnable callback) {
        long promisedEpoch = getPromisedEpoch();
        log.flush(() -> {
            durablePromisedEpoch = promisedEpoch;
            learnCommit(clusterCommitted);
            callback.run();
        });
    }

    /** Deletes the segments that a local checkpoint at {@code transactionId} makes unnecessary. */
    void trim(long transactionId) {
        Position base = log.findTrimBase(Math.min(transactionId, getCommitted().getTransactionId()));
        if (!base.equals(log.getBase())) {
            advanceBase(base);
        }
    }

    /** Takes the committed position up to which another node has trimmed its log, and skips to it once a local checkpoint covers it. */
    void handleTrimmedLog(Position peerBase) {
        learnCommit(peerBase);
        if (Positions.isBefore(getCommitted(), peerBase)
                && !log.contains(peerBase)
                && newestCheckpointId.getAsLong() >= peerBase.getTransactionId()) {
            skipTo(peerBase);
        }
    }

    /** Continues the log after the committed {@code base}, which it does not contain and a local checkpoint covers. */
    private void skipTo(Position base) {
        LOG.info("The other nodes have trimmed their logs; continuing after {}", Positions.format(base));
        if (log.getLast().getTransactionId() >= base.getTransactionId()) {
            // The batch that holds this transaction conflicts with base, so nothing from there on is committed.
            log.truncateAfter(log.findPositionBefore(base.getTransactionId()));
        }
        state.setCommitted(base);
        advanceBase(base);
    }

    /** Removes a damaged range that a later epoch has replaced, and everything after it. */
    void discardFrom(DamagedRange range) {
        if (Positions.isBefore(range.previous(), getCommitted())) {
            state.setCommitted(range.previous());
        }
        startRecovery("no other node has its damaged " + Positions.format(range.end()));
        log.truncateAfter(range.previous());
        flush(() -> {});
    }

    /** Saves the state if it has changed. Called periodically for the commit position and the marks. */
    void saveState() {
        // The number of stored marks tells the next start that the list has grown.
        StoredNodeState snapshot = (awaitsMembership() ? state : state.setMarks(marks.getMarks())).build();
        if (!snapshot.equals(savedState)) {
            savedState = snapshot;
            log.getWriteQueue().add(() -> stateFile.save(snapshot));
            durablyRecovering |= snapshot.getRecovering();
            flush(() -> finishSave(snapshot));
        }
    }

    private void finishSave(StoredNodeState snapshot) {
        durablyRecovering = snapshot.getRecovering() || savedState.getRecovering();
        if (!snapshot.getMarks().getDirectories().equals(durableDirectories)) {
            durableDirectories = snapshot.getMarks().getDirectories();
            observer.onDirectoriesSaved();
        }
    }

    private void advanceBase(Position base) {
        state.setLogBase(base);
        saveState();
        log.advanceBase(base);
        flush(() -> {});
    }

    private void joinRestoredJournal(long restoreEpoch) {
        if (!log.getLast().equals(Positions.ORIGIN) || newestCheckpointId.getAsLong() != 0) {
            throw runtime.halt(
                    "The journal was restored from a backup at epoch " + restoreEpoch
                            + ", and this node's directory is older. Move the directory away and start the node again."
                            + " To return to this directory instead, first stop every metadata server and every restored journal node.");
        }
        state.setRestoreEpoch(restoreEpoch);
        marks.setIdentity(getIdentity());
        startRecovery("the journal was restored from a backup");
    }

    private void handleDamage(DamagedRange range) {
        if (range.end().getTransactionId() > getCommitted().getTransactionId()) {
            observer.onVotingStopped();
        }
    }

    private void startRecovery(String reason) {
        markRecovering(reason);
        saveState();
        observer.onVotingStopped();
    }

    private void markRecovering(String reason) {
        LOG.warn("This node does not vote until it has caught up, because {}", reason);
        state.setRecovering(true);
        admitted = false;
    }
}
