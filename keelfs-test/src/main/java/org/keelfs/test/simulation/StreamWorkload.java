package org.keelfs.test.simulation;

import static org.keelfs.metadata.namespace.PartialOpenTable.SEVERAL_VERSIONS;
import static org.keelfs.test.simulation.Futures.DONE;
import static org.keelfs.test.simulation.Violations.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.reader.ReaderTracker;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.PartialOpenTable;
import org.keelfs.metadata.namespace.location.ReaderKey;
import org.keelfs.metadata.server.MetadataServer;

/**
 * Readers of each {@link ClientProfile} that stay open while other clients replace and truncate their files. Their calls pass a {@link
 * ReaderTracker}, as in production.
 */
final class StreamWorkload {
    private static final int MAX_STREAM_COUNT = 24;
    private static final List<ClientProfile> PROFILES = List.of(
            ClientProfile.JAVA,
            ClientProfile.JAVA,
            ClientProfile.CONFIGURED_JAVA,
            ClientProfile.OTHER,
            ClientProfile.GO,
            ClientProfile.RUST);

    /** Above the ids of the other workloads' clients. */
    private static final long FIRST_CLIENT_ID = 1000;

    /** The front end that a call of Rust has reached, and how many requests for the locations of its path had arrived before. */
    private record Arrival(ReaderTracker frontEnd, int earlierReadCount) {}

    /** A Go or Rust reader that has a file's status, and no locations yet. {@code arrival} is null for Go. */
    private record StatusRead(
            ClusterClient client,
            String path,
            FileStatus status,
            @Nullable Arrival arrival) {}

    private final ReferenceState reference;
    private final RandomGenerator random;
    private final List<String> paths;
    private final Map<MetadataServer, ClientService> frontEndsByServer = new HashMap<>();
    private final List<ClusterClient> clients = new ArrayList<>();
    private final List<StreamModel> streams = new ArrayList<>();
    private final Map<Long, StatusRead> statusReadsByClientId = new HashMap<>();

    private final IdentityHashMap<ClientRequest<?>, Arrival> arrivalsByRequest = new IdentityHashMap<>();

    StreamWorkload(SimulatedCluster cluster, ReferenceState reference, List<String> paths) {
        this.reference = reference;
        this.random = cluster.simulation.createRandom();
        this.paths = paths;
        for (ClientProfile profile : PROFILES) {
            clients.add(new ClusterClient(
                    cluster, reference, FIRST_CLIENT_ID + clients.size(), profile, this::getFrontEnd));
        }
    }

    CompletableFuture<?> runOperation() {
        if (!streams.isEmpty() && random.nextBoolean()) {
            return advanceStream(streams.get(random.nextInt(streams.size())));
        }
        ClusterClient client = clients.get(random.nextInt(clients.size()));
        String path = paths.get(random.nextInt(paths.size()));
        if (!client.getProfile().readsWithStatusLength()) {
            return openStream(client, path);
        }
        StatusRead read = statusReadsByClientId.remove(client.getClientId());
        return read == null ? fetchStatus(client, path) : locateWithStatus(read);
    }

    private ClientService getFrontEnd(MetadataServer server) {
        return frontEndsByServer.computeIfAbsent(
                server, _ -> new ObservedFrontEnd(new ReaderTracker(server.getClientService())));
    }

    private CompletableFuture<?> advanceStream(StreamModel stream) {
        // A request of libhdfs3 from offset 0 equals an open, which no server can refuse.
        long position = random.nextLong(1, stream.getChecker().getLength());
        return Futures.catchRefusal(stream.readBlock(position, random.nextInt(8) == 0), _ -> {
            streams.remove(stream);
            return DONE;
        });
    }

    private CompletableFuture<?> openStream(ClusterClient client, String path) {
        long startSequence = reference.getRecordCount();
        boolean whole = client.getProfile().usesHadoopLibrary() && random.nextInt(5) == 0;
        long wholeLength =
                client.getProfile().needsExactRanges() ? GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH : 640L << 20;
        GetBlockLocations open = new GetBlockLocations(
                path, 0, whole ? wholeLength : 1 + random.nextLong(4) / 3 * BlockFacts.BLOCK_SIZE);
        ReaderKey key = ReaderKey.of(new CallContext("", 0, client.getClientId(), 0, 0, ""), path);
        return client.call(open).thenAccept(located -> {
            if (located.fileLength() <= 1) {
                return;
            }
            if (streams.size() == MAX_STREAM_COUNT) {
                streams.remove(random.nextInt(MAX_STREAM_COUNT));
            }
            StreamChecker checker =
                    new StreamChecker(reference, path, startSequence, located, () -> !whole && mayFail(client, key));
            streams.add(new StreamModel(client, open, located, checker));
        });
    }

    /** A stream can fail after an eviction, and if it cannot get every block of a second version. */
    private boolean mayFail(ClusterClient client, ReaderKey key) {
        return getOpens().mayHaveEvicted(key.client())
                || (client.getProfile() != ClientProfile.JAVA && findRow(key) == SEVERAL_VERSIONS);
    }

    private long findRow(ReaderKey key) {
        return getOpens().findVersion(key.client(), key.path());
    }

    private PartialOpenTable getOpens() {
        return reference.state.namespace().getPartialOpens();
    }

    private CompletableFuture<?> fetchStatus(ClusterClient client, String path) {
        GetFileInfo request = new GetFileInfo(path, false, false);
        return client.sendAttempt(request, client.allocateCallId(), 0, 0)
                .thenAccept(result -> result.ifPresent(status -> statusReadsByClientId.put(
                        client.getClientId(),
                        new StatusRead(client, path, status, arrivalsByRequest.remove(request)))));
    }

    /** Go and Rust read the status's length, so the file must have it, or have only grown since. */
    private CompletableFuture<?> locateWithStatus(StatusRead read) {
        ClusterClient client = read.client();
        long length = read.status().length();
        boolean go = client.getProfile() == ClientProfile.GO;
        GetBlockLocations request = new GetBlockLocations(read.path(), 0, go ? length : Long.MAX_VALUE);
        return client.sendAttempt(request, client.allocateCallId(), 0, 0)
                .thenAccept(located -> check(
                        located.fileLength() <= length
                                || length == 0
                                || (located.fileId() == read.status().fileId()
                                        && located.truncateMarker()
                                                == read.status().truncateMarker())
                                // Only the server that sent Rust its status knows that length, and a
                                // request of another thread that arrives in between passes for this one.
                                || (!go && !Objects.equals(read.arrival(), arrivalsByRequest.remove(request))),
                        "mixed read: %s reads %d bytes of %s, whose status was %s",
                        client.getProfile(),
                        length,
                        located,
                        read.status()));
    }

    /** Records the arrivals of Rust's calls. */
    private final class ObservedFrontEnd implements ClientService {
        private final ReaderTracker tracker;
        private final Multiset<String> readPaths = HashMultiset.create();

        ObservedFrontEnd(ReaderTracker tracker) {
            this.tracker = tracker;
        }

        @Override
        public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
            if (context.profile() == ClientProfile.RUST && request instanceof GetFileInfo status) {
                arrivalsByRequest.put(request, new Arrival(tracker, readPaths.count(status.path())));
            } else if (context.profile() == ClientProfile.RUST && request instanceof GetBlockLocations read) {
                arrivalsByRequest.put(request, new Arrival(tracker, readPaths.add(read.path(), 1)));
            }
            tracker.submit(context, request, reply);
        }
    }
}
