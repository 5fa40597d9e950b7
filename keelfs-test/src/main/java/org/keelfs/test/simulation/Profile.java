package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Fault.CONNECTION_RESET;
import static org.keelfs.test.simulation.Fault.CORRUPT_JOURNAL_DISK;
import static org.keelfs.test.simulation.Fault.CORRUPT_REPLICA;
import static org.keelfs.test.simulation.Fault.CRASH;
import static org.keelfs.test.simulation.Fault.CRASH_ACTIVE_SERVER;
import static org.keelfs.test.simulation.Fault.CRASH_ALL_SERVERS;
import static org.keelfs.test.simulation.Fault.DECLARED_LOSS;
import static org.keelfs.test.simulation.Fault.DECOMMISSION;
import static org.keelfs.test.simulation.Fault.DELAYED_APPENDS;
import static org.keelfs.test.simulation.Fault.DELAYED_ORDERS;
import static org.keelfs.test.simulation.Fault.EMPTY_JOURNAL_DISK_WITH_LAGGING_PEER;
import static org.keelfs.test.simulation.Fault.EMPTY_SERVER_DISK;
import static org.keelfs.test.simulation.Fault.FAILED_VOLUME;
import static org.keelfs.test.simulation.Fault.ISOLATION_FROM_JOURNAL;
import static org.keelfs.test.simulation.Fault.ISOLATION_FROM_SERVERS;
import static org.keelfs.test.simulation.Fault.MANUAL_SAFE_MODE_LEAVE;
import static org.keelfs.test.simulation.Fault.OLD_JOURNAL_DISK_WITH_LAGGING_PEER;
import static org.keelfs.test.simulation.Fault.OLD_SERVER_DISK;
import static org.keelfs.test.simulation.Fault.OLD_STORAGE_DISK;
import static org.keelfs.test.simulation.Fault.PARTIAL_ISOLATION_OF_ACTIVE;
import static org.keelfs.test.simulation.Fault.PAUSE;
import static org.keelfs.test.simulation.Fault.PAUSE_ACTIVE_SERVER;
import static org.keelfs.test.simulation.Fault.PAUSE_PAST_FAILOVER;
import static org.keelfs.test.simulation.Fault.PIPELINE_OUTAGE;
import static org.keelfs.test.simulation.Fault.PLANNED_FAILOVER;
import static org.keelfs.test.simulation.Fault.POWER_LOSS;
import static org.keelfs.test.simulation.Fault.POWER_LOSS_DURING_WRITE;
import static org.keelfs.test.simulation.Fault.POWER_LOSS_EVERYWHERE;
import static org.keelfs.test.simulation.Fault.SLOW_DISK;
import static org.keelfs.test.simulation.Fault.SLOW_LINK_OF_ACTIVE;
import static org.keelfs.test.simulation.Fault.SLOW_PROCESSOR;
import static org.keelfs.test.simulation.Fault.STALLED_CONNECTIONS;
import static org.keelfs.test.simulation.Fault.STALLED_SERVER_THREADS;
import static org.keelfs.test.simulation.Fault.STALLED_THREADS;
import static org.keelfs.test.simulation.Fault.STUCK_ACTIVE_THREAD;
import static org.keelfs.test.simulation.Fault.TRASH_RESTORE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.keelfs.test.simulation.Workload.Operation;

/** The protocol on which a seed concentrates its calls and faults, and the events at which it aims the faults. */
@SuppressWarnings("ImmutableEnumChecker") // The collections are unmodifiable.
enum Profile {
    UNBIASED(List.of(), List.of(), List.of()),
    LEASE_RECOVERY(
            List.of(Operation.WRITE, Operation.RECOVER_LEASE, Operation.REOPEN),
            List.of(
                    PIPELINE_OUTAGE,
                    PIPELINE_OUTAGE,
                    CORRUPT_REPLICA,
                    POWER_LOSS_DURING_WRITE,
                    DELAYED_ORDERS,
                    PLANNED_FAILOVER),
            List.of("edit FSYNC", "edit BEGIN_RECOVERY", "order FENCE", "order FINALIZE")),
    PIPELINE_RECOVERY(
            List.of(Operation.WRITE, Operation.READ),
            List.of(PIPELINE_OUTAGE, CRASH, POWER_LOSS, POWER_LOSS_DURING_WRITE, CONNECTION_RESET, PAUSE, SLOW_DISK),
            List.of("edit ADD_BLOCK", "edit ISSUE_GENERATION", "edit UPDATE_PIPELINE")),
    APPEND_AND_TRUNCATE(
            List.of(Operation.WRITE, Operation.TRUNCATE, Operation.SET_REPLICATION, Operation.CONCAT),
            List.of(
                    PIPELINE_OUTAGE,
                    OLD_STORAGE_DISK,
                    DECOMMISSION,
                    CORRUPT_REPLICA,
                    POWER_LOSS_DURING_WRITE,
                    ISOLATION_FROM_SERVERS,
                    PLANNED_FAILOVER),
            List.of("edit APPEND", "edit TRUNCATE")),
    TRIM(
            List.of(Operation.SET_REPLICATION, Operation.WRITE),
            List.of(
                    DELAYED_ORDERS,
                    PLANNED_FAILOVER,
                    DECLARED_LOSS,
                    DECOMMISSION,
                    CORRUPT_REPLICA,
                    FAILED_VOLUME,
                    TRASH_RESTORE,
                    Fault.BALANCER,
                    Fault.BALANCER,
                    STALLED_THREADS,
                    POWER_LOSS,
                    SLOW_DISK),
            List.of("order CONFIRM", "order DELETE", "order COPY")),
    FAILOVER(
            List.of(Operation.LIST, Operation.RENAME, Operation.OVERWRITE),
            List.of(
                    CRASH_ACTIVE_SERVER,
                    PAUSE_ACTIVE_SERVER,
                    PAUSE_PAST_FAILOVER,
                    STUCK_ACTIVE_THREAD,
                    PARTIAL_ISOLATION_OF_ACTIVE,
                    SLOW_LINK_OF_ACTIVE,
                    ISOLATION_FROM_JOURNAL,
                    DELAYED_APPENDS,
                    PLANNED_FAILOVER,
                    POWER_LOSS_EVERYWHERE,
                    EMPTY_JOURNAL_DISK_WITH_LAGGING_PEER,
                    OLD_JOURNAL_DISK_WITH_LAGGING_PEER,
                    CORRUPT_JOURNAL_DISK,
                    EMPTY_SERVER_DISK,
                    OLD_SERVER_DISK,
                    STALLED_THREADS),
            List.of("journal PREPARE", "report BUFFERED")),
    THREAD_RACES(
            List.of(Operation.WRITE, Operation.SET_REPLICATION, Operation.TRUNCATE),
            List.of(
                    STALLED_THREADS,
                    STALLED_THREADS,
                    STALLED_SERVER_THREADS,
                    STALLED_CONNECTIONS,
                    SLOW_PROCESSOR,
                    CONNECTION_RESET,
                    PLANNED_FAILOVER,
                    DECLARED_LOSS,
                    PIPELINE_OUTAGE),
            List.of(
                    "edit CLOSE",
                    "edit APPEND",
                    "edit LOST",
                    "order FENCE",
                    "order COPY",
                    "order CONFIRM",
                    "journal PREPARE")),
    RESTART(
            List.of(Operation.WRITE, Operation.OVERWRITE, Operation.SET_REPLICATION),
            List.of(
                    CRASH_ACTIVE_SERVER,
                    CRASH_ALL_SERVERS,
                    MANUAL_SAFE_MODE_LEAVE,
                    STALLED_SERVER_THREADS,
                    STALLED_CONNECTIONS,
                    ISOLATION_FROM_SERVERS,
                    CONNECTION_RESET,
                    DECLARED_LOSS,
                    PLANNED_FAILOVER),
            List.of("edit CLOSE", "order DELETE", "journal PREPARE", "report BUFFERED"));

    private static final int FAVOURED_WEIGHT = 6;

    private final List<Operation> favouredOperations;
    private final List<Fault> favouredFaults;
    private final List<String> triggerEvents;

    Profile(List<Operation> favouredOperations, List<Fault> favouredFaults, List<String> triggerEvents) {
        this.favouredOperations = favouredOperations;
        this.favouredFaults = favouredFaults;
        this.triggerEvents = triggerEvents;
    }

    /** Returns the names of the events after which a fault is most likely to find a bug. */
    List<String> getTriggerEvents() {
        return triggerEvents;
    }

    /** Returns one seed's operations, each as often as its weight. */
    List<Operation> drawOperations(RandomGenerator random) {
        List<Operation> operations = new ArrayList<>(List.of(Operation.WRITE));
        for (Operation operation : Operation.values()) {
            int weight = operation.getWeight() + (favouredOperations.contains(operation) ? FAVOURED_WEIGHT : 0);
            operations.addAll(Collections.nCopies(this == UNBIASED ? weight : random.nextInt(weight + 1), operation));
        }
        return operations;
    }

    /** Returns one seed's faults, each as often as its weight. A small subset makes rare combinations repeat. */
    List<Fault> drawFaults(RandomGenerator random) {
        List<Fault> faults = new ArrayList<>(List.of(CRASH));
        for (Fault fault : Fault.values()) {
            if (random.nextInt(this == UNBIASED ? 3 : 6) == 0) {
                faults.add(fault);
            }
        }
        favouredFaults.forEach(fault -> faults.addAll(Collections.nCopies(random.nextInt(FAVOURED_WEIGHT), fault)));
        return faults;
    }
}
