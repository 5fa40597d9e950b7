package org.keelfs.metadata.recovery;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.keelfs.metadata.replication.ClusterView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the lengths of open blocks for readers and for {@code fsync}, without stopping their writers. A callback runs once, never within
 * the call that it was passed to, and not after {@link #close}. Apply thread only.
 */
public final class MemberLengths implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLengths.class);
    private static final int MAX_QUERY_COUNT_PER_NODE = 32;
    private static final int MAX_EXTENSION_COUNT_PER_NODE = 8;
    private static final Duration EXTENSION_POLL_INTERVAL = Duration.ofMillis(20);

    private final ClusterView cluster;
    private final MemberOrders orders;
    private final AnswerClassifier classifier;
    private final NodePermits queryPermits;
    private final NodePermits extensionPermits;
    private final Long2IntOpenHashMap extensionCountsByBlockId = new Long2IntOpenHashMap();
    private boolean closed;

    MemberLengths(MemberOrders orders, AnswerClassifier classifier) {
        this.cluster = classifier.cluster();
        this.orders = orders;
        this.classifier = classifier;
        queryPermits = new NodePermits(cluster.applyLoop(), MAX_QUERY_COUNT_PER_NODE);
        extensionPermits = new NodePermits(cluster.applyLoop(), MAX_EXTENSION_COUNT_PER_NODE);
    }

    /**
     * Measures the open block {@code blockId} for a reader. Bytes that only one restarted member has may have been acknowledged, so a reader
     * must get them. They are copied to the other members first, after which no recovery can drop them.
     *
     * @param memberNames the block's members, in the order in which to ask them
     */
    public void measureBlock(long blockId, List<String> memberNames, Consumer<MeasuredBlock> callback) {
        OpenBlock block = OpenBlock.describe(cluster, blockId);
        int[] nodeIndexes = memberNames.stream()
                .mapToInt(
                        name -> requireNonNull(cluster.roster().findNode(name)).index())
                .toArray();
        startQuery(block, nodeIndexes, Long.MAX_VALUE, measured -> {
            if (measured.decision() instanceof LengthDecision.Length decided
                    && !decided.extensionTargets().isEmpty()) {
                startExtensions(block, decided);
                awaitExtensions(
                        blockId,
                        getNowNanos() + LengthQuery.TIMEOUT.toNanos(),
                        () -> startQuery(block, nodeIndexes, Long.MAX_VALUE, callback));
            } else {
                callback.accept(measured);
            }
        });
    }

    /**
     * Passes the part of {@code claimedLength} that the members of the open block {@code blockId} hold to {@code callback}, or -1 if none
     * says what it holds. Without a visible length the longest replica counts, because a recorded length only keeps a recovery from closing
     * the block at a shorter one.
     */
    public void confirmLength(long blockId, long claimedLength, LongConsumer callback) {
        OpenBlock block = OpenBlock.describe(cluster, blockId);
        startQuery(block, block.members(), claimedLength, measured -> {
            List<MemberAnswer> answers = measured.answers();
            long length = measured.decision().visibleLength().orElse(OpenBlockLength.getLongestLength(answers));
            callback.accept(answers.stream().anyMatch(MemberAnswer::isWitness) ? Math.min(claimedLength, length) : -1);
        });
    }

    /**
     * Returns whether the reports show an append without a new stamp whose length no reader can learn, but a recovery can decide. Every
     * member of the open block {@code blockId} must have reported, or be declared lost.
     */
    public boolean needsRecoveryForReaders(long blockId) {
        OpenBlock block = OpenBlock.describe(cluster, blockId);
        List<MemberAnswer> answers = Arrays.stream(block.members())
                .mapToObj(nodeIndex -> classifier.predictAnswer(block, nodeIndex))
                .toList();
        return answers.stream().anyMatch(answer -> answer.kind() == MemberAnswer.Kind.UNCHANGED)
                && classifier.decideLength(block, answers) instanceof LengthDecision.Length decided
                && decided.visibleLength().isEmpty()
                && decided.extensionTargets().isEmpty();
    }

    @Override
    public void close() {
        closed = true;
    }

    MemberOrders getOrders() {
        return orders;
    }

    NodePermits getQueryPermits() {
        return queryPermits;
    }

    boolean isClosed() {
        return closed;
    }

    private void startQuery(
            OpenBlock block, int[] nodeIndexes, long sufficientLength, Consumer<MeasuredBlock> callback) {
        new LengthQuery(this, classifier, block, nodeIndexes, sufficientLength, callback).start();
    }

    private void startExtensions(OpenBlock block, LengthDecision.Length decided) {
        if (extensionCountsByBlockId.containsKey(block.blockId())) {
            return;
        }
        extensionCountsByBlockId.put(block.blockId(), decided.extensionTargets().size());
        int sourceIndex = decided.holders().getFirst();
        for (int targetIndex : decided.extensionTargets()) {
            extensionPermits.requestPermit(new int[] {sourceIndex, targetIndex}, permit -> {
                if (closed) {
                    return;
                }
                orders.extendReplica(block, decided.length(), sourceIndex, targetIndex, result -> {
                    LOG.info(
                            "The extension of open block {} to {} bytes on node {} ended with {} {}",
                            block.blockId(),
                            decided.length(),
                            targetIndex,
                            result.getOutcome(),
                            result.getDetail());
                    permit.release();
                    if (extensionCountsByBlockId.addTo(block.blockId(), -1) == 1) {
                        extensionCountsByBlockId.remove(block.blockId());
                    }
                });
            });
        }
    }

    /** An extension that outlasts {@code deadlineNanos} continues, for the reader's next attempt. */
    private void awaitExtensions(long blockId, long deadlineNanos, Runnable next) {
        if (closed) {
            return;
        }
        if (extensionCountsByBlockId.containsKey(blockId) && getNowNanos() - deadlineNanos < 0) {
            cluster.applyLoop().schedule(EXTENSION_POLL_INTERVAL, () -> awaitExtensions(blockId, deadlineNanos, next));
        } else {
            next.run();
        }
    }

    private long getNowNanos() {
        return cluster.runtime().getClock().nowNanos();
    }
}
