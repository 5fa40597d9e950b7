package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** A block is repaired although a client that adds no pipeline member reopens it more often than a copy takes (P5). */
class AppendDuringRepairTest {
    private static final String GO_CLIENT = "go-hdfs-1";
    private static final int LENGTH = 900_000;

    @Test
    void repairsABlockThatIsReopenedTwiceASecond() throws IOException {
        ScriptedCluster cluster = startRepair(0);

        List<Integer> memberCounts = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            memberCounts.add(appendAndClose(cluster));
        }

        assertThat(memberCounts).containsExactly(2, 3, 3, 3, 3, 3);
    }

    @Test
    void keepsARunningCopyThroughATruncate() throws IOException {
        ScriptedCluster cluster = startRepair(0);
        cluster.simulation.runUntil(
                () -> !cluster.getOrders(Order.KindCase.COPY).isEmpty());

        cluster.call(new ClientRequest.Truncate("/file", LENGTH - 1, "client"));
        cluster.runSeconds(30);

        cluster.assertOrderCounts(1, 0);
        assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                        .blocks()
                        .getFirst()
                        .nodes())
                .hasSize(3);
    }

    @Test
    void startsANewBlockAfterWaitingForACopyThatIsTooSlow() throws IOException {
        ScriptedCluster cluster = startRepair(3);
        appendAndClose(cluster);
        long startNanos = cluster.simulation.nowNanos();

        AppendResult append = cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));

        assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
                .isBetween(Duration.ofSeconds(20), Duration.ofSeconds(21));
        assertThat(append.lastBlock()).isNull();
        cluster.runSeconds(30);
        assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                        .blocks()
                        .getFirst()
                        .nodes())
                .hasSize(3);
    }

    @Test
    void refusesAWaitingAppendInSafeMode() throws IOException {
        ScriptedCluster cluster = startRepair(3);
        appendAndClose(cluster);
        CompletableFuture<AppendResult> append =
                cluster.submitCall(new ClientRequest.Append("/file", GO_CLIENT, false));
        cluster.runSeconds(1);
        assertThat(append).isNotDone();

        cluster.changeSafeMode(SafeModeRequest.Action.ENTER);
        cluster.runSeconds(1);

        assertThat(append).isCompletedExceptionally();
    }

    /** One copy takes 9 s, unless it shares the bandwidth with those of {@code otherFileCount} files. */
    private static ScriptedCluster startRepair(int otherFileCount) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "100000"));
        for (int index = 0; index <= otherFileCount; index++) {
            OpenFile file = cluster.createFile(index == 0 ? "/file" : "/other-" + index, 3, 0, 1, 2);
            cluster.finishFile(file, file.members(), LENGTH);
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(1);
        return cluster;
    }

    /** Keeps the block open for 100 ms and then closed for 400 ms. Returns the size of the append's pipeline. */
    private static int appendAndClose(ScriptedCluster cluster) {
        AppendResult result = cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        cluster.simulation.runFor(Duration.ofMillis(100));
        assertThat(cluster.call(new ClientRequest.Complete(
                        "/file",
                        result.status().fileId(),
                        GO_CLIENT,
                        result.lastBlock().block())))
                .isTrue();
        cluster.simulation.runFor(Duration.ofMillis(400));
        return result.lastBlock().nodes().size();
    }
}
