package org.keelfs.metadata.namespace.tree;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;

/**
 * One bounded attempt to count the nodes of subtrees of a {@link ChildOrder} treap. The sizes below the nodes with the
 * highest priorities, which form the top of the treap, are cached, so a count visits only some hundreds of rows.
 */
final class ChildCounter {
    /** One node in 256 has at least this priority. */
    private static final int MIN_CACHED_PRIORITY = Integer.MAX_VALUE - (1 << 24);

    private static final int MAX_VISITED_COUNT = 8192;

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

    /** Returns the size of the subtree of {@code root}, or {@link DirectoryTree#UNKNOWN_COUNT}. */
    int countNodes(int root) {
        // A negated node marks the end of its subtree. The element below it is the size at the subtree's start.
        IntArrayList stack = IntArrayList.of(root);
        int size = 0;
        while (!stack.isEmpty()) {
            int node = stack.popInt();
            if (node < 0 && updatesCache) {
                sizesByNode.put(-node, size - stack.popInt());
                cacheUpdated = true;
            }
            if (node <= 0) {
                continue;
            }
            Integer cachedSize = isCacheable(node) ? sizesByNode.get(node) : null;
            if (cachedSize != null) {
                size += cachedSize;
                continue;
            }
            // An attempt that updates the cache stops only after it has made progress for the next one.
            if (++visitedCount > MAX_VISITED_COUNT && (cacheUpdated || !updatesCache)) {
                return DirectoryTree.UNKNOWN_COUNT;
            }
            if (updatesCache && isCacheable(node)) {
                stack.push(size);
                stack.push(-node);
            }
            size++;
            stack.push(inodes.getSibling(node, 1));
            stack.push(inodes.getSibling(node, 0));
        }
        return size;
    }
}
