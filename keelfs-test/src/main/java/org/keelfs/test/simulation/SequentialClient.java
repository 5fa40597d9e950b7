package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedNode;

/** Makes one call at a time to the active server, and runs the simulation until it has an answer. It retries what a client would. */
final class SequentialClient {
    private static final Operator OPERATOR = new Operator(SimulatedCluster.SUPERUSER, "simulation");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int MAX_RETRY_COUNT = 50;

    private final SimulatedCluster cluster;
    private final long clientId;
    private int callCount;

    SequentialClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        clientId = cluster.simulation.createRandom().nextLong();
    }

    <R> R call(ClientRequest<R> request) throws ClientException {
        return send((server, reply) -> server.getClientService()
                .submit(
                        new CallContext(SimulatedCluster.SUPERUSER, 1, clientId, ++callCount, 0, "client"),
                        request,
                        reply));
    }

    <Q extends Message, R extends Message> R callAdmin(AdminOperation<Q, R> operation, Q request)
            throws ClientException {
        return send((server, reply) -> server.getAdminService().submit(OPERATOR, operation, request, reply));
    }

    /** Returns the machine of the active server, once there is one. */
    SimulatedNode awaitActiveServer() {
        cluster.simulation.runUntil(
                () -> {
                    MetadataServer server = cluster.findServer(cluster.guessActiveServer());
                    return server != null && server.getInstance().isActive();
                },
                TIMEOUT);
        return cluster.guessActiveServer();
    }

    private <R> R send(BiConsumer<MetadataServer, Reply<R>> sender) throws ClientException {
        for (int retryCount = 0; ; retryCount++) {
            CompletableFuture<R> result = new CompletableFuture<>();
            sender.accept(
                    requireNonNull(cluster.findServer(awaitActiveServer())),
                    new CallbackReply<>(result::complete, result::completeExceptionally));
            cluster.simulation.runUntil(result::isDone, TIMEOUT);
            if (!result.isCompletedExceptionally()) {
                return result.resultNow();
            }
            ClientException refusal = (ClientException) result.exceptionNow();
            if (retryCount == MAX_RETRY_COUNT
                    || (refusal.getKind() != ErrorKind.STANDBY && refusal.getKind() != ErrorKind.RETRIABLE)) {
                throw refusal;
            }
            cluster.simulation.runFor(RETRY_DELAY);
        }
    }
}
