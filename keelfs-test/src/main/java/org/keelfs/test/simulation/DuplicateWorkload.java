package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.ServerInstance;
import org.keelfs.sim.SimulatedNode;

/**
 * Calls whose identity occurs twice, on a directory that no other client changes: an attempt that a paused router delivers
 * after the client's last answer, the copy of a hedged call, and the calls of two clients with the same id.
 */
final class DuplicateWorkload {
    private static final String PATH = "/shared/duplicates";
    private static final Delete DELETE = new Delete(PATH, true);
    private static final Mkdirs MKDIRS = new Mkdirs(PATH, 0755, true);

    /** Above the hashes of {@link #reuseCallId}. */
    private static final int FIRST_HEDGED_REQUEST_HASH = 3;

    private static final int MAX_COPY_DISTANCE = 128;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    DuplicateWorkload(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        long position = client.getRetryCachePosition();
        return switch (random.nextInt(5)) {
            case 0 -> reuseCallId(client);
            case 1 -> delayHedgedCopy(client, position);
            default -> delayAttempt(client);
        };
    }

    /** The copy has a call id of its own. With the smallest retry cache, the original's outcome is often evicted before it. */
    private CompletableFuture<?> delayHedgedCopy(ClusterClient client, long position) {
        int callId = client.allocateCallId();
        int requestHash = FIRST_HEDGED_REQUEST_HASH + callId;
        int distance = random.nextInt(MAX_COPY_DISTANCE);
        return client.sendUntilAnswered(DELETE, callId, new CallOrigin(requestHash, 0, 0, 1, position), 0)
                .thenCompose(_ -> {
                    IntStream.range(0, distance).forEach(_ -> client.allocateCallId());
                    return sendDelayedDelete(
                            client, client::allocateCallId, new CallOrigin(requestHash, 0, 0, 2, position), 0);
                });
    }

    private CompletableFuture<?> reuseCallId(ClusterClient client) {
        int callId = client.allocateCallId();
        // The client checks that an acknowledged delete has a record.
        return client.call(MKDIRS, callId, 1).thenCompose(_ -> client.call(DELETE, callId, 2));
    }

    private CompletableFuture<?> delayAttempt(ClusterClient client) {
        int callId = client.allocateCallId();
        return sendDelete(client, callId, random.nextInt(2))
                .thenCompose(endedCount -> endedCount == 0
                        ? CompletableFuture.completedFuture(false)
                        : sendDelayedDelete(
                                client,
                                () -> callId,
                                CallOrigin.UNKNOWN,
                                AttemptNumbers.createRoutedNumber(random.nextInt(endedCount), random.nextInt(2))));
    }

    /** Retries until a server answers, even with a retryable error. Returns how many retry counts may no longer take effect. */
    private CompletableFuture<Integer> sendDelete(ClusterClient client, int callId, int retryCount) {
        SimulatedNode machine = client.getServerMachine();
        ServerInstance startedInstance = findStartedInstance(machine);
        return Futures.catchRefusal(
                client.sendAttempt(DELETE, callId, 0, retryCount).thenApply(_ -> retryCount + 1),
                refusal -> switch (isOutcomeUnknown(refusal, machine, startedInstance)
                        ? ErrorKind.STANDBY
                        : refusal.getKind()) {
                    case STANDBY ->
                        cluster.remoteCalls
                                .sleep(Duration.ofMillis(50))
                                .thenCompose(_ -> sendDelete(client, callId, retryCount + 1));
                    case RETRIABLE -> CompletableFuture.completedFuture(retryCount);
                    default -> CompletableFuture.completedFuture(retryCount + 1);
                });
    }

    /** Only a start-up safe mode, whose fences a failover loses, may leave the outcome unknown. */
    private boolean isOutcomeUnknown(Exception error, SimulatedNode machine, @Nullable ServerInstance startedInstance) {
        if (!String.valueOf(error.getMessage()).startsWith(AttemptNumbers.UNKNOWN_OUTCOME_PREFIX)) {
            return false;
        }
        check(
                startedInstance == null || !startedInstance.equals(findStartedInstance(machine)),
                "I4: a server left an outcome unknown after its start-up safe mode: %s",
                error);
        return true;
    }

    /** Returns the server on {@code machine} if its start-up safe mode has ended. */
    private @Nullable ServerInstance findStartedInstance(SimulatedNode machine) {
        MetadataServer server = cluster.findServer(machine);
        ServerInstance instance = server == null ? null : server.getInstance();
        return instance != null
                        && instance.getState().safeMode().getStartupCompletion().isDone()
                ? instance
                : null;
    }

    private static CompletableFuture<Boolean> sendDelayedDelete(
            ClusterClient client, IntSupplier callId, CallOrigin origin, int attemptNumber) {
        return client.call(MKDIRS)
                .thenCompose(
                        _ -> Futures.awaitSuccess(client.sendAttempt(DELETE, callId.getAsInt(), origin, attemptNumber)))
                .thenCompose(_ -> client.call(new GetFileInfo(PATH, false, false)))
                .thenCompose(status -> {
                    check(
                            status.isPresent(),
                            "I4: attempt %d from %s took effect after the last answer",
                            attemptNumber,
                            origin);
                    return client.call(DELETE);
                });
    }
}
