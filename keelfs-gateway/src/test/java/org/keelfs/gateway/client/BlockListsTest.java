package org.keelfs.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.io.retry.DefaultFailoverProxyProvider;
import org.apache.hadoop.io.retry.RetryPolicies;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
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

        LocatedBlocks blocks = createProxy(server).getBlockLocations("/file", 0, Long.MAX_VALUE);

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
                    executor.submit(() -> createProxy(server).getBlockLocations("/open", 0, Long.MAX_VALUE));
                }
                slowCalls.await();

                assertThat(executor.submit(() -> createProxy(server).getBlockLocations("/closed", 0, Long.MAX_VALUE)))
                        .succeedsWithin(Duration.ofSeconds(20));
            } finally {
                membersAnswered.complete(null);
            }
        }
    }

    @Test
    void retriesOnlyTheRequestThatIsInProgress() throws IOException {
        LocatedBlocks reply = new LocatedBlocks(0, true, List.of(createBlock("a")), null, false, null, null);
        List<Long> requestedLengths = new ArrayList<>();
        // Like a router with a slow server, it has the reply only when a request is repeated.
        ClientProtocol server = Reflection.newProxy(ClientProtocol.class, (_, _, arguments) -> {
            boolean repeated =
                    !requestedLengths.isEmpty() && requestedLengths.getLast().equals(arguments[2]);
            requestedLengths.add((Long) arguments[2]);
            if (!repeated) {
                throw new RemoteException(RetriableException.class.getName(), "It is in progress");
            }
            return reply;
        });

        assertThat(createProxy(server).getBlockLocations("/open", 0, 100)).isSameAs(reply);
        assertThat(requestedLengths).containsExactly(1L, 1L, 100L, 100L);
    }

    /** A router keeps a slow call's reply only briefly, so its retry must not queue behind the other downloads. */
    @Test
    void startsNoFurtherRequestForAnOpenFileWhileEightAreInProgress() throws Exception {
        int downloadCount = 20;
        CountDownLatch firstCalls = new CountDownLatch(downloadCount);
        CountDownLatch retries = new CountDownLatch(8);
        Set<Thread> startedCallers = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> membersAnswered = new CompletableFuture<>();
        ClientProtocol server = Reflection.newProxy(ClientProtocol.class, (_, _, arguments) -> {
            if ((long) arguments[2] == 1) {
                firstCalls.countDown();
            } else if (startedCallers.add(Thread.currentThread())) {
                throw new RemoteException(RetriableException.class.getName(), "It is in progress");
            } else {
                retries.countDown();
                membersAnswered.join();
            }
            return new LocatedBlocks(0, true, List.of(), null, false, null, null);
        });
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            try {
                for (int index = 0; index < downloadCount; index++) {
                    executor.submit(() -> createProxy(server, 200).getBlockLocations("/open", 0, Long.MAX_VALUE));
                }
                assertThat(firstCalls.await(60, TimeUnit.SECONDS)).isTrue();
                assertThat(retries.await(60, TimeUnit.SECONDS)).isTrue();

                assertThat(startedCallers).hasSize(8);
            } finally {
                membersAnswered.complete(null);
            }
        }
        assertThat(startedCallers).hasSize(downloadCount);
    }

    private static ClientProtocol createProxy(ClientProtocol server) {
        return createProxy(server, 0);
    }

    private static ClientProtocol createProxy(ClientProtocol server, int retryDelayMillis) {
        ClientProtocol transport = Reflection.newProxy(ClientProtocol.class, (_, _, arguments) -> {
            // Hadoop's transport consumes the call id that the retry handler has set for this thread.
            Client.setCallIdAndRetryCountUnprotected(null, 0, null);
            return server.getBlockLocations((String) arguments[0], (long) arguments[1], (long) arguments[2]);
        });
        return GatewayProxyProvider.createProxy(
                new DefaultFailoverProxyProvider<>(ClientProtocol.class, transport),
                RetryPolicies.retryUpToMaximumCountWithFixedSleep(20, retryDelayMillis, TimeUnit.MILLISECONDS));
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
