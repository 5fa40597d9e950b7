package org.keelfs.metadata.namespace.tree;

import java.util.Map;

/**
 * One bounded attempt to count the nodes of subtrees of a {@link ChildOrder} treap. The sizes below the nodes with the
 * highest priorities, which form the top of the treap, are cached, so a count visits only some hundreds of rows.
 */
final class ChildCounter {
    /** One node in 256 has at least this priority. */
    private static final int MIN_CACHED_PRIORITY = Integer.MAX_VALUE - (1 << 24);

    private static final int MAX_VISITED_COUNT = 8192;

    /** Ends the recursion of an optimistic reader, which can see a cycle. */
    private static final int MAX_DEPTH = 128;

    private final InodeTable inodes;
    private final Map<Integer, Integer> sizesByNode;
    private final boolean updatesCache;
    private int visitedCount;
    private boolean cacheUpdated;

    ChildCounter(InodeTable inodes, Map<Integer, Integer> sizesByNode, boolean updatesCache) {
        this.inodes = inodes;
        this.sizesByNode = sizesByNode;
        this.updatesCache = updatesCache;
    }

    static boolean isCacheable(int node) {
        return ChildOrder.getPriority(node) >= MIN_CACHED_PRIORITY;
    }

    /** Returns the size of the subtree of {@code node}, or {@link DirectoryTree#UNKNOWN_COUNT}. */
    int countNodes(int node, int depth) {
        if (node == 0) {
            return 0;
        }
        Integer cachedSize = isCacheable(node) ? sizesByNode.get(node) : null;
        if (cachedSize != null) {
            return cachedSize;
        }
        boolean exhausted = ++visitedCount > MAX_VISITED_COUNT;
        // An attempt that updates the cache stops only after it has made progress for the next one.
        if (updatesCache ? exhausted && cacheUpdated : exhausted || depth > MAX_DEPTH) {
            return DirectoryTree.UNKNOWN_COUNT;
        }
        int size = 1;
        for (int side = 0; side < 2; side++) {
            int sideSize = countNodes(inodes.getSibling(node, side), depth + 1);
            if (sideSize == DirectoryTree.UNKNOWN_COUNT) {
                return sideSize;
            }
            size += sideSize;
        }
        if (updatesCache && isCacheable(node)) {
            sizesByNode.put(node, size);
            cacheUpdated = true;
        }
        return size;
    }
}
