package org.keelfs.metadata.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelfs.sim.Simulation;

/** One active {@link BlockServer}, out of safe mode, with nodes that have reported their empty volumes. */
public final class BlockCluster {
    public final Simulation simulation;
    public final List<Consumer<BlockServer>> journal = new ArrayList<>();
    public final List<ScriptedNode> nodes = new ArrayList<>();
    public final List<ScriptedStream> streams = new ArrayList<>();
    public BlockServer active;

    private final Map<String, String> settings;

    public BlockCluster(int nodeCount, int rackCount) {
        this(1, nodeCount, rackCount, Map.of());
    }

    /** Node {@code i} is in rack {@code i % rackCount}. */
    public BlockCluster(long seed, int nodeCount, int rackCount, Map<String, String> settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        active = startServer("metadata-0").load().promote(1);
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new ScriptedNode(simulation.getNode("storage-" + index), "rack-" + index % rackCount));
            streams.add(nodes.getLast().reportTo(active));
        }
        simulation.runUntil(() -> !active.safeMode.isOn() && nodes.stream().allMatch(node -> node.namespaceId != 0));
        deliverMessages();
    }

    /** Kills the machine's process, if any, and starts a server that has loaded nothing yet. */
    public BlockServer startServer(String name) {
        simulation.getNode(name).crash();
        return new BlockServer(simulation.getNode(name), journal, settings);
    }

    /** Replaces the active server by a new process that no node has connected to yet. */
    public BlockServer restartActive() {
        active = startServer(active.machine.getName()).load().promote(active.getEpoch() + 1);
        return active;
    }

    /** Runs for long enough that every message sent so far is applied. */
    public void deliverMessages() {
        simulation.runFor(Duration.ofMillis(300));
    }
}
