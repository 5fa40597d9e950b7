package org.keelfs.test.blackbox.checker;

import static java.util.stream.Collectors.groupingBy;
import static org.keelfs.test.blackbox.checker.ClusterParameters.CLOCK_SKEW_MICROS;
import static org.keelfs.test.blackbox.checker.ClusterParameters.ORDER_DELAY_MICROS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.checker.ReplicaTimeline.Ending;
import org.keelfs.test.blackbox.checker.ReplicaTimeline.Replica;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply.Block;

/** Checks P3: the true state of the disks calls for every copy and every deletion of a current block. */
final class OrderChecker {
    /** The time that a restarted process needs to report, or to accept reports. */
    private static final long REPORT_MICROS = 5_000_000;

    /** The time that a storage node needs to report once it has logged its inventory, however slowly it started. */
    private static final long INVENTORY_REPORT_MICROS = 2_000_000;

    /** An absence is timed from the last heartbeat, which precedes the fault by up to storage.heartbeat-interval. */
    private static final long HEARTBEAT_INTERVAL_MICROS = 1_000_000;

    /** The time that TCP needs to deliver what was sent during a partition, once that has healed. */
    private static final long RETRANSMISSION_MICROS = 5_000_000;

    /** An interval in which a metadata server may rightly have left the replicas of {@code node} uncounted. */
    private record PossibleLoss(String node, long fromMicros, long untilMicros) {}

    private final ClusterParameters parameters;
    private final ReplicaTimeline timeline;
    private final List<Fault> faults;
    private final Map<Long, List<CurrentBlock>> intervalsByBlockId;
    private final Map<Long, List<StorageEvent>> ordersByBlockId;
    private final List<StorageEvent> inventories;
    private final List<PossibleLoss> possibleLosses = new ArrayList<>();

    OrderChecker(
            ClusterParameters parameters,
            List<CurrentBlock> blocks,
            ReplicaTimeline timeline,
            List<StorageEvent> events,
            List<Fault> faults) {
        this.parameters = parameters;
        this.timeline = timeline;
        this.faults = faults;
        intervalsByBlockId =
                blocks.stream().collect(groupingBy(interval -> interval.block().id()));
        ordersByBlockId = events.stream()
                .filter(event -> event.type() == StorageEvent.Type.ORDER)
                .collect(groupingBy(StorageEvent::blockId));
        inventories = events.stream()
                .filter(event -> event.type() == StorageEvent.Type.INVENTORY)
                .toList();
        List<Fault> sortedFaults = faults.stream()
                .filter(Fault::affectsReplication)
                .sorted(Comparator.comparingLong(Fault::startMicros))
                .toList();
        for (Fault fault : sortedFaults) {
            fault.nodes().stream().filter(Fault::isStorageNode).forEach(node -> {
                switch (fault.kind()) {
                    case DRAINING -> possibleLosses.add(new PossibleLoss(node, fault.startMicros(), fault.endMicros()));
                    case MAINTENANCE, FULL_DISK, DECOMMISSIONED -> {
                        // The node's replicas count, however long the fault lasts, unless it is draining.
                    }
                    default -> addPossibleLoss(node, fault, sortedFaults);
                }
            });
        }
    }

    void checkOrders(List<ReopenedBlock> reopenedBlocks, Findings findings) {
        Map<Long, List<ReopenedBlock>> reopenedByBlockId =
                reopenedBlocks.stream().collect(groupingBy(ReopenedBlock::blockId));
        ordersByBlockId.values().stream().flatMap(List::stream).forEach(order -> {
            findings.incrementCount("orders received: " + order.detail());
            if (order.isOrder("copy")) {
                checkBlockIsClosed(order, reopenedByBlockId.getOrDefault(order.blockId(), List.of()), findings);
                findCurrentBlock(order.blockId(), order.timeMicros())
                        .ifPresent(current -> checkCopy(order, current, findings));
            }
        });
        timeline.streamAllReplicas()
                .filter(replica -> replica.ending() == Ending.REMOVED || replica.ending() == Ending.VANISHED)
                .forEach(replica -> checkRemoval(replica, findings));
    }

    /** An absence lasts until the node has reported, which later faults of it or of the servers delay. */
    private void addPossibleLoss(String node, Fault absence, List<Fault> sortedFaults) {
        long returnMicros = findLatestReport(node, absence);
        for (Fault fault : sortedFaults) {
            if (fault.startMicros() <= returnMicros && (fault.nodes().contains(node) || !fault.affectsOnlyStorage())) {
                returnMicros = Math.max(returnMicros, findLatestReport(node, fault));
            }
        }
        long lastHeartbeatMicros = absence.startMicros() - HEARTBEAT_INTERVAL_MICROS;
        long lossMicros = absence.kind() == Fault.Kind.DECLARED_LOST
                ? absence.startMicros()
                : lastHeartbeatMicros + parameters.getAbsenceTimeoutMicros() - CLOCK_SKEW_MICROS;
        if (lossMicros < returnMicros) {
            possibleLosses.add(new PossibleLoss(node, lossMicros, returnMicros));
        }
    }

    /** A fault ends when its processes listen, and on a busy machine a storage node finishes its scan much later. */
    private long findLatestReport(String node, Fault fault) {
        long usualMicros = fault.endMicros() + REPORT_MICROS;
        if (!fault.restartsNodes() || !fault.nodes().contains(node)) {
            return usualMicros;
        }
        return inventories.stream()
                .filter(event -> event.node().equals(node) && event.timeMicros() >= fault.startMicros())
                .mapToLong(event -> Math.max(usualMicros, event.timeMicros() + INVENTORY_REPORT_MICROS))
                .min()
                .orElse(usualMicros);
    }

    private void checkBlockIsClosed(StorageEvent order, List<ReopenedBlock> reopenedIntervals, Findings findings) {
        boolean wasFinalized = timeline.streamReplicas(new Block(order.blockId(), order.generation(), 0))
                .anyMatch(replica -> replica.fromMicros() <= order.timeMicros() + CLOCK_SKEW_MICROS);
        if (!wasFinalized
                || reopenedIntervals.stream()
                        .anyMatch(reopened -> reopened.fromMicros() < findEarliestDecision(order)
                                && order.timeMicros() < reopened.untilMicros() - CLOCK_SKEW_MICROS)) {
            findings.addViolation(Promise.COPIES_ARE_JUSTIFIED, "the block is under construction, but: " + order);
        }
    }

    private void checkCopy(StorageEvent order, CurrentBlock current, Findings findings) {
        if (order.generation() >= current.block().generation()) {
            checkDeficit(order, current, order.timeMicros(), findings);
        } else if (current.fromMicros() < findEarliestDecision(order)) {
            findings.addViolation(Promise.COPIES_ARE_JUSTIFIED, current + " is newer than " + order);
        } else {
            // A delayed order names the generation that was current when it was decided.
            intervalsByBlockId.getOrDefault(order.blockId(), List.of()).stream()
                    .filter(earlier -> earlier.block().generation() == order.generation())
                    .findFirst()
                    .ifPresentOrElse(
                            earlier ->
                                    checkDeficit(order, earlier, earlier.untilMicros() - CLOCK_SKEW_MICROS, findings),
                            () -> checkDeficit(order, current, order.timeMicros(), findings));
        }
    }

    /** Checks that {@code current} lacked a replica or a rack at some possible decision time up to {@code endMicros}. */
    private void checkDeficit(StorageEvent order, CurrentBlock current, long endMicros, Findings findings) {
        findings.incrementCount("copies of current blocks checked");
        long startMicros = Math.max(current.fromMicros(), findEarliestDecision(order));
        // A server allows for every earlier copy, so the order of two that finish is immaterial unless a target was
        // lost.
        boolean countsEarlierCopies = !mayBeLost(order.node(), startMicros, order.timeMicros())
                && timeline.streamReplicas(current.block())
                        .anyMatch(replica -> findCopyOrder(replica).equals(Optional.of(order)));
        List<String> holders = timeline.streamReplicas(current.block())
                .filter(replica -> replica.untilMicros() > endMicros + CLOCK_SKEW_MICROS)
                .filter(replica -> replica.fromMicros() <= startMicros + CLOCK_SKEW_MICROS
                        || (countsEarlierCopies
                                && findCopyOrder(replica)
                                        .filter(earlier ->
                                                earlier.timeMicros() <= order.timeMicros() && !earlier.equals(order))
                                        .isPresent()))
                .map(Replica::node)
                .filter(node -> !mayBeLost(node, startMicros, endMicros))
                .toList();
        int target = current.getTargets(startMicros, endMicros).getMax();
        if (holders.size() < target || countRacks(holders.stream()) < Math.min(target, parameters.rackCount())) {
            return;
        }
        if (holders.size() == target && isBalancing(order.timeMicros())) {
            findings.incrementCount("copies accepted as moves of the balancer");
        } else {
            findings.addViolation(
                    Promise.COPIES_ARE_JUSTIFIED,
                    "%s has target %d and is on %s, but: %s".formatted(current, target, holders, order));
        }
    }

    private boolean mayBeLost(String node, long startMicros, long endMicros) {
        return possibleLosses.stream()
                .anyMatch(loss ->
                        loss.node.equals(node) && loss.fromMicros <= endMicros && startMicros <= loss.untilMicros);
    }

    /** Returns the copy order that created {@code replica}, if one did. */
    private Optional<StorageEvent> findCopyOrder(Replica replica) {
        return ordersByBlockId.getOrDefault(replica.blockId(), List.of()).stream()
                .filter(order -> order.isOrder("copy")
                        && order.node().equals(replica.node())
                        && order.generation() == replica.generation()
                        && order.timeMicros() <= replica.fromMicros())
                .max(Comparator.comparingLong(StorageEvent::timeMicros));
    }

    private boolean isBalancing(long timeMicros) {
        return faults.stream()
                .anyMatch(fault -> fault.kind() == Fault.Kind.BALANCING && fault.overlaps(timeMicros, timeMicros));
    }

    private long countRacks(Stream<String> nodes) {
        return nodes.map(parameters::getRack).distinct().count();
    }

    /** An order that was sent into a partition arrives only after the partition has healed. */
    private long findEarliestDecision(StorageEvent order) {
        long usualMicros = order.timeMicros() - ORDER_DELAY_MICROS;
        return faults.stream()
                .filter(fault -> fault.kind() == Fault.Kind.PARTITION
                        && fault.nodes().contains(order.node())
                        && fault.overlaps(order.timeMicros() - RETRANSMISSION_MICROS, order.timeMicros()))
                .mapToLong(Fault::startMicros)
                .reduce(usualMicros, Math::min);
    }

    private void checkRemoval(Replica removed, Findings findings) {
        long timeMicros = removed.untilMicros();
        if (!wasOrdered(removed, "delete") && !wasOrdered(removed, "copy")) {
            findings.addViolation(Promise.DELETES_ARE_JUSTIFIED, "no order called for the end of " + removed);
        }
        findCurrentBlock(removed.blockId(), timeMicros).ifPresent(current -> {
            boolean isStale = removed.generation() != current.block().generation();
            findings.incrementCount(
                    isStale ? "deletes of stale replicas checked" : "deletes of excess replicas checked");
            List<String> survivors = timeline.streamReplicas(current.block())
                    .filter(replica -> replica.fromMicros() <= timeMicros + CLOCK_SKEW_MICROS)
                    // A survivor may be destroyed between its confirmation and the deletion.
                    .filter(replica -> replica.untilMicros()
                            > timeMicros - (replica.ending() == Ending.DESTROYED ? ORDER_DELAY_MICROS : 0))
                    .map(Replica::node)
                    .distinct()
                    .toList();
            int target = current.getTargets(timeMicros - ORDER_DELAY_MICROS, timeMicros)
                    .getMin();
            boolean isReplacedByCopy = isStale && wasOrdered(removed, "copy");
            boolean losesRack = !isStale
                    && countRacks(survivors.stream())
                            < Math.min(
                                    target, countRacks(Stream.concat(survivors.stream(), Stream.of(removed.node()))));
            if ((survivors.size() < target || losesRack) && !isReplacedByCopy) {
                findings.addViolation(
                        Promise.DELETES_ARE_JUSTIFIED,
                        "%s has target %d and remains on %s after %s".formatted(current, target, survivors, removed));
            }
        });
    }

    private boolean wasOrdered(Replica replica, String kind) {
        return ordersByBlockId.getOrDefault(replica.blockId(), List.of()).stream()
                .anyMatch(order -> order.isOrder(kind)
                        && order.node().equals(replica.node())
                        && order.timeMicros() <= replica.untilMicros()
                        && (kind.equals("copy")
                                ? order.generation() > replica.generation()
                                : order.generation() >= replica.generation()));
    }

    private Optional<CurrentBlock> findCurrentBlock(long blockId, long timeMicros) {
        return intervalsByBlockId.getOrDefault(blockId, List.of()).stream()
                .filter(interval -> interval.contains(timeMicros))
                .findFirst();
    }
}
