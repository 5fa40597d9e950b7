package org.keelfs.journal.protocol;

import java.util.Comparator;
import org.keelfs.core.member.Members;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.NodeDirectoryEntry;

/**
 * Operations on the table of the members' current directories. A machine that boots without its disk runs on a second directory,
 * and the first can return at any later boot. The table reveals it as superseded (invariant I11).
 */
public final class Directories {
    private static final Comparator<NodeDirectoryEntry> ENTRY_ORDER =
            Comparator.comparingLong(NodeDirectoryEntry::getEpoch).thenComparingLong(NodeDirectoryEntry::getRound);

    private Directories() {}

    /** Returns the later of each member's two entries, and none for a member that has been removed. */
    static DirectoryTable merge(DirectoryTable first, DirectoryTable second, Members members) {
        DirectoryTable.Builder merged = DirectoryTable.newBuilder();
        for (DirectoryTable table : new DirectoryTable[] {first, second}) {
            table.getNodesMap().forEach((nodeIndex, entry) -> {
                NodeDirectoryEntry known = merged.getNodesOrDefault(nodeIndex, entry);
                if (!members.journalNodes().isRemoved(nodeIndex) && ENTRY_ORDER.compare(entry, known) >= 0) {
                    merged.putNodes(nodeIndex, entry);
                }
            });
            table.getServersMap().forEach((serverIndex, directoryId) -> {
                if (!members.servers().isRemoved(serverIndex)) {
                    merged.putServers(
                            serverIndex, ProcessIds.max(directoryId, merged.getServersOrDefault(serverIndex, 0)));
                }
            });
        }
        return merged.build();
    }

    /** Returns whether {@code table} names another directory than {@code directoryId} for the journal node. */
    public static boolean isNodeSuperseded(DirectoryTable table, int nodeIndex, long directoryId) {
        return table.containsNodes(nodeIndex)
                && table.getNodesOrThrow(nodeIndex).getDirectoryId() != directoryId;
    }

    /** Returns whether {@code table} names a later directory than {@code directoryId} for the metadata server. */
    public static boolean isServerSuperseded(DirectoryTable table, int serverIndex, long directoryId) {
        return ProcessIds.isAbove(table.getServersOrDefault(serverIndex, 0), directoryId);
    }

    /** Returns whether {@code table} has {@code entry} or a later one for the journal node. */
    public static boolean containsNodeEntry(DirectoryTable table, int nodeIndex, NodeDirectoryEntry entry) {
        return table.containsNodes(nodeIndex) && ENTRY_ORDER.compare(table.getNodesOrThrow(nodeIndex), entry) >= 0;
    }

    /** Returns whether {@code newer} supersedes a server's directory that {@code older} does not. */
    static boolean hasLaterServerEntry(DirectoryTable newer, DirectoryTable older) {
        return newer.getServersMap().keySet().stream()
                .anyMatch(index -> isServerSuperseded(newer, index, older.getServersOrDefault(index, 0)));
    }
}
