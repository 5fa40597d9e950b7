package org.keelfs.metadata.namespace.tree;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.metadata.table.RowPrefetcher;

/**
 * Keeps each directory's children in signed byte order of their names, like HDFS, as a treap threaded through their inode rows.
 * A node's priority is a hash of its row number, so the expected depth is logarithmic for any names, and every server
 * builds the same tree.
 */
final class ChildOrder {
    private static final int SMALLER = 0;
    private static final int LARGER = 1;

    private final InodeTable inodes;

    /** The cache of {@link ChildCounter}. It is not durable, and only the apply thread changes it. */
    private final Map<Integer, Integer> sizesByNode = new ConcurrentHashMap<>();

    ChildOrder(InodeTable inodes) {
        this.inodes = inodes;
    }

    void addChild(int directory, int child, byte[] name) {
        inodes.setSibling(child, SMALLER, 0);
        inodes.setSibling(child, LARGER, 0);
        inodes.setChildRoot(directory, insertNode(inodes.getChildRoot(directory), child, name));
    }

    void removeChild(int directory, int child) {
        inodes.setChildRoot(directory, removeNode(inodes.getChildRoot(directory), child, inodes.getName(child)));
    }

    /** Returns up to {@code maxCount} children whose names sort after {@code startAfter}, in order. */
    IntList listChildren(int directory, byte[] startAfter, int maxCount) {
        IntArrayList pendingNodes = findLargerAncestors(directory, startAfter);
        IntArrayList children = new IntArrayList(Math.min(maxCount, inodes.getChildCount(directory)));
        while (!pendingNodes.isEmpty() && children.size() < maxCount) {
            int child = pendingNodes.popInt();
            children.add(child);
            for (int node = inodes.getSibling(child, LARGER); node != 0; node = inodes.getSibling(node, SMALLER)) {
                pendingNodes.push(node);
            }
        }
        return children;
    }

    int countChildrenAfter(int directory, byte[] startAfter, boolean updatesCache) {
        ChildCounter counter = new ChildCounter(inodes, sizesByNode, updatesCache);
        int count = 0;
        for (int node : findLargerAncestors(directory, startAfter)) {
            int size = counter.countNodes(inodes.getSibling(node, LARGER), 0);
            if (size == DirectoryTree.UNKNOWN_COUNT) {
                return size;
            }
            count += 1 + size;
        }
        return count;
    }

    void clearCachedSizes() {
        sizesByNode.clear();
    }

    /** Brings the search path of each of {@code entries} into the processor's cache, one level of all at a time. */
    void prefetchPaths(List<DirectoryEntry> entries) {
        IntArrayList nodes = new IntArrayList(entries.size());
        List<byte[]> names = new ArrayList<>(entries.size());
        for (DirectoryEntry entry : entries) {
            nodes.add(inodes.getChildRoot(entry.directory()));
            names.add(entry.name());
        }
        while (!nodes.isEmpty()) {
            RowPrefetcher.prefetchRows(inodes.getRows(), nodes);
            int remainingCount = 0;
            for (int index = 0; index < nodes.size(); index++) {
                int node = nodes.getInt(index);
                if (node != 0) {
                    nodes.set(remainingCount, inodes.getSibling(node, getSide(node, names.get(index))));
                    names.set(remainingCount++, names.get(index));
                }
            }
            nodes.size(remainingCount);
        }
    }

    /** Returns the nodes on the search path of {@code startAfter} that sort after it, from the largest. */
    private IntArrayList findLargerAncestors(int directory, byte[] startAfter) {
        IntArrayList ancestors = new IntArrayList();
        int node = inodes.getChildRoot(directory);
        while (node != 0) {
            int side = getSide(node, startAfter);
            if (side == SMALLER) {
                ancestors.push(node);
            }
            node = inodes.getSibling(node, side);
        }
        return ancestors;
    }

    private void invalidateSize(int node) {
        if (ChildCounter.isCacheable(node)) {
            sizesByNode.remove(node);
        }
    }

    /** Inserts {@code child} below {@code root}, and returns the subtree's new root. */
    private int insertNode(int root, int child, byte[] name) {
        if (root == 0) {
            return child;
        }
        invalidateSize(root);
        int side = getSide(root, name);
        int subtree = insertNode(inodes.getSibling(root, side), child, name);
        if (getPriority(subtree) < getPriority(root)) {
            updateSibling(root, side, subtree);
            return root;
        }
        inodes.setSibling(root, side, inodes.getSibling(subtree, 1 - side));
        inodes.setSibling(subtree, 1 - side, root);
        return subtree;
    }

    private int removeNode(int root, int child, byte[] name) {
        if (root == 0) {
            throw new IllegalStateException("inode " + child + " is not among its parent's children");
        }
        invalidateSize(root);
        if (root == child) {
            return mergeSubtrees(inodes.getSibling(child, SMALLER), inodes.getSibling(child, LARGER));
        }
        int side = getSide(root, name);
        updateSibling(root, side, removeNode(inodes.getSibling(root, side), child, name));
        return root;
    }

    private int mergeSubtrees(int smaller, int larger) {
        if (smaller == 0 || larger == 0) {
            return smaller | larger;
        }
        if (getPriority(smaller) > getPriority(larger)) {
            invalidateSize(smaller);
            updateSibling(smaller, LARGER, mergeSubtrees(inodes.getSibling(smaller, LARGER), larger));
            return smaller;
        }
        invalidateSize(larger);
        updateSibling(larger, SMALLER, mergeSubtrees(smaller, inodes.getSibling(larger, SMALLER)));
        return larger;
    }

    /** Skips a write that changes nothing, so that the row's chunk stays out of the next checkpoint. */
    private void updateSibling(int node, int side, int sibling) {
        if (inodes.getSibling(node, side) != sibling) {
            inodes.setSibling(node, side, sibling);
        }
    }

    /** Returns the side of {@code node} that {@code name} belongs to; an equal name counts as larger. */
    private int getSide(int node, byte[] name) {
        return inodes.compareName(node, name, 0, name.length) > 0 ? SMALLER : LARGER;
    }

    static int getPriority(int node) {
        return HashCommon.murmurHash3(node);
    }
}
