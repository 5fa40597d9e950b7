package org.keelfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.junit.jupiter.api.Test;

class BlockListsTest {
    @Test
    void keepsOneInstanceOfEachNodeInTheServersOrder() throws IOException {
        LocatedBlocks reply = new LocatedBlocks(
                0,
                false,
                List.of(createBlock("a", "b"), createBlock("b", "placeholder:a", "a")),
                null,
                true,
                null,
                null);
        ClientProtocol server = Reflection.newProxy(ClientProtocol.class, (_, _, _) -> reply);

        LocatedBlocks blocks = BlockLists.fetchBlocks(server, "/file", 0, Long.MAX_VALUE);

        DatanodeInfo[] first = blocks.get(0).getLocations();
        DatanodeInfo[] second = blocks.get(1).getLocations();
        assertThat(second).extracting(DatanodeInfo::getDatanodeUuid).containsExactly("b", "placeholder:a", "a");
        assertThat(second[0]).isSameAs(first[1]);
        assertThat(second[2]).isSameAs(first[0]);
    }

    @Test
    void slowOpenFileDelaysNoOtherFile() throws Exception {
        CountDownLatch slowCalls = new CountDownLatch(8);
        CompletableFuture<Void> membersAnswered = new CompletableFuture<>();
        ClientProtocol server = Reflection.newProxy(ClientProtocol.class, (_, _, arguments) -> {
            boolean open = arguments[0].equals("/open");
            if (open && (long) arguments[2] > 1) {
                slowCalls.countDown();
                membersAnswered.join();
            }
            return new LocatedBlocks(0, open, List.of(), null, !open, null, null);
        });
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            try {
                for (int index = 0; index < 20; index++) {
                    executor.submit(() -> BlockLists.fetchBlocks(server, "/open", 0, Long.MAX_VALUE));
                }
                slowCalls.await();

                assertThat(executor.submit(() -> BlockLists.fetchBlocks(server, "/closed", 0, Long.MAX_VALUE)))
                        .succeedsWithin(Duration.ofSeconds(20));
            } finally {
                membersAnswered.complete(null);
            }
        }
    }

    private static LocatedBlock createBlock(String... nodeNames) {
        return new LocatedBlock(
                new ExtendedBlock("pool", 1),
                Arrays.stream(nodeNames)
                        .map(name -> new DatanodeInfo.DatanodeInfoBuilder()
                                .setIpAddr("127.0.0.1")
                                .setDatanodeUuid(name)
                                .build())
                        .toArray(DatanodeInfo[]::new));
    }
}
