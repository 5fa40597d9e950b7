package org.keelfs.journal.client;

import java.util.function.IntSupplier;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.NodeDirectoryEntry;
import org.keelfs.journal.protocol.Directories;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;

/**
 * Enters the directories of the journal nodes that a writer admits in the {@link DirectoryTable}. Every majority with a former
 * directory of a node then includes another node that reveals it (invariant I11). Confined to the journal's event loop.
 */
final class NodeRegistrar {
    private final NodeLinks links;
    private final IntSupplier featureVersion;

    NodeRegistrar(NodeLinks links, IntSupplier featureVersion) {
        this.links = links;
        this.featureVersion = featureVersion;
    }

    /**
     * Each admission gets a new entry, which replaces any entry of a directory whose admission did not finish. The table is cleared
     * when a new journal gets its namespace id, so it starts after that.
     */
    boolean needsEntry(NodeLink link) {
        return (links.hasDirectoryTable() || featureVersion.getAsInt() >= FeatureVersion.DIRECTORY_IDS)
                && links.getNamespaceId() != 0
                && !(link.getReport().getAdmitted() && links.getDirectories().containsNodes(link.getIndex()));
    }

    NodeDirectoryEntry registerDirectory(NodeLink link, long epoch, long round) {
        NodeDirectoryEntry entry = NodeDirectoryEntry.newBuilder()
                .setDirectoryId(link.getReport().getDirectoryId())
                .setEpoch(epoch)
                .setRound(round)
                .build();
        links.registerDirectories(
                DirectoryTable.newBuilder().putNodes(link.getIndex(), entry).build());
        return entry;
    }

    boolean isSavedByMajority(int nodeIndex, NodeDirectoryEntry entry) {
        return links.count(link ->
                        link.isVoting() && Directories.containsNodeEntry(link.getSavedDirectories(), nodeIndex, entry))
                >= links.getMajority();
    }
}
