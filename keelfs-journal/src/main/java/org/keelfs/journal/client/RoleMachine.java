package org.keelfs.journal.client;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.keelfs.journal.client.JournalStatus.NodeStatus;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Promise;
import org.keelfs.journal.proto.Resign;
import org.keelfs.journal.proto.ServerHealth;
import org.keelfs.journal.protocol.LinkObserver;
import org.keelfs.journal.protocol.LogProtocol;
import org.keelfs.journal.protocol.LogReader;
import org.keelfs.journal.protocol.MarkTable;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a metadata server through its roles, each of which is one inner class. Confined to the journal's event loop, except for
 * {@link #getStatus}, {@link #getMemberStatus}, {@link #getRestoreEpoch}, {@link #getLastTransactionBound},
 * {@link #getPeerVersion}, {@link #hasStandby} and {@link #findImpairment}.
 */
final class RoleMachine {
    private static final Logger LOG = LoggerFactory.getLogger(RoleMachine.class);
    private static final int TICKS_PER_MARK_SAVE = 2 * Ticks.PER_LINK_TIMEOUT;

    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final long processId;
    private final int serverIndex;
    private final RoleListener listener;
    private final MarkStore markStore;
    private final WatermarkStore watermark;
    private final NodeLinks links;
    private final WatermarkRebuilder rebuilder;
    private final NodeRegistrar nodeRegistrar;
    private final LogReader reader;
    private final Map<NodeLink, LogRelay> relaysByLink = new LinkedHashMap<>();
    private final CheckpointRelays checkpointRelays;
    private final Tailer tailer;
    private final CandidacyPolicy candidacy;
    private final HealthExchange health;
    private final HandoverPolicy handover;
    private Role role = new Inactive();
    private int featureVersion = FeatureVersion.V1;
    private long committedNamespaceId;
    private Collection<Long> announcedProcessIds = List.of();
    private Readiness readiness = Readiness.NOT_ELIGIBLE;
    private boolean caughtUp;
    private long tickCount;
    private volatile JournalStatus status;
    private volatile MemberStatus memberStatus;
    private volatile boolean standbyPresent;
    private volatile List<ServerHealth> peers = List.of();
    private volatile long restoreEpoch = Long.MAX_VALUE;
    private volatile Optional<String> impairment = Optional.empty();

    RoleMachine(
            NodeRuntime runtime,
            EventLoop eventLoop,
            Configuration configuration,
            MemberRegistry members,
            int serverIndex,
            Path stateDirectory,
            RoleListener listener) {
        this.runtime = runtime;
        this.eventLoop = eventLoop;
        this.processId = runtime.createRandom().nextLong(1, Long.MAX_VALUE);
        this.serverIndex = serverIndex;
        this.listener = listener;
        MarkTable marks = new MarkTable(members);
        watermark = new WatermarkStore(runtime, eventLoop, stateDirectory, this::handleWatermarkSaved);
        markStore = new MarkStore(
                runtime, eventLoop, stateDirectory, marks, Ticks.getInterval(configuration), watermark::probeDisk);
        links = new NodeLinks(runtime.getNetwork(), eventLoop, configuration, marks, new EventDispatcher());
        rebuilder = new WatermarkRebuilder(links, watermark, markStore, serverIndex, processId);
        nodeRegistrar = new NodeRegistrar(links, () -> featureVersion);
        reader = new LogReader(links);
        checkpointRelays = new CheckpointRelays(links, () -> new CheckpointClient(runtime, configuration, members));

        tailer = new Tailer(reader, listener, members, this::advanceRole, this::handleTailingFailure);
        candidacy = new CandidacyPolicy(links, serverIndex, runtime.createRandom());
        handover = new HandoverPolicy(Ticks.getInterval(configuration));
        health = new HealthExchange(runtime.getClock(), links, serverIndex);
        status = createStatus();
        memberStatus = MemberStatus.capture(links, false, false);
    }

    void start() {
        markStore.load(() -> watermark.load(links::start));
    }

    void startFetching(long appliedTransactionId) {
        tailer.startAfter(appliedTransactionId);
        role = new Loading();
        links.sendHeartbeats();
    }

    void startApplying() {
        role = new Standby();
        tailer.startApplying();
        links.sendHeartbeats();
    }

    void setReadiness(Readiness newReadiness) {
        if (readiness != newReadiness) {
            readiness = newReadiness;
            links.sendHeartbeats();
        }
    }

    void setFeatureVersion(int version) {
        featureVersion = version;
    }

    void setNamespaceId(long namespaceId) {
        if (committedNamespaceId != namespaceId) {
            committedNamespaceId = namespaceId;
            links.sendHeartbeats();
        }
    }

    void setHealth(ServerHealth localHealth) {
        boolean wasStuck = health.isStuck();
        health.setLocalHealth(localHealth);
        if (health.isStuck() != wasStuck) {
            links.sendHeartbeats();
            handOverIfDue();
        }
    }

    void resign(int successorIndex) {
        if (role instanceof Active active) {
            LOG.info("Handing epoch {} over to metadata-{}", active.writer.getEpoch(), successorIndex);
            active.demote(OptionalInt.of(successorIndex));
        }
    }

    void requestEpochAbove(long epoch) {
        watermark.raise(epoch, Positions.ORIGIN);
        resign(serverIndex);
    }

    /** Returns the status as of the last report or tick. */
    JournalStatus getStatus() {
        return status;
    }

    MemberStatus getMemberStatus() {
        return memberStatus;
    }

    Optional<String> findImpairment() {
        return impairment;
    }

    long getRestoreEpoch() {
        return restoreEpoch;
    }

    long getLastTransactionBound(long epoch) {
        return tailer.getLastTransactionBound(epoch);
    }

    int getPeerVersion(int peerIndex) {
        return peers.stream()
                .filter(peer -> peer.getServerIndex() == peerIndex)
                .mapToInt(ServerHealth::getSupportedVersion)
                .findFirst()
                .orElse(0);
    }

    boolean hasStandby() {
        return standbyPresent;
    }

    void close() {
        if (role instanceof WritingRole writing) {
            writing.writer.close();
        }
        role = new Inactive();
        watermark.close();
        tailer.close();
        checkpointRelays.close();
        links.close();
    }

    private void checkHealth() {
        ServerHealth own = health.getOwnHealth(getRank());
        peers = health.getPeers();
        Optional<HandoverPolicy.Successor> successor = HandoverPolicy.findSuccessor(own, peers);
        impairment = findMembershipImpairment()
                .or(() -> successor.map(HandoverPolicy.Successor::reason))
                .or(() -> Impairments.findImpairment(own))
                .or(this::findDiskImpairment);
        handover.observePeers(peers, role instanceof WritingRole);
        if (role instanceof WritingRole) {
            handover.onTick(own, successor.isPresent());
            handOverIfDue();
        }
    }

    private Optional<String> findMembershipImpairment() {
        MemberList servers = links.getMembers().servers();
        return servers.contains(serverIndex)
                ? Optional.empty()
                : Optional.of(
                        servers.isRemoved(serverIndex)
                                ? "it has been removed, and can be stopped"
                                : "it is no member before 'keelfs admin server add'");
    }

    private Optional<String> findDiskImpairment() {
        return watermark.isFailing() || markStore.isStalled()
                ? Optional.of("writes to its directory fail or hang, so it can be active only with every journal node")
                : Optional.empty();
    }

    private void handOverIfDue() {
        ServerHealth own = health.getOwnHealth(getRank());
        HandoverPolicy.findSuccessor(own, health.getPeers())
                .filter(successor -> handover.isHandoverDue(own, successor))
                .ifPresent(role::handOver);
    }

    private int getRank() {
        if (!caughtUp || !isEligible()) {
            return 0;
        }
        return (health.isStuck() || watermark.isFailing() ? Readiness.ELIGIBLE : readiness).getRank();
    }

    private void releaseEpoch(QuorumWriter writer, OptionalInt successorIndex) {
        writer.close();
        Resign.Builder resign = Resign.newBuilder().setEpoch(writer.getEpoch()).setCommitted(writer.getCommitted());
        successorIndex.ifPresent(resign::setSuccessorIndex);
        LogRequest request = LogRequest.newBuilder().setResign(resign).build();
        links.getAll().stream().filter(NodeLink::hasSameNamespace).forEach(link -> link.send(request));
    }

    private SortedMap<Integer, Long> listReachableProcessIds() {
        SortedMap<Integer, Long> processIds = new TreeMap<>();
        links.getAllWithJoining()
                .forEach(link -> processIds.put(
                        link.getIndex(), link.isReachable() ? link.getReport().getProcessId() : 0));
        return processIds;
    }

    private void recordProcesses() {
        if (links.getMembers().getVersion() > 0) {
            watermark.raiseProcesses(links);
        } else {
            watermark.recordProcesses(listReachableProcessIds());
        }
    }

    private void publishStatus() {
        restoreEpoch = links.getInitialRestoreEpoch();
        status = createStatus();
        memberStatus = MemberStatus.capture(
                links,
                role instanceof WritingRole writing && writing.writer.isChangingMembers(),
                watermark.isFailing());
        standbyPresent =
                links.count(link -> link.isReachable() && link.getReport().getStandbyPresent()) > 0;
    }

    private JournalStatus createStatus() {
        boolean lacksWatermark = !(role instanceof WritingRole)
                && rebuilder.blocksElection()
                && links.count(link -> link.getReport().hasWriterIndex()) == 0;
        List<NodeStatus> nodes = links.getAll().stream()
                .map(link -> NodeReports.describeNode(link, lacksWatermark))
                .toList();
        return new JournalStatus(
                links.getHighestPromisedEpoch(),
                NodeReports.findOtherWriter(links, serverIndex),
                NodeReports.isEpochEstablished(links),
                nodes.stream()
                        .mapToLong(NodeStatus::committedTransactionId)
                        .max()
                        .orElseThrow(),
                tailer.getAppliedTransactionId(),
                nodes,
                NodeReports.findIdentityConflict(links));
    }

    private void advanceRole() {
        eventLoop.assertInEventLoop();
        links.refreshMembers();
        role.advance();
    }

    private void handleWatermarkSaved() {
        role.onWatermarkSaved();
        advanceRole();
    }

    private boolean isEligible() {
        return readiness != Readiness.NOT_ELIGIBLE
                && links.getMembers().servers().contains(serverIndex)
                && (!watermark.isFailing()
                        || links.count(NodeLink::isVoting) == links.getAll().size());
    }

    private void abandonElection(long epoch, String reason) {
        LOG.info("Giving up epoch {}: {}", epoch, reason);
        candidacy.onElectionLost(
                role instanceof Candidate candidate && (candidate.removed || candidate.election.hasExpired()));
        role = new Standby();
        links.sendHeartbeats();
    }

    /** The state cannot be discarded while it loads. The same read fails again afterwards. */
    private void handleTailingFailure(String reason) {
        if (role instanceof Loading) {
            tailer.suspend();
        } else {
            requireReload(reason);
        }
    }

    private void requireReload(String reason) {
        close();
        listener.onReloadRequired(reason);
    }

    /** Before fetching starts, while the server undoes uncommitted records, and after closing. */
    private static final class Inactive implements Role {}

    /** Fetches the log while the checkpoint loads. */
    private final class Loading implements Role {
        @Override
        public void onReport(NodeLink link) {
            if (links.hasSeenRestore()) {
                tailer.suspend();
            } else {
                tailer.resume();
            }
        }
    }

    private final class Standby implements Role {
        @Override
        public void onReport(NodeLink link) {
            if (links.hasSeenRestore()) {
                requireReload("the journal was restored from a backup at epoch " + links.getRestoreEpoch());
            } else {
                tailer.resume();
            }
        }

        @Override
        public void advance() {
            if (links.isJournalReplaced()) {
                requireReload("a majority of the journal nodes now holds another journal");
                return;
            }
            // What only a minority knows to be committed is adopted in the election.
            long appliedId = tailer.getAppliedTransactionId();
            int votingCount = links.count(NodeLink::isVoting);
            int aheadCount = links.count(
                    link -> link.isVoting() && link.getReport().getCommitted().getTransactionId() > appliedId);
            if (votingCount < links.getMajority() || aheadCount >= links.getMajority()) {
                return;
            }
            if (!caughtUp) {
                caughtUp = true;
                listener.onCaughtUp();
                advanceRole();
            } else if (isEligible() && !rebuilder.blocksElection() && candidacy.isElectionDue()) {
                role = new Candidate(new Election(links, watermark));
            }
        }
    }

    /** Wins an epoch, and reads the part of the most recent log that this server lacks. */
    private final class Candidate implements Role {
        private final Election election;
        private boolean adopting;
        private boolean removed;

        Candidate(Election election) {
            this.election = election;
            LOG.info("Starting an election for epoch {}", election.getEpoch());
        }

        @Override
        public void completeHeartbeat(Heartbeat.Builder heartbeat) {
            heartbeat.setClaimedEpoch(election.getEpoch());
        }

        @Override
        public void onTick() {
            election.onTick();
        }

        @Override
        public void onReport(NodeLink link) {
            election.onReport(link);
        }

        @Override
        public void onPromise(NodeLink link, Promise promise) {
            election.onPromise(link, promise);
        }

        @Override
        public void onDisconnected(NodeLink link) {
            election.onDisconnected(link);
        }

        @Override
        public void onMembersChanged() {
            election.onMembersChanged();
        }

        @Override
        public void onWatermarkSaved() {
            election.onWatermarkSaved();
        }

        @Override
        public void advance() {
            if (election.getPhase() == Election.Phase.LOST) {
                abandonElection(election.getEpoch(), election.getFailureReason());
            } else if (!rebuilder.isRegistered()) {
                abandonElection(election.getEpoch(), "this server's directory is not registered");
            } else if (election.getPhase() == Election.Phase.WON && !adopting) {
                adopting = true;
                adoptLog(election.getBestPosition());
            }
        }

        private void adoptLog(Position best) {
            tailer.suspend();
            long fetchedId = tailer.getFetchedTransactionId();
            if (best.getTransactionId() < fetchedId || !tailer.isConsistentWith(best)) {
                LOG.error(
                        "The journal ends with {}, but transaction {} was committed",
                        Positions.format(best),
                        fetchedId);
                abandonElection(election.getEpoch(), "the journal lacks committed transactions");
            } else if (best.getTransactionId() == fetchedId) {
                startWriter(List.of(), best);
            } else {
                reader.readThrough(fetchedId + 1, best, batches -> {
                    if (!equals(role)) {
                        return;
                    }
                    if (batches.isEmpty() || !tailer.isContinuedBy(batches.getFirst())) {
                        abandonElection(election.getEpoch(), "cannot read the log up to " + Positions.format(best));
                    } else {
                        startWriter(batches, best);
                    }
                });
            }
        }

        private void startWriter(List<Batch> adoptedBatches, Position best) {
            // The nodes would no longer wait for the only watermark that covers this commit.
            removed = QuorumWriter.findMembershipBatch(links, adoptedBatches)
                    .filter(batch -> !links.getMembers()
                            .resolveMembership(batch.getMembership())
                            .servers()
                            .contains(serverIndex))
                    .isPresent();
            if (removed || election.getPhase() == Election.Phase.LOST) {
                abandonElection(
                        election.getEpoch(), removed ? "the log removes this server" : election.getFailureReason());
                return;
            }
            List<Batch> batches = new ArrayList<>(adoptedBatches);
            batches.add(Positions.startBatch(election.getEpoch(), best)
                    .addRecords(ByteString.EMPTY)
                    .build());
            handover.onEpochWon();
            role = new Elected(
                    new QuorumWriter(eventLoop, links, watermark, nodeRegistrar, batches, election.getVoters()),
                    batches);
        }
    }

    /** Commits the adopted batches with the first of its epoch, and only then applies them. */
    private final class Elected extends WritingRole {
        private final List<Batch> batches;
        private boolean applying;

        Elected(QuorumWriter writer, List<Batch> batches) {
            super(writer);
            this.batches = batches;
        }

        @Override
        public void handOver(HandoverPolicy.Successor successor) {
            handover.onHandover();
            releaseEpoch(writer, OptionalInt.of(successor.health().getServerIndex()));
            abandonElection(writer.getEpoch(), successor.reason());
        }

        @Override
        public void advance() {
            if (writer.isSuperseded() || !writer.hasQuorum()) {
                writer.close();
                abandonElection(writer.getEpoch(), "its first record did not commit");
            } else if (!applying && writer.getCommitted().getEpoch() == writer.getEpoch()) {
                applying = true;
                tailer.enqueue(batches);
            } else if (applying && tailer.getAppliedTransactionId() == writer.getLastTransactionId()) {
                LOG.info("Elected at {}", Positions.format(writer.getCommitted()));
                role = new Active(writer);
                candidacy.onPromoted();
                listener.onPromoted(writer);
            }
        }
    }

    private final class Active extends WritingRole {
        private boolean hadQuorum = true;

        Active(QuorumWriter writer) {
            super(writer);
        }

        @Override
        public void advance() {
            if (writer.isSuperseded()) {
                LOG.warn("A journal node has promised an epoch above {}", writer.getEpoch());
                demote(OptionalInt.empty());
            } else if (writer.needsElection()) {
                LOG.warn("Ending epoch {}, because only an election can verify the restarted nodes", writer.getEpoch());
                demote(OptionalInt.empty());
            } else if (hadQuorum != writer.hasQuorum()) {
                hadQuorum = !hadQuorum;
                LOG.warn("{} the journal majority in epoch {}", hadQuorum ? "Regained" : "Lost", writer.getEpoch());
                listener.onQuorumChanged(hadQuorum);
            }
        }

        /** The first membership travels with the next records. From then on, the configured lists only help to find the members. */
        @Override
        public void onReport(NodeLink link) {
            super.onReport(link);
            if (links.getMembers().getVersion() == 0
                    && featureVersion >= FeatureVersion.MEMBERSHIP
                    && links.getNamespaceId() != 0) {
                writer.proposeMembership(links.getMembers()
                        .createFirstMembership(
                                links.getNamespaceId(), links.getIdentity().getRestoreEpoch()));
            }
        }

        @Override
        public void handOver(HandoverPolicy.Successor successor) {
            LOG.warn("This server is impaired: {}", successor.reason());
            handover.onHandover();
            resign(successor.health().getServerIndex());
        }

        void demote(OptionalInt successorIndex) {
            Demoted demoted = new Demoted(writer, successorIndex);
            role = demoted;
            listener.onDemoted(demoted::onLastRecordSubmitted);
            advanceRole();
        }
    }

    /** Commits what is pending if a majority still allows it, which avoids a reload. */
    private final class Demoted extends WritingRole {
        private final OptionalInt successorIndex;
        private boolean lastRecordSubmitted;

        Demoted(QuorumWriter writer, OptionalInt successorIndex) {
            super(writer);
            this.successorIndex = successorIndex;
        }

        void onLastRecordSubmitted() {
            lastRecordSubmitted = true;
            advanceRole();
        }

        @Override
        public void advance() {
            boolean drained = (lastRecordSubmitted || health.isStuck()) && writer.isIdle();
            if (!drained && writer.canCommit()) {
                return;
            }
            Position committed = writer.getCommitted();
            releaseEpoch(writer, successorIndex);
            tailer.skipTo(committed);
            Role inactive = new Inactive();
            role = inactive;
            publishStatus();
            listener.onEpochEnded(committed.getTransactionId(), () -> {
                if (inactive.equals(role)) {
                    role = new Standby();
                }
            });
        }
    }

    private final class EventDispatcher implements LinkObserver {
        @Override
        public void completeHeartbeat(Heartbeat.Builder heartbeat) {
            role.completeHeartbeat(heartbeat
                    .setServerIndex(serverIndex)
                    .setFeatureVersion(featureVersion)
                    .setCommittedNamespaceId(committedNamespaceId)
                    .setProcessId(processId)
                    .setRank(getRank())
                    .setWatermark(watermark.getAnnounced()));
            health.completeHeartbeat(heartbeat);
            SortedMap<Integer, Long> processIds = listReachableProcessIds();
            announcedProcessIds = processIds.values();
            for (int index = 0; index <= processIds.lastKey(); index++) {
                heartbeat.addNodeProcessIds(processIds.getOrDefault(index, 0L));
            }
            rebuilder.completeHealth(heartbeat.getHealthBuilder(), role instanceof Active);
        }

        @Override
        public long getMinProcessId(int nodeIndex) {
            return links.getMembers().getVersion() > 0 ? watermark.getProcessId(nodeIndex) : 0;
        }

        @Override
        public void onTick() {
            markStore.onTick();
            if (++tickCount % TICKS_PER_MARK_SAVE == 0) {
                markStore.save();
            }
            watermark.onTick();
            candidacy.onTick();
            role.onTick();
            if (role instanceof WritingRole writing) {
                for (NodeLink link : links.getAllWithJoining()) {
                    relaysByLink
                            .computeIfAbsent(link, _ -> new LogRelay(link, reader))
                            .onTick(writing.writer);
                }
                checkpointRelays.onTick();
            }
            checkHealth();
            publishStatus();
            advanceRole();
        }

        @Override
        public void onReport(NodeLink link) {
            if (link.getReport().hasOriginalAddress()
                    && links.count(other -> other.getReport().hasOriginalAddress()) >= links.getMajority()) {
                throw runtime.halt(LogProtocol.describeDuplicate("metadata-" + serverIndex, link.getReport()));
            }
            if (links.isIdentityConfirmed()) {
                watermark.setIdentity(links.getIdentity());
                if (!watermark.isComplete()) {
                    recordProcesses();
                }
                rebuilder.onReport(role instanceof Active);
            }
            recordProcesses();
            // The other nodes must learn of a new process before they confirm the round that admits it.
            if (role instanceof WritingRole
                    && link.isReachable()
                    && !announcedProcessIds.contains(link.getReport().getProcessId())) {
                links.sendHeartbeats();
            }
            health.onReport(link);
            role.onReport(link);
            publishStatus();
            advanceRole();
        }

        /** The heartbeats precede every later batch, so a node that holds the next change knows this one. */
        @Override
        public void onMembersChanged() {
            relaysByLink.keySet().retainAll(links.getAllWithJoining());
            role.onMembersChanged();
            links.sendHeartbeats();
            markStore.save();
            publishStatus();
        }

        @Override
        public void onDirectoriesChanged() {
            markStore.saveDirectories();
        }

        @Override
        public void onPromise(NodeLink link, Promise promise) {
            role.onPromise(link, promise);
            advanceRole();
        }

        @Override
        public void onAppendReply(NodeLink link, AppendReply reply) {
            role.onAppendReply(link, reply);
            advanceRole();
        }

        @Override
        public void onDisconnected(NodeLink link) {
            role.onDisconnected(link);
            publishStatus();
            advanceRole();
        }
    }
}
