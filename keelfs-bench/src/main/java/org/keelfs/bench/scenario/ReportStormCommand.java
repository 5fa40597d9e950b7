package org.keelfs.bench.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus.State;
import org.keelfs.metadata.membership.MembershipSettings;
import picocli.CommandLine.Command;

/** S1: the report storm. */
@Command(
        name = "report-storm",
        description =
                "Makes all nodes report at once under load: to a server that has just started, and to one that was"
                        + " paused for longer than the node timeout. No node may be taken for silent, and nothing may be copied.")
public final class ReportStormCommand extends BenchCommand {
    private static final String SERVER_NAME = NodeKind.METADATA_SERVER.getNodeName(0);
    private static final Pattern SILENCE_LINE = Pattern.compile("Storage node (\\S+) is silent");

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        Map<String, String> settings = Map.of(MembershipSettings.ABSENCE_TIMEOUT.name(), "12s");
        try (KeelfsDeployment deployment = new KeelfsDeployment(options, runDirectory, settings)) {
            Scenario scenario = new Scenario(deployment, results);
            deployment.startAll();
            try (Load load =
                    Load.startHadoopClients(loadOptions.createSpec("hadoop", deployment, true), runDirectory)) {
                loadOptions.warmUp(load, results);
                scenario.killServers();
                deployment.startNode(SERVER_NAME);
                observeStorm(scenario, load, "restart");
                pauseServerAndRestartNodes(scenario);
                observeStorm(scenario, load, "pause");
                results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
            }
        }
    }

    /** The restart makes every node send all its snapshots again when the server resumes. */
    private static void pauseServerAndRestartNodes(Scenario scenario) throws IOException {
        Duration timeout = scenario.getCluster().getConfiguration().get(MembershipSettings.ABSENCE_TIMEOUT);
        Progress.print("pausing " + SERVER_NAME + " for over " + timeout.toSeconds() + " s");
        scenario.getCluster().pause(SERVER_NAME);
        LoadOptions.sleep(timeout);
        scenario.deployment().getFleet().stopNodes(_ -> true);
        scenario.deployment().getFleet().startNodes(_ -> true);
        scenario.getCluster().resume(SERVER_NAME);
    }

    /** Watches the nodes' states until the server has every report and the clients have caught up. */
    private static void observeStorm(Scenario scenario, Load load, String phase) throws IOException {
        scenario.deployment().getFleet().takeHeartbeatLatencies();
        Duration silenceTimeout = scenario.getCluster().getConfiguration().get(MembershipSettings.SILENCE_TIMEOUT);
        Set<String> silentNodes = new TreeSet<>();
        long endNanos = System.nanoTime() + Scenario.OBSERVATION_TIME.toNanos();
        scenario.waitUntil("every report after the " + phase, () -> {
            try {
                ServerStatus status = scenario.getCluster().getAdminClient().getServerStatus(0, true);
                status.getNodesList().stream()
                        .filter(node ->
                                node.getSilenceMillis() >= silenceTimeout.toMillis() || node.getState() == State.LOST)
                        .map(StorageNodeStatus::getName)
                        .forEach(silentNodes::add);
                return System.nanoTime() - endNanos > 0
                        && status.getRole() == ServerStatus.Role.ACTIVE
                        && !status.getSafeMode()
                        && status.getNodesList().stream().allMatch(node -> node.getState() == State.IN_SERVICE);
            } catch (AdminException _) {
                return false;
            }
        });
        Histogram heartbeats = scenario.deployment().getFleet().takeHeartbeatLatencies();
        load.waitForBacklog();
        silentNodes.addAll(findLoggedSilentNodes(scenario));
        Results results = scenario.results();
        LoadOptions.takeSummary(load, phase, results);
        results.addViolations(silentNodes.size(), "live nodes were taken for silent or lost after the " + phase);
        results.put(phase + "SilentNodeCount", silentNodes.size());
        results.put(phase + "HeartbeatCount", heartbeats.getTotalCount());
        results.put(phase + "HeartbeatP99Millis", heartbeats.getValueAtPercentile(99) / 1e3);
        results.put(phase + "HeartbeatMaxMillis", heartbeats.getMaxValue() / 1e3);
    }

    /** Returns the nodes that the server has ever found silent. Polling its status can miss a short silence. */
    private static List<String> findLoggedSilentNodes(Scenario scenario) throws IOException {
        String log = Files.readString(scenario.getCluster().getNode(SERVER_NAME).getLogFile());
        return SILENCE_LINE.matcher(log).results().map(match -> match.group(1)).toList();
    }
}
