package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.SimulatedCluster.DATA_DIRECTORY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects random faults within the fault model of docs/reference/guarantees.md. Each ends by itself after a random time. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final Duration NORMAL_EVENT_LOOP_DELAY = Duration.ofNanos(100_000);
    private static final Duration NORMAL_WORKER_DELAY = Duration.ofMillis(3);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final StorageDamage storageDamage;
    private final JournalDamage journalDamage;
    private final OperatorActions operator;
    private final JournalFenceChecker journalFences;
    private final List<Fault> enabledFaults;
    private final int minDurationExponent;
    private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
    private final Map<SimulatedNode, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();
    private final Set<SimulatedNode> corruptedServerMachines = new HashSet<>();

    FaultInjector(
            SimulatedCluster cluster,
            StorageDamage storageDamage,
            JournalDamage journalDamage,
            OperatorActions operator,
            JournalFenceChecker journalFences,
            Profile profile) {
        this.cluster = cluster;
        this.storageDamage = storageDamage;
        this.journalDamage = journalDamage;
        this.operator = operator;
        this.journalFences = journalFences;
        simulation = cluster.simulation;
        network = simulation.getNetwork();
        random = simulation.createRandom();
        enabledFaults = profile.drawFaults(random);
        minDurationExponent = random.nextInt(3) == 0 ? 11 : 5;
        for (SimulatedNode node : cluster.machines) {
            node.setHaltHandler((reason, cause) -> {
                if (journalDamage.hasLostStateFiles(node, cause)) {
                    // The operator empties the directory.
                    eraseDisk(node);
                    journalFences.resetNode(node);
                } else if (!cluster.nodesWithDiskErrors.contains(node) || !isCausedByDiskError(cause)) {
                    throw new AssertionError(node + " halted: " + reason, cause);
                }
                if (corruptedServerMachines.remove(node)) {
                    // A server refuses a directory whose identity is damaged, and the operator empties it.
                    eraseDisk(node);
                }
                scheduleEnd(() -> cluster.startNode(node));
            });
        }
    }

    /** Returns how often each kind of fault was injected. */
    Map<Fault, Integer> getFaultCounts() {
        return faultCounts;
    }

    /** Injects a fault, usually on one of {@code preferredNodes} if it can happen there. */
    void injectFault(List<SimulatedNode> preferredNodes) {
        journalDamage.removeRecoveredNodes();
        Fault fault = choose(enabledFaults);
        List<SimulatedNode> candidates = getCandidates(fault);
        List<SimulatedNode> preferred =
                candidates.stream().filter(preferredNodes::contains).toList();
        SimulatedNode node = choose(preferred.isEmpty() || random.nextInt(4) == 0 ? candidates : preferred);
        LOG.info("Injecting {} on {}", fault, node);
        if (applyFault(fault, node)) {
            faultCounts.merge(fault, 1, Integer::sum);
        }
    }

    void removeFaults() {
        LOG.info("Removing all faults");
        network.heal();
        for (SimulatedNode node : cluster.machines) {
            node.resume();
            node.getDisk().clearFaults();
            node.setWorkerDelay(Duration.ZERO, NORMAL_WORKER_DELAY);
            restartAfterTrap(node);
        }
    }

    private List<SimulatedNode> getCandidates(Fault fault) {
        return switch (fault) {
            case CRASH_ACTIVE_SERVER,
                    PAUSE_ACTIVE_SERVER,
                    PAUSE_PAST_FAILOVER,
                    ISOLATION_FROM_JOURNAL,
                    DELAYED_ORDERS,
                    STUCK_ACTIVE_THREAD,
                    PARTIAL_ISOLATION_OF_ACTIVE,
                    SLOW_LINK_OF_ACTIVE,
                    DELAYED_APPENDS -> List.of(cluster.guessActiveServer());
            case EMPTY_SERVER_DISK, OLD_SERVER_DISK, CORRUPT_SERVER_DISK, PLANNED_FAILOVER -> cluster.serverMachines;
            case EMPTY_JOURNAL_DISK,
                    EMPTY_JOURNAL_DISK_WITH_LAGGING_PEER,
                    OLD_JOURNAL_DISK,
                    OLD_JOURNAL_DISK_WITH_LAGGING_PEER,
                    CORRUPT_JOURNAL_DISK -> cluster.journalMachines;
            case ISOLATION_FROM_SERVERS,
                    DATA_PATH_CUT,
                    FAILED_VOLUME,
                    HUNG_VOLUME,
                    TRANSIENT_REPLICA_DAMAGE,
                    CORRUPT_REPLICA,
                    EMPTY_STORAGE_DISK,
                    OLD_STORAGE_DISK,
                    EXHAUSTED_DESCRIPTORS,
                    MAINTENANCE,
                    TRASH_RESTORE,
                    MANUAL_SAFE_MODE_LEAVE,
                    DECOMMISSION,
                    DECLARED_LOSS -> cluster.storageMachines;
            default -> cluster.machines;
        };
    }

    /** Returns false if the fault model does not allow the fault now. */
    private boolean applyFault(Fault fault, SimulatedNode node) {
        if (fault != Fault.OLD_JOURNAL_DISK && cluster.journalMachines.contains(node)) {
            // Gives a later OLD_JOURNAL_DISK a snapshot to restore.
            oldDisks.computeIfAbsent(node, _ -> node.getDisk().createSnapshot());
        }
        return switch (fault) {
            case CRASH, CRASH_ACTIVE_SERVER -> stopNodes(List.of(node), SimulatedNode::crash);
            case CRASH_ALL_SERVERS -> stopNodes(cluster.serverMachines, SimulatedNode::crash);
            case POWER_LOSS -> stopNodes(List.of(node), SimulatedNode::losePower);
            case POWER_LOSS_OF_JOURNAL -> stopNodes(cluster.journalMachines, SimulatedNode::losePower);
            case POWER_LOSS_EVERYWHERE -> stopNodes(cluster.machines, SimulatedNode::losePower);
            case CRASH_DURING_WRITE ->
                applyUntilEnd(() -> node.crashAfterDiskOperations(random.nextInt(12)), () -> restartAfterTrap(node));
            case POWER_LOSS_DURING_WRITE ->
                applyUntilEnd(
                        () -> node.losePowerAfterDiskOperations(random.nextInt(12)), () -> restartAfterTrap(node));
            case PAUSE, PAUSE_ACTIVE_SERVER -> applyUntilEnd(node::pause, node::resume);
            case PAUSE_PAST_FAILOVER -> {
                node.pause();
                cluster.journalMachines.forEach(source -> network.block(source, node));
                simulation.schedule(Duration.ofMillis(random.nextInt(1000, 3000)), () -> {
                    node.resume();
                    scheduleEnd(() -> cluster.journalMachines.forEach(source -> network.unblock(source, node)));
                });
                yield true;
            }
            case ISOLATION -> cutLinks(node, simulation.getNodes());
            case ISOLATION_FROM_JOURNAL ->
                cutLinks(
                        node,
                        cluster.journalMachines.stream()
                                .filter(_ -> random.nextInt(4) > 0)
                                .toList());
            case ISOLATION_FROM_SERVERS -> cutLinks(node, cluster.serverMachines);
            case DATA_PATH_CUT -> cutLinks(node, List.of(cluster.clientMachine));
            case ONE_WAY_PARTITION -> {
                SimulatedNode target = choose(simulation.getNodes());
                yield applyUntilEnd(() -> network.block(node, target), () -> network.unblock(node, target));
            }
            case DELAYED_ORDERS -> delayMessagesAcrossFailover(node, cluster.storageMachines);
            case DELAYED_APPENDS -> delayMessagesAcrossFailover(node, cluster.journalMachines);
            case STORAGE_OUTAGE -> failStorageNodes();
            case PIPELINE_OUTAGE -> failPipeline();
            case CONNECTION_RESET ->
                applyUntilEnd(() -> network.resetConnections(node), network::resetRandomConnection);
            case STALLED_CONNECTIONS -> {
                network.stallConnections(node, random.nextInt(2, 7), drawDuration());
                yield true;
            }
            case STALLED_THREADS -> stallThreads(List.of(node));
            case STALLED_SERVER_THREADS -> stallThreads(cluster.serverMachines);
            case STUCK_ACTIVE_THREAD -> {
                node.stallEventLoop(
                        choose(List.of("apply", "apply", "reply", "journal-client", "health")), drawDuration());
                yield true;
            }
            case PARTIAL_ISOLATION_OF_ACTIVE ->
                cutLinks(node, random.nextBoolean() ? cluster.storageMachines : List.of(cluster.clientMachine));
            case SLOW_LINK_OF_ACTIVE ->
                applyUntilEnd(
                        () -> node.setSendDelay(Duration.ofMillis(random.nextInt(50, 600))),
                        () -> node.setSendDelay(Duration.ZERO));
            case SLOW_PROCESSOR ->
                applyUntilEnd(
                        () -> node.setEventLoopDelay(Duration.ZERO, Duration.ofMillis(4L << random.nextInt(6))),
                        () -> node.setEventLoopDelay(Duration.ZERO, NORMAL_EVENT_LOOP_DELAY));
            case SLOW_DISK ->
                applyUntilEnd(
                        () -> node.setWorkerDelay(Duration.ZERO, Duration.ofMillis(16L << random.nextInt(6))),
                        () -> node.setWorkerDelay(Duration.ZERO, NORMAL_WORKER_DELAY));
            case CLOCK_JUMP -> applyUntilEnd(() -> jumpClock(node), () -> jumpClock(node));
            case FULL_DISK -> applyDiskErrors(node, () -> node.getDisk().setCapacity(DATA_DIRECTORY, 0));
            case EXHAUSTED_DESCRIPTORS -> applyDiskErrors(node, node.getDisk()::exhaustDescriptors);
            case FAILED_VOLUME ->
                storageDamage.mayDamageNode(node) && applyDiskErrors(node, () -> storageDamage.failVolume(node));
            case HUNG_VOLUME ->
                applyDiskErrors(
                        node,
                        () -> node.getDisk().hangOperations(choose(SimulatedCluster.VOLUMES), 1 << random.nextInt(7)));
            case TRANSIENT_REPLICA_DAMAGE -> storageDamage.failOneVerification(node, /* ofOpenBlock= */ false);
            case CORRUPT_REPLICA -> storageDamage.corruptReplica(node);
            case EMPTY_STORAGE_DISK ->
                storageDamage.mayDamageNode(node) && stopNodes(List.of(node), storageDamage::replaceDisk);
            case OLD_STORAGE_DISK ->
                storageDamage.mayRestoreOldDisk(node) && stopNodes(List.of(node), storageDamage::restoreOldDisk);
            case EMPTY_JOURNAL_DISK -> tamperWithJournalDisk(node, node.getDisk()::erase);
            case EMPTY_JOURNAL_DISK_WITH_LAGGING_PEER -> tamperWithLaggingPeers(node, node.getDisk()::erase);
            case OLD_JOURNAL_DISK_WITH_LAGGING_PEER -> {
                SimulatedDisk.Snapshot oldDisk = node.getDisk().createSnapshot();
                yield tamperWithLaggingPeers(node, () -> node.getDisk().restore(oldDisk));
            }
            case OLD_JOURNAL_DISK -> {
                SimulatedDisk.Snapshot oldDisk =
                        oldDisks.put(node, node.getDisk().createSnapshot());
                yield oldDisk != null
                        && tamperWithJournalDisk(node, () -> node.getDisk().restore(oldDisk));
            }
            case CORRUPT_JOURNAL_DISK -> tamperWithJournalDisk(node, () -> corruptFile(node));
            case EMPTY_SERVER_DISK -> stopNodes(List.of(node), FaultInjector::eraseDisk);
            case OLD_SERVER_DISK -> {
                SimulatedDisk.Snapshot oldDisk =
                        oldDisks.put(node, node.getDisk().createSnapshot());
                yield oldDisk != null
                        && !cluster.nodesWithDiskErrors.contains(node)
                        && journalDamage.tryRestoreServerDisk()
                        && stopNodes(List.of(node), _ -> {
                            node.losePower();
                            node.getDisk().restore(oldDisk);
                        });
            }
            case CORRUPT_SERVER_DISK -> {
                cluster.nodesWithDiskErrors.add(node);
                corruptedServerMachines.add(node);
                yield corruptFile(node);
            }
            case PLANNED_FAILOVER -> operator.requestFailover(node);
            case DECOMMISSION -> applyUntilEnd(() -> operator.decommissionNode(node), operator::recommissionNodes);
            case DECLARED_LOSS ->
                applyUntilEnd(() -> cutLinks(node, cluster.serverMachines), () -> operator.declareNodeLost(node));
            case MAINTENANCE ->
                applyUntilEnd(
                        () -> operator.startMaintenance(node, drawDuration()), () -> applyFault(Fault.CRASH, node));
            case BALANCER -> operator.startBalancer();
            case TRASH_RESTORE -> storageDamage.restoreTrash(node);
            case MANUAL_SAFE_MODE -> applyUntilEnd(operator::enterSafeMode, operator::leaveManualSafeMode);
            case MANUAL_SAFE_MODE_LEAVE -> {
                cutLinks(node, cluster.serverMachines);
                cluster.serverMachines.forEach(SimulatedNode::crash);
                cluster.serverMachines.forEach(cluster::startNode);
                simulation.schedule(Duration.ofMillis(random.nextInt(1000)), operator::leaveSafeMode);
                yield true;
            }
        };
    }

    private boolean delayMessagesAcrossFailover(SimulatedNode server, List<SimulatedNode> targets) {
        for (SimulatedNode target : targets) {
            if (random.nextBoolean()) {
                applyUntilEnd(() -> network.block(server, target), () -> network.unblock(server, target));
            }
        }
        scheduleEnd(
                random.nextBoolean()
                        ? () -> operator.requestFailover(choose(cluster.serverMachines))
                        : () -> applyFault(Fault.PAUSE, server));
        return true;
    }

    private boolean stallThreads(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            Duration duration = drawDuration();
            LOG.info("Stalling {} on {} for {}", node.stallExecutors(random.nextInt(2, 9), duration), node, duration);
        }
        return true;
    }

    private boolean failStorageNodes() {
        List<Fault> kinds =
                List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.ISOLATION, Fault.PAUSE, Fault.CONNECTION_RESET);
        cluster.storageMachines.forEach(node -> applyFault(choose(kinds), node));
        return true;
    }

    private boolean failPipeline() {
        boolean targetsAppend = random.nextInt(4) == 0
                && simulation.tryRunUntil(
                        () -> !storageDamage.findUnusedAppendPipeline().isEmpty(), Duration.ofSeconds(2));
        List<SimulatedNode> members =
                targetsAppend ? storageDamage.findUnusedAppendPipeline() : storageDamage.drawPipeline();
        if (members.isEmpty()) {
            return false;
        }
        Fault damage = targetsAppend
                ? Fault.OLD_STORAGE_DISK
                : choose(List.of(
                        Fault.CORRUPT_REPLICA,
                        Fault.EMPTY_STORAGE_DISK,
                        Fault.OLD_STORAGE_DISK,
                        Fault.FAILED_VOLUME,
                        Fault.POWER_LOSS));
        if (damage == Fault.OLD_STORAGE_DISK) {
            storageDamage.copyDisk(members.getFirst());
            long savedBytes = storageDamage.countSavedBytes(members.getFirst());
            simulation.tryRunUntil(
                    () -> storageDamage.countSavedBytes(members.getFirst()) > savedBytes, Duration.ofMillis(300));
        }
        applyFault(damage, members.getFirst());
        if (random.nextInt(4) == 0) {
            members.stream().skip(1).forEach(node -> storageDamage.failOneVerification(node, /* ofOpenBlock= */ true));
            return true;
        }
        List<Fault> shortFaults =
                List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION);
        int shortFaultCount = random.nextInt(members.size());
        for (int index = 1; index < members.size(); index++) {
            if (index <= shortFaultCount) {
                applyFault(choose(shortFaults), members.get(index));
            } else {
                cutOffPastLeaseRecovery(members.get(index));
            }
        }
        return true;
    }

    /** Often the node is also declared lost, which the server does not do by itself while many nodes are absent. */
    private void cutOffPastLeaseRecovery(SimulatedNode node) {
        cluster.serverMachines.forEach(server -> network.block(node, server));
        if (random.nextBoolean()) {
            network.block(cluster.clientMachine, node);
            simulation.schedule(Duration.ofMillis(random.nextInt(700, 2000)), () -> operator.declareNodeLost(node));
        }
        simulation.schedule(Duration.ofMillis(random.nextInt(2000, 8000)), () -> {
            cluster.serverMachines.forEach(server -> network.unblock(node, server));
            network.unblock(cluster.clientMachine, node);
        });
    }

    /** An empty, old or damaged journal disk is safe under any other faults, on a minority of the nodes. */
    private boolean tamperWithJournalDisk(SimulatedNode node, Runnable change) {
        return journalDamage.tryDamageNode(node)
                && stopNodes(List.of(node), _ -> {
                    node.losePower();
                    change.run();
                    journalFences.resetNode(node);
                });
    }

    private boolean tamperWithLaggingPeers(SimulatedNode node, Runnable change) {
        List<SimulatedNode> peers =
                cluster.journalMachines.stream().filter(peer -> peer != node).toList();
        List<SimulatedNode> laggingPeers = peers.subList(0, peers.size() / 2);
        laggingPeers.forEach(SimulatedNode::crash);
        simulation.runFor(Duration.ofMillis(random.nextInt(500)));
        boolean tampered = tamperWithJournalDisk(node, change);
        peers.subList(peers.size() / 2, peers.size()).forEach(peer -> applyFault(Fault.ISOLATION, peer));
        applyFault(random.nextBoolean() ? Fault.CRASH : Fault.CRASH_ALL_SERVERS, cluster.guessActiveServer());
        laggingPeers.forEach(cluster::startNode);
        return tampered;
    }

    private boolean stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stop) {
        nodes.forEach(node -> applyUntilEnd(() -> stop.accept(node), () -> cluster.startNode(node)));
        return true;
    }

    private boolean cutLinks(SimulatedNode node, List<SimulatedNode> peers) {
        return applyUntilEnd(
                () -> network.partition(List.of(node), peers),
                () -> peers.forEach(peer -> {
                    network.unblock(node, peer);
                    network.unblock(peer, node);
                }));
    }

    private boolean applyDiskErrors(SimulatedNode node, Runnable fault) {
        cluster.nodesWithDiskErrors.add(node);
        return applyUntilEnd(fault, () -> node.getDisk().clearFaults());
    }

    private boolean applyUntilEnd(Runnable fault, Runnable end) {
        fault.run();
        scheduleEnd(end);
        return true;
    }

    private void scheduleEnd(Runnable end) {
        simulation.schedule(drawDuration(), end);
    }

    /** In most seeds most faults are short, and some outlast every timeout. */
    private Duration drawDuration() {
        return Duration.ofMillis(1 + random.nextInt(1 << random.nextInt(minDurationExponent, 14)));
    }

    private void restartAfterTrap(SimulatedNode node) {
        node.crashAfterDiskOperations(Integer.MAX_VALUE);
        cluster.startNode(node);
    }

    private void jumpClock(SimulatedNode node) {
        cluster.nodesWithWrongClocks.add(node);
        node.jumpWallClock(Duration.ofSeconds(random.nextLong(-100_000, 100_000)));
    }

    private boolean corruptFile(SimulatedNode node) {
        SimulatedDisk disk = node.getDisk();
        List<Path> files = disk.findFiles(DATA_DIRECTORY).stream()
                .filter(file -> disk.inspectFile(file).hasRemaining())
                .toList();
        if (files.isEmpty()) {
            return false;
        }
        Path file = choose(files);
        LOG.info("Corrupting {}", file);
        disk.corrupt(file, random.nextInt(disk.inspectFile(file).remaining()));
        journalDamage.noteCorruptFile(node, file);
        return true;
    }

    private static void eraseDisk(SimulatedNode node) {
        node.losePower();
        node.getDisk().erase();
    }

    private static boolean isCausedByDiskError(@Nullable Throwable cause) {
        return cause != null
                && (cause instanceof IOException
                        || cause instanceof ConfigurationException
                        || isCausedByDiskError(cause.getCause()));
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
