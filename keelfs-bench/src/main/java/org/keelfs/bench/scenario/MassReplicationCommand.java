package org.keelfs.bench.scenario;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.ExtraReplicas;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest.Action;
import org.keelfs.metadata.admin.proto.ServerStatus.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** S3 at the size of three racks: tens of millions of replicas that are leaving, excess or beyond the third. */
@Command(
        name = "mass-replication",
        defaultValueProvider = SmallBlockDefaults.class,
        description =
                "Drains three racks, or returns them after their repair, under load and with a cold restart in the"
                        + " middle. It reports latency and the server's memory. See --extra-replicas.")
public final class MassReplicationCommand extends BenchCommand {
    private enum Event {
        NONE,
        DRAIN,
        RETURN
    }

    @Option(names = "--event", description = "What happens to the racks: none, drain or return. Default: drain.")
    private Event event = Event.DRAIN;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        DatasetSpec spec = options.getDatasetSpec();
        boolean copied = spec.extraReplicas() == ExtraReplicas.RACK_COPIES;
        if (event != Event.DRAIN && copied != (event == Event.RETURN)) {
            throw new ConfigurationException(
                    "--event return needs --extra-replicas rack_copies, and --event none excludes it");
        }
        results.put("event", event);
        results.put("extraReplicas", spec.extraReplicas());
        // One block a second for each node, which is about the order rate of 128 MiB blocks at the default bandwidth.
        Map<String, String> settings =
                Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), Integer.toString(Math.max(100_000, spec.blockSize())));
        try (KeelfsDeployment deployment = new KeelfsDeployment(options, runDirectory, settings)) {
            Scenario scenario = new Scenario(deployment, results);
            if (copied) {
                startWithoutTrims(scenario);
            } else {
                deployment.startAll();
            }
            try (Load load = Load.startHadoopClients(
                    loadOptions.createSpec("hadoop", deployment, event == Event.NONE), runDirectory)) {
                loadOptions.warmUp(load, results);
                measurePhase(scenario, load, "control");
                startEvent(scenario);
                measurePhase(scenario, load, "eventStart");
                measurePhase(scenario, load, "event");
                deployment.restartCold();
                deployment.restoreStandby();
                load.waitForBacklog();
                results.put(
                        "writeOutageSeconds",
                        LoadOptions.takeSummary(load, "restart", results).getWriteOutageSeconds());
                OrderCounts ordersAtRestart = scenario.getOrders();
                measurePhase(scenario, load, "afterRestart");
                checkOutcome(scenario, load, ordersAtRestart, copied);
            }
        }
    }

    /** Keeps the copied racks from counting as survivors, so that the excess replicas remain until the event. */
    private void startWithoutTrims(Scenario scenario) throws IOException {
        scenario.deployment().getFleet().startNodes(node -> !isInAffectedRack(node));
        int awaitedCount = (int) IntStream.range(0, options.getDatasetSpec().nodeCount())
                .filter(this::isInAffectedRack)
                .count();
        scenario.startServer(0, Role.ACTIVE, awaitedCount);
        scenario.startServer(1, Role.STANDBY, awaitedCount);
        applyRackAction(scenario, event == Event.RETURN ? Action.DECLARE_LOST : Action.START_MAINTENANCE);
        if (event == Event.DRAIN) {
            scenario.deployment().getFleet().startNodes(this::isInAffectedRack);
        }
        scenario.deployment().restoreStandby();
    }

    private void startEvent(Scenario scenario) throws IOException {
        switch (event) {
            case DRAIN -> applyRackAction(scenario, Action.START_DECOMMISSION);
            case RETURN -> scenario.deployment().getFleet().startNodes(this::isInAffectedRack);
            case NONE -> {}
        }
    }

    private void measurePhase(Scenario scenario, Load load, String phase) throws IOException {
        CpuUsage cpuUsage = new CpuUsage();
        LoadOptions.sleep(loadOptions.getInterval());
        Progress.print("busy cores: " + cpuUsage.getCoresByKind() + ", stolen: " + cpuUsage.getStolenCores()
                + ", copy orders so far: " + scenario.getOrders().copyCount());
        Results results = scenario.results();
        LoadSummary summary = LoadOptions.takeSummary(load, phase, results);
        results.put(phase + "P99Millis", summary.getLatencyMillis(99));
        results.put(phase + "P999Millis", summary.getLatencyMillis(99.9));
        results.put(phase + "ResidentBytes", scenario.deployment().getResidentBytes());
    }

    private void checkOutcome(Scenario scenario, Load load, OrderCounts ordersAtRestart, boolean copied)
            throws IOException {
        Results results = scenario.results();
        load.verifyChanges();
        LoadOptions.takeSummary(load, "verification", results);
        long startNanos = System.nanoTime();
        FsckReport report = scenario.getCluster()
                .getAdminClient()
                .call(RepairOperations.FSCK, FsckRequest.getDefaultInstance(), "");
        results.put("fsckSeconds", (System.nanoTime() - startNanos) / 1e9);
        results.put("underReplicatedBlocks", report.getUnderReplicatedBlocks());
        results.put("cleanupBlocks", report.getCleanupBlocks());
        OrderCounts orders = scenario.getOrders();
        results.put("copyOrderCount", orders.copyCount());
        results.put("datasetDeleteCount", orders.datasetDeleteCount());
        results.addNeedlessOrders((event == Event.DRAIN && !copied ? 0 : orders.copyCount())
                + (event == Event.RETURN ? 0 : orders.datasetDeleteCount()));
        scenario.check(report.getWaitingBlocks() + report.getLostBlocks() == 0, "every block is readable");
        scenario.check(scenario.deployment().countLostNodes() == 0, "no running node is silent or lost");
        scenario.check(
                report.getUnderReplicatedBlocks() + report.getCleanupBlocks() == 0
                        || orders.copyCount() + orders.datasetDeleteCount()
                                > ordersAtRestart.copyCount() + ordersAtRestart.datasetDeleteCount(),
                "the work continues after the restart");
        results.put("liveHeapBytes", measureLiveHeapBytes(scenario.getCluster()));
    }

    private void applyRackAction(Scenario scenario, Action action) throws IOException {
        NodeActionRequest.Builder request = NodeActionRequest.newBuilder()
                .setAction(action)
                .setMaintenanceWindowMillis(Duration.ofHours(1).toMillis());
        for (int rack = 0; rack < ExtraReplicas.COPIED_RACK_COUNT; rack++) {
            request.getNodesBuilder().addRacks(FleetSpec.getRack(options.getDatasetSpec(), rack));
        }
        scenario.getCluster().getAdminClient().call(RepairOperations.NODE_ACTION, request.build(), "benchmark");
    }

    private boolean isInAffectedRack(int nodeIndex) {
        return nodeIndex % options.getDatasetSpec().getRackCount() < ExtraReplicas.COPIED_RACK_COUNT;
    }

    /** Pauses the active server for a full collection. The histogram's last field is its total in bytes. */
    private static long measureLiveHeapBytes(LocalCluster cluster) throws IOException {
        long pid = cluster.getNode(cluster.getActiveServerName()).findPid().orElseThrow();
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try (BufferedReader output = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
                .start()
                .inputReader()) {
            String total = output.lines()
                    .filter(line -> line.startsWith("Total"))
                    .findAny()
                    .orElseThrow(() -> new IOException("jcmd printed no class histogram of process " + pid));
            return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
        }
    }
}
