package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.feed.FeedSettings;
import org.keelfs.metadata.namespace.service.NamespaceService;
import org.keelfs.metadata.namespace.token.DelegationTokenSettings;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.s3.proto.Bucket;
import org.keelfs.metadata.s3.proto.S3RegistryEdit;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.metadata.table.UndoLog;
import org.keelfs.sim.Simulation;

/** A namespace service on a simulated apply thread, with an in-memory edit log and a {@link FakeStorageCluster}. */
abstract class NamespaceFixture {
    static final String SUPERUSER = "root";
    static final String WRITER = "writer";
    static final long BLOCK_SIZE = 1024;
    static final int PARTIAL_OPEN_CAPACITY = 16;
    static final int RETRY_CACHE_CAPACITY = 200;
    static final Duration TOKEN_RENEW_INTERVAL = Duration.ofMinutes(1);
    static final Duration TOKEN_MAX_LIFETIME = Duration.ofMinutes(5);
    static final int MAX_TOKENS_PER_USER = 5;
    static final Duration FEED_IDLE_TIMEOUT = Duration.ofMinutes(10);

    final Simulation simulation = new Simulation(1);
    final FakeStorageCluster cluster = new FakeStorageCluster();
    final List<EditRecord> records = new ArrayList<>();
    StateImage image = StateImage.replay(List.of());
    NamespaceService service;
    int maxBlockCount = 20;
    boolean recordsUndo;
    FeatureVersion featureVersion = FeatureVersion.createNewest();
    CompletableFuture<Boolean> startupCompletion = CompletableFuture.completedFuture(true);

    /** The user whom calls are sent as. */
    String user = SUPERUSER;

    private final NodeRuntime runtime = simulation.getNode("metadata-0").start();
    private int nextCallId;
    private long discardedRecordCount;

    @BeforeEach
    void startService() {
        Configuration configuration = Configuration.of(Map.of())
                .with(NamespaceSettings.SUPERUSER, SUPERUSER)
                .with(NamespaceSettings.GROUP_MEMBERSHIPS, "alice:lab, bob : lab, carol:supergroup")
                .with(NamespaceSettings.MAX_BLOCKS_PER_FILE, maxBlockCount)
                .with(NamespaceSettings.TRASH_RETENTION, "12m")
                .with(NamespaceSettings.LISTING_PAGE_SIZE, 3)
                .with(DelegationTokenSettings.RENEW_INTERVAL, TOKEN_RENEW_INTERVAL.toSeconds() + "s")
                .with(DelegationTokenSettings.MAX_LIFETIME, TOKEN_MAX_LIFETIME.toSeconds() + "s")
                .with(DelegationTokenSettings.MAX_PER_USER, MAX_TOKENS_PER_USER)
                .with(FeedSettings.IDLE_TIMEOUT, FEED_IDLE_TIMEOUT.toSeconds() + "s")
                .with(NamespaceSettings.PARTIAL_OPEN_CAPACITY, PARTIAL_OPEN_CAPACITY)
                .with(NamespaceSettings.RETRY_CACHE_CAPACITY, RETRY_CACHE_CAPACITY);
        BlockTokens tokens = new BlockTokens(new ClusterSecret("0123456789abcdef"), runtime.getClock(), configuration);
        service = new NamespaceService(
                configuration,
                image.namespace(),
                new StorageCluster(cluster, cluster, cluster, cluster),
                tokens,
                new MemoryLog(),
                getApplyLoop(),
                getServiceClock());
    }

    Clock getServiceClock() {
        return runtime.getClock();
    }

    EventLoop getApplyLoop() {
        return runtime.getEventLoop("apply");
    }

    /** Replaces the service by one on {@code newImage}, as a failover does. */
    void failOver(StateImage newImage) {
        service.close();
        cluster.recoveries.clear();
        image = newImage;
        startService();
    }

    void failOver() {
        failOver(StateImage.replay(records));
    }

    /** Frees the memory of {@link #records}. Transaction ids keep ascending. */
    void discardRecords() {
        discardedRecordCount += records.size();
        records.clear();
    }

    CallContext createContext() {
        return new CallContext(user, 1, 2, nextCallId++, 0, "host-1");
    }

    static CallContext createRetry(CallContext context) {
        return new CallContext(context.user(), 1, 2, context.callId(), context.retryCount() + 1, context.clientHost())
                .withCredential(context.credential());
    }

    /** Starts a call. The future holds its result or its {@link ClientException}. */
    CompletableFuture<Object> submit(CallContext context, ClientRequest<?> request) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        handle(context, request, answer);
        return answer;
    }

    CompletableFuture<Object> submit(ClientRequest<?> request) {
        return submit(createContext(), request);
    }

    @SuppressWarnings("unchecked")
    <R> R call(CallContext context, ClientRequest<R> request) {
        Object answer = simulation.awaitResult(submit(context, request));
        if (answer instanceof ClientException error) {
            throw new AssertionError(request + " failed with " + error.getKind(), error);
        }
        return (R) answer;
    }

    <R> R call(ClientRequest<R> request) {
        return call(createContext(), request);
    }

    /** Asserts that the call fails with {@code expectedKind}, and writes no record but its fence. */
    void assertRefused(ErrorKind expectedKind, ClientRequest<?> request) {
        int recordCount = records.size();
        assertFails(expectedKind, submit(request));
        assertThat(records.subList(recordCount, records.size()))
                .hasSizeLessThanOrEqualTo(1)
                .allMatch(record -> record.getNamespace().hasFenceCall());
    }

    void assertFails(ErrorKind expectedKind, CompletableFuture<Object> answer) {
        assertThat(simulation.awaitResult(answer))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getKind())
                                .as(error.getMessage())
                                .isEqualTo(expectedKind));
    }

    static Create createRequest(String path, boolean overwrite) {
        return new Create(path, 0644, WRITER, true, overwrite, true, 3, BLOCK_SIZE);
    }

    static BlockVersion withLength(BlockVersion block, long length) {
        return new BlockVersion(block.blockId(), block.generation(), length);
    }

    void makeDirectory(String path, int permission) {
        call(new Mkdirs(path, permission, true));
    }

    void addBucket(String directory) {
        addBucket("data", directory);
    }

    void addBucket(String name, String directory) {
        new MemoryLog()
                .append(EditRecord.newBuilder()
                        .setS3Registry(S3RegistryEdit.newBuilder()
                                .setBucket(Bucket.newBuilder().setName(name).setDirectory(directory))));
    }

    BlockVersion addBlock(String path, BlockVersion previous) {
        return call(new AddBlock(path, 0, WRITER, previous, List.of())).block();
    }

    /** Creates a file, and returns its first, open block. */
    BlockVersion startFile(String path) {
        call(createRequest(path, true));
        return addBlock(path, null);
    }

    /** Writes a closed file, and returns its last block. */
    BlockVersion writeFile(String path, long length) {
        call(createRequest(path, true));
        BlockVersion last = null;
        for (long offset = 0; offset < length; offset += BLOCK_SIZE) {
            last = withLength(addBlock(path, last), Math.min(BLOCK_SIZE, length - offset));
        }
        call(new Complete(path, 0, WRITER, last));
        return last;
    }

    boolean exists(String path) {
        return call(new GetFileInfo(path, false, false)).isPresent();
    }

    FileStatus getStatus(String path) {
        return call(new GetFileInfo(path, false, false)).orElseThrow();
    }

    List<BlockVersion> getBlocks(String path) {
        return call(new GetBlockLocations(path, 0, Long.MAX_VALUE)).blocks().stream()
                .map(LocatedBlock::block)
                .toList();
    }

    List<FileStatus> listDirectory(String path) {
        List<FileStatus> entries = new ArrayList<>();
        DirectoryListing page;
        do {
            ByteString startAfter =
                    entries.isEmpty() ? ByteString.EMPTY : entries.getLast().name();
            page = call(new GetListing(path, startAfter, false)).orElseThrow();
            entries.addAll(page.entries());
        } while (page.remainingCount() > 0);
        return entries;
    }

    private <R> void handle(CallContext context, ClientRequest<R> request, CompletableFuture<Object> answer) {
        service.handle(context, request, new Reply<R>() {
            @Override
            public void succeed(R result) {
                assertThat(answer.complete(result)).as("first answer").isTrue();
            }

            @Override
            public void fail(ClientException error) {
                assertThat(answer.complete(error)).as("first answer").isTrue();
            }
        });
    }

    private final class MemoryLog implements EditLog {
        @Override
        public CompletableFuture<?> getStartupCompletion() {
            return startupCompletion;
        }

        @Override
        public long append(EditRecord.Builder record) {
            records.add(
                    record.setTimeMillis(runtime.getClock().wallTimeMillis()).build());
            UndoLog undoLog = image.blocks().getUndoLog();
            if (recordsUndo) {
                undoLog.beginRecord(records.size());
                image.blocks().saveCountersForUndo();
            }
            image.namespace().apply(records.getLast());
            if (recordsUndo) {
                undoLog.endRecord();
            }
            return discardedRecordCount + records.size();
        }

        @Override
        public void runWhenCommitted(Runnable action) {
            action.run();
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public FeatureVersion getFeatureVersion() {
            return featureVersion;
        }

        @Override
        public long getEpoch() {
            return 1;
        }

        @Override
        public long getLastAppliedTransactionId() {
            return discardedRecordCount + records.size();
        }

        @Override
        public long getCommittedTransactionId() {
            return discardedRecordCount + records.size();
        }
    }

    void startAtVersion4() {
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(FeatureVersion.V4);
        HeapTableMemory memory = new HeapTableMemory(256 << 10);
        BlockTable blocks = new BlockTable(memory, featureVersion);
        StateImage oldImage = new StateImage(blocks, new NamespaceState(memory, blocks));
        records.forEach(oldImage.namespace()::apply);
        failOver(oldImage);
    }
}
