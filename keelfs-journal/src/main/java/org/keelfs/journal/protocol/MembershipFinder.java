package org.keelfs.journal.protocol;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.net.Network;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.NodeReport;

/**
 * Asks the configured journal nodes for the members, if the known membership may be outdated. A process that has missed the
 * replacement of every node that it knew has no other source, because nothing dials it. Confined to one event loop.
 */
final class MembershipFinder {
    private final Network network;
    private final EventLoop eventLoop;
    private final NodeLinks links;
    private final MemberList configured;
    private final Duration timeout;
    private int tickCount;

    MembershipFinder(
            Network network, EventLoop eventLoop, NodeLinks links, MemberList configured, Duration tickInterval) {
        this.network = network;
        this.eventLoop = eventLoop;
        this.links = links;
        this.configured = configured;
        timeout = tickInterval.multipliedBy(4L * Ticks.PER_LINK_TIMEOUT);
    }

    void onTick() {
        tickCount = mayBeOutdated() ? tickCount + 1 : 0;
        if (tickCount % (2 * Ticks.PER_LINK_TIMEOUT) == Ticks.PER_LINK_TIMEOUT) {
            List<CompletableFuture<Optional<NodeReport>>> probes = configured.addresses().values().stream()
                    .map(address -> NodeProbe.requestReport(network, address, eventLoop, timeout))
                    .toList();
            for (CompletableFuture<Optional<NodeReport>> probe : probes) {
                var _ = probe.thenAcceptAsync(
                        answer -> answer.ifPresent(report -> absorbReport(report, probes)), eventLoop);
            }
        }
    }

    private boolean mayBeOutdated() {
        MemberList known = links.getMembers().journalNodes();
        return !known.addresses().entrySet().containsAll(configured.addresses().entrySet())
                && (configured.slotCount() > known.slotCount() || lacksMajority());
    }

    /** A restored journal has no membership at first, so a majority of the configured nodes stands for it. */
    private void absorbReport(NodeReport report, List<CompletableFuture<Optional<NodeReport>>> probes) {
        links.offerMembership(report.getMarks().getMembership());
        JournalIdentity identity = NodeLinks.getReportedIdentity(report);
        List<JournalIdentity> identities = probes.stream()
                .flatMap(probe -> probe.getNow(Optional.empty()).stream())
                .map(NodeLinks::getReportedIdentity)
                .toList();
        if (lacksMajority()
                && identity.getNamespaceId() == links.getMembers().membership().getNamespaceId()
                && identity.getRestoreEpoch() > links.getMembers().membership().getRestoreEpoch()
                && Collections.frequency(identities, identity)
                        > configured.addresses().size() / 2) {
            links.followRestore(identity);
        }
    }

    private boolean lacksMajority() {
        return links.count(NodeLink::isReachable) < links.getMajority();
    }
}
