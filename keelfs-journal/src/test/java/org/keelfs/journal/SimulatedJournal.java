package org.keelfs.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberKind;
import org.keelfs.journal.client.MemberChanges;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.journal.node.JournalNodeStatus;
import org.keelfs.sim.ProcessEndedError;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** Production journal nodes and {@link ModelServer}s in one simulation. Segments are 1 KiB, so they roll often. */
final class SimulatedJournal {
    static final Path DIRECTORY = Path.of("/journal");

    final Simulation simulation;
    final History history = new History();
    final Configuration configuration;
    final List<SimulatedNode> journalMachines;
    final List<SimulatedNode> serverMachines;
    /** Also lists the spare machines, and only they have it. */
    final Configuration fullConfiguration;

    private final JournalNode[] journalNodes;
    private final ModelServer[] servers;
    private final Map<SimulatedNode, SimulatedDisk.Snapshot> hiddenDisks = new HashMap<>();
    private long recordCount;

    /** Formats the journal nodes, and starts nothing. */
    SimulatedJournal(long seed, int journalNodeCount, int serverCount) {
        this(seed, journalNodeCount, serverCount, 0, 0);
    }

    /** Like the other constructor, with further machines that are no members and are not formatted. */
    SimulatedJournal(long seed, int journalNodeCount, int serverCount, int spareNodeCount, int spareServerCount) {
        simulation = new Simulation(seed);
        journalMachines = createMachines("journal-", journalNodeCount + spareNodeCount);
        serverMachines = createMachines("metadata-", serverCount + spareServerCount);
        journalNodes = new JournalNode[journalMachines.size()];
        servers = new ModelServer[serverMachines.size()];
        configuration = Configuration.of(Map.of(
                "cluster.id",
                "test",
                "cluster.journal-nodes",
                formatAddresses(journalMachines.subList(0, journalNodeCount)),
                "cluster.metadata-servers",
                formatAddresses(serverMachines.subList(0, serverCount)),
                JournalSettings.SEGMENT_SIZE.name(),
                "1KiB"));
        fullConfiguration = configuration
                .with(ClusterSettings.JOURNAL_NODES, formatAddresses(journalMachines))
                .with(ClusterSettings.METADATA_SERVERS, formatAddresses(serverMachines));
        for (int index = 0; index < journalNodeCount; index++) {
            formatJournalNode(index);
        }
    }

    /** Returns three journal nodes and two servers, with metadata-0 active and every node admitted. */
    static SimulatedJournal startDefault(long seed) {
        return start(seed, 3);
    }

    /** Like {@link #startDefault}, with {@code journalNodeCount} journal nodes. */
    static SimulatedJournal start(long seed, int journalNodeCount) {
        SimulatedJournal cluster = new SimulatedJournal(seed, journalNodeCount, 2);
        cluster.startStoppedNodes();
        cluster.simulation.runUntil(() -> cluster.getServer(0).isActive());
        cluster.awaitConvergence();
        return cluster;
    }

    void formatJournalNode(int index) {
        try {
            JournalNode.format(journalMachines.get(index).start(), configuration, index, DIRECTORY);
            journalMachines.get(index).crash();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void startJournalNode(int index) {
        try {
            journalNodes[index] = JournalNode.start(
                    journalMachines.get(index).start(),
                    getConfiguration(MemberKind.JOURNAL_NODE, index),
                    index,
                    DIRECTORY);
        } catch (ProcessEndedError e) {
            // An armed crash hit the recovery itself.
            startJournalNode(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void startServer(int index) {
        servers[index] = new ModelServer(
                serverMachines.get(index).start(), getConfiguration(MemberKind.SERVER, index), index, history);
    }

    private Configuration getConfiguration(MemberKind kind, int index) {
        return index < configuration.get(kind.getKey()).size() ? configuration : fullConfiguration;
    }

    MemberChanges.Step planAddition(MemberChanges changes, MemberKind kind, int index) {
        return changes.planAddition(kind, index, kind.getConfiguredAddress(fullConfiguration, index));
    }

    /** Lets {@code server} take the next step of a change. */
    MemberChanges.Step changeMembers(ModelServer server, Function<MemberChanges, MemberChanges.Step> planner) {
        return server.changeMembers(planner, () -> {
            var _ = startWrite(server);
        });
    }

    void startStoppedJournalNodes() {
        IntStream.range(0, journalNodes.length)
                .filter(index -> !journalMachines.get(index).isRunning())
                .forEach(this::startJournalNode);
    }

    void startStoppedNodes() {
        startStoppedJournalNodes();
        IntStream.range(0, servers.length)
                .filter(index -> !serverMachines.get(index).isRunning())
                .forEach(this::startServer);
    }

    /** Cuts the power, and switches between the machine's disk and the directory below its mount point, which is empty at first. */
    void switchDisk(SimulatedNode machine) {
        machine.losePower();
        SimulatedDisk.Snapshot hiddenDisk =
                hiddenDisks.put(machine, machine.getDisk().createSnapshot());
        if (hiddenDisk == null) {
            machine.getDisk().erase();
        } else {
            machine.getDisk().restore(hiddenDisk);
        }
    }

    ModelServer getServer(int index) {
        return servers[index];
    }

    JournalNodeStatus getNodeStatus(int index) {
        return journalNodes[index].getStatus();
    }

    /** Returns the servers whose processes can run. */
    List<ModelServer> getRunningServers() {
        return IntStream.range(0, servers.length)
                .filter(index -> serverMachines.get(index).isRunning()
                        && !serverMachines.get(index).isPaused())
                .mapToObj(index -> servers[index])
                .toList();
    }

    Optional<ModelServer> findActiveServer() {
        return getRunningServers().stream()
                .filter(server -> server.isActive() && server.hasQuorum())
                .findFirst();
    }

    ModelServer awaitActiveServer() {
        simulation.runUntil(() -> findActiveServer().isPresent());
        return findActiveServer().orElseThrow();
    }

    /** Starts writing a record that is unique in this simulation. */
    CompletableFuture<Long> startWrite(ModelServer server) {
        return server.write(ByteString.copyFromUtf8("record " + ++recordCount + " ".repeat((int) (recordCount % 40))));
    }

    /** Writes {@code count} records, one batch each, through the active server, and returns the last id. */
    long writeRecords(int count) {
        long transactionId = 0;
        for (int index = 0; index < count; index++) {
            transactionId = simulation.awaitResult(startWrite(awaitActiveServer()));
        }
        return transactionId;
    }

    /** Waits until every running server and journal node has every acknowledged record, intact. */
    void awaitConvergence() {
        simulation.runUntil(() -> findActiveServer().isPresent()
                && getRunningServers().stream()
                        .allMatch(server -> server.getCommittedRecordId() >= history.getAcknowledgedId())
                && IntStream.range(0, journalNodes.length)
                        .filter(index -> journalMachines.get(index).isRunning())
                        .allMatch(this::isCaughtUp));
    }

    boolean isCaughtUp(int index) {
        JournalNodeStatus status = getNodeStatus(index);
        return status.voting()
                && status.admitted()
                && status.damagedRanges().isEmpty()
                && status.committedTransactionId() >= history.getAcknowledgedId();
    }

    List<Path> findFiles(int index, String suffix) {
        return journalMachines.get(index).getDisk().findFiles(DIRECTORY).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    /** Damages the record that contains {@code text}, in the first segment of node {@code index}. */
    void corruptRecord(int index, String text) throws IOException {
        SimulatedDisk disk = journalMachines.get(index).getDisk();
        Path segment = findFiles(index, ".log").getFirst();
        disk.corrupt(segment, new String(disk.readAllBytes(segment), StandardCharsets.ISO_8859_1).indexOf(text));
    }

    /** Runs long enough for every timeout, and for marks and checkpoints to be exchanged and saved. */
    void runPastTimeouts() {
        simulation.runFor(Duration.ofSeconds(5));
    }

    private static String formatAddresses(List<SimulatedNode> machines) {
        return machines.stream().map(machine -> machine.getAddress().toString()).collect(Collectors.joining(","));
    }

    private List<SimulatedNode> createMachines(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> simulation.getNode(prefix + index))
                .toList();
    }
}
