package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Limits the tasks that use each storage node at once (I14). A node at its limit delays no task of other nodes. Apply thread only. */
final class NodePermits {
    private static final class NodeQueue {
        final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
        int grantedCount;
    }

    private final Executor applyLoop;
    private final int maxCountPerNode;
    private final Int2ObjectMap<NodeQueue> queuesByNode = new Int2ObjectOpenHashMap<>();

    NodePermits(Executor applyLoop, int maxCountPerNode) {
        this.applyLoop = applyLoop;
        this.maxCountPerNode = maxCountPerNode;
    }

    /** Runs {@code task} once each of {@code nodeIndexes} is below its limit, never within this call, unless the permit is released first. */
    Permit requestPermit(int[] nodeIndexes, Consumer<Permit> task) {
        Permit permit = new Permit(nodeIndexes, task);
        permit.grantOrEnqueue();
        return permit;
    }

    int getWaitingCount() {
        return queuesByNode.values().stream()
                .mapToInt(queue -> queue.waitingPermits.size())
                .sum();
    }

    private NodeQueue getQueue(int nodeIndex) {
        return queuesByNode.computeIfAbsent(nodeIndex, _ -> new NodeQueue());
    }

    /** One task's use of its nodes. */
    final class Permit {
        private final int[] nodeIndexes;
        private final Consumer<Permit> task;
        private @Nullable NodeQueue blockingQueue;
        private boolean started;
        private boolean released;

        private Permit(int[] nodeIndexes, Consumer<Permit> task) {
            this.nodeIndexes = nodeIndexes;
            this.task = task;
        }

        /** Releases the permit unless its task has started. */
        void withdraw() {
            if (!started) {
                release();
            }
        }

        /** Frees the nodes, or withdraws the request. Idempotent. */
        void release() {
            if (released) {
                return;
            }
            released = true;
            if (blockingQueue != null) {
                blockingQueue.waitingPermits.remove(this);
                return;
            }
            for (int nodeIndex : nodeIndexes) {
                getQueue(nodeIndex).grantedCount--;
            }
            for (int nodeIndex : nodeIndexes) {
                NodeQueue queue = getQueue(nodeIndex);
                while (queue.grantedCount < maxCountPerNode && !queue.waitingPermits.isEmpty()) {
                    queue.waitingPermits.removeFirst().grantOrEnqueue();
                }
            }
        }

        private void grantOrEnqueue() {
            for (int nodeIndex : nodeIndexes) {
                NodeQueue queue = getQueue(nodeIndex);
                if (queue.grantedCount >= maxCountPerNode) {
                    blockingQueue = queue;
                    queue.waitingPermits.add(this);
                    return;
                }
            }
            blockingQueue = null;
            for (int nodeIndex : nodeIndexes) {
                getQueue(nodeIndex).grantedCount++;
            }
            applyLoop.execute(() -> {
                if (!released) {
                    started = true;
                    task.accept(this);
                }
            });
        }
    }
}
