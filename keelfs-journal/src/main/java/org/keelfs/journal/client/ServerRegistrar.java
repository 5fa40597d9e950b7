package org.keelfs.journal.client;

import java.util.function.Predicate;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.journal.protocol.Directories;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.ProcessIds;

/**
 * Enters a metadata server's directory in the {@link DirectoryTable}, and treats a superseded one as empty. The entry precedes the
 * first use of a rebuilt watermark, which a former directory lacks (invariant I11). Confined to the journal's event loop.
 *
 * <p>The entry must survive old journal disks, as a commit does. So it is on every node, or on a majority and on another server.
 */
final class ServerRegistrar {
    private final NodeLinks links;
    private final WatermarkStore watermark;
    private final int serverIndex;
    private final long processId;
    private long registeredId;

    ServerRegistrar(NodeLinks links, WatermarkStore watermark, int serverIndex, long processId) {
        this.links = links;
        this.watermark = watermark;
        this.serverIndex = serverIndex;
        this.processId = processId;
    }

    /** Returns whether this server may rely on its watermark, in an election or by completing it. */
    boolean isRegistered() {
        return !links.hasDirectoryTable()
                || watermark.isComplete()
                || (registeredId != 0 && registeredId == watermark.getCurrent().getDirectoryId());
    }

    /**
     * Takes the next step that the latest reports allow.
     *
     * @param canRebuild whether an incomplete watermark can be rebuilt now. Until then the former directory stays valid.
     * @param majoritySuffices whether the entry needs no other server: this one is active, or an operator has sent a waiver
     */
    void onReport(boolean canRebuild, boolean majoritySuffices) {
        if (!links.hasDirectoryTable()) {
            return;
        }
        long directoryId = updateDirectoryId();
        long tableId = links.getDirectories().getServersOrDefault(serverIndex, 0);
        // After a crash, an entry that the file lacks would supersede a complete watermark.
        boolean mayRegister =
                watermark.isComplete() ? watermark.getDurable().getDirectoryId() == directoryId : canRebuild;
        if (tableId != directoryId && mayRegister && !isDuplicate()) {
            links.registerDirectories(DirectoryTable.newBuilder()
                    .putServers(serverIndex, directoryId)
                    .build());
        }
        if (!isRegistered() && isSaved(directoryId, majoritySuffices)) {
            registeredId = directoryId;
        }
    }

    private long updateDirectoryId() {
        Watermark current = watermark.getCurrent();
        DirectoryTable table = links.getDirectories();
        boolean superseded = Directories.isServerSuperseded(table, serverIndex, current.getDirectoryId());
        if (superseded) {
            watermark.invalidate();
        }
        if (superseded || current.getDirectoryId() == 0) {
            watermark.setDirectoryId(ProcessIds.createAbove(table.getServersOrDefault(serverIndex, 0), processId));
        }
        return watermark.getCurrent().getDirectoryId();
    }

    private boolean isSaved(long directoryId, boolean majoritySuffices) {
        Predicate<NodeLink> hasSaved = link ->
                link.isReachable() && link.getSavedDirectories().getServersOrDefault(serverIndex, 0) == directoryId;
        return links.getParticipants().stream().allMatch(hasSaved)
                || (links.count(hasSaved.and(NodeLink::isVoting)) >= links.getMajority()
                        && (majoritySuffices || isSavedByActiveServer(directoryId)));
    }

    private boolean isSavedByActiveServer(long directoryId) {
        return links.getAll().stream()
                .flatMap(link -> link.getReport().getServersList().stream())
                .anyMatch(health -> health.getServerIndex() != serverIndex
                        && health.getSavedDirectoryIdsList().contains(directoryId));
    }

    private boolean isDuplicate() {
        return links.count(link -> link.getReport().getDuplicateProcessIdsList().contains(processId)) > 0;
    }
}
