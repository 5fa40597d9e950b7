package org.keelfs.test.blackbox.checker;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/** Decides which calls on one file the manual allows an unplanned fault of storage nodes to fail. */
final class StorageFaultRules {
    /** The calls on files that involve no storage node. */
    private static final Set<Kind> METADATA_KINDS =
            Set.of(Kind.CREATE, Kind.DELETE, Kind.SET_REPLICATION, Kind.MOVE, Kind.GET_LENGTH);

    private static final Set<Kind> KINDS_WITH_REPLICATION = Set.of(Kind.CREATE, Kind.PUT, Kind.SET_REPLICATION);

    /** The calls that leave a closed file's blocks as they are. */
    private static final Set<Kind> BLOCK_KEEPING_KINDS = Set.of(Kind.MOVE, Kind.SET_REPLICATION);

    /** The time for the report of a new replica to arrive. */
    private static final long REPORT_MICROS = 5_000_000;

    private final List<Operation> history;
    private final List<Fault> faults;
    private final ReplicaTimeline timeline;

    /** Whether every block of the file has at least two replicas or pipeline members (P1). */
    private final boolean hasRedundancy;

    /** The file's {@code history} is sorted by start time. */
    StorageFaultRules(List<Operation> history, List<Fault> faults, ReplicaTimeline timeline) {
        this.timeline = timeline;
        this.history = history;
        this.faults = faults;
        hasRedundancy = history.stream()
                .filter(call -> KINDS_WITH_REPLICATION.contains(call.kind()))
                .allMatch(call -> call.request().argument() >= 3);
    }

    /** Returns whether {@code fault}, which is unplanned and near {@code call}, permits its failure. */
    boolean permitsFailure(Fault fault, Operation call) {
        if (!fault.affectsStorage() || call.kind().isNamespaceCall()) {
            return false;
        }
        if (METADATA_KINDS.contains(call.kind())) {
            // A start-up safe mode lasts while reports are missing, and Go and Rust do not retry its refusal.
            return !call.clientType().retriesCalls()
                    && call.kind().getRole() == Role.FILE_CHANGE
                    && overlapsServerRestart(fault);
        }
        if (call.clientType().retriesCalls()
                && call.kind().getRole() == Role.FILE_READ
                && !overlapsServerRestart(fault)
                && hasUnaffectedReplicas(call)) {
            return false;
        }
        return !hasRedundancy || mayFailOnOneNode(fault, call) || countAffectedNodes(call) > 1;
    }

    /** Returns whether the file was closed throughout {@code read}, and each block had a replica on a node that no fault affected. */
    private boolean hasUnaffectedReplicas(Operation read) {
        Optional<Operation> listing = history.stream()
                .filter(call -> call.kind() == Kind.LOCATE && call.succeeded() && call.endMicros() < read.startMicros())
                .reduce((_, later) -> later)
                .filter(last -> history.stream().noneMatch(call -> mayChangeBlocks(call, last, read)));
        return listing.isPresent()
                && listing.get().reply().blocks().stream()
                        .allMatch(block ->
                                timeline.streamReplicas(block).anyMatch(replica -> isUnaffected(replica, read)));
    }

    private static boolean mayChangeBlocks(Operation call, Operation listing, Operation read) {
        Role role = call.kind().getRole();
        return (role == Role.FILE_CHANGE || role == Role.FILE_STREAM)
                && !BLOCK_KEEPING_KINDS.contains(call.kind())
                && call.startMicros() <= read.endMicros()
                && call.effectDeadlineMicros() >= listing.startMicros();
    }

    private boolean isUnaffected(ReplicaTimeline.Replica replica, Operation read) {
        return replica.fromMicros() + REPORT_MICROS < read.startMicros()
                && read.endMicros() + REPORT_MICROS < replica.untilMicros()
                && faults.stream()
                        .filter(fault -> fault.nodes().contains(replica.node()))
                        .noneMatch(fault -> fault.kind() == Fault.Kind.CORRUPTION
                                || fault.overlapsWithRecovery(read.startMicros(), read.endMicros()));
    }

    /** These are in the README's known issues, or in docs/internals/slow-nodes.md. */
    private static boolean mayFailOnOneNode(Fault fault, Operation call) {
        boolean isPartition = fault.kind() == Fault.Kind.PARTITION;
        if (call.clientType() == ClientType.RUST) {
            return isPartition || fault.restartsNodes() || fault.kind() == Fault.Kind.PAUSE;
        }
        if (call.clientType() == ClientType.GO) {
            return call.kind() == Kind.PUT;
        }
        return isPartition && call.kind().getRole() != Role.FILE_READ;
    }

    private boolean overlapsServerRestart(Fault storageFault) {
        return faults.stream()
                .filter(fault -> fault.nodes().stream().anyMatch(node -> node.startsWith("metadata-")))
                .filter(fault -> fault.restartsNodes() || fault.kind() == Fault.Kind.ROLLING_RESTART)
                .anyMatch(restart -> restart.overlapsWithRecovery(storageFault.startMicros(), storageFault.endMicros())
                        || storageFault.overlapsWithRecovery(restart.startMicros(), restart.endMicros()));
    }

    /** A restart affects an open block until it is closed, and corruption a replica until it is read. */
    private long countAffectedNodes(Operation call) {
        long sinceMicros = findOpenMicros(call.startMicros());
        return faults.stream()
                .filter(fault -> fault.overlapsWithRecovery(
                        fault.kind() == Fault.Kind.CORRUPTION ? fault.startMicros() : sinceMicros, call.endMicros()))
                .flatMap(fault -> fault.nodes().stream())
                .filter(Fault::isStorageNode)
                .distinct()
                .count();
    }

    /** Returns when the stream that may be open at {@code timeMicros} was opened, or {@code timeMicros} if there is none. */
    private long findOpenMicros(long timeMicros) {
        long openMicros = timeMicros;
        for (Operation call : history) {
            if ((call.kind() == Kind.CREATE || call.kind() == Kind.APPEND) && call.startMicros() <= timeMicros) {
                openMicros = call.startMicros();
            } else if ((call.kind() == Kind.CLOSE || call.kind() == Kind.RECOVER)
                    && call.succeeded()
                    && call.endMicros() < timeMicros) {
                openMicros = timeMicros;
            }
        }
        return openMicros;
    }
}
