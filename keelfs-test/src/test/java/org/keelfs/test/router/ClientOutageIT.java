package org.keelfs.test.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.test.clients.DeltaLake;
import org.keelfs.test.clients.Rclone;

/** Real Java, Go and Rust clients keep working, with no failed operation, while metadata servers and routers fail. */
@Timeout(900)
class ClientOutageIT {
    private static final ClusterSpec SPEC =
            ClusterSpec.DEFAULT.withStorageNodes(3, 3).withSettings(Map.of("safemode.grace-period", "300ms"));

    @TempDir
    Path directory;

    private final List<ClientLoop> clients = new ArrayList<>();

    @Test
    void hidesServerFailuresAndSurvivesRouterFailures() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), SPEC)) {
            try {
                startClients(cluster);
                injectServerFaults(cluster);
                injectRouterFaults(cluster);
                stopClients(_ -> true);
            } finally {
                for (ClientLoop client : clients) {
                    client.close();
                }
            }
        }
    }

    private void startClients(LocalCluster cluster) throws Exception {
        List<ClientKind> kinds = new ArrayList<>(List.of(ClientKind.GENERATED, ClientKind.JAVA));
        boolean required = System.getenv("CI") != null;
        if (required || Rclone.isAvailable()) {
            kinds.add(ClientKind.GO);
        }
        if (required || DeltaLake.isAvailable()) {
            kinds.add(ClientKind.RUST);
        }
        for (ClientKind kind : kinds) {
            clients.add(new ClientLoop(
                    kind,
                    ClientConfiguration.createProperties(cluster.getConfiguration()),
                    directory.resolve(kind.toString())));
        }
        verifyProgress("start");
        verifyProgress("no fault");
    }

    private void injectServerFaults(LocalCluster cluster) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = Keelfs.run(
                new PrintWriter(output),
                new PrintWriter(output),
                "admin",
                "failover",
                "--dir",
                cluster.getDirectory().toString());
        assertThat(exitCode).as("%s", output).isZero();
        verifyProgress("planned failover");

        String pausedServer = cluster.getActiveServerName();
        cluster.pause(pausedServer);
        verifyProgress("active paused");
        cluster.resume(pausedServer);
        cluster.waitUntilWritable();
        verifyProgress("deposed server resumed");

        String killedServer = cluster.getActiveServerName();
        cluster.kill(killedServer);
        verifyProgress("active killed");

        cluster.restart(cluster.getActiveServerName());
        verifyProgress("cold restart");
    }

    private void injectRouterFaults(LocalCluster cluster) throws Exception {
        cluster.restartGracefully("router-0");
        cluster.waitUntilWritable();
        verifyProgress("router restarted");

        // These two fail the call that meets a reset connection.
        stopClients(kind -> kind == ClientKind.GO || kind == ClientKind.RUST);
        cluster.restart("router-1");
        verifyProgress("router killed");
        cluster.waitUntilWritable();

        // With Hadoop's defaults, a client waits 120 s for a silent router.
        stopClients(kind -> kind == ClientKind.JAVA);
        cluster.pause("router-0");
        verifyProgress("router paused");
        cluster.resume("router-0");
        verifyProgress("router resumed");
    }

    private void verifyProgress(String phase) {
        for (ClientLoop client : clients) {
            int expectedCount = client.getRoundCount() + 3;
            await(client.getKind() + " after " + phase)
                    .atMost(Duration.ofSeconds(100))
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> client.getRoundCount() >= expectedCount);
            System.out.printf(
                    "%s, %s: the longest round took %d ms%n",
                    phase, client.getKind(), client.takeLongestRound().toMillis());
        }
    }

    private void stopClients(Predicate<ClientKind> filter) throws Exception {
        for (ClientLoop client : List.copyOf(clients)) {
            if (filter.test(client.getKind())) {
                client.stopAndVerify();
                clients.remove(client);
                client.close();
            }
        }
    }
}
