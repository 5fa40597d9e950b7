package org.keelfs.storage.order;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ConfirmOrder;
import org.keelfs.core.order.proto.DeleteOrder;
import org.keelfs.core.order.proto.FenceOrder;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.copy.BandwidthLimiter;
import org.keelfs.storage.copy.CopyService;
import org.keelfs.storage.copy.FinalizedReplicas;
import org.keelfs.storage.copy.ThrottledIo;
import org.keelfs.storage.replica.FencedReplica;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.VolumeStatus;
import org.keelfs.storage.scrub.ThrottledVerifier;

/** Executes admitted orders on worker threads. Every method and callback runs on the control loop. */
public final class OrderExecutor {
    private static final OrderResult DONE = OrderProtocol.createResult(Outcome.OUTCOME_DONE, "");

    static final OrderResult VOLUME_TIMED_OUT =
            OrderProtocol.createResult(Outcome.OUTCOME_VOLUME_UNAVAILABLE, "the volume has timed out");

    private interface StoreTask {
        OrderResult run() throws IOException;
    }

    private final EventLoop loop;
    private final ReplicaStore store;
    private final CopyService copies;
    private final LengthReporter lengths;
    private final LongSupplier sessionId;
    private final TrashOrders trashOrders;

    /** Clients wait for recovery, so it does not queue behind verifications and bulk deletions. */
    private final Executor recoveryWorkers;

    /** A query answers from memory, so it does not queue behind fences, which read whole replicas. */
    private final Executor queryWorkers;

    private final Executor cleanupWorkers;

    /** Has a bandwidth limit of its own, because sharing that of the copies would delay repair past its stated time. */
    private final ThrottledVerifier verifier;

    /** For each block, the admitted deletions that have not finished. */
    private final Long2IntOpenHashMap deletionCounts = new Long2IntOpenHashMap(0);

    /** The same for the finalizations of block recovery. */
    private final Long2IntOpenHashMap finalizationCounts = new Long2IntOpenHashMap(0);

    public OrderExecutor(
            NodeRuntime runtime,
            EventLoop loop,
            ReplicaStore store,
            CopyService copies,
            LengthReporter lengths,
            Supplier<Long> verifiedBytesPerSecond,
            LongSupplier sessionId,
            Runnable rejectionRechecker) {
        this.loop = loop;
        this.store = store;
        this.copies = copies;
        this.lengths = lengths;
        this.sessionId = sessionId;
        trashOrders = new TrashOrders(store, rejectionRechecker);
        recoveryWorkers = runtime.getWorkerPool("recovery", 8);
        queryWorkers = runtime.getWorkerPool("length-query", 8);
        cleanupWorkers = runtime.getWorkerPool("cleanup", 4);
        BandwidthLimiter limiter = new BandwidthLimiter(runtime.getClock(), loop, verifiedBytesPerSecond);
        verifier = new ThrottledVerifier(new ThrottledIo(loop, cleanupWorkers, store, limiter), 0);
    }

    void executeOrder(Order order, Consumer<OrderResult> callback) {
        switch (order.getKindCase()) {
            case CONFIRM -> startConfirmation(order.getConfirm(), callback);
            case DELETE -> startDeletion(order.getDelete(), callback);
            case COPY -> copies.startCopy(order.getCopy(), callback);
            case CANCEL_COPY -> {
                cancelCopy(order.getCancelCopy().getBlockId());
                callback.accept(DONE);
            }
            case FENCE -> runRecoveryTask(() -> fenceReplica(order.getFence()), addSessionId(callback));
            case FINALIZE -> startFinalization(order.getFinalize(), callback);
            case QUERY_LENGTH ->
                runTask(queryWorkers, () -> queryLength(order.getQueryLength()), addSessionId(callback));
            case EXTEND -> copies.startExtension(order.getExtend(), callback);
            case MEASURE_PREFIX ->
                runRecoveryTask(() -> measurePrefix(order.getMeasurePrefix().getBlockId()), callback);
            case LIST_TRASH -> runTask(cleanupWorkers, () -> trashOrders.listTrash(order.getListTrash()), callback);
            case RESTORE_TRASH ->
                runTask(cleanupWorkers, () -> trashOrders.restoreReplicas(order.getRestoreTrash()), callback);
            case SEAL -> runRecoveryTask(() -> sealReplica(order.getSeal().getBlockId()), callback);
            case KIND_NOT_SET ->
                callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "unknown kind of order"));
        }
    }

    RunningOrders listRunningOrders() {
        return RunningOrders.newBuilder()
                .addAllCopiedBlockIds(copies.getIncomingBlockIds())
                .addAllCopiedBlockIds(finalizationCounts.keySet())
                .addAllDeletedBlockIds(deletionCounts.keySet())
                .build();
    }

    void dropFences() {
        store.dropFences();
    }

    void cancelCopy(long blockId) {
        copies.cancelCopy(blockId);
    }

    private void startConfirmation(ConfirmOrder order, Consumer<OrderResult> callback) {
        if (deletionCounts.containsKey(order.getReplica().getBlockId())) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "the replica is being deleted"));
        } else if (copies.isReceiving(order.getReplica().getBlockId())) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "the replica is being copied"));
        } else if (finalizationCounts.containsKey(order.getReplica().getBlockId())) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "the replica is being finalized"));
        } else if (order.getVerifyChecksums()) {
            verifier.verifyReplica(
                    order.getReplica(),
                    failure -> callback.accept(
                            failure.map(OrderExecutor::describeFailure).orElse(DONE)));
        } else {
            runTask(cleanupWorkers, () -> confirmReplica(order.getReplica()), callback);
        }
    }

    private OrderResult confirmReplica(ReplicaVersion replica) throws IOException {
        FinalizedReplicas.openExactly(store, replica).close();
        return DONE;
    }

    private void startDeletion(DeleteOrder order, Consumer<OrderResult> callback) {
        runTask(
                cleanupWorkers,
                () -> deleteReplicas(order),
                countUntilResult(deletionCounts, order.getReplicasList(), callback));
    }

    private void startFinalization(FinalizeOrder order, Consumer<OrderResult> callback) {
        runRecoveryTask(
                () -> finalizeReplica(order),
                countUntilResult(finalizationCounts, List.of(order.getReplica()), callback));
    }

    /** Adds the blocks of {@code replicas} to {@code counts}, and returns a callback that removes them again. */
    private static Consumer<OrderResult> countUntilResult(
            Long2IntOpenHashMap counts, List<ReplicaVersion> replicas, Consumer<OrderResult> callback) {
        replicas.forEach(replica -> counts.addTo(replica.getBlockId(), 1));
        return result -> {
            for (ReplicaVersion replica : replicas) {
                if (counts.addTo(replica.getBlockId(), -1) == 1) {
                    counts.remove(replica.getBlockId());
                }
            }
            callback.accept(result);
        };
    }

    /** Tries every replica. The outcome is that of the last failure, if there is one. */
    private OrderResult deleteReplicas(DeleteOrder order) {
        OrderResult result = DONE;
        int deletedCount = 0;
        for (ReplicaVersion replica : order.getReplicasList()) {
            if (StallScope.isInnermostStalled()) {
                // The order has been answered, so the remaining replicas may have been confirmed as survivors.
                return VOLUME_TIMED_OUT;
            }
            try {
                long stamp = replica.getGenerationStamp();
                if (replica.getLength() > 0) {
                    try (ReplicaReader reader = FinalizedReplicas.openExactly(store, replica)) {
                        stamp = reader.getReplica().generationStamp();
                    }
                }
                if (order.getDurable()) {
                    store.deleteReplicaDurably(replica.getBlockId(), stamp);
                } else {
                    store.deleteReplica(replica.getBlockId(), stamp);
                }
                deletedCount++;
            } catch (IOException e) {
                result = describeFailure(e);
            }
        }
        return result.toBuilder().setReplicaCount(deletedCount).build();
    }

    private OrderResult fenceReplica(FenceOrder order) throws IOException {
        FencedReplica fenced = store.fenceReplica(order.getBlockId(), order.getRecoveryStamp());
        Replica replica = fenced.replica();
        if (replica.state() == ReplicaState.CORRUPT) {
            return OrderProtocol.createResult(Outcome.OUTCOME_MISMATCH, "the replica is corrupt");
        }
        return DONE.toBuilder()
                .setReplica(OrderProtocol.createVersion(replica.blockId(), replica.generationStamp(), replica.length()))
                .setPossiblyShort(fenced.restarted())
                .build();
    }

    private OrderResult sealReplica(long blockId) throws IOException {
        Replica replica = store.sealReplica(blockId);
        try (ReplicaReader reader = store.openReader(blockId, replica.generationStamp())) {
            return DONE.toBuilder()
                    .setReplica(OrderProtocol.createVersion(blockId, replica.generationStamp(), replica.length()))
                    .setFinalized(replica.state() == ReplicaState.FINALIZED)
                    .setPossiblyPrefix(reader.mayBePrefix())
                    .build();
        }
    }

    private OrderResult queryLength(QueryLengthOrder order) throws IOException {
        return lengths.queryLength(order.getBlockId(), order.getMinStamp());
    }

    private Consumer<OrderResult> addSessionId(Consumer<OrderResult> callback) {
        return result -> callback.accept(result.toBuilder()
                .setContinuousSessionId(store.getContinuityId(sessionId.getAsLong()))
                .build());
    }

    private OrderResult measurePrefix(long blockId) throws IOException {
        Replica prefix = store.measureVerifiedPrefix(blockId);
        return DONE.toBuilder()
                .setReplica(OrderProtocol.createVersion(blockId, prefix.generationStamp(), prefix.length()))
                .build();
    }

    private OrderResult finalizeReplica(FinalizeOrder order) throws IOException {
        ReplicaVersion replica = order.getReplica();
        if (order.getSalvagesPrefix()) {
            long length = replica.getSealed() ? measureSealedPrefix(replica) : replica.getLength();
            store.salvageVerifiedPrefix(replica.getBlockId(), replica.getGenerationStamp(), length);
        } else {
            store.finalizeRecovery(replica.getBlockId(), replica.getGenerationStamp(), replica.getLength());
        }
        return DONE;
    }

    /** Returns the length that verifies in the corrupt replica of {@code version}. An older backup may need the bytes after the seal. */
    private long measureSealedPrefix(ReplicaVersion version) throws IOException {
        Replica prefix = store.measureVerifiedPrefix(version.getBlockId());
        if (prefix.generationStamp() != version.getGenerationStamp() || prefix.length() < version.getLength()) {
            throw new ReplicaException(
                    ReplicaException.Reason.MISMATCH,
                    "expected a verified prefix with generation stamp " + version.getGenerationStamp()
                            + " and at least " + version.getLength() + " bytes, found " + prefix);
        }
        return prefix.length();
    }

    private void runRecoveryTask(StoreTask task, Consumer<OrderResult> callback) {
        runTask(recoveryWorkers, task, callback);
    }

    /** Fails as soon as the task's volume times out, although its disk call has not returned. */
    private void runTask(Executor workers, StoreTask task, Consumer<OrderResult> callback) {
        workers.execute(() -> StallScope.runTask(
                () -> computeResult(task), VOLUME_TIMED_OUT, result -> loop.execute(() -> callback.accept(result))));
    }

    private OrderResult computeResult(StoreTask task) {
        List<VolumeStatus> volumesBefore = store.getVolumes();
        try {
            return task.run();
        } catch (IOException e) {
            OrderResult.Builder result = describeFailure(e).toBuilder();
            if (result.getOutcome() == Outcome.OUTCOME_VOLUME_UNAVAILABLE) {
                result.addAllSearchedVolumeIds(listSearchedVolumes(volumesBefore));
            }
            return result.build();
        }
    }

    /** If every volume served before and after the task, any of them may have caused the refusal, so none is listed. */
    private List<String> listSearchedVolumes(List<VolumeStatus> volumesBefore) {
        List<String> servingIds = store.getVolumes().stream()
                .filter(volume -> volume.state().isServing()
                        && volumesBefore.get(volume.volumeIndex()).state().isServing())
                .map(VolumeStatus::formatId)
                .toList();
        return servingIds.size() < volumesBefore.size() ? servingIds : List.of();
    }

    private static OrderResult describeFailure(IOException failure) {
        if (!(failure instanceof ReplicaException refusal)) {
            return OrderProtocol.createResult(Outcome.OUTCOME_FAILED, failure.toString());
        }
        Outcome outcome = switch (refusal.getReason()) {
            case NOT_FOUND -> Outcome.OUTCOME_NOT_FOUND;
            case VOLUME_UNAVAILABLE -> Outcome.OUTCOME_VOLUME_UNAVAILABLE;
            case MISMATCH, CORRUPT -> Outcome.OUTCOME_MISMATCH;
            default -> Outcome.OUTCOME_FAILED;
        };
        return OrderProtocol.createResult(outcome, String.valueOf(refusal.getMessage()));
    }
}
