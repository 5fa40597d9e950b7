package org.keelfs.hdfs.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.Reply;
import org.keelfs.sim.junit.ExpectedToFail;

/** The calls of each client library, for one path whose file is replaced. */
final class ReaderTrackerTest {
    private static final String PATH = "/file";
    private static final String HINT_PATH = "/table/_delta_log/_last_checkpoint";
    private static final long DEFAULT_PREFETCH_LENGTH = 10 * (64L << 20);
    private static final ByteString TOKEN = ByteString.copyFromUtf8("token");
    private static final CallContext GO = new CallContext("ana", 0x6162636465666748L, 0x3031323334353637L, 1, -1, "");
    private static final CallContext RUST = new CallContext("ana", 0x0040, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext JAVA = new CallContext("ana", 0x4000, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext AMBIGUOUS = new CallContext("ana", 0x4040, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext AMBIGUOUS_ON_JAVA_PORT = declareProfile(ClientProfile.CONFIGURED_JAVA);
    private static final CallContext AMBIGUOUS_ON_NATIVE_PORT = declareProfile(ClientProfile.RUST);

    private final List<ClientRequest<?>> submittedRequests = new ArrayList<>();
    private ReaderTracker tracker = createTracker();
    private long fileId = 1;
    private long blockId = 1;
    private long truncateMarker;
    private long fileLength = 10_000;
    private boolean openBlockLengthUnknown;
    private boolean underConstruction;
    private int nextCallId;

    /** Runs between the arrival of the next call and its reply. */
    private Runnable concurrentAction = () -> {};

    @ParameterizedTest
    @ValueSource(longs = {0, 9000, 30_000})
    void refusesReplacementOfAnotherLengthUntilItsStatusIsFetched(long newLength) {
        fetchStatus(GO);
        fetchStatus(RUST);
        replaceFile(newLength);

        assertThat(canRead(GO, 0, 10_000)).isFalse();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();

        fetchStatus(GO);
        fetchStatus(RUST);
        assertThat(canRead(GO, 0, 10_000)).isFalse();
        assertThat(canRead(GO, 0, newLength)).isTrue();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void remembersAStatusThroughThoseOfManyOtherFiles() {
        fetchStatus(GO);
        fetchStatus(RUST);
        for (int index = 0; index < 200_000; index++) {
            submitRequest(GO, new GetFileInfo("/other-" + index, false, false));
            submitRequest(RUST, new GetFileInfo("/other-" + index, false, false));
            submittedRequests.clear();
        }

        fileLength++;
        assertThat(canRead(GO, 0, 10_000)).isTrue();
        replaceFile(30_000);
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void refusesRustOneReadAfterItsStatusWasEvicted() {
        fetchStatus(RUST);
        CallContext otherClient = new CallContext("ana", 0x0041, Long.MIN_VALUE, 1, 0, "");
        for (int index = 0; index < ReportedLengths.MAX_STATUS_COUNT * 1.1; index++) {
            submitRequest(otherClient, new GetFileInfo("/other-" + index, false, false));
            submittedRequests.clear();
        }
        replaceFile(30_000);
        // deltalake fetches a status at each read, but uses the length of its first.
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();

        fetchStatus(RUST);
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void keepsAStatusThatRustGotDuringAnEarlierRead() {
        fetchStatus(RUST);
        concurrentAction = () -> fetchStatus(RUST);
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
        replaceFile(30_000);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void checksARepeatOfRustsCallLikeItsFirstAttempt() {
        fetchStatus(RUST);
        replaceFile(30_000);
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();

        nextCallId--;

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void presentsAnOpenFileToGoAsClosed() {
        underConstruction = true;
        fetchStatus(GO);

        assertThat(submitRequest(GO, new GetBlockLocations(PATH, 0, fileLength)))
                .isInstanceOfSatisfying(
                        LocatedBlocks.class,
                        located -> assertThat(located.underConstruction()).isFalse());
    }

    @Test
    void grantsFileThatHasGrownSinceItsStatus() {
        fetchStatus(GO);
        fetchStatus(RUST);
        fileLength++;

        assertThat(canRead(GO, 0, 10_000)).isTrue();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesFileThatWasTruncatedAndHasGrownSinceItsStatus(boolean keepsBlockId) {
        fetchStatus(GO);
        fetchStatus(RUST);
        if (keepsBlockId) {
            truncateMarker++;
        } else {
            blockId++;
        }
        fileLength++;
        fetchStatus(RUST);

        assertThat(canRead(GO, 0, 10_000)).isFalse();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "Go's first read fails if the file has grown and the server has failed over since the open",
            failure = "grants go a grown file after failover")
    void grantsGoAGrownFileAfterFailover() {
        fetchStatus(GO);
        fileLength++;
        tracker = createTracker();

        assertThat(canRead(GO, 0, 10_000))
                .as("grants go a grown file after failover")
                .isTrue();
    }

    @Test
    void refusesRustATruncatedFileDespiteAnEarlierShorterStatus() {
        for (blockId = 0; blockId < 2; blockId++) {
            fileLength = 10_000 * blockId;
            fetchStatus(RUST);
        }
        fileLength = 30_000;
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A Rust read fails once if the file was truncated and has grown between a status and the open",
            failure = "grants rust a file that was truncated before its open")
    void grantsRustAFileThatWasTruncatedBeforeItsOpen() {
        fetchStatus(RUST);
        blockId++;
        fileLength = 30_000;
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE))
                .as("grants rust a file that was truncated before its open")
                .isTrue();
    }

    @Test
    void checksGoLengthAfterFailover() {
        fetchStatus(GO);
        tracker = createTracker();
        assertThat(canRead(GO, 0, 10_000)).isTrue();

        replaceFile(30_000);
        assertThat(canRead(GO, 0, 10_000)).isFalse();
    }

    @Test
    void refusesReplacementBetweenTheTwoStatusCallsOfRust() {
        fetchStatus(RUST);
        replaceFile(30_000);
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    /** deltalake gets the status of every file that it has written. */
    @Test
    void grantsRustACheckpointHintThatWasReplacedBeforeItsLastStatus() {
        submitRequest(RUST, new GetFileInfo(HINT_PATH, false, false));
        replaceFile(30_000);
        submitRequest(RUST, new GetFileInfo(HINT_PATH, false, false));

        assertThat(submitRequest(RUST, new GetBlockLocations(HINT_PATH, 0, Long.MAX_VALUE)))
                .isInstanceOfSatisfying(
                        LocatedBlocks.class,
                        located -> assertThat(located.fileLength()).isEqualTo(30_000));
    }

    @Test
    void reportsACheckpointHintAsAbsentIfItIsReplacedAfterItsLastStatus() {
        assertThat(locateHintThatIsReplacedAfterItsStatus(RUST)).isSameAs(LocatedBlocks.ABSENT);
    }

    @Test
    void listsTheBlocksOfAReplacedCheckpointHintToAClientThatCanBeJava() {
        assertThat(locateHintThatIsReplacedAfterItsStatus(AMBIGUOUS).blocks()).hasSize(1);
    }

    private LocatedBlocks locateHintThatIsReplacedAfterItsStatus(CallContext client) {
        submitRequest(client, new GetFileInfo(HINT_PATH, false, false));
        replaceFile(fileLength + 1);
        return (LocatedBlocks) submitRequest(client, new GetBlockLocations(HINT_PATH, 0, Long.MAX_VALUE));
    }

    @Test
    void grantsRustItsOwnReplacement() {
        fetchStatus(RUST);
        submitRequest(RUST, new ClientRequest.Rename2("/temporary", PATH, true, false));
        replaceFile(30_000);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void classifiesAmbiguousIdAsJavaAfterItOpensAStream() {
        fetchStatus(AMBIGUOUS);
        assertThat(submittedRequests.getLast()).isEqualTo(new GetFileInfo(PATH, false, false, true));

        canRead(AMBIGUOUS, 0, DEFAULT_PREFETCH_LENGTH);
        fetchStatus(AMBIGUOUS);
        assertThat(submittedRequests.getLast()).isEqualTo(new GetFileInfo(PATH, false, false));
    }

    @Test
    void refusesReplacementToAmbiguousIdWithAChecksumToken() {
        fetchStatus(AMBIGUOUS);
        replaceFile(30_000);

        assertThat(submitRequest(AMBIGUOUS, new GetBlockLocations(PATH, 0, Long.MAX_VALUE)))
                .isInstanceOfSatisfying(
                        LocatedBlocks.class,
                        located -> assertThat(
                                        located.blocks().getFirst().issueToken().toStringUtf8())
                                .isEqualTo("checksum-only:token"));
        assertThat(canRead(AMBIGUOUS, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void answersAmbiguousIdButGrantsNoReadWhileTheLengthIsUnknown() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(RUST)).isInstanceOf(ClientException.class);
        assertThat(submitRequest(AMBIGUOUS, new GetBlockLocations(PATH, 0, Long.MAX_VALUE)))
                .isInstanceOf(LocatedBlocks.class);
        assertThat(canRead(AMBIGUOUS, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void answersTheRetryOfAnAmbiguousIdAsJavaWhileTheLengthIsUnknown() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(new CallContext("ana", AMBIGUOUS.clientIdHigh(), AMBIGUOUS.clientIdLow(), 1, 1, "")))
                .isInstanceOf(Optional.class);
        assertThat(fetchStatus(AMBIGUOUS)).isInstanceOf(Optional.class);
    }

    @Test
    @ExpectedToFail(
            value = "After a reconnect, a deltalake file object reads a replacement truncated to the old length",
            failure = "refuses replacement after rust reconnects")
    void refusesReplacementAfterRustReconnects() {
        CallContext reconnected = new CallContext("ana", 0x0041, Long.MIN_VALUE, 0, 0, "");
        fetchStatus(RUST);
        replaceFile(30_000);
        fetchStatus(reconnected);

        assertThat(canRead(reconnected, 0, Long.MAX_VALUE))
                .as("refuses replacement after rust reconnects")
                .isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "The second read of one deltalake file object returns bytes of the file that has replaced it",
            failure = "refuses replacement between two reads of rust")
    void refusesReplacementBetweenTwoReadsOfRust() {
        fetchStatus(RUST);
        canRead(RUST, 0, Long.MAX_VALUE);
        replaceFile(30_000);
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE))
                .as("refuses replacement between two reads of rust")
                .isFalse();
    }

    @Test
    @ExpectedToFail(
            value =
                    "After a read error, rclone opens the path again and continues in the file that has replaced its own",
            failure = "refuses replacement to rclone that resumes a read")
    void refusesReplacementToRcloneThatResumesARead() {
        fetchStatus(GO);
        canRead(GO, 0, fileLength);
        replaceFile(30_000);
        fetchStatus(GO);

        assertThat(canRead(GO, 0, fileLength))
                .as("refuses replacement to rclone that resumes a read")
                .isFalse();
    }

    @Test
    void refusesStatusOfUnknownLengthToRustWithAmbiguousId() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(AMBIGUOUS)).isInstanceOf(ClientException.class);
    }

    @Test
    void answersTheFirstStatusOfJavaWithAmbiguousIdWhileTheLengthIsUnknown() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(AMBIGUOUS_ON_JAVA_PORT)).isEqualTo(fetchStatus(JAVA));
        assertThat(fetchStatus(AMBIGUOUS_ON_NATIVE_PORT)).isInstanceOf(ClientException.class);
    }

    @Test
    void reportsAReplacedCheckpointHintAsAbsentToRustWithAmbiguousId() {
        assertThat(locateHintThatIsReplacedAfterItsStatus(AMBIGUOUS_ON_NATIVE_PORT))
                .isSameAs(LocatedBlocks.ABSENT);
    }

    @Test
    void classifiesFirstCallOfDefaultPrefetchLengthAsRange() {
        for (CallContext client : List.of(AMBIGUOUS_ON_JAVA_PORT, JAVA.withProfile(ClientProfile.GATEWAY), GO)) {
            canRead(client, 0, DEFAULT_PREFETCH_LENGTH);
            assertThat(getLastLocationRequest().hasPrefetchLength()).isFalse();
        }

        canRead(AMBIGUOUS_ON_JAVA_PORT, 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH);
        assertThat(getLastLocationRequest().hasPrefetchLength()).isTrue();
        canRead(JAVA, 0, DEFAULT_PREFETCH_LENGTH);
        assertThat(getLastLocationRequest().hasPrefetchLength()).isTrue();
    }

    @Test
    void keepsOpensAndStatusCallsOnTheCallersThread() {
        Executor callerThread = Runnable::run;
        List<Object> preparedResults = new ArrayList<>();
        ReaderTracker preparingTracker = new ReaderTracker(new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                assertThat(reply.findCallerThread()).isSameAs(callerThread);
                reply.prepare((R) createResult(request)).run();
            }
        });

        for (CallContext client : List.of(JAVA, AMBIGUOUS_ON_JAVA_PORT, GO, RUST)) {
            preparingTracker.submit(
                    client, new GetFileInfo(PATH, false, false), new PreparingReply<>(callerThread, preparedResults));
            preparingTracker.submit(
                    client,
                    new GetBlockLocations(PATH, 0, fileLength),
                    new PreparingReply<>(callerThread, preparedResults));
        }

        assertThat(preparedResults).hasSize(8);
    }

    /** Accepts only a result that was prepared. */
    private record PreparingReply<R>(Executor callerThread, List<Object> sentResults) implements Reply<R> {
        @Override
        public Executor findCallerThread() {
            return callerThread;
        }

        @Override
        public Runnable prepare(R result) {
            return () -> sentResults.add(result);
        }

        @Override
        public void succeed(R result) {
            throw new AssertionError("The result was not prepared: " + result);
        }

        @Override
        public void fail(ClientException error) {
            throw new AssertionError(error);
        }
    }

    private static CallContext declareProfile(ClientProfile declared) {
        return AMBIGUOUS.withProfile(
                ClientProfile.identifyCaller(declared, AMBIGUOUS.clientIdHigh(), AMBIGUOUS.clientIdLow(), 0));
    }

    private void replaceFile(long newLength) {
        fileId++;
        blockId++;
        fileLength = newLength;
    }

    private Object fetchStatus(CallContext client) {
        return submitRequest(client, new GetFileInfo(PATH, false, false));
    }

    private boolean canRead(CallContext client, long offset, long length) {
        return submitRequest(client, new GetBlockLocations(PATH, offset, length)) instanceof LocatedBlocks located
                && located.blocks().getFirst().issueToken().equals(TOKEN);
    }

    private GetBlockLocations getLastLocationRequest() {
        return (GetBlockLocations) submittedRequests.getLast();
    }

    /** Returns the result or the error. */
    private <R> Object submitRequest(CallContext client, ClientRequest<R> request) {
        List<Object> outcomes = new ArrayList<>();
        CallContext call = new CallContext(
                        client.user(),
                        client.clientIdHigh(),
                        client.clientIdLow(),
                        nextCallId++,
                        client.retryCount(),
                        "")
                .withProfile(client.profile());
        tracker.submit(call, request, new Reply<>() {
            @Override
            public void succeed(R result) {
                outcomes.add(result);
            }

            @Override
            public void fail(ClientException error) {
                outcomes.add(error);
            }
        });
        return outcomes.getFirst();
    }

    private ReaderTracker createTracker() {
        return new ReaderTracker(new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                submittedRequests.add(request);
                Runnable action = concurrentAction;
                concurrentAction = () -> {};
                action.run();
                boolean needsLength = (request instanceof GetFileInfo info && info.needOpenBlock())
                        || (request instanceof GetBlockLocations locations
                                && locations.purpose() == GetBlockLocations.Purpose.WHOLE_READ);
                if (openBlockLengthUnknown && needsLength) {
                    reply.fail(new ClientException(ErrorKind.RETRIABLE, "The length is unknown"));
                } else {
                    reply.succeed((R) createResult(request));
                }
            }
        });
    }

    private Object createResult(ClientRequest<?> request) {
        long offset = request instanceof GetBlockLocations locations ? locations.offset() : 0;
        LocatedBlock block = new LocatedBlock(new BlockVersion(blockId, 1, fileLength), offset, List.of(), _ -> TOKEN);
        return switch (request) {
            case GetBlockLocations _ ->
                new LocatedBlocks(
                        fileId, fileLength, underConstruction, List.of(block), block, true, null, truncateMarker, 0);
            case GetFileInfo _ ->
                Optional.of(new FileStatus(
                        fileId,
                        ByteString.EMPTY,
                        false,
                        fileLength,
                        3,
                        512,
                        0,
                        0,
                        0,
                        false,
                        "",
                        "",
                        0,
                        null,
                        blockId,
                        truncateMarker));
            default -> Done.INSTANCE;
        };
    }
}
