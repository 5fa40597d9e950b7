package org.keelfs.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.bench.KeelfsBench;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.support.Polling;
import org.keelfs.reference.ChildProcess;

/** Runs the commands for separate machines at a tiny scale, on the loopback address. */
class DistributedCommandsIT {
    private static final int NODE_COUNT = 9;
    private static final String[] JOURNAL_NODES = {"journal-0", "journal-1", "journal-2"};
    private static final String VALID_RUN = "\"needlessOrderCount\":0,\"violationCount\":0";

    @TempDir
    Path directory;

    @Test
    void loadGetsRightAnswersFromAnInstalledDatasetAndAFleet() throws IOException {
        try (PortRange ports = PortRange.reserve(NODE_COUNT * FleetSpec.PORTS_PER_NODE);
                LocalCluster cluster =
                        LocalCluster.create(directory.resolve("cluster"), ClusterSpec.DEFAULT.withStorageNodes(0, 1))) {
            String clusterOption = "--dir=" + cluster.getDirectory();
            cluster.restart(JOURNAL_NODES);
            runCommand("install first-transaction", clusterOption);
            cluster.kill(JOURNAL_NODES);
            Stream.concat(Stream.of(JOURNAL_NODES), Stream.of("metadata-0", "metadata-1"))
                    .forEach(name -> runCommand("install " + name, clusterOption));
            cluster.restart(JOURNAL_NODES);
            cluster.restart("router-0", "router-1", "metadata-0", "metadata-1");

            String fleetOptions = " --interval 1 --fleet-hosts 127.0.0.1 --first-port " + ports.getFirstPort();
            Path fleetLog = directory.resolve("fleet.log");
            Process fleet = new ProcessBuilder(ChildProcess.buildJavaCommand(
                            List.of("-Xmx256m"),
                            System.getProperty("java.class.path"),
                            KeelfsBench.class.getName(),
                            buildArguments("fleet --host 127.0.0.1" + fleetOptions, clusterOption)))
                    .redirectErrorStream(true)
                    .redirectOutput(fleetLog.toFile())
                    .start();
            try {
                Polling.waitUntil(
                        Duration.ofMinutes(2),
                        Duration.ofMillis(100),
                        "every node's address to be journaled",
                        () -> cluster.getAdminClient()
                                        .findActiveStatus()
                                        .filter(status -> !status.getSafeMode())
                                        .isPresent()
                                && cluster.getAdminClient().getStatus(true).getNodesList().stream()
                                        .allMatch(node -> node.getPort() >= ports.getFirstPort()));
                assertThat(runCommand(
                                "load --clients 12 --hadoop-clients 4 --rate 200 --warm-up 1 --duration 2s"
                                        + fleetOptions,
                                "--cluster-conf=" + cluster.getDirectory().resolve("client-conf")))
                        .contains("callCount", VALID_RUN);
            } finally {
                fleet.destroy();
                fleet.onExit().orTimeout(1, TimeUnit.MINUTES).join();
            }
            assertThat(Files.readString(fleetLog)).contains("heartbeatCount", VALID_RUN);
        }
    }

    private List<String> buildArguments(String command, String pathOption) {
        return Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of(pathOption, "--blocks=5000", "--nodes=" + NODE_COUNT, "--work-dir=" + directory))
                .toList();
    }

    private String runCommand(String command, String pathOption) {
        StringWriter output = new StringWriter();
        int exitCode = KeelfsBench.run(
                new PrintWriter(output),
                new PrintWriter(output),
                buildArguments(command, pathOption).toArray(String[]::new));
        assertThat(exitCode).as(output.toString()).isZero();
        return output.toString();
    }
}
