package org.keelfs.test.blackbox.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply.Block;

/** Which finalized replica was on which disk and when, by the storage nodes' own logs. */
final class ReplicaTimeline {
    /** Why a finalized replica ceased to exist. */
    enum Ending {
        NONE,
        /** It was reopened or got another generation. */
        CHANGED,
        /** Its node found it corrupt. */
        CORRUPT,
        REMOVED,
        /** Its disk was replaced. */
        DESTROYED,
        /** The node did not find it after a restart. */
        VANISHED
    }

    record Replica(String node, long blockId, long generation, long fromMicros, long untilMicros, Ending ending) {}

    private final Map<Long, List<Replica>> replicasByBlockId = new HashMap<>();

    /** Builds the timeline from {@code events}, which are in log order for each node. */
    ReplicaTimeline(List<StorageEvent> events, List<Fault> faults) {
        events.stream().collect(Collectors.groupingBy(StorageEvent::node)).forEach((node, nodeEvents) -> {
            Deque<Fault> replacements = faults.stream()
                    .filter(fault ->
                            fault.kind() == Fault.Kind.REPLACE && fault.nodes().contains(node))
                    .sorted(Comparator.comparingLong(Fault::startMicros))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            replayNode(nodeEvents, replacements);
        });
    }

    Stream<Replica> streamAllReplicas() {
        return replicasByBlockId.values().stream().flatMap(List::stream);
    }

    Stream<Replica> streamReplicas(Block block) {
        return replicasByBlockId.getOrDefault(block.id(), List.of()).stream()
                .filter(replica -> replica.generation == block.generation());
    }

    private void replayNode(List<StorageEvent> events, Deque<Fault> replacements) {
        Map<Long, StorageEvent> finalized = new HashMap<>();
        // For each replica that no line has mentioned since a restart, the time of that restart.
        Map<Long, Long> unconfirmedSince = new HashMap<>();
        for (StorageEvent event : events) {
            while (!replacements.isEmpty() && followsReplacement(event, replacements.element())) {
                destroyReplicas(finalized, replacements.remove());
                unconfirmedSince.clear();
            }
            if (event.type() == StorageEvent.Type.INVENTORY) {
                finalized.keySet().forEach(blockId -> unconfirmedSince.putIfAbsent(blockId, event.timeMicros()));
            } else if (event.type() == StorageEvent.Type.REPLICA) {
                unconfirmedSince.remove(event.blockId());
                applyReplicaChange(event, finalized);
            } else if (event.isOrder("copy") && unconfirmedSince.containsKey(event.blockId())) {
                // A repair copy must not pass for the replica that it replaces.
                endReplica(finalized, event.blockId(), unconfirmedSince.remove(event.blockId()), Ending.VANISHED);
            }
        }
        unconfirmedSince.forEach((blockId, timeMicros) -> endReplica(finalized, blockId, timeMicros, Ending.VANISHED));
        replacements.forEach(replacement -> destroyReplicas(finalized, replacement));
        finalized.values().forEach(start -> addReplica(start, Long.MAX_VALUE, Ending.NONE));
    }

    /** A node that keeps running logs no inventory. */
    private static boolean followsReplacement(StorageEvent event, Fault replacement) {
        return event.timeMicros()
                >= (event.type() == StorageEvent.Type.INVENTORY ? replacement.startMicros() : replacement.endMicros());
    }

    private void destroyReplicas(Map<Long, StorageEvent> finalized, Fault replacement) {
        finalized.values().forEach(start -> addReplica(start, replacement.startMicros(), Ending.DESTROYED));
        finalized.clear();
    }

    private void applyReplicaChange(StorageEvent event, Map<Long, StorageEvent> finalized) {
        StorageEvent start = finalized.get(event.blockId());
        boolean isFinalized = event.detail().equals("finalized");
        if (isFinalized && start != null && start.generation() == event.generation()) {
            return;
        }
        Ending ending = switch (event.detail()) {
            case "removed" -> Ending.REMOVED;
            case "corrupt" -> Ending.CORRUPT;
            default -> Ending.CHANGED;
        };
        endReplica(finalized, event.blockId(), event.timeMicros(), ending);
        if (isFinalized) {
            finalized.put(event.blockId(), event);
        }
    }

    private void endReplica(Map<Long, StorageEvent> finalized, long blockId, long timeMicros, Ending ending) {
        StorageEvent start = finalized.remove(blockId);
        if (start != null) {
            addReplica(start, timeMicros, ending);
        }
    }

    private void addReplica(StorageEvent start, long untilMicros, Ending ending) {
        replicasByBlockId
                .computeIfAbsent(start.blockId(), _ -> new ArrayList<>())
                .add(new Replica(
                        start.node(), start.blockId(), start.generation(), start.timeMicros(), untilMicros, ending));
    }
}
