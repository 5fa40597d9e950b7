package org.keelfs.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.proto.ServerHealth;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/**
 * Load and random faults from one seed, within the fault model of docs/internals/journal.md. {@link History} checks safety
 * throughout, and the end checks progress.
 */
final class FaultScenario {
    private static final int FAULT_COUNT = 40;
    private static final int FAULT_KIND_COUNT = 46;
    private static final int LATE_MOUNT_KIND_COUNT = 12;

    private final SimulatedJournal cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final Map<Integer, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
    /** The nodes that have lost some or all of their disks and not caught up since. */
    private final List<Integer> tamperedNodes = new ArrayList<>();

    /** Null while the members never change. */
    private @Nullable RandomMemberChanges memberChanges;

    private int faultKindCount = FAULT_KIND_COUNT;
    private boolean loadPaused;

    FaultScenario(long seed) {
        this(new SimulatedJournal(seed, seed % 4 == 0 ? 5 : 3, seed % 3 == 0 ? 3 : 2));
    }

    private FaultScenario(SimulatedJournal cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation;
        network = simulation.getNetwork();
        random = simulation.createRandom();
    }

    /** Returns a scenario in which journal nodes and servers join and leave throughout. */
    static FaultScenario withMemberChanges(long seed) {
        FaultScenario scenario = new FaultScenario(new SimulatedJournal(seed, 3, seed % 3 == 0 ? 1 : 2, 5, 3));
        scenario.memberChanges = new RandomMemberChanges(scenario.cluster, seed % 5 == 0 ? 1 : 3);
        return scenario;
    }

    /** Returns the newest membership version that a server has known. */
    int getMembershipVersion() {
        return memberChanges == null ? 0 : memberChanges.getMembers().getVersion();
    }

    /** Makes the first active server assign a namespace id, which the faults may then interrupt. */
    FaultScenario assignNamespaceId() {
        cluster.history.setNamespaceId(1);
        return this;
    }

    /** Runs at the newest feature version, and lets machines boot with and without their disks. */
    FaultScenario enableLateMounts() {
        cluster.history.enableMembership();
        cluster.history.setFeatureVersion(FeatureVersion.NEWEST);
        faultKindCount += LATE_MOUNT_KIND_COUNT;
        return this;
    }

    /** Runs the scenario, and returns the simulation's trace hash. */
    long run() {
        network.setDelay(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(6)));
        cluster.startStoppedNodes();
        generateLoad();
        if (faultKindCount > FAULT_KIND_COUNT) {
            // The first writer raises the feature version, without which no directory is registered.
            cluster.awaitActiveServer();
            cluster.runPastTimeouts();
        }
        if (memberChanges != null) {
            memberChanges.start();
        }
        int minGapExponent = random.nextInt(1, 12);
        // Each seed draws from its own few kinds, so that rare combinations repeat.
        List<Integer> faultKinds =
                random.ints(random.nextInt(4, 30), 0, faultKindCount).boxed().toList();
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            if (random.nextInt(4) == 0) {
                // Aims the fault at the steps of an election.
                long epoch = findHighestEpoch();
                simulation.tryRunUntil(() -> findHighestEpoch() > epoch, Duration.ofSeconds(2));
                simulation.runFor(Duration.ofMillis(random.nextInt(20)));
            } else {
                simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(minGapExponent, 12))));
            }
            tamperedNodes.removeIf(index -> hasRecovered(index) || !isMember(index));
            injectFault(choose(faultKinds));
        }
        if (memberChanges != null) {
            memberChanges.stop();
        }
        removeFaults();
        long acknowledgedId = cluster.history.getAcknowledgedId();
        simulation.runUntil(() -> cluster.history.getAcknowledgedId() > acknowledgedId);
        awaitAdmissions();
        // Whatever was acknowledged must also survive on the disks alone.
        simulation.getNodes().forEach(SimulatedNode::losePower);
        cluster.startStoppedNodes();
        long finalId = cluster.history.getAcknowledgedId();
        simulation.runUntil(() -> cluster.history.getAcknowledgedId() > finalId
                && cluster.getRunningServers().stream().allMatch(server -> server.getCommittedRecordId() > finalId));
        return simulation.getTraceHash();
    }

    private void generateLoad() {
        for (ModelServer server : cluster.getRunningServers()) {
            for (int count = random.nextInt(4); count > 0 && server.isActive() && !loadPaused; count--) {
                var _ = random.nextBoolean() ? cluster.startWrite(server) : server.read();
            }
            if (simulation.getSeed() % 5 < 3) {
                server.enableUndo();
            }
            if (random.nextInt(100) == 0) {
                var _ = server.writeCheckpoint();
            }
        }
        simulation.schedule(Duration.ofNanos(random.nextLong(1L << random.nextInt(18, 27))), this::generateLoad);
    }

    private long findHighestEpoch() {
        return cluster.getRunningServers().stream()
                .mapToLong(server -> server.getJournal().getStatus().epoch())
                .max()
                .orElse(0);
    }

    private void injectFault(int kind) {
        SimulatedNode node = choose(simulation.getNodes());
        int journalIndex = random.nextInt(cluster.journalMachines.size());
        switch (kind) {
            case 0 -> node.crash();
            case 1 -> node.losePower();
            case 2 -> node.crashAfterDiskOperations(random.nextInt(20));
            case 3, 4 -> node.losePowerAfterDiskOperations(random.nextInt(20));
            case 5 -> node.pause();
            case 6 -> choose(cluster.serverMachines).pause();
            case 7 -> network.isolate(node);
            case 8, 9 -> network.block(choose(cluster.serverMachines), choose(cluster.journalMachines));
            case 10 -> network.block(node, choose(simulation.getNodes()));
            case 11 -> network.resetConnections(node);
            case 12 -> node.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1L << random.nextInt(9)));
            case 13 ->
                cluster.findActiveServer()
                        .ifPresent(server -> server.getJournal().resign(random.nextInt(cluster.serverMachines.size())));
            case 14 -> {
                cluster.journalMachines.forEach(SimulatedNode::losePower);
                cluster.startStoppedJournalNodes();
            }
            case 15, 22, 23 ->
                tamperWithDisk(
                        journalIndex, cluster.journalMachines.get(journalIndex).getDisk()::erase);
            case 16 -> restoreOldDisk(journalIndex);
            case 17 -> corruptFile(journalIndex);
            case 18, 19 -> cluster.startStoppedNodes();
            case 20 -> simulation.getNodes().forEach(SimulatedNode::resume);
            case 21 -> network.heal();
            case 24 -> removeFaults();
            case 25, 26, 27 -> {
                choose(cluster.serverMachines).crash();
                cluster.startStoppedNodes();
            }
            case 28, 29, 30 -> restoreOldDiskWithLaggingPeers(journalIndex);
            case 31 -> {
                SimulatedNode server = choose(cluster.serverMachines);
                server.losePower();
                server.getDisk().erase();
            }
            case 32 -> choose(cluster.serverMachines).getDisk().failOperations(Path.of("/"));
            case 33 -> delayAppendsAcrossElection();
            case 34 -> corruptRunningNodeBeforeElection(journalIndex);
            case 35, 36 -> stallApplyThread(random.nextInt(cluster.serverMachines.size()));
            case 37 -> node.setSendDelay(Duration.ofMillis(random.nextInt(600)));
            case 46, 47 -> switchJournalDisk(journalIndex);
            case 48, 49 -> cluster.switchDisk(choose(cluster.serverMachines));
            case 50, 51, 52, 53, 54, 55, 56, 57 -> bootWithoutDisksAndReturn(journalIndex);
            default -> repartition();
        }
    }

    private void switchJournalDisk(int index) {
        tamperWithDisk(index, () -> cluster.switchDisk(cluster.journalMachines.get(index)));
    }

    /**
     * A server boots on its other directory while no record is written, and so does the journal node, unless it returns as a snapshot.
     * They commit without some nodes, and return on their first directories beside only those nodes.
     */
    private void bootWithoutDisksAndReturn(int index) {
        SimulatedNode machine = cluster.journalMachines.get(index);
        List<SimulatedNode> peers = listPeers(machine);
        SimulatedNode server = choose(cluster.serverMachines);
        removeFaults();
        loadPaused = true;
        simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
        tamperedNodes.removeIf(this::hasRecovered);
        SimulatedDisk.Snapshot oldDisk = machine.getDisk().createSnapshot();
        if (random.nextInt(3) > 0) {
            switchJournalDisk(index);
        }
        cluster.switchDisk(server);
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(8, 13))));
        peers.subList(0, peers.size() / 2).forEach(SimulatedNode::losePower);
        cluster.serverMachines.stream().filter(other -> other != server).forEach(SimulatedNode::losePower);
        loadPaused = false;
        simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
        tamperedNodes.removeIf(this::hasRecovered);
        simulation.getNodes().forEach(SimulatedNode::crash);
        peers.subList(peers.size() / 2, peers.size()).forEach(network::isolate);
        tamperWithDisk(index, () -> machine.getDisk().restore(oldDisk));
        cluster.switchDisk(server);
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    }

    private List<SimulatedNode> listPeers(SimulatedNode machine) {
        return cluster.journalMachines.stream()
                .filter(peer -> peer != machine && isMember(cluster.journalMachines.indexOf(peer)))
                .toList();
    }

    /** Plays the watchdog, which may notice the stall. */
    private void stallApplyThread(int serverIndex) {
        Duration duration = Duration.ofMillis(random.nextInt(3000));
        cluster.serverMachines.get(serverIndex).stallEventLoop("apply", duration);
        Journal journal = cluster.getServer(serverIndex).getJournal();
        journal.setHealth(ServerHealth.newBuilder()
                .setStuckThread(random.nextInt(4) == 0 ? "" : "apply")
                .build());
        simulation.schedule(duration, () -> journal.setHealth(ServerHealth.getDefaultInstance()));
    }

    /** Splits all nodes into two sides, and may lose the messages that the previous split has held back. */
    private void repartition() {
        if (random.nextBoolean()) {
            simulation.getNodes().forEach(network::resetConnections);
        }
        removeFaults();
        Map<Boolean, List<SimulatedNode>> sides =
                simulation.getNodes().stream().collect(Collectors.partitioningBy(node -> random.nextBoolean()));
        network.partition(sides.get(true), sides.get(false));
    }

    private void removeFaults() {
        network.heal();
        for (SimulatedNode node : simulation.getNodes()) {
            node.resume();
            node.setSendDelay(Duration.ZERO);
            node.getDisk().clearFaults();
            // Disarms a pending crash.
            node.crashAfterDiskOperations(Integer.MAX_VALUE);
        }
        cluster.startStoppedNodes();
    }

    /** Holds back the active's appends to some nodes, so that they arrive after those nodes' next promise. */
    private void delayAppendsAcrossElection() {
        SimulatedNode server = choose(cluster.serverMachines);
        network.partition(List.of(server), cluster.journalMachines);
        long epoch = findHighestEpoch();
        simulation.tryRunUntil(() -> findHighestEpoch() > epoch, Duration.ofSeconds(2));
        cluster.journalMachines.forEach(node -> network.unblock(server, node));
    }

    /** Leaves only the node with the old disk and the nodes that have missed its last promises and records reachable. */
    private void restoreOldDiskWithLaggingPeers(int index) {
        SimulatedNode machine = cluster.journalMachines.get(index);
        List<SimulatedNode> peers = listPeers(machine);
        SimulatedNode server = choose(cluster.serverMachines);
        removeFaults();
        peers.subList(0, peers.size() / 2).forEach(network::isolate);
        if (random.nextBoolean()) {
            network.isolate(server);
        }
        SimulatedDisk.Snapshot snapshot = machine.getDisk().createSnapshot();
        simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(3, 12))));
        simulation.getNodes().forEach(network::resetConnections);
        network.heal();
        peers.subList(peers.size() / 2, peers.size()).forEach(network::isolate);
        for (SimulatedNode other : cluster.serverMachines) {
            switch (random.nextInt(4)) {
                case 0 -> network.isolate(other);
                case 1, 2 -> other.losePower();
                default -> {}
            }
        }
        tamperWithDisk(index, () -> machine.getDisk().restore(snapshot));
        cluster.startStoppedNodes();
        simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    }

    private void restoreOldDisk(int index) {
        SimulatedDisk disk = cluster.journalMachines.get(index).getDisk();
        SimulatedDisk.Snapshot snapshot = snapshots.put(index, disk.createSnapshot());
        if (snapshot != null) {
            tamperWithDisk(index, () -> disk.restore(snapshot));
        }
    }

    private void corruptFile(int index) {
        tamperWithDisk(index, () -> {
            Path file = choose(cluster.findFiles(index, random.nextInt(4) == 0 ? "state.0" : ".log"));
            corruptTail(index, file, Long.MAX_VALUE);
        });
    }

    /** The next candidate reads the uncommitted tail, and so may find the damage. Otherwise the node's restart does. */
    private void corruptRunningNodeBeforeElection(int index) {
        if (mayTamper(index) && cluster.journalMachines.get(index).isRunning()) {
            cluster.serverMachines.forEach(SimulatedNode::crash);
            corruptTail(index, cluster.findFiles(index, ".log").getLast(), 100);
            removeFaults();
            simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
            tamperWithDisk(index, () -> {});
        }
    }

    /** Damages one of the last {@code tailBytes} bytes of {@code file}. */
    private void corruptTail(int index, Path file, long tailBytes) {
        SimulatedDisk disk = cluster.journalMachines.get(index).getDisk();
        try {
            long size = disk.getSize(file);
            if (size > 0) {
                disk.corrupt(file, random.nextLong(Math.max(0, size - tailBytes), size));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An empty, old or damaged disk is safe under any other faults, for a minority of nodes. */
    private boolean mayTamper(int index) {
        return isMember(index)
                && tamperedNodes.size()
                        < (memberChanges == null ? cluster.journalMachines.size() : memberChanges.getMinVoterCount())
                                / 2;
    }

    private boolean isMember(int index) {
        return memberChanges == null
                || memberChanges.getMembers().journalNodes().contains(index);
    }

    private void tamperWithDisk(int index, Runnable change) {
        if (mayTamper(index)) {
            cluster.journalMachines.get(index).losePower();
            change.run();
            cluster.startJournalNode(index);
            tamperedNodes.add(index);
        }
    }

    private void awaitAdmissions() {
        for (int index = 0; index < cluster.journalMachines.size(); index++) {
            int nodeIndex = index;
            simulation.runUntil(() -> hasRecovered(nodeIndex) || !isMember(nodeIndex));
        }
    }

    private boolean hasRecovered(int index) {
        return cluster.journalMachines.get(index).isRunning()
                && cluster.getNodeStatus(index).admitted()
                && cluster.getNodeStatus(index).voting()
                && cluster.getNodeStatus(index).damagedRanges().isEmpty();
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
