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
 * A node's priority is a hash of its row number, so every server builds the same tree. Reused rows can make the depth
 * linear, so no operation may recurse over it.
 */
final class ChildOrder {
    private static final int SMALLER = 0;
    private static final int LARGER = 1;
    private static final int CHILD_ROOT = 2;
    private static final int MAX_RECLAIM_DEPTH = 64;

    private final InodeTable inodes;

    /** The cache of {@link ChildCounter}. It is not durable, and only the apply thread changes it. */
    private final Map<Integer, Integer> sizesByNode = new ConcurrentHashMap<>();

    ChildOrder(InodeTable inodes) {
        this.inodes = inodes;
    }

    void addChild(int directory, int child, byte[] name) {
        inodes.setSibling(child, SMALLER, 0);
        inodes.setSibling(child, LARGER, 0);
        Link link = findLink(directory, child, name);
        splitSubtree(link.getNode(), child, name);
        link.setNode(child);
    }

    void removeChild(int directory, int child) {
        Link link = findLink(directory, child, inodes.getName(child));
        if (child == 0 || link.getNode() != child) {
            throw new IllegalStateException("inode " + child + " is not among its parent's children");
        }
        invalidateSize(child);
        mergeSubtrees(link, inodes.getSibling(child, SMALLER), inodes.getSibling(child, LARGER));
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
            int size = counter.countNodes(inodes.getSibling(node, LARGER));
            if (size == DirectoryTree.UNKNOWN_COUNT) {
                return size;
            }
            count += 1 + size;
        }
        return count;
    }

    /** Returns the child with the smallest name within {@link #MAX_RECLAIM_DEPTH} levels of the root, or 0. */
    int findLeftmostChild(int directory) {
        int child = 0;
        int node = inodes.getChildRoot(directory);
        for (int depth = 0; node != 0 && depth < MAX_RECLAIM_DEPTH; depth++) {
            child = node;
            node = inodes.getSibling(node, SMALLER);
        }
        return child;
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

    /** Returns the link at which {@code child} is or belongs, and invalidates the cached sizes above it. */
    private Link findLink(int directory, int child, byte[] name) {
        Link link = new Link(directory, CHILD_ROOT);
        for (int node = link.getNode(); node != 0 && getPriority(node) > getPriority(child); node = link.getNode()) {
            invalidateSize(node);
            link.moveTo(node, getSide(node, name));
        }
        return link;
    }

    /** Splits the subtree of {@code root} at {@code name} into the two subtrees of {@code child}. */
    private void splitSubtree(int root, int child, byte[] name) {
        Link smallerLink = new Link(child, SMALLER);
        Link largerLink = new Link(child, LARGER);
        int node = root;
        while (node != 0) {
            int side = getSide(node, name);
            node = attachNode(side == SMALLER ? largerLink : smallerLink, node, side);
        }
        smallerLink.setNode(0);
        largerLink.setNode(0);
    }

    private void mergeSubtrees(Link link, int smallerRoot, int largerRoot) {
        int smaller = smallerRoot;
        int larger = largerRoot;
        while (smaller != 0 && larger != 0) {
            if (getPriority(smaller) > getPriority(larger)) {
                smaller = attachNode(link, smaller, LARGER);
            } else {
                larger = attachNode(link, larger, SMALLER);
            }
        }
        link.setNode(smaller | larger);
    }

    /** Stores {@code node} in {@code link}, moves the link to the node's {@code side}, and returns the node there. */
    private int attachNode(Link link, int node, int side) {
        invalidateSize(node);
        link.setNode(node);
        link.moveTo(node, side);
        return link.getNode();
    }

    /** Returns the side of {@code node} that {@code name} belongs to; an equal name counts as larger. */
    private int getSide(int node, byte[] name) {
        return inodes.compareName(node, name, 0, name.length) > 0 ? SMALLER : LARGER;
    }

    static int getPriority(int node) {
        return HashCommon.murmurHash3(node);
    }

    /** A cursor on a field that refers to a node: a directory's child root, or one side of another node. */
    private final class Link {
        private int inode;
        private int field;

        Link(int inode, int field) {
            moveTo(inode, field);
        }

        void moveTo(int newInode, int newField) {
            inode = newInode;
            field = newField;
        }

        int getNode() {
            return field == CHILD_ROOT ? inodes.getChildRoot(inode) : inodes.getSibling(inode, field);
        }

        /** Skips a sibling write that changes nothing, so that the row's chunk stays out of the next checkpoint. */
        void setNode(int node) {
            if (field == CHILD_ROOT) {
                inodes.setChildRoot(inode, node);
            } else if (getNode() != node) {
                inodes.setSibling(inode, field, node);
            }
        }
    }
}
