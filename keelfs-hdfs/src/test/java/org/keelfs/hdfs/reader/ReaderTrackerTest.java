package org.keelfs.hdfs.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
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

/** The calls of each client library, for one path whose file is replaced. */
final class ReaderTrackerTest {
    private static final String PATH = "/file";
    private static final String HINT_PATH = "/table/_delta_log/_last_checkpoint";
    private static final long SHORT_PREFETCH_LENGTH = 10 * 512;
    private static final long DEFAULT_PREFETCH_LENGTH = 10 * (64L << 20);
    private static final ByteString TOKEN = ByteString.copyFromUtf8("token");
    private static final CallContext GO = new CallContext("ana", 0x6162636465666748L, 0x3031323334353637L, 1, -1, "");
    private static final CallContext RUST = new CallContext("ana", 0x0040, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext JAVA = new CallContext("ana", 0x4000, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext AMBIGUOUS = new CallContext("ana", 0x4040, Long.MIN_VALUE, 1, 0, "");
    private static final CallContext LIBHDFS3 = new CallContext("ana", 0x4001, Long.MIN_VALUE, 1, -1, "");

    private final List<ClientRequest<?>> submittedRequests = new ArrayList<>();
    private ReaderTracker tracker = createTracker();
    private long fileId = 1;
    private long blockId = 1;
    private long fileLength = 10_000;
    private boolean openBlockLengthUnknown;
    private boolean lastBlockComplete = true;
    private boolean hasBlock = true;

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
    void grantsFileThatHasGrownSinceItsStatus() {
        fetchStatus(GO);
        fetchStatus(RUST);
        fileLength++;

        assertThat(canRead(GO, 0, 10_000)).isTrue();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void refusesFileThatWasTruncatedAndHasGrownSinceItsStatus() {
        fetchStatus(GO);
        fetchStatus(RUST);
        blockId++;
        fileLength++;
        fetchStatus(RUST);

        assertThat(canRead(GO, 0, 10_000)).isFalse();
        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void listsAFirstBlockWithoutARecordedLengthForAnyPrefetchSize() {
        fileLength = 0;
        lastBlockComplete = false;

        LocatedBlocks located = (LocatedBlocks) submitRequest(JAVA, new GetBlockLocations(PATH, 0, 65_536));
        assertThat(located.blocks()).extracting(LocatedBlock::block).containsExactly(new BlockVersion(blockId, 1, 0));
    }

    @Test
    @ExpectedToFail(
            value = "A stream with a short prefetch size gets EOFException beyond the end of a shortened file",
            withExceptions = AssertionError.class)
    void refusesAStreamsRangeThatItsFileHasLost() {
        canRead(JAVA, 0, SHORT_PREFETCH_LENGTH);
        hasBlock = false;

        assertThat(submitRequest(JAVA, new GetBlockLocations(PATH, SHORT_PREFETCH_LENGTH, SHORT_PREFETCH_LENGTH)))
                .isInstanceOf(ClientException.class);
    }

    /** The gateway asks for one byte before each list. */
    @Test
    void listsNothingBeyondTheEndOfAShorterReplacement() {
        canRead(JAVA, 0, 1);
        fileId++;
        hasBlock = false;

        assertThat(submitRequest(JAVA, new GetBlockLocations(PATH, 100, 1)))
                .isInstanceOfSatisfying(
                        LocatedBlocks.class,
                        located -> assertThat(located.blocks()).isEmpty());
    }

    @Test
    void listsASentinelForAnEmptyReplacementOnlyToTheRequestThatOpenedItsPredecessor() {
        canRead(JAVA, 0, SHORT_PREFETCH_LENGTH);
        fileId++;
        fileLength = 0;
        hasBlock = false;

        assertThat(listBlockIds(SHORT_PREFETCH_LENGTH)).containsExactly(0L);
        assertThat(listBlockIds(SHORT_PREFETCH_LENGTH))
                .as("a second stream's comparison")
                .containsExactly(0L);
        assertThat(listBlockIds(2 * SHORT_PREFETCH_LENGTH)).isEmpty();
        assertThat(listBlockIds(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "After a failover, a stream with a short prefetch size takes a replacement without a block for the end of its file",
            withExceptions = AssertionError.class)
    void listsASentinelForAnEmptyReplacementAfterFailover() {
        canRead(JAVA, 0, SHORT_PREFETCH_LENGTH);
        fileId++;
        fileLength = 0;
        hasBlock = false;
        tracker = createTracker();

        assertThat(listBlockIds(SHORT_PREFETCH_LENGTH)).containsExactly(0L);
    }

    @Test
    @ExpectedToFail(
            value = "Go's first read fails if the file has grown and the server has failed over since the open",
            withExceptions = AssertionError.class)
    void grantsGoAGrownFileAfterFailover() {
        fetchStatus(GO);
        fileLength++;
        tracker = createTracker();

        assertThat(canRead(GO, 0, 10_000)).isTrue();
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
            withExceptions = AssertionError.class)
    void grantsRustAFileThatWasTruncatedBeforeItsOpen() {
        fetchStatus(RUST);
        blockId++;
        fileLength = 30_000;
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isTrue();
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

    @Test
    @ExpectedToFail(
            value =
                    "For one Rust client in 16, a Delta write fails after its commit if another writer replaces the hint",
            withExceptions = AssertionError.class)
    void reportsAReplacedCheckpointHintAsAbsentToRustWithAmbiguousId() {
        assertThat(locateHintThatIsReplacedAfterItsStatus(AMBIGUOUS)).isSameAs(LocatedBlocks.ABSENT);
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
    void grantsLaterRangeOnlyOfTheOpenedFile() {
        for (CallContext client : List.of(JAVA, LIBHDFS3)) {
            openStream(client);
            assertThat(canReadLaterRange(client)).isTrue();

            replaceFile(fileLength);
            assertThat(canReadLaterRange(client)).isFalse();

            openStream(client);
            assertThat(getLastLocationRequest().length()).isGreaterThan(fileLength);
            assertThat(canReadLaterRange(client)).isFalse();
        }
    }

    @Test
    void refusesLaterRangeOfATruncatedFile() {
        for (CallContext client : List.of(JAVA, LIBHDFS3)) {
            openStream(client);
            blockId++;

            assertThat(canReadLaterRange(client)).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "A new stream with a short prefetch size can fail a seek if its JVM read the file before a truncate",
            withExceptions = AssertionError.class)
    void grantsLaterRangeToAStreamThatOpenedAfterATruncate() {
        openStream(JAVA);
        blockId++;
        openStream(JAVA);

        assertThat(canReadLaterRange(JAVA)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 1_000_001})
    void listsEveryBlockToEachOpenAfterAStreamHasFailedAtATruncate(long prefetchBytes) {
        fileLength = 4 * prefetchBytes;
        canRead(JAVA, 0, prefetchBytes);
        assertThat(canRead(JAVA, prefetchBytes, prefetchBytes)).isTrue();
        blockId++;
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(canRead(JAVA, prefetchBytes, prefetchBytes)).isFalse();
        }

        for (int openCount = 0; openCount < 3; openCount++) {
            canRead(JAVA, 0, prefetchBytes);
            assertThat(getLastLocationRequest().length()).isGreaterThan(fileLength);
        }
    }

    @Test
    void hidesBlockIdsAfterATruncateFromAStreamThatGotAnOpenLastBlock() {
        lastBlockComplete = false;
        openStream(JAVA);
        lastBlockComplete = true;
        blockId++;

        LocatedBlocks located = (LocatedBlocks)
                submitRequest(JAVA, new GetBlockLocations(PATH, SHORT_PREFETCH_LENGTH, SHORT_PREFETCH_LENGTH));

        assertThat(located.blocks())
                .extracting(block -> block.block().blockId())
                .containsExactly(0L);
    }

    @Test
    void makesJavaStreamCompareItsBlocksAfterFailover() {
        openStream(JAVA);
        tracker = createTracker();
        assertThat(canReadLaterRange(JAVA)).isFalse();

        openStream(JAVA);
        assertThat(getLastLocationRequest().length()).isGreaterThan(fileLength);
        assertThat(canReadLaterRange(JAVA))
                .as("a second stream, which has compared nothing")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 10 << 20})
    void keepsPrefixesExactAfterSplitsOfAReplacementAreLocated(long splitBytes) {
        for (int version = 0; version < 3; version++) {
            replaceFile(4 * splitBytes);
            locateSplits(splitBytes);

            for (long length : List.of(splitBytes, 512_000L)) {
                canRead(JAVA, 0, length);
                assertThat(getLastLocationRequest().length()).isEqualTo(length);
            }
        }
    }

    @Test
    void listsEveryBlockOnceToAStreamThatRepeatsARefusedRange() {
        long prefetchBytes = 1 << 20;
        fileLength = 4 * prefetchBytes;
        canRead(JAVA, 0, prefetchBytes);
        replaceFile(fileLength);
        for (int attempt = 0; attempt < 2; attempt++) {
            canRead(JAVA, 0, prefetchBytes);
            assertThat(canRead(JAVA, prefetchBytes, prefetchBytes)).isFalse();
        }

        canRead(JAVA, 0, prefetchBytes);
        assertThat(getLastLocationRequest().length()).isGreaterThan(fileLength);
        canRead(JAVA, 0, prefetchBytes);
        assertThat(getLastLocationRequest().length()).isEqualTo(prefetchBytes);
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
            value = "After both splits of a replaced file are located, the first split lists every block",
            withExceptions = AssertionError.class)
    void keepsPrefixExactAfterTwoSplitsOfAReplacementAreLocated() {
        locateSplits(SHORT_PREFETCH_LENGTH);
        replaceFile(fileLength);
        locateSplits(SHORT_PREFETCH_LENGTH);
        canRead(JAVA, 0, SHORT_PREFETCH_LENGTH);

        assertThat(getLastLocationRequest().length()).isEqualTo(SHORT_PREFETCH_LENGTH);
    }

    @Test
    @ExpectedToFail(
            value = "After a reconnect, a deltalake file object reads a replacement truncated to the old length",
            withExceptions = AssertionError.class)
    void refusesReplacementAfterRustReconnects() {
        CallContext reconnected = new CallContext("ana", 0x0041, Long.MIN_VALUE, 0, 0, "");
        fetchStatus(RUST);
        replaceFile(30_000);
        fetchStatus(reconnected);

        assertThat(canRead(reconnected, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    void classifiesDefaultPrefetchLengthAsRangeForGoAndGeneratedConfiguration() {
        canRead(JAVA, 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH);
        assertThat(getLastLocationRequest().hasPrefetchLength()).isTrue();

        for (CallContext client : List.of(JAVA, GO)) {
            canRead(client, 0, DEFAULT_PREFETCH_LENGTH);
            assertThat(getLastLocationRequest().hasPrefetchLength()).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "getFileBlockLocations of the first 640 MiB lists every block if the client has opened no stream",
            withExceptions = AssertionError.class)
    void classifiesFirstCallOfDefaultPrefetchLengthAsRange() {
        canRead(JAVA, 0, DEFAULT_PREFETCH_LENGTH);

        assertThat(getLastLocationRequest().hasPrefetchLength()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "The second read of one deltalake file object returns bytes of the file that has replaced it",
            withExceptions = AssertionError.class)
    void refusesReplacementBetweenTwoReadsOfRust() {
        fetchStatus(RUST);
        canRead(RUST, 0, Long.MAX_VALUE);
        replaceFile(30_000);
        fetchStatus(RUST);

        assertThat(canRead(RUST, 0, Long.MAX_VALUE)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A stream with a short prefetch size continues in a replacement that its JVM has opened after a failover",
            withExceptions = AssertionError.class)
    void refusesLaterRangeOfReplacementThatWasOpenedAfterFailover() {
        openStream(JAVA);
        replaceFile(fileLength);
        tracker = createTracker();
        openStream(JAVA);

        assertThat(canReadLaterRange(JAVA)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value =
                    "After a read error, rclone opens the path again and continues in the file that has replaced its own",
            withExceptions = AssertionError.class)
    void refusesReplacementToRcloneThatResumesARead() {
        fetchStatus(GO);
        canRead(GO, 0, fileLength);
        replaceFile(30_000);
        fetchStatus(GO);

        assertThat(canRead(GO, 0, fileLength)).isFalse();
    }

    @Test
    void refusesStatusOfUnknownLengthToRustWithAmbiguousId() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(AMBIGUOUS)).isInstanceOf(ClientException.class);
    }

    @Test
    @ExpectedToFail(
            value = "One Java client in 16 gets Rust's error for the status of an open file whose nodes are down",
            withExceptions = AssertionError.class)
    void answersTheFirstStatusOfJavaWithAmbiguousIdWhileTheLengthIsUnknown() {
        openBlockLengthUnknown = true;

        assertThat(fetchStatus(AMBIGUOUS)).isEqualTo(fetchStatus(JAVA));
    }

    private void replaceFile(long newLength) {
        fileId++;
        blockId++;
        fileLength = newLength;
    }

    private void locateSplits(long splitBytes) {
        for (long offset = 0; offset < fileLength; offset += splitBytes) {
            submitRequest(JAVA, new GetBlockLocations(PATH, offset, splitBytes));
        }
    }

    private Object fetchStatus(CallContext client) {
        return submitRequest(client, new GetFileInfo(PATH, false, false));
    }

    private void openStream(CallContext client) {
        submitRequest(client, new GetBlockLocations(PATH, 0, SHORT_PREFETCH_LENGTH));
    }

    private boolean canReadLaterRange(CallContext client) {
        return canRead(client, SHORT_PREFETCH_LENGTH, SHORT_PREFETCH_LENGTH);
    }

    private boolean canRead(CallContext client, long offset, long length) {
        return submitRequest(client, new GetBlockLocations(PATH, offset, length)) instanceof LocatedBlocks located
                && located.blocks().getFirst().issueToken().equals(TOKEN);
    }

    private List<Long> listBlockIds(long length) {
        LocatedBlocks located = (LocatedBlocks) submitRequest(JAVA, new GetBlockLocations(PATH, 0, length));
        return located.blocks().stream().map(block -> block.block().blockId()).toList();
    }

    private GetBlockLocations getLastLocationRequest() {
        return (GetBlockLocations) submittedRequests.getLast();
    }

    /** Returns the result or the error. */
    private <R> Object submitRequest(CallContext client, ClientRequest<R> request) {
        List<Object> outcomes = new ArrayList<>();
        tracker.submit(client, request, new Reply<>() {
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
            case GetBlockLocations _ when !hasBlock -> new LocatedBlocks(fileId, 0, false, List.of(), null, false);
            case GetBlockLocations _
            when fileLength == 0
                    && !lastBlockComplete -> // OpenBlockLocator passes the visible length to a stream as a negative
                // one.
                new LocatedBlocks(
                        fileId,
                        0,
                        true,
                        List.of(),
                        new LocatedBlock(new BlockVersion(blockId, 1, -1000), 0, List.of(), _ -> TOKEN),
                        false);
            case GetBlockLocations _ ->
                new LocatedBlocks(fileId, fileLength, false, List.of(block), block, lastBlockComplete);
            case GetFileInfo _ ->
                Optional.of(new FileStatus(
                        fileId, ByteString.EMPTY, false, fileLength, 3, 512, 0, 0, 0, false, "", "", 0, null, blockId));
            default -> Done.INSTANCE;
        };
    }
}
