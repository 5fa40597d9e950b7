package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Violations.check;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.server.ActiveServices;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.metadata.server.ServerInstance;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: load and faults under constant safety checks, then the checks of progress once the faults have stopped. */
public final class Scenario implements SeededScenario {
    private static final Logger LOG = LoggerFactory.getLogger(Scenario.class);
    private static final int FAULT_COUNT = 16;

    private static final int LONG_SEED_FAULT_COUNT = 48;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration REINSTATEMENT_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final CommittedLog log;
    private final DiskChecker disks;
    private final ReadRefusalChecker refusals;
    private final BlockRecoveryChecker recoveries;
    private final Workload workload;
    private final OperatorActions operator;
    private final RandomGenerator random;
    private final Profile profile;
    private final StorageDamage storageDamage;
    private final JournalDamage journalDamage;
    private final FaultInjector faults;
    private final JournalFenceChecker journalFences;
    private final ReportChecker reports = new ReportChecker();
    private final OrderFenceChecker orderFences = new OrderFenceChecker();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<SimulatedNode, MetadataState> observedStates = new HashMap<>();
    private List<SimulatedNode> lastMessageTargets = List.of();
    private final Set<Extension> extensions;
    private final @Nullable SnapshotWorkload snapshots;
    private @Nullable MemberWorkload memberChanges;

    public Scenario(long seed) {
        this(seed, true);
    }

    /** {@code syncOnFlush} is the cluster's {@code transfer.sync-on-flush}. */
    public Scenario(long seed, boolean syncOnFlush) {
        this(seed, syncOnFlush, Set.of());
    }

    Scenario(long seed, boolean syncOnFlush, Set<Extension> extensions) {
        this.extensions = extensions;

        simulation = new Simulation(seed);
        random = simulation.createRandom();
        profile = Profile.values()[random.nextInt(Profile.values().length)];
        cluster = SimulatedCluster.createRandom(simulation, syncOnFlush, extensions);
        if (extensions.contains(Extension.COMPACTIONS)) {
            // A smaller table of attributes refuses the compaction of every file that has been truncated.
            cluster.maxTableBytes = 4 * SmallTableMemory.DEFAULT_TABLE_BYTES;
        }
        reference = new ReferenceState(cluster, Workload.PATHS);
        log = new CommittedLog(cluster, this::applyRecord);
        disks = new DiskChecker(cluster, reference);
        journalFences = new JournalFenceChecker(log);
        refusals = new ReadRefusalChecker(cluster, reference, disks, log::getEpoch);
        recoveries = new BlockRecoveryChecker(cluster, reference, disks);
        workload = new Workload(cluster, reference, disks, refusals, profile);
        operator = new OperatorActions(cluster, reference);
        storageDamage = new StorageDamage(cluster, reference, disks, orderFences, workload);
        journalDamage = new JournalDamage(cluster);
        faults = new FaultInjector(cluster, storageDamage, journalDamage, operator, journalFences, profile);
        SweepDelays sweepDelays = new SweepDelays(simulation);
        simulation.getNetwork().setMessageObserver(this::observeMessage);
        simulation.getNetwork().setSendObserver((source, target, message) -> {
            orderFences.observeSentMessage(source, target, message);
            journalFences.observeSentMessage(source, message);
            refusals.observeSentMessage(source, message);
            reports.observeSentMessage(source, target, message);
            sweepDelays.observeSentMessage(source, message);
        });
        simulation.addInvariant(disks::checkStep);
        simulation.addInvariant(this::observeNewServerStates);
        simulation.addInvariant(sweepDelays::stallThreads);
        snapshots = extensions.contains(Extension.SNAPSHOTS) ? workload.enableSnapshots() : null;
    }

    @Override
    public Simulation getSimulation() {
        return simulation;
    }

    @Override
    public Result run() {
        LOG.info("Profile {}", profile);
        simulation.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(6)));
        cluster.startStoppedNodes();
        awaitProgress(
                "the nodes to register",
                () -> reference.state.roster().getNodeCount() == cluster.storageMachines.size());
        workload.start();
        Optional<CompactionWorkload> compactions = extensions.contains(Extension.COMPACTIONS)
                ? Optional.of(workload.startCompactions())
                : Optional.empty();
        if (extensions.contains(Extension.MEMBERS)) {
            memberChanges = new MemberWorkload(cluster, operator, log::getMembers);
            memberChanges.drawAbsentMachine();
            memberChanges.start();
        }
        int faultCount = random.nextInt(8) == 0 ? LONG_SEED_FAULT_COUNT : FAULT_COUNT;
        for (int faultIndex = 0; faultIndex < faultCount; faultIndex++) {
            List<SimulatedNode> involvedNodes = awaitFaultTime();
            compareServerStates();
            if (faultIndex >= faultCount / 2 || snapshots != null) {
                operator.finalizeUpgrade();
            }
            faults.injectFault(involvedNodes);
            // The next fault may come before the next step, and must see what this one did to the disks.
            disks.checkStep();
        }
        workload.stop();
        if (memberChanges != null) {
            memberChanges.stop();
        }
        simulation.runFor(Duration.ofMillis(1));
        faults.removeFaults();
        checkProgress();
        counts.put("compactions during faults", (long) reference.compactions.getCompactionCount());
        compactions.ifPresent(this::checkCompactionProgress);
        counts.put("scheduled snapshots", (long) reference.schedules.getCreationCount());
        faults.getFaultCounts().forEach((fault, count) -> counts.put("fault " + fault, (long) count));
        counts.put("profile " + profile, 1L);
        counts.put("steps", simulation.getStepCount());
        counts.put("virtual milliseconds", simulation.nowNanos() / 1_000_000);
        counts.put("memberships", (long) log.getMembers().getVersion());
        counts.put("epochs", log.getEpoch());
        return new Result(simulation.getTraceHash(), counts);
    }

    /** Runs for a random time, or until just after a trigger event, and returns the nodes that take part in it. */
    private List<SimulatedNode> awaitFaultTime() {
        List<String> events = profile.getTriggerEvents();
        if (events.isEmpty() || random.nextInt(3) == 0) {
            simulation.runFor(Duration.ofMillis(1 + random.nextInt(1 << random.nextInt(7, 12))));
            return List.of();
        }
        String event = events.get(random.nextInt(events.size()));
        long oldCount = counts.getOrDefault(event, 0L);
        simulation.tryRunUntil(() -> counts.getOrDefault(event, 0L) > oldCount, Duration.ofSeconds(2));
        List<SimulatedNode> involvedNodes =
                new ArrayList<>(event.startsWith("edit") ? storageDamage.drawPipeline() : lastMessageTargets);
        involvedNodes.add(cluster.guessActiveServer());
        simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(18, 27))));
        return involvedNodes;
    }

    private void checkProgress() {
        ClusterClient client = workload.createClient();
        // A reader waits for the length of an open block.
        awaitRecoveries("the clients to finish", workload::isIdle);
        awaitProgress(
                "the journal nodes to recover",
                () -> log.getMembers().journalNodes().addresses().keySet().stream()
                        .map(cluster.journalMachines::get)
                        .allMatch(journalDamage::hasNodeRecovered));
        if (snapshots != null) {
            awaitProgress("each rule to have the snapshots that it keeps", reference.schedules::hasKeptCounts);
            awaitSuccess("the end of the schedule", () -> SnapshotWorkload.setSchedule(client, List.of()));
        }
        for (String path : Workload.PATHS) {
            if (reference.getView(path).blocks().stream()
                    .anyMatch(block -> reference.getFacts(block.blockId()).isOutsideFaultModel())) {
                awaitSuccess("a delete", () -> client.call(new ClientRequest.Delete(path, false)));
            }
        }
        deleteSnapshots(client, reference.snapshots::isOutsideFaultModel);
        awaitRecoveries("every lease to end", () -> reference.state.namespace().getOpenFileCount() == 0);
        awaitSuccess("a write", () -> workload.createFile(client, Workload.PATHS.getFirst(), true));
        awaitProgress(
                "the balancer to finish",
                () -> !reference.state.balancer().getPolicy().getRunning());
        awaitProgress(
                "repair and deletion to finish", () -> disks.findDeviations().isEmpty());
        for (String path : Workload.PATHS) {
            awaitSuccess("a read of " + path, () -> new FileReader(client, reference, disks, refusals).readFile(path));
        }
        if (snapshots != null) {
            checkSnapshots(client, snapshots);
        }
        awaitProgress("the trash to expire", () -> {
            operator.finalizeUpgrade();
            return workload.getSharingWorkload().checkTrash();
        });
        awaitProgress(
                "every server to have the committed state",
                // The journal nodes refuse a spare server until the log has a membership.
                () -> compareServerStates()
                        == (log.getMembers().getVersion() > 0
                                ? cluster.serverMachines.stream()
                                        .filter(machine -> !cluster.disabledMachines.contains(machine))
                                        .count()
                                : log.getMembers().servers().slotCount()));
    }

    /** A server whose clock has jumped can put a compaction off for as long as the jump. */
    private void checkCompactionProgress(CompactionWorkload compactions) {
        if (cluster.hasWrongServerClock()) {
            return;
        }
        ClusterClient client = workload.createClient();
        compactions.stopDisturbingJobs();
        int oldCount = reference.compactions.getCompactionCount();
        awaitSuccess("an upload", () -> compactions.uploadObject(client));
        awaitSuccess(
                "a compaction",
                () -> compactions
                        .runGatewayOperation(client)
                        .thenCompose(_ -> reference.compactions.getCompactionCount() > oldCount
                                ? Futures.DONE
                                : Futures.refuse("no object was compacted")));
        awaitProgress(
                "the replaced blocks to be deleted",
                () -> disks.findDeviations().isEmpty());
    }

    /** Reads every snapshot, and then expects its deletion to free all that it has kept. */
    private void checkSnapshots(ClusterClient client, SnapshotWorkload reader) {
        for (SnapshotChecker.Copy copy : reference.snapshots.getCopies()) {
            awaitSuccess("a read of snapshot " + copy.name(), () -> reader.readSnapshot(client, copy));
            counts.merge("snapshots read at the end", 1L, Long::sum);
        }
        deleteSnapshots(client, _ -> true);
        awaitProgress(
                "the snapshots to be reclaimed",
                () -> !reference.state.namespace().needsReclaim()
                        && reference.state.namespace().getSnapshots().getUsedBytes() == 0
                        && disks.findDeviations().isEmpty());
        for (BlockFacts facts : reference.getLiveBlocks()) {
            check(
                    reference
                            .state
                            .namespace()
                            .getTree()
                            .isWithin(reference.state.blocks().getOwner(facts.blockId), DirectoryTree.ROOT),
                    "block %d has outlasted the snapshots",
                    facts.blockId);
        }
    }

    private void deleteSnapshots(ClusterClient client, Predicate<SnapshotChecker.Copy> condition) {
        for (SnapshotChecker.Copy copy : reference.snapshots.getCopies()) {
            if (condition.test(copy)) {
                awaitSuccess("a snapshot's deletion", () -> SnapshotWorkload.deleteSnapshot(client, copy));
            }
        }
    }

    /** Like {@link #awaitProgress}, and the operator gives up the open blocks whose length the disks cannot decide. */
    private void awaitRecoveries(String goal, BooleanSupplier condition) {
        long giveUpNanos = simulation.nowNanos() + REINSTATEMENT_TIMEOUT.toNanos();
        awaitProgress(goal, () -> {
            Set<Long> blockedIds = operator.findLossRisks().keySet();
            if (simulation.nowNanos() > giveUpNanos
                    && !blockedIds.isEmpty()
                    && blockedIds.stream().allMatch(storageDamage::isLengthUndecidable)) {
                counts.put("seeds with an undecidable block length", 1L);
                operator.declareBlocksLost();
            }
            return condition.getAsBoolean();
        });
    }

    private void awaitSuccess(String goal, Supplier<CompletableFuture<?>> operation) {
        Deque<CompletableFuture<Boolean>> attempts = new ArrayDeque<>(List.of(Futures.awaitSuccess(operation.get())));
        awaitProgress(goal, () -> {
            CompletableFuture<Boolean> attempt = attempts.getLast();
            if (attempt.isDone() && !attempt.join()) {
                attempts.add(Futures.awaitSuccess(operation.get()));
            }
            return attempt.getNow(false);
        });
    }

    /** Waits for {@code condition}, with an operator who does what the runbooks say and no more. */
    private void awaitProgress(String goal, BooleanSupplier condition) {
        long deadlineNanos = simulation.nowNanos() + PROGRESS_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulation.nowNanos() > deadlineNanos) {
                throw new AssertionError("progress: waited " + PROGRESS_TIMEOUT + " for " + goal + "; "
                        + disks.findDeviations() + "; blocked recoveries: " + operator.findLossRisks());
            }
            operator.leaveManualSafeMode();
            operator.recommissionNodes();
            if (memberChanges != null) {
                memberChanges.replaceUselessFiles();
            }
            if (reference.getLiveBlocks().stream().anyMatch(BlockFacts::isOutsideFaultModel)) {
                operator.leaveSafeMode();
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    /** Compares each server that has applied exactly the committed log with the reference (I3), and counts them. */
    private int compareServerStates() {
        int comparedCount = 0;
        for (SimulatedNode machine : cluster.serverMachines) {
            MetadataServer server = cluster.findServer(machine);
            if (server != null && isAtCommittedPosition(server.getInstance())) {
                List<DurableState> components = server.getInstance().getState().getDurableComponents();
                for (int index = 0; index < components.size(); index++) {
                    compareComponent(
                            machine,
                            components.get(index),
                            reference.state.getDurableComponents().get(index));
                }
                comparedCount++;
            }
        }
        return comparedCount;
    }

    /** A deposed server can have applied as many records as are committed, but different ones. */
    private boolean isAtCommittedPosition(ServerInstance instance) {
        JournalStatus status = instance.getJournal().getStatus();
        return instance.getCheckpointScheduler() != null
                && status.appliedTransactionId() == log.getCommittedId()
                && status.committedTransactionId() == log.getCommittedId()
                && status.epoch() == log.getEpoch();
    }

    private static void compareComponent(SimulatedNode machine, DurableState actual, DurableState expected) {
        check(
                actual.saveSection().equals(expected.saveSection()),
                "I3: section %s differs on %s",
                actual.getName(),
                machine);
        for (int index = 0; index < actual.getTables().size(); index++) {
            RowTable table = actual.getTables().get(index);
            MemorySegment expectedBytes = expected.getTables().get(index).getReadOnlySegment();
            check(
                    table.getReadOnlySegment().mismatch(expectedBytes) < 0,
                    "I3: table %s differs on %s",
                    table.getName(),
                    machine);
        }
    }

    /** A server has a new state after each start and each reload. */
    @SuppressWarnings("ReferenceEquality")
    private void observeNewServerStates() {
        for (SimulatedNode machine : cluster.serverMachines) {
            MetadataServer server = cluster.findServer(machine);
            MetadataState state = server == null ? null : server.getInstance().getState();
            if (state != null && observedStates.put(machine, state) != state) {
                ServerInstance instance = requireNonNull(server).getInstance();
                reports.observeNewState(machine, state);
                state.roster().addListener(new RosterListener() {
                    @Override
                    public void onVolumeLost(RosterVolume volume) {
                        reports.observeLoss(machine, volume);
                    }

                    @Override
                    public void onCopyTargetsChanged(CopyTargets targets) {
                        ActiveServices epoch = instance.getActiveServices();
                        if (epoch != null) {
                            disks.getRepairChecker().observeDecision(machine, epoch, state, targets);
                        }
                    }
                });
            }
        }
    }

    private void applyRecord(EditRecord record) {
        LOG.debug("Committed {}", record);
        recoveries.checkRecord(record);
        disks.observeRecovery(record.getNamespace().getFinishRecovery());
        reference.applyRecord(record);
        workload.getSharingWorkload().checkTrash();
        workload.getFeedWorkload().observeRecord();
        disks.observeRecord(record);
        new ServiceStateChecker(reference).observeRecord(record);
        RecordFormatChecker.checkRecord(record, reference.state.features().getVersion());
        counts.merge(
                "edit "
                        + (record.hasNamespace()
                                ? record.getNamespace().getChangeCase()
                                : record.getRoster().getChangeCase()),
                1L,
                Long::sum);
    }

    private void observeMessage(SimulatedNode source, SimulatedNode target, Object message) {
        LOG.trace("From {}: {} {}", source, message.getClass().getSimpleName(), message);
        log.observeMessage(source, target, message);
        journalFences.observeDeliveredMessage(target, message);
        refusals.observeDeliveredMessage(target, message);
        reports.observeDeliveredMessage(source, target, message);
        if (message instanceof LogRequest request && request.hasPrepare()) {
            countMessage("journal PREPARE", target);
        } else if (message instanceof ServerReportMessage report && report.hasBufferedChunkNumber()) {
            countMessage("report BUFFERED", target);
        } else if (message instanceof ServerReportMessage report && report.hasSweepResult()) {
            boolean mismatched = report.getSweepResult().getChunksList().stream()
                    .anyMatch(chunk -> chunk.getMismatchedGroupsCount() > 0);
            countMessage(mismatched ? "report MISMATCHED" : "report SWEPT", target);
        } else if (message instanceof Order order) {
            LOG.debug("From {}: {}", source, order);
            disks.observeOrder(target, order);
            disks.getRepairChecker().observeOrder(source, target, order);
            recoveries.observeOrder(target, order);
            orderFences.observeOrder(source, target, order);
            countMessage("order " + order.getKindCase(), target);
        }
    }

    private void countMessage(String event, SimulatedNode target) {
        counts.merge(event, 1L, Long::sum);
        lastMessageTargets = List.of(target);
    }
}
