package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.Reply;

class CallDispatcherTest {
    private static final int CALL_COUNT = 1000;

    /** A client whose memory holds {@link #MAX_PREPARED_COUNT} replies, and whose network thread runs on demand. */
    private static final class LimitedClient<R> implements Reply<R> {
        static final int MAX_PREPARED_COUNT = 10;

        final Queue<Runnable> networkTasks = new ArrayDeque<>();
        final Queue<Runnable> deferredCalls = new ArrayDeque<>();
        int preparedCount;
        int answeredCount;

        @Override
        public void succeed(R result) {
            answeredCount++;
        }

        @Override
        public void fail(ClientException error) {
            throw new AssertionError(error);
        }

        @Override
        public Runnable prepare(R result) {
            preparedCount++;
            return () -> {
                preparedCount--;
                succeed(result);
            };
        }

        @Override
        public Executor findCallerThread() {
            return networkTasks::add;
        }

        @Override
        public boolean isBackpressured() {
            return preparedCount >= MAX_PREPARED_COUNT;
        }

        @Override
        public void runWhenWritable(Runnable task) {
            deferredCalls.add(task);
        }

        void runTasks() {
            while (!networkTasks.isEmpty()) {
                networkTasks.remove().run();
            }
            while (!deferredCalls.isEmpty() && !isBackpressured()) {
                deferredCalls.remove().run();
            }
        }
    }

    static List<ClientRequest<?>> listLargeQueries() {
        return List.of(new GetXAttrs("/", List.of()), new ClientRequest.ListSnapshotRoots());
    }

    @ParameterizedTest
    @MethodSource("listLargeQueries")
    <R> void boundsTheResultsThatAwaitACommit(ClientRequest<R> request) throws IOException {
        SimulatedServers cluster = new SimulatedServers();
        LimitedClient<R> client = new LimitedClient<>();
        for (int callId = 0; callId < CALL_COUNT; callId++) {
            cluster.servers[0]
                    .getClientService()
                    .submit(new CallContext("root", 1, 1, callId, 0, "client"), request, client);
        }
        cluster.simulation.runFor(Duration.ofMillis(100));
        assertThat(CALL_COUNT - client.deferredCalls.size())
                .as("computed results")
                .isLessThanOrEqualTo(64);

        client.networkTasks.remove().run();
        assertThat(client.preparedCount).isOne();
        cluster.simulation.runUntil(() -> {
            client.runTasks();
            return client.answeredCount == CALL_COUNT;
        });
        assertThat(client.preparedCount).isZero();
    }
}
