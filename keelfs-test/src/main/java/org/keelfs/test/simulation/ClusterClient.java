package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Violations.check;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.hdfs.transfer.TransferSettings;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's access to the cluster. Like Hadoop's HA client, it retries a metadata call until it has an answer. */
final class ClusterClient {
    private static final Clock STOPPED_CLOCK = new Clock() {
        @Override
        public long nowNanos() {
            return 0;
        }

        @Override
        public long wallTimeMillis() {
            return 0;
        }
    };

    private static final Logger LOG = LoggerFactory.getLogger(ClusterClient.class);

    /** Outlasts the time for which a server holds an open while it asks an open block's members. */
    private static final Duration HELD_QUERY_TIMEOUT = Duration.ofSeconds(25);

    /** A blocking operation on a storage node's disk. */
    interface StorageOperation<T> {
        T run(SimulatedCluster.StorageProcess process) throws IOException;
    }

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final RandomGenerator random;
    private final long clientId;
    private final ClientProfile profile;
    private final Function<MetadataServer, ClientService> frontEnd;
    private final Duration timeout;
    private int serverIndex;
    private int nextCallId;
    private Credential credential = Credential.getDefaultInstance();

    ClusterClient(SimulatedCluster cluster, ReferenceState reference, long clientId) {
        this(cluster, reference, clientId, ClientProfile.JAVA, MetadataServer::getClientService);
    }

    /** {@code frontEnd} returns the service through which calls reach a server. */
    ClusterClient(
            SimulatedCluster cluster,
            ReferenceState reference,
            long clientId,
            ClientProfile profile,
            Function<MetadataServer, ClientService> frontEnd) {
        this.profile = profile;
        this.frontEnd = frontEnd;
        this.cluster = cluster;
        this.reference = reference;
        this.random = cluster.simulation.createRandom();
        this.clientId = clientId;
        this.timeout = Duration.ofMillis(250L << random.nextInt(4));
    }

    <R> CompletableFuture<R> call(ClientRequest<R> request) {
        return call(request, allocateCallId(), 0);
    }

    boolean isSyncOnFlushEnabled() {
        return cluster.configuration.get(TransferSettings.SYNC_ON_FLUSH);
    }

    /** Reads the token of {@code block}, whatever its expiry. A writer that has lost its lease gets no token. */
    boolean permitsEarlyAcks(LocatedBlock block) {
        try {
            return new BlockTokens(SimulatedCluster.SECRET, STOPPED_CLOCK, cluster.configuration)
                    .verifyToken(block.issueToken().toByteArray(), block.block().blockId())
                    .permitsEarlyAcks();
        } catch (InvalidTokenException e) {
            return false;
        }
    }

    /** Applies to the attempts that are sent from now on. */
    void setCredential(Credential newCredential) {
        credential = newCredential;
    }

    int allocateCallId() {
        return nextCallId++;
    }

    <R> CompletableFuture<R> call(ClientRequest<R> request, int callId, int requestHash) {
        if (random.nextInt(8) == 0) {
            // Like a new client, which may reach a deposed server first.
            serverIndex = random.nextInt(cluster.serverMachines.size());
        }
        CallIdentity identity = CallIdentity.newBuilder()
                .setClientIdLow(clientId)
                .setCallId(callId)
                .setRequestHash(requestHash)
                .build();
        return sendUntilAnswered(request, callId, new CallOrigin(requestHash, 0, 0), 0)
                .whenComplete((result, failure) -> {
                    LOG.debug(
                            "Client {}: {} -> {}",
                            clientId,
                            request,
                            failure == null
                                    ? result
                                    : Futures.unwrapFailure(failure).toString());
                    if (failure == null && alwaysWritesRecord(request, result)) {
                        check(
                                reference.hasTakenEffect(identity),
                                "I1: %s was acknowledged before its record committed",
                                request);
                    }
                });
    }

    /** Runs {@code operation} on a worker of the node. An absent replica fails with FILE_NOT_FOUND. */
    <T> CompletableFuture<T> callStorageNode(SimulatedNode node, StorageOperation<T> operation) {
        return cluster.remoteCalls.call(node, timeout, reply -> {
            SimulatedCluster.StorageProcess process = requireNonNull(cluster.findStorageProcess(node));
            process.runtime().getWorkerPool("transfer", 4).execute(() -> {
                try {
                    reply.succeed(operation.run(process));
                } catch (IOException e) {
                    LOG.debug("Client {}: {}", clientId, e.toString());
                    boolean absent = e instanceof ReplicaException refusal
                            && refusal.getReason() == ReplicaException.Reason.NOT_FOUND;
                    reply.fail(new ClientException(absent ? ErrorKind.FILE_NOT_FOUND : ErrorKind.IO, e.toString()));
                }
            });
        });
    }

    ClientProfile getProfile() {
        return profile;
    }

    long getClientId() {
        return clientId;
    }

    SimulatedNode getMachine(NodeLocation location) {
        return cluster.simulation.getNode(location.name());
    }

    /** Sends one attempt, and moves to the next server if it fails with STANDBY. */
    <R> CompletableFuture<R> sendAttempt(ClientRequest<R> request, int callId, int requestHash, int retryCount) {
        return sendAttempt(request, callId, new CallOrigin(requestHash, 0, 0), retryCount);
    }

    <R> CompletableFuture<R> sendAttempt(ClientRequest<R> request, int callId, CallOrigin origin, int retryCount) {
        SimulatedNode machine = getServerMachine();
        CallContext context = new CallContext(SimulatedCluster.SUPERUSER, 0, clientId, callId, retryCount, "clients")
                .withOrigin(origin)
                .withProfile(profile)
                .withCredential(credential);
        CompletableFuture<R> attempt = cluster.remoteCalls.call(
                machine,
                retryCount >= 3 && awaitsMembers(request) ? HELD_QUERY_TIMEOUT : timeout,
                reply -> frontEnd.apply(requireNonNull(cluster.findServer(machine)))
                        .submit(context, request, reply));
        return Futures.catchRefusal(attempt, refusal -> {
            if (refusal.getKind() == ErrorKind.STANDBY) {
                serverIndex = (serverIndex + 1) % cluster.serverMachines.size();
            }
            return CompletableFuture.failedFuture(refusal);
        });
    }

    /** Returns the machine that gets the next attempt. */
    SimulatedNode getServerMachine() {
        return cluster.serverMachines.get(serverIndex);
    }

    /** Returns the retry cache's committed position. */
    long getRetryCachePosition() {
        return reference.state.namespace().getRetryCache().getPosition();
    }

    <R> CompletableFuture<R> sendUntilAnswered(
            ClientRequest<R> request, int callId, CallOrigin origin, int retryCount) {
        return Futures.catchRefusal(sendAttempt(request, callId, origin, retryCount), refusal -> {
            if (refusal.getKind() != ErrorKind.STANDBY && refusal.getKind() != ErrorKind.RETRIABLE) {
                return CompletableFuture.failedFuture(refusal);
            }
            return cluster.remoteCalls
                    .sleep(Duration.ofMillis(random.nextInt(1 + 50 * Math.min(retryCount, 10))))
                    .thenCompose(_ -> sendUntilAnswered(request, callId, origin, retryCount + 1));
        });
    }

    private boolean awaitsMembers(ClientRequest<?> request) {
        return request instanceof ClientRequest.GetFileInfo open
                && open.needTokens()
                && Workload.PATHS.contains(open.path())
                && reference.getView(open.path()).open();
    }

    private static boolean alwaysWritesRecord(ClientRequest<?> request, Object result) {
        return switch (request) {
            case ClientRequest.Delete _, ClientRequest.SetReplication _ -> result.equals(true);
            // A stream without its lease can get its own block back without nodes, which issues no stamp.
            case ClientRequest.UpdateBlockForPipeline update ->
                !(result instanceof LocatedBlock located
                        && located.block().equals(update.block())
                        && located.nodes().isEmpty());
            case ClientRequest.Create _,
                    ClientRequest.Append _,
                    ClientRequest.AddBlock _,
                    ClientRequest.Rename2 _,
                    ClientRequest.ChangeAcl _,
                    ClientRequest.SetQuota _,
                    ClientRequest.UpdatePipeline _ -> true;
            default -> false;
        };
    }
}
