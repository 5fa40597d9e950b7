package org.keelfs.storage.order;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.order.proto.RestoreTrashOrder;
import org.keelfs.core.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs every order except length queries and trash listings, one line for each replica. The counts are thread-safe. */
public final class OrderLog {
    private static final Logger LOG = LoggerFactory.getLogger(OrderLog.class);

    private final Clock clock;
    private final AtomicLong copyCount = new AtomicLong();
    private final AtomicLong deleteCount = new AtomicLong();

    public OrderLog(Clock clock) {
        this.clock = clock;
    }

    public long getCopyCount() {
        return copyCount.get();
    }

    public long getDeleteCount() {
        return deleteCount.get();
    }

    void logOrder(Order order, String nodeName) {
        copyCount.addAndGet(order.hasCopy() ? 1 : 0);
        deleteCount.addAndGet(order.getDelete().getReplicasCount());
        logReplicas(
                "ORDER",
                order,
                order.hasCopy()
                        ? " target=" + nodeName + " source=" + order.getCopy().getSourceName()
                        : "");
    }

    void logResult(Order order, OrderResult result) {
        String outcome = switch (result.getOutcome()) {
            case OUTCOME_DONE -> "done";
            case OUTCOME_REFUSED -> "refused";
            case OUTCOME_CANCELLED -> "cancelled";
            default -> "failed";
        };
        logReplicas(
                "ORDER_RESULT",
                order,
                " outcome=" + outcome + (result.getDetail().isEmpty() ? "" : " (" + result.getDetail() + ")"));
    }

    private void logReplicas(String event, Order order, String suffix) {
        if (!LOG.isInfoEnabled()) {
            return;
        }
        String kind = order.getKindCase().name().toLowerCase(Locale.ROOT);
        for (ReplicaVersion replica : listReplicas(order)) {
            LOG.info(
                    "{} at={} kind={} epoch={} block={} generation={}{}",
                    event,
                    clock.wallTimeMillis(),
                    kind,
                    order.getEpoch(),
                    replica.getBlockId(),
                    replica.getGenerationStamp(),
                    suffix);
        }
    }

    private static List<ReplicaVersion> listReplicas(Order order) {
        return switch (order.getKindCase()) {
            case CONFIRM -> List.of(order.getConfirm().getReplica());
            case DELETE -> order.getDelete().getReplicasList();
            case COPY -> List.of(order.getCopy().getReplica());
            case CANCEL_COPY ->
                List.of(OrderProtocol.createVersion(order.getCancelCopy().getBlockId(), 0, 0));
            case FENCE ->
                List.of(OrderProtocol.createVersion(
                        order.getFence().getBlockId(), order.getFence().getRecoveryStamp(), 0));
            case FINALIZE -> List.of(order.getFinalize().getReplica());
            case EXTEND -> List.of(order.getExtend().getReplica());
            case MEASURE_PREFIX ->
                List.of(OrderProtocol.createVersion(order.getMeasurePrefix().getBlockId(), 0, 0));
            case QUERY_LENGTH, LIST_TRASH -> List.of();
            case SEAL -> List.of(OrderProtocol.createVersion(order.getSeal().getBlockId(), 0, 0));
            case RESTORE_TRASH ->
                order.getRestoreTrash().getItemsList().stream()
                        .map(RestoreTrashOrder.Item::getReplica)
                        .toList();
            case KIND_NOT_SET -> List.of(ReplicaVersion.getDefaultInstance());
        };
    }
}
