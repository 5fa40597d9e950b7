package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.sim.SimulatedNode;

/**
 * Stands in for the HDFS wire protocols. A client has an operation run in a node's process, and the request and the reply
 * each cross the simulated network, on a connection of their own. Only an id travels; the objects stay here.
 */
final class RemoteCalls {
    private static final Protocol<Int64Value, Int64Value> PROTOCOL =
            new Protocol<>("client", 1, Port.MAIN, Int64Value.parser(), Int64Value.parser(), 16);

    private final NodeRuntime clientRuntime;
    private final EventLoop clientLoop;
    private final Map<Long, Exchange<?>> undeliveredExchanges = new HashMap<>();
    private long exchangeCount;

    RemoteCalls(NodeRuntime clientRuntime) {
        this.clientRuntime = clientRuntime;
        this.clientLoop = clientRuntime.getEventLoop("client");
    }

    /** Accepts calls in {@code node}'s running process, and returns an action that closes their connections. */
    Runnable listen(SimulatedNode node) throws IOException {
        Set<ServerEnd> serverEnds = new LinkedHashSet<>();
        EventLoop loop = node.getRuntime().getEventLoop("front-end");
        node.getRuntime()
                .getNetwork()
                .listen(
                        node.getAddress(),
                        PROTOCOL,
                        List.of(loop),
                        connection -> new ServerEnd(connection, serverEnds));
        return () -> List.copyOf(serverEnds).forEach(ServerEnd::close);
    }

    /** Runs {@code operation} on {@code node}. A timeout or a broken connection fails like a standby's refusal. */
    <T> CompletableFuture<T> call(SimulatedNode node, Duration timeout, Consumer<Reply<T>> operation) {
        Exchange<T> exchange = new Exchange<>(operation);
        undeliveredExchanges.put(++exchangeCount, exchange);
        Connection<Int64Value> connection =
                clientRuntime.getNetwork().connect(node.getAddress(), PROTOCOL, clientLoop, exchange);
        connection.send(Int64Value.of(exchangeCount));
        Cancellable timer = clientLoop.schedule(timeout, () -> exchange.onClosed("timed out"));
        return exchange.result.whenComplete((_, _) -> {
            timer.cancel();
            connection.close();
        });
    }

    CompletableFuture<Done> sleep(Duration duration) {
        CompletableFuture<Done> elapsed = new CompletableFuture<>();
        clientLoop.schedule(duration, () -> elapsed.complete(Done.INSTANCE));
        return elapsed;
    }

    private static final class Exchange<T> implements ConnectionHandler<Int64Value> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        final Consumer<Reply<T>> operation;
        Runnable replyDelivery = () -> {};

        Exchange(Consumer<Reply<T>> operation) {
            this.operation = operation;
        }

        @Override
        public void onMessage(Int64Value message) {
            replyDelivery.run();
        }

        @Override
        public void onClosed(String reason) {
            result.completeExceptionally(new ClientException(ErrorKind.STANDBY, reason));
        }

        void runOperation(ServerEnd serverEnd) {
            operation.accept(new Reply<>() {
                @Override
                public void succeed(T value) {
                    replyDelivery = () -> result.complete(value);
                    serverEnd.connection.send(Int64Value.getDefaultInstance());
                }

                @Override
                public void fail(ClientException error) {
                    replyDelivery = () -> result.completeExceptionally(error);
                    serverEnd.connection.send(Int64Value.getDefaultInstance());
                }

                @Override
                public boolean isAbandoned() {
                    return !serverEnd.openEnds.contains(serverEnd);
                }
            });
        }
    }

    private final class ServerEnd implements ConnectionHandler<Int64Value> {
        final Connection<Int64Value> connection;
        final Set<ServerEnd> openEnds;

        ServerEnd(Connection<Int64Value> connection, Set<ServerEnd> openEnds) {
            this.connection = connection;
            this.openEnds = openEnds;
            openEnds.add(this);
        }

        @Override
        public void onMessage(Int64Value message) {
            requireNonNull(undeliveredExchanges.remove(message.getValue())).runOperation(this);
        }

        @Override
        public void onClosed(String reason) {
            openEnds.remove(this);
        }

        void close() {
            openEnds.remove(this);
            connection.close();
        }
    }
}
