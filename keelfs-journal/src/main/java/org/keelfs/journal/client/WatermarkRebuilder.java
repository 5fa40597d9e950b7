package org.keelfs.journal.client;

import org.keelfs.journal.proto.ServerHealth;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;

/**
 * The rule for a server that has lost its watermark: it needs every journal node, a live writer, or an operator's waiver
 * (invariant I11). An admitted majority is not enough, because it can include the paused original of a copy that has
 * committed since, which only the lost watermark knew. Confined to the journal's event loop.
 *
 * <p>A writer is live if it has echoed this server's process id. The rebuilt watermark makes each node that this server has not
 * reached be verified again, so it need not know which copies the writer can use.
 */
final class WatermarkRebuilder {
    private final NodeLinks links;
    private final WatermarkStore watermark;
    private final MarkStore markStore;
    private final ServerRegistrar registrar;
    private final long processId;

    WatermarkRebuilder(
            NodeLinks links, WatermarkStore watermark, MarkStore markStore, int serverIndex, long processId) {
        this.links = links;
        this.watermark = watermark;
        this.markStore = markStore;
        this.registrar = new ServerRegistrar(links, watermark, serverIndex, processId);
        this.processId = processId;
    }

    /** Asks the writer for an echo while the watermark is incomplete. An active server echoes the others' requests. */
    void completeHealth(ServerHealth.Builder health, boolean isActive) {
        if (!watermark.isComplete()) {
            health.setEchoRequestId(processId);
        }
        if (isActive) {
            links.getAll().stream()
                    .flatMap(link -> link.getReport().getServersList().stream())
                    .mapToLong(ServerHealth::getEchoRequestId)
                    .filter(requestId -> requestId != 0)
                    .distinct()
                    .forEach(health::addEchoedIds);
        }
        if (health.getEchoedIdsCount() > 0) {
            health.addAllSavedDirectoryIds(
                    markStore.getDurableDirectories().getServersMap().values());
        }
    }

    /** Completes the watermark if the latest reports allow it. An active server is its own live writer. */
    void onReport(boolean isActive) {
        boolean trustsEveryNode = isActive || isEveryNodeReachable();
        registrar.onReport(trustsEveryNode || isWaived() || links.count(this::relaysEcho) > 0, isActive || isWaived());
        if (!watermark.isComplete() && registrar.isRegistered()) {
            watermark.completeFrom(links, link -> trustsEveryNode || relaysEcho(link), processId);
        }
    }

    /** Returns whether the lack of a watermark keeps this server from winning an election now. */
    boolean blocksElection() {
        return !isRegistered() || (!watermark.isComplete() && !isEveryNodeReachable() && !isWaived());
    }

    boolean isRegistered() {
        return registrar.isRegistered();
    }

    private boolean isWaived() {
        return links.count(link -> link.getReport().getElectionWaived()) >= links.getMajority();
    }

    private boolean isEveryNodeReachable() {
        return links.count(NodeLink::isReachable) == links.getAll().size();
    }

    private boolean relaysEcho(NodeLink link) {
        return link.getReport().getServersList().stream()
                .anyMatch(health -> health.getEchoedIdsList().contains(processId));
    }
}
