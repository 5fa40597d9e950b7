package org.keelfs.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.Polling;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.ServerStatus.Role;

/** The steps and checks that the scenarios share. */
record Scenario(KeelfsDeployment deployment, Results results) {
    /** How long a state is held in which nothing may be ordered: several rounds of the replication scan. */
    static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    LocalCluster getCluster() {
        return deployment.getCluster();
    }

    ServerStatus getStatus() throws IOException {
        return getCluster().getAdminClient().getActiveStatus();
    }

    OrderCounts getOrders() {
        return deployment.getFleet().getOrderCounts();
    }

    void killServers() throws IOException {
        getCluster().kill(getCluster().getNodeNames(NodeKind.METADATA_SERVER).toArray(String[]::new));
    }

    /** Starts a metadata server, and returns when it has {@code role} and the reports of all but some nodes. */
    void startServer(int serverIndex, Role role, int awaitedNodeCount) throws IOException {
        deployment.startNode(NodeKind.METADATA_SERVER.getNodeName(serverIndex));
        deployment.waitForServer(
                serverIndex,
                "be " + role + " and await " + awaitedNodeCount + " nodes",
                status -> status.getRole() == role && status.getAwaitedNodesCount() == awaitedNodeCount);
    }

    /** Waits until the active server's status meets a condition. {@code goal} completes "waiting for". */
    void waitForStatus(String goal, Predicate<ServerStatus> condition) throws IOException {
        waitUntil(
                goal,
                () -> getCluster()
                        .getAdminClient()
                        .findActiveStatus()
                        .filter(condition)
                        .isPresent());
    }

    void waitUntil(String goal, Polling.Condition condition) throws IOException {
        Progress.print("waiting for " + goal);
        Polling.waitUntil(TIMEOUT, POLL_INTERVAL, goal, condition);
    }

    /** Waits until the nodes have received {@code copyCount} copy orders, and nothing is left to repair. */
    void waitForRepair(long copyCount) throws IOException {
        waitUntil(copyCount + " copy orders", () -> getOrders().copyCount() >= copyCount);
        waitForStatus(
                "the end of repair",
                status -> status.getUnderReplicatedBlocks() == 0
                        && status.getRepair().getActiveCopyCount() == 0);
    }

    /** Waits until the nodes have received no order for the observation time, and returns their counts. */
    OrderCounts waitForQuietPeriod() throws IOException {
        waitUntil("the orders to stop", () -> {
            OrderCounts before = getOrders();
            LoadOptions.sleep(OBSERVATION_TIME);
            OrderCounts after = getOrders();
            return after.copyCount() == before.copyCount() && after.deleteCount() == before.deleteCount();
        });
        return getOrders();
    }

    /** Counts a violation of {@code promise} unless {@code holds}. */
    void check(boolean holds, String promise) {
        results.addViolations(holds ? 0 : 1, "expected that " + promise);
    }
}
