package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.sim.junit.ExpectedToFail;

/** The requests of streams that fetch a file of four blocks one block at a time. */
class PartialStreamsTest extends NamespaceFixture {
    private static final int BLOCK_COUNT = 4;

    private ClientProfile profile = ClientProfile.JAVA;
    private long clientId = 1;

    @BeforeEach
    void replaceFile() {
        writeFile("/f", BLOCK_COUNT * BLOCK_SIZE);
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "CONFIGURED_JAVA", "OTHER"})
    void grantsLaterRangesOfAnUnchangedOrGrownFileThroughFailovers(ClientProfile client) {
        profile = client;
        assertThat(open()).hasSize(1);
        failOver();
        assertThat(canReadLaterRange()).isTrue();

        writeFile("/tail", 1);
        call(new Concat("/f", List.of("/tail")));
        failOver(image.copyThroughCheckpoint());
        assertThat(open()).hasSize(1);
        assertThat(canReadLaterRange()).isTrue();
        assertThat(countOpenRecords()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "CONFIGURED_JAVA", "OTHER"})
    void refusesLaterRangeOfReplacementThatWasOpenedAfterFailover(ClientProfile client) {
        profile = client;
        open();
        replaceFile();
        assertThat(canReadLaterRange()).isFalse();

        failOver();
        open();

        assertThat(canReadLaterRange()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "CONFIGURED_JAVA", "OTHER"})
    void refusesLaterRangeOfATruncatedFile(ClientProfile client) {
        profile = client;
        open();
        call(new Truncate("/f", BLOCK_COUNT * BLOCK_SIZE - 1, WRITER));
        failOver();
        open();

        assertThat(canReadLaterRange()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"CONFIGURED_JAVA", "OTHER"})
    void refusesTheFirstFileToTheStreamOfItsTemporaryReplacement(ClientProfile client) {
        profile = client;
        open();
        call(new Rename2("/f", "/first", false, false));
        replaceFile();
        open();
        call(new Rename2("/first", "/f", true, false));

        assertThat(canReadLaterRange()).isFalse();
    }

    @Test
    void listsEveryBlockOfAReplacementToTheClientThatOpenedItsPredecessor() {
        open();
        replaceFile();
        failOver();

        assertThat(open()).hasSize(BLOCK_COUNT).allMatch(PartialStreamsTest::hasReadToken);
        assertThat(countOpenRecords()).isEqualTo(1);
        clientId++;
        assertThat(open()).hasSize(1);
    }

    @Test
    void keepsPrefixesAndSplitsExactOnTheJavaPort() {
        profile = ClientProfile.CONFIGURED_JAVA;
        for (int round = 0; round < 6; round++) {
            cluster.safeMode = round == 5;
            for (int index = 0; index < 2 + round / 2; index++) {
                assertThat(locateBlocks(index * BLOCK_SIZE, BLOCK_SIZE).blocks())
                        .hasSize(1);
            }
            if (round % 2 == 0) {
                replaceFile();
            }
        }
    }

    @Test
    void listsEveryBlockOnTheJavaPortOnceAStreamHasRenewedAPlaceholder() {
        profile = ClientProfile.CONFIGURED_JAVA;
        open();
        replaceFile();
        assertThat(open()).hasSize(1);
        assertThat(canReadLaterRange()).isFalse();
        assertThat(canReadLaterRange()).isFalse();

        assertThat(open()).hasSize(BLOCK_COUNT);
        assertThat(locateBlocks(0, 2 * BLOCK_SIZE).blocks()).hasSize(2);
    }

    /** A positional read would renew a placeholder token from offset 0, get real tokens, and compare nothing. */
    @Test
    void givesTheFirstBlockOfARefusedRangeNoPlaceholderToken() {
        assertThat(locateBlocks(1, 1).blocks().getFirst().issueToken()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            longs = {BLOCK_COUNT * BLOCK_SIZE, 640 << 20, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH, Long.MAX_VALUE})
    void answersAnOpenOfEveryBlockOnTheCallersThreadWithoutARecord(long length) {
        GetBlockLocations open = new GetBlockLocations("/f", 0, length);

        assertThat(service.tryQuery(createContext(), open)).isNotNull();
        assertThat(call(open).blocks()).hasSize(BLOCK_COUNT);
        assertThat(countOpenRecords()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "CONFIGURED_JAVA", "OTHER"})
    void journalsAnOpenInSafeMode(ClientProfile client) {
        profile = client;
        cluster.safeMode = true;
        assertThat(open()).hasSize(1);
        failOver();
        assertThat(canReadLaterRange()).isTrue();

        cluster.safeMode = false;
        replaceFile();
        open();

        assertThat(canReadLaterRange()).isFalse();
    }

    /** A storage node would otherwise hold a reader's open on an old journal against the intact one. */
    @Test
    void anOpenIsNoChangeForTheDetectionOfARollback() {
        open();

        assertThat(records.getLast().getNamespace().hasPartialOpen()).isTrue();
        assertThat(MetadataState.isChange(records.getLast())).isFalse();
    }

    /** A placeholder's location would make the stream ask for a later range, which a recorded open of a replacement would grant. */
    @Test
    void givesAnUnrecordedOpenNoPlaceholderLocation() {
        open();
        replaceFile();
        cluster.nodesByBlock.put(getBlocks("/f").get(2).blockId(), new int[0]);
        cluster.unaccountedVolume = true;
        cluster.safeMode = true;
        assertThat(call(new GetFileInfo("/f", true, true))
                        .orElseThrow()
                        .locations()
                        .blocks())
                .extracting(block -> block.nodes().size())
                .containsExactly(3, 3, 0, 3);

        assertThat(open()).extracting(block -> block.nodes().size()).containsExactly(3, 3, 0, 3);
        assertThat(submitRequest(0, BLOCK_SIZE))
                .as("the repeated open, which waits")
                .isInstanceOf(ClientException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"JAVA", "CONFIGURED_JAVA", "OTHER"})
    void recordsNoOpenOfAClientWhoseRowWasEvicted(ClientProfile client) {
        profile = client;
        open();
        for (clientId = 2; clientId < 2 + PARTIAL_OPEN_CAPACITY; clientId++) {
            assertThat(open()).hasSize(1);
        }
        clientId = 1;
        replaceFile();
        failOver(image.copyThroughCheckpoint());

        assertThat(open()).hasSize(client == ClientProfile.JAVA ? BLOCK_COUNT : 1);
        assertThat(canReadLaterRange()).isFalse();
        assertThat(countOpenRecords()).isEqualTo(1 + PARTIAL_OPEN_CAPACITY);
    }

    @Test
    void listsASentinelForAnEmptyReplacementAfterFailover() {
        open();
        writeFile("/f", 0);
        failOver();

        assertThat(open()).extracting(block -> block.block().blockId()).containsExactly(0L);
        assertThat(locateBlocks(0, 0).blocks()).isEmpty();
        assertThat(locateBlocks(0, Long.MAX_VALUE).blocks()).isEmpty();
        clientId++;
        assertThat(open()).isEmpty();
        assertThat(locateBlocks(0, 10 * BLOCK_SIZE).blocks())
                .as("a default prefetch size")
                .hasSize(1);
        profile = ClientProfile.CONFIGURED_JAVA;
        assertThat(locateBlocks(0, 10 * BLOCK_SIZE).blocks()).isEmpty();
    }

    @Test
    void listsAFirstBlockWithoutARecordedLengthForAnyPrefetchSize() {
        startFile("/f");

        assertThat(locateBlocks(0, 65_536).blocks())
                .singleElement()
                .matches(block -> block.block().length() == 0);
    }

    @Test
    void listsNothingBeyondTheEndOfAShorterReplacement() {
        open();
        writeFile("/f", 1);

        assertThat(locateBlocks(BLOCK_SIZE, 1).blocks()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A stream with a short prefetch size gets EOFException beyond the end of a shortened file",
            failure = "Expecting actual: LocatedBlocks")
    void refusesAStreamsRangeThatItsFileHasLost() {
        open();
        writeFile("/f", 1);

        assertThat(submitRequest(BLOCK_SIZE, BLOCK_SIZE)).isInstanceOf(ClientException.class);
    }

    private List<LocatedBlock> open() {
        return locateBlocks(0, BLOCK_SIZE).blocks();
    }

    private boolean canReadLaterRange() {
        return submitRequest(2 * BLOCK_SIZE, BLOCK_SIZE) instanceof LocatedBlocks located
                && hasReadToken(located.blocks().getFirst());
    }

    private LocatedBlocks locateBlocks(long offset, long length) {
        return (LocatedBlocks) submitRequest(offset, length);
    }

    private Object submitRequest(long offset, long length) {
        CallContext context =
                new CallContext(user, 7, clientId, createContext().callId(), 0, "host-1").withProfile(profile);
        GetBlockLocations request = new GetBlockLocations("/f", offset, length)
                .withPurpose(profile.needsExactRanges() ? Purpose.RANGE : Purpose.UNKNOWN);
        return simulation.awaitResult(submit(context, request));
    }

    private long countOpenRecords() {
        return records.stream()
                .filter(record -> record.getNamespace().hasPartialOpen())
                .count();
    }

    private static boolean hasReadToken(LocatedBlock block) {
        byte[] token = block.issueToken().toByteArray();
        return token.length > 0 && !Arrays.equals(token, BlockTokens.createPlaceholderToken());
    }
}
