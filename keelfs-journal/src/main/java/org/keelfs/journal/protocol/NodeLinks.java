package org.keelfs.journal.protocol;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.NodeReport;

/** The links to the current journal nodes, their heartbeats, and the exchange of marks. Confined to one event loop. */
public final class NodeLinks {
    private final Network network;
    private final EventLoop eventLoop;
    private final Duration tickInterval;
    private final MarkTable marks;
    private final LinkObserver observer;
    private final MembershipFinder finder;
    private Members members;

    /** Both lists are replaced at a change, which can happen during an iteration. */
    private List<NodeLink> links = List.of();

    private List<NodeLink> linksWithJoining = List.of();

    private @Nullable Cancellable ticker;
    private boolean closed;
    private long restoreEpoch;
    private long lowestVoterRestoreEpoch = Long.MAX_VALUE;
    private boolean followsMajority = true;
    private boolean identityConfirmed;
    private boolean journalReplaced;

    public NodeLinks(
            Network network, EventLoop eventLoop, Configuration configuration, MarkTable marks, LinkObserver observer) {
        this.network = network;
        this.eventLoop = eventLoop;
        this.tickInterval = Ticks.getInterval(configuration);
        this.marks = marks;
        this.observer = observer;
        finder = new MembershipFinder(
                network,
                eventLoop,
                this,
                marks.getRegistry().getConfiguredMembers().journalNodes(),
                tickInterval);
        members = marks.getRegistry().getMembers();
        replaceLinks();
    }

    /** Leaves the identity of the mark table to the caller. By default the links take the one that a majority reports. */
    public void disableIdentityDiscovery() {
        followsMajority = false;
    }

    public void start() {
        if (!closed) {
            ticker = eventLoop.scheduleRepeating(tickInterval, this::tick);
            tick();
        }
    }

    /** Returns the members for which these links exist. It changes only together with {@link LinkObserver#onMembersChanged}. */
    public Members getMembers() {
        return members;
    }

    /** Takes {@code committed} if it is newer, and any other membership that the process has learned since the last call. */
    public void offerMembership(Membership committed) {
        marks.getRegistry().offerMembership(committed);
        refreshMembers();
    }

    public void refreshMembers() {
        Members newest = marks.getRegistry().getMembers();
        if (!newest.membership().equals(members.membership()) && !closed) {
            members = newest;
            replaceLinks();
            observer.onMembersChanged();
        }
    }

    /** Returns the links to the nodes that count in a majority. Every count of this class is limited to them. */
    public List<NodeLink> getAll() {
        return links;
    }

    public List<NodeLink> getAllWithJoining() {
        return linksWithJoining;
    }

    /**
     * Returns the nodes that a rule about every node must hear from. One more voter lets an even number of voters tolerate one more
     * old disk, and this process may have missed that change. So beside an even number they include the joining node.
     */
    public List<NodeLink> getParticipants() {
        return links.size() % 2 == 0 ? linksWithJoining : links;
    }

    public int getMajority() {
        return links.size() / 2 + 1;
    }

    public int count(Predicate<NodeLink> condition) {
        return (int) links.stream().filter(condition).count();
    }

    public long getHighestPromisedEpoch() {
        return links.stream()
                .mapToLong(link -> link.getReport().getPromisedEpoch())
                .max()
                .orElseThrow();
    }

    /** Returns the highest process id of the journal node with {@code nodeIndex} that any node reports, or 0. */
    public long findHighestProcessId(int nodeIndex) {
        return links.stream()
                .mapToLong(link -> ProcessIds.getEntry(link.getReport().getHighestProcessIdsList(), nodeIndex))
                .reduce(0, ProcessIds::max);
    }

    public DirectoryTable getDirectories() {
        return marks.getDirectories();
    }

    /** Returns whether a writer has entered a directory. That tells feature version 5 to a server that has not loaded its state. */
    public boolean hasDirectoryTable() {
        return marks.getMarks().hasDirectories();
    }

    /** Adds {@code entries} to the table. Every node receives them before any later request. */
    public void registerDirectories(DirectoryTable entries) {
        DirectoryTable previousDirectories = getDirectories();
        marks.mergeDirectories(entries);
        applyMarks(previousDirectories);
    }

    /** Sends a heartbeat before the next tick, because its contents have changed. */
    public void sendHeartbeats() {
        eventLoop.assertInEventLoop();
        Heartbeat heartbeat = createHeartbeat();
        linksWithJoining.forEach(link -> link.sendHeartbeat(heartbeat));
    }

    public void close() {
        closed = true;
        if (ticker != null) {
            ticker.cancel();
        }
        linksWithJoining.forEach(NodeLink::close);
    }

    /** Returns the highest restore epoch that a node has reported. */
    public long getRestoreEpoch() {
        return restoreEpoch;
    }

    /** Returns the restore epoch of the journal that these links first reached, or {@link Long#MAX_VALUE} before that. */
    public long getInitialRestoreEpoch() {
        return lowestVoterRestoreEpoch;
    }

    /** Returns whether the journal that these links first reached has since been replaced by a restored one. */
    public boolean hasSeenRestore() {
        return lowestVoterRestoreEpoch < restoreEpoch;
    }

    /** Returns whether a majority has confirmed {@link #getIdentity}. */
    public boolean isIdentityConfirmed() {
        return identityConfirmed;
    }

    /** Returns whether a majority has since reported another namespace, or the journal from before a restore. */
    public boolean isJournalReplaced() {
        return journalReplaced;
    }

    /** Returns the identity in its stored form. */
    public JournalIdentity getIdentity() {
        return marks.getMarks().getIdentity();
    }

    /** Returns the namespace id, or 0. Nodes that report another value are unreachable. */
    public long getNamespaceId() {
        return getIdentity().getNamespaceId();
    }

    /** Returns the namespace id and restore epoch on which a majority of the nodes agree now. */
    public Optional<JournalIdentity> findMajorityIdentity() {
        List<JournalIdentity> identities = links.stream()
                .flatMap(link -> link.findUnfilteredReport().stream())
                .map(NodeLinks::getReportedIdentity)
                .toList();
        return identities.stream()
                .filter(identity -> Collections.frequency(identities, identity) >= getMajority())
                .findFirst();
    }

    void absorbReport(NodeReport report) {
        offerMembership(report.getMarks().getMembership());
        if (followsMajority) {
            findMajorityIdentity().ifPresent(this::followMajority);
            refreshMembers();
        }
        if (report.getNamespaceId() != getNamespaceId()) {
            return;
        }
        restoreEpoch = Math.max(restoreEpoch, report.getRestoreEpoch());
        if (report.getVoting()) {
            lowestVoterRestoreEpoch = Math.min(lowestVoterRestoreEpoch, restoreEpoch);
        }
        DirectoryTable previousDirectories = getDirectories();
        marks.merge(report.getMarks());
        applyMarks(previousDirectories);
        linksWithJoining.forEach(NodeLink::disconnectIfSuperseded);
    }

    private void applyMarks(DirectoryTable previousDirectories) {
        linksWithJoining.forEach(NodeLink::updateRefusal);
        if (!getDirectories().equals(previousDirectories)) {
            sendHeartbeats();
            observer.onDirectoriesChanged();
        }
    }

    /** Leaves the members of a journal that {@code restored} has replaced. */
    void followRestore(JournalIdentity restored) {
        if (followsMajority && !closed) {
            followMajority(restored);
            refreshMembers();
        }
    }

    private void replaceLinks() {
        List<NodeLink> previous = linksWithJoining;
        MemberList nodes = members.journalNodes();
        linksWithJoining = nodes.addresses().entrySet().stream()
                .map(node -> previous.stream()
                        .filter(link -> link.getIndex() == node.getKey()
                                && link.getAddress().equals(node.getValue()))
                        .findFirst()
                        .orElseGet(() -> createLink(node.getKey(), node.getValue())))
                .toList();
        links = linksWithJoining.stream()
                .filter(link -> !nodes.isJoining(link.getIndex()))
                .toList();
        previous.stream().filter(link -> !linksWithJoining.contains(link)).forEach(link -> link.retire(eventLoop));
    }

    private NodeLink createLink(int index, NodeAddress address) {
        return new NodeLink(
                index,
                address,
                this,
                observer,
                handler -> network.connect(address, LogProtocol.PROTOCOL, eventLoop, handler));
    }

    private void followMajority(JournalIdentity majority) {
        JournalIdentity own = getIdentity();
        if (JournalIdentities.toStoredForm(majority).equals(own)) {
            identityConfirmed = true;
        } else if (JournalIdentities.hasPrecedence(majority, own) && canReplaceIdentity(majority)) {
            boolean sameNamespace = own.getNamespaceId() == majority.getNamespaceId();
            boolean continuesJournal =
                    (sameNamespace || own.getNamespaceId() == 0) && majority.getRestoreEpoch() >= restoreEpoch;
            if (identityConfirmed && !continuesJournal) {
                journalReplaced = true;
                return;
            }
            if (!identityConfirmed && !sameNamespace) {
                restoreEpoch = 0;
                lowestVoterRestoreEpoch = Long.MAX_VALUE;
            }
            marks.setIdentity(majority);
            identityConfirmed = true;
        }
    }

    /**
     * Only a later restore or a voting majority replaces a known identity. An empty node copies its identity from one peer,
     * and reports the namespace id before the restore epoch.
     */
    private boolean canReplaceIdentity(JournalIdentity majority) {
        int voterCount = count(link -> link.findUnfilteredReport()
                .filter(report ->
                        report.getVoting() && getReportedIdentity(report).equals(majority))
                .isPresent());
        return getNamespaceId() == 0
                || majority.getRestoreEpoch() > getIdentity().getRestoreEpoch()
                || voterCount >= getMajority();
    }

    static JournalIdentity getReportedIdentity(NodeReport report) {
        return JournalIdentities.of(report.getNamespaceId(), report.getRestoreEpoch());
    }

    private void tick() {
        refreshMembers();
        Heartbeat heartbeat = createHeartbeat();
        for (NodeLink link : linksWithJoining) {
            link.tick(heartbeat);
            if (closed) {
                close();
                return;
            }
        }
        finder.onTick();
        observer.onTick();
    }

    private Heartbeat createHeartbeat() {
        Heartbeat.Builder heartbeat =
                Heartbeat.newBuilder().setMarks(marks.getMarks()).setRestoreEpoch(restoreEpoch);
        observer.completeHeartbeat(heartbeat);
        return heartbeat.build();
    }
}
