package org.keelfs.test.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.test.simulation.Violations.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.server.MetadataState;

/**
 * Copies the live tree whenever the log takes a snapshot. After every later record, the snapshot must equal that copy, and its blocks must
 * exist with their length and replication.
 */
final class SnapshotChecker {
    record Block(long blockId, long length) {}

    /** A directory has no replication and no blocks. */
    record Node(
            long fileId,
            Ownership ownership,
            int permission,
            List<AclEntry> acl,
            Set<StoredXAttr> attributes,

            long modificationTime,
            long length,
            int replication,
            List<Block> blocks) {}

    /** {@code nodes} is by path below the root, which is {@code /}. */
    record Copy(int id, String name, int root, Map<String, Node> nodes, Map<Long, byte[]> contentsByBlockId) {
        String getPath(String livePath) {
            return SnapshotTrees.formatSnapshotPath("/", name) + livePath;
        }
    }

    private final NamespaceState namespace;
    private final InodeTable inodes;
    private final BlockTable blocks;
    private final LongFunction<BlockFacts> factsByBlockId;
    private final Map<Integer, Copy> copiesById = new LinkedHashMap<>();
    private final ListMultimap<String, Copy> createdCopiesByName = ArrayListMultimap.create();

    SnapshotChecker(MetadataState state, LongFunction<BlockFacts> factsByBlockId) {
        this.namespace = state.namespace();
        this.inodes = namespace.getInodes();
        this.blocks = state.blocks();
        this.factsByBlockId = factsByBlockId;
    }

    /** Returns the copies of the snapshots that the log has, oldest first. */
    List<Copy> getCopies() {
        return List.copyOf(copiesById.values());
    }

    /** Returns whether the log has taken a snapshot of that name, which it may have deleted since. */
    boolean wasCreated(String name) {
        return createdCopiesByName.containsKey(name);
    }

    /** Returns {@code copy} and the later snapshots of its name, which a rule can take if it is removed and added again. */
    List<Copy> getCopiesSince(Copy copy) {
        return createdCopiesByName.get(copy.name()).stream()
                .filter(other -> other.id() >= copy.id())
                .toList();
    }

    /** Returns whether the promises no longer cover some block of {@code copy}. */
    boolean isOutsideFaultModel(Copy copy) {
        return copy.contentsByBlockId().keySet().stream()
                .map(factsByBlockId::apply)
                .anyMatch(BlockFacts::isOutsideFaultModel);
    }

    /** Runs after {@code edit} has been applied. */
    void observeEdit(NamespaceEdit edit) {
        DirectorySnapshotEdit change = edit.getSnapshot();
        if (change.getKind() == DirectorySnapshotEdit.Kind.CREATE) {
            int id = namespace.getSnapshots().getCatalog().getLastId();
            Copy copy = new Copy(id, change.getName(), change.getRoot(), new TreeMap<>(), new HashMap<>());
            copyLiveTree(change.getRoot(), "", copy);
            copiesById.put(id, copy);
            createdCopiesByName.put(copy.name(), copy);
        } else if (change.getKind() == DirectorySnapshotEdit.Kind.DELETE) {
            copiesById.remove(change.getSnapshotId());
        }
        copiesById.values().forEach(this::checkSnapshot);
    }

    private void checkSnapshot(Copy copy) {
        Map<String, Node> nodes = new TreeMap<>();
        readSnapshot(copy.root(), "", copy.id(), nodes);
        if (!nodes.equals(copy.nodes())) {
            throw new AssertionError(
                    "snapshot " + copy.name() + " differs from its copy: " + Maps.difference(nodes, copy.nodes()));
        }
        copy.nodes()
                .forEach((path, node) -> node.blocks().stream()
                        .filter(block -> !factsByBlockId.apply(block.blockId()).isOutsideFaultModel())
                        .forEach(block -> check(
                                blocks.exists(block.blockId())
                                        && blocks.getLength(block.blockId()) >= block.length()
                                        && blocks.getReplication(block.blockId()) >= node.replication(),
                                "%s of %s was deleted, shortened or given fewer replicas",
                                block,
                                copy.getPath(path))));
    }

    private void copyLiveTree(int inode, String path, Copy copy) {
        List<BlockVersion> fileBlocks = new ArrayList<>();
        if (inodes.isDirectory(inode)) {
            namespace
                    .getTree()
                    .listChildren(inode, new byte[0], Integer.MAX_VALUE)
                    .forEach(child -> copyLiveTree(child, path + "/" + new String(inodes.getName(child), UTF_8), copy));
        } else {
            for (long blockId = namespace.getFileBlocks().getFirstBlock(inode);
                    blockId != BlockTable.NO_BLOCK;
                    blockId = blocks.getNext(blockId)) {
                BlockVersion block = namespace.getFileBlocks().getVersion(blockId);
                if (block.length() > 0) {
                    fileBlocks.add(block);
                    copy.contentsByBlockId()
                            .put(
                                    blockId,
                                    Arrays.copyOf(factsByBlockId.apply(blockId).getContent(), (int) block.length()));
                }
            }
        }
        copy.nodes().put(path, describeInode(inode, fileBlocks));
    }

    private void readSnapshot(int inode, String path, int snapshotId, Map<String, Node> nodes) {
        SnapshotTrees trees = namespace.getSnapshots().getTrees();
        int view = trees.getView(inode, snapshotId);
        if (!inodes.isDirectory(view)) {
            nodes.put(path, describeInode(view, namespace.getFileBlocks().listViewBlocks(view)));
            return;
        }
        nodes.put(path, describeInode(view, List.of()));
        for (byte[] startAfter = {}; startAfter != null; ) {
            SnapshotTrees.Batch batch = trees.readBatch(inode, startAfter);
            batch.entries().stream()
                    .filter(entry -> entry.isValidAt(snapshotId))
                    .forEach(entry -> readSnapshot(
                            entry.inode(), path + "/" + new String(entry.name(), UTF_8), snapshotId, nodes));
            startAfter = batch.lastName();
        }
    }

    private Node describeInode(int inode, List<BlockVersion> fileBlocks) {
        return new Node(
                inodes.getFileId(inode),
                namespace.getOwnership(inode),
                inodes.getPermission(inode),
                namespace.getAcls().getAcl(inode),
                // No call reads the S3 attribute in a snapshot, so a postponed compaction changes it in place.
                inodes.getXAttrs(inode).stream()
                        .filter(attribute -> !StoredObjects.isHiddenAttribute(attribute))
                        .collect(Collectors.toSet()),
                inodes.getModificationTime(inode),
                inodes.getLength(inode),
                inodes.isDirectory(inode) ? 0 : inodes.getReplication(inode),
                fileBlocks.stream()
                        .map(block -> new Block(block.blockId(), block.length()))
                        .toList());
    }
}
