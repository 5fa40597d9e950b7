package org.keelfs.journal.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.checkpoint.CheckpointDirectory;
import org.keelfs.journal.checkpoint.CheckpointService;
import org.keelfs.journal.log.SegmentedLog;
import org.keelfs.journal.log.WriteQueue;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.protocol.LogProtocol;
import org.keelfs.journal.protocol.MarkTable;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.ProcessIds;
import org.keelfs.journal.protocol.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running journal node. The log and the checkpoints share no connection, event loop or disk thread. */
public final class JournalNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JournalNode.class);
    private static final int TICKS_PER_STATE_SAVE = 2 * Ticks.PER_LINK_TIMEOUT;

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final Closeable directoryLock;
    private final HeldDirectory logDisk;
    private final HeldDirectory checkpointDisk;
    private final CheckpointDirectory checkpoints;
    private final LogReplica replica;
    private final ReadService reads;
    private final LogService logService;
    private final PeerCatchUp catchUp;
    private final NamespaceVerifier namespaceVerifier;
    private final CheckpointService checkpointService;
    private final Listener listener;
    private final Cancellable ticker;
    private volatile JournalNodeStatus status;
    private volatile JournalIdentity identity;
    private long tickCount;

    private JournalNode(NodeRuntime runtime, Configuration configuration, NodeDirectory directory, Closeable lock)
            throws IOException {
        StoredNodeState loadedState = directory
                .loadState()
                .orElse(directory
                        .createState(runtime.createRandom().nextLong())
                        .setRecovering(true)
                        .build());
        // The id is durable before any server hears of it.
        StoredNodeState.Builder storedState = LogReplica.addProcessId(runtime, loadedState.toBuilder(), 0);
        // The next step needs free space.
        if (runtime.getDisk().exists(directory.getCheckpointDirectory())) {
            checkpointDisk = directory.holdSubdirectory(directory.getCheckpointDirectory(), storedState);
            CheckpointDirectory.open(checkpointDisk, directory.getCheckpointDirectory())
                    .removeAbandonedChunks();
            directory.getStateFile().initialize(storedState.build());
        } else {
            directory.getStateFile().initialize(storedState.build());
            checkpointDisk = directory.holdSubdirectory(directory.getCheckpointDirectory(), storedState);
        }
        logDisk = directory.holdSubdirectory(directory.getLogDirectory(), storedState);
        directory.writeOwnerFiles(logDisk, checkpointDisk, storedState);
        NodeAddress address = MemberKind.JOURNAL_NODE.getConfiguredAddress(configuration, storedState.getNodeIndex());
        MemberRegistry members = new MemberRegistry(configuration);
        MarkTable marks = new MarkTable(members);
        this.runtime = runtime;
        eventLoop = runtime.getEventLoop("journal");
        directoryLock = lock;
        checkpoints = CheckpointDirectory.open(checkpointDisk, directory.getCheckpointDirectory());
        SegmentedLog log = SegmentedLog.open(
                runtime,
                eventLoop,
                logDisk,
                directory.getLogDirectory(),
                storedState.build(),
                configuration.get(JournalSettings.SEGMENT_SIZE),
                isDamaged -> saveTailRemoval(directory, storedState, isDamaged));
        StoredNodeState state = storedState.build();
        replica = new LogReplica(
                runtime,
                log,
                directory.getStateFile(),
                state,
                runtime.getNetwork().resolveAddress(address),
                marks,
                checkpoints::getNewestTransactionId,
                new ReplicaObserver());
        reads = new ReadService(replica);
        logService = new LogService(
                runtime, eventLoop, replica, reads, members, configuration.get(JournalSettings.ELECTION_TIMEOUT));
        // Only this node's event loop passes memberships to the registry.
        members.addListener(logService::onMembersChanged);
        catchUp = new PeerCatchUp(runtime, eventLoop, configuration, replica, marks);
        status = createStatus();
        identity = replica.getIdentity();
        namespaceVerifier = new NamespaceVerifier(
                runtime, directory.getPath(), replica, catchUp.getLinks(), logService::hasServerOfNamespace);
        LOG.info("Starting journal-{} at {}: {}", state.getNodeIndex(), address, status);
        checkpointService =
                new CheckpointService(runtime, configuration, members, address, checkpoints, () -> identity);
        try {
            listener =
                    runtime.getNetwork().listen(address, LogProtocol.PROTOCOL, List.of(eventLoop), logService::accept);
        } catch (IOException e) {
            checkpointService.close();
            throw e;
        }
        ticker = eventLoop.scheduleRepeating(Ticks.getInterval(configuration), this::tick);
        eventLoop.execute(catchUp::start);
    }

    /**
     * Prepares {@code path} for node {@code nodeIndex} of a new cluster.
     *
     * @throws IOException unless the directory is missing or empty
     */
    public static void format(NodeRuntime runtime, Configuration configuration, int nodeIndex, Path path)
            throws IOException {
        runtime.getDisk().createDirectories(path);
        try (HeldDirectory disk = runtime.getDisk().holdDirectory(path)) {
            NodeDirectory directory = new NodeDirectory(disk, configuration, nodeIndex, path);
            directory.requireEmpty();
            directory.initialize(
                    directory.createState(runtime.createRandom().nextLong()).build());
        }
    }

    /**
     * Verifies the log in {@code path} and starts serving it. It blocks. A node whose directory is missing or empty
     * does not vote until it has caught up from the others.
     *
     * @throws IOException if the directory is locked or holds other data, or a port is in use
     */
    public static JournalNode start(NodeRuntime runtime, Configuration configuration, int nodeIndex, Path path)
            throws IOException {
        NodeDirectory directory = new NodeDirectory(runtime.getDisk(), configuration, nodeIndex, path);
        if (directory.loadState().isEmpty()) {
            LOG.warn("{} is not formatted, so this node does not vote until it has caught up from the others", path);
            runtime.getDisk().createDirectories(path);
        }
        Closeable lock = runtime.getDisk().lockDirectory(path);
        try {
            return new JournalNode(runtime, configuration, directory, lock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Thread-safe. */
    public JournalNodeStatus getStatus() {
        return status;
    }

    /** Stops serving. The directory is unlocked once the pending writes have finished. */
    @Override
    public void close() {
        listener.close();
        checkpointService.close();
        eventLoop.execute(() -> {
            ticker.cancel();
            catchUp.close();
            logService.closeSessions();
            replica.saveState();
            replica.flush(() -> {
                replica.getLog().close();
                replica.getLog().getWriteQueue().add(() -> {
                    logDisk.close();
                    checkpointDisk.close();
                    directoryLock.close();
                });
                replica.flush(() -> {});
            });
        });
    }

    private static void saveTailRemoval(NodeDirectory directory, StoredNodeState.Builder state, boolean isDamaged)
            throws IOException {
        if (isDamaged && !state.getRecovering()) {
            LOG.warn("This node does not vote until it has caught up, because the end of its log is damaged");
            state.setRecovering(true);
        }
        // Only a node at feature version 3 has a namespace id.
        directory
                .getStateFile()
                .save(state.setTailRemoved(state.getNamespaceId() != 0).build());
    }

    private void tick() {
        logService.recordPeerContact(catchUp.reachesMajority());
        logService.tick();
        namespaceVerifier.tick();
        verifyIdentity();
        if (++tickCount % TICKS_PER_STATE_SAVE == 0) {
            replica.trim(checkpointService.getTrimTransactionId());
            replica.saveState();
        }
        if (!status.diskStalled() && replica.getLog().getWriteQueue().isStalled()) {
            LOG.warn("A write to the journal's disk has not ended for {} s", WriteQueue.STALL_TIMEOUT.toSeconds());
        }
        status = createStatus();
        identity = replica.getIdentity();
    }

    private void verifyIdentity() {
        for (NodeLink link : catchUp.getLinks().getAll()) {
            NodeReport report = link.getReport();
            long highestId = ProcessIds.getEntry(report.getHighestProcessIdsList(), replica.getNodeIndex());
            if (ProcessIds.isAbove(highestId, replica.getProcessId())
                    || report.getReplacedProcessIdsList().contains(replica.getProcessId())) {
                logService.renewProcess(highestId);
            } else if (report.hasOriginalAddress() && !replica.isAdmitted()) {
                throw runtime.halt(LogProtocol.describeDuplicate("journal-" + replica.getNodeIndex(), report));
            }
        }
    }

    private JournalNodeStatus createStatus() {
        SegmentedLog log = replica.getLog();
        return new JournalNodeStatus(
                replica.isVoting(),
                replica.isAdmitted(),
                logService.hasWriter(),
                log.getWriteQueue().isStalled(),
                replica.getPromisedEpoch(),
                log.getBase().getTransactionId() + 1,
                log.getDurable().getTransactionId(),
                replica.getCommitted().getTransactionId(),
                checkpoints.getNewestTransactionId(),
                log.getDamagedRanges());
    }

    private final class ReplicaObserver implements LogReplica.Observer {
        @Override
        public void onCommitAdvanced() {
            reads.serveWaitingReads();
        }

        @Override
        public void onIdentityChanged() {
            logService.broadcastReport();
        }

        @Override
        public void onDirectoriesSaved() {
            logService.broadcastReport();
        }

        @Override
        public void onVotingStopped() {
            logService.closeSessions();
        }
    }
}
