package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.junit.ExpectedToFail;

class BlockLocationsTest extends NamespaceFixture {
    /** The default of Hadoop's Java client. */
    private static final long PREFETCH_LENGTH = 10 * (128L << 20);

    @Test
    void returnsTheRequestedRangeButEveryBlockToAStreamThatOpens() {
        writeFile("/f", 15 * BLOCK_SIZE);
        assertThat(call(new GetBlockLocations("/f", 1023, 2)).blocks())
                .extracting(LocatedBlock::offset)
                .containsExactly(0L, 1024L);
        assertThat(call(new GetBlockLocations("/f", 0, 2048)).blocks()).hasSize(2);
        assertThat(call(new GetBlockLocations("/f", 15 * BLOCK_SIZE, Long.MAX_VALUE))
                        .blocks())
                .isEmpty();
        assertThat(call(new GetBlockLocations("/f", 0, PREFETCH_LENGTH)).blocks())
                .hasSize(15);
    }

    @Test
    void returnsExactlyARangeOfTenBlocks() {
        writeFile("/f", 14 * BLOCK_SIZE);

        assertThat(call(new GetBlockLocations("/f", 0, 10 * BLOCK_SIZE)).blocks())
                .hasSize(10);
    }

    @Test
    void listsAnUnreportedBlockWithoutLocationsOnceReportsHaveStalled() {
        writeFile("/f", 3 * BLOCK_SIZE);
        cluster.nodesByBlock.put(getBlocks("/f").get(1).blockId(), new int[0]);
        cluster.safeMode = true;
        cluster.unaccountedVolume = true;
        GetBlockLocations wholeFile = new GetBlockLocations("/f", 0, Long.MAX_VALUE);
        cluster.safeModeEndingSoon = true;
        simulation.runFor(Duration.ofSeconds(10));
        assertRefused(RETRIABLE, wholeFile);

        cluster.safeModeEndingSoon = false;

        assertThat(call(wholeFile).blocks())
                .extracting(block -> block.nodes().size())
                .containsExactly(3, 0, 3);
        simulation.runFor(Duration.ofMinutes(1));
        assertRefused(RETRIABLE, new GetBlockLocations("/f", BLOCK_SIZE, 1));
    }

    @Test
    void takesTenDefaultBlocksForAnOpenOnlyWhereOldClientConfigurationsCanExist() {
        GetBlockLocations tenBlocks = new GetBlockLocations("/f", 0, 10 * BLOCK_SIZE, true);
        writeFile("/f", 14 * BLOCK_SIZE);
        failOver(image.copyThroughCheckpoint());
        assertThat(call(tenBlocks).blocks()).hasSize(10);

        featureVersion = new FeatureVersion();
        records.clear();
        failOver();
        featureVersion.raiseTo(FeatureVersion.NEWEST);
        writeFile("/f", 14 * BLOCK_SIZE);
        failOver(image.copyThroughCheckpoint());

        assertThat(call(tenBlocks).blocks()).hasSize(14);
        assertThat(call(new GetBlockLocations("/f", BLOCK_SIZE, 10 * BLOCK_SIZE, true))
                        .blocks())
                .hasSize(10)
                .allMatch(block -> block.issueToken().isEmpty());
    }

    @Test
    void grantsTokensForALaterRangeToLibhdfs3() {
        writeFile("/f", 3 * BLOCK_SIZE);
        CallContext withoutRetryCount = new CallContext(user, 1, 2, 1000, -1, "host-1");

        assertThat(call(withoutRetryCount, new GetBlockLocations("/f", BLOCK_SIZE, PREFETCH_LENGTH))
                        .blocks())
                .hasSize(2)
                .noneMatch(block -> block.issueToken().isEmpty());
    }

    @Test
    void sharesTheBlocksOfALargeFileUntilItChanges() {
        maxBlockCount = 100;
        failOver();
        writeFile("/f", 70 * BLOCK_SIZE);
        GetBlockLocations open = new GetBlockLocations("/f", 0, PREFETCH_LENGTH);
        CallContext remoteContext = createContext().withClientHost("remote");
        call(remoteContext, open);
        LocatedBlock shared = call(remoteContext, open).blocks().get(5);

        assertThat(call(remoteContext, open).blocks().get(5)).isSameAs(shared);
        assertThat(call(open).blocks())
                .hasSize(70)
                .allMatch(block -> block.nodes().getFirst().host().equals("host-1"));

        CompletableFuture<Object> truncation = submit(new Truncate("/f", 69 * BLOCK_SIZE, WRITER));
        assertThat(truncation).isCompletedWithValue(true);
        assertThat(call(remoteContext, open).blocks()).hasSize(69);

        cluster.nodesByBlock.put(shared.block().blockId(), new int[] {4});
        simulation.runFor(Duration.ofMillis(250));
        assertThat(call(remoteContext, open).blocks().get(5).nodes())
                .extracting(NodeLocation::name)
                .containsExactly("4");

        call(remoteContext, open);
        BlockVersion newLastBlock = writeFile("/f", 69 * BLOCK_SIZE);
        assertThat(call(remoteContext, open).blocks().getLast().block()).isEqualTo(newLastBlock);
    }

    @Test
    void givesAStreamThatOpensPlaceholdersForUnreportedBlocks() {
        writeFile("/f", 3 * BLOCK_SIZE);
        List<BlockVersion> blocks = getBlocks("/f");
        cluster.nodesByBlock.put(blocks.get(1).blockId(), new int[0]);
        cluster.unaccountedVolume = true;
        GetBlockLocations open = new GetBlockLocations("/f", 0, PREFETCH_LENGTH);

        List<LocatedBlock> located = call(open).blocks();
        assertThat(located).extracting(LocatedBlock::block).isEqualTo(blocks);
        assertThat(located.get(1).nodes())
                .isEqualTo(located.getFirst().nodes().stream()
                        .map(NodeLocation::toPlaceholder)
                        .toList());
        assertThat(located.get(1).issueToken().toByteArray()).isEqualTo(BlockTokens.createPlaceholderToken());
        assertThat(located.getLast().issueToken().toByteArray())
                .isNotEmpty()
                .isNotEqualTo(BlockTokens.createPlaceholderToken());
        assertRefused(RETRIABLE, new GetBlockLocations("/f", BLOCK_SIZE, PREFETCH_LENGTH));

        cluster.nodesByBlock.put(blocks.getFirst().blockId(), new int[0]);
        assertRefused(RETRIABLE, open);
    }

    @Test
    void grantsTheFirstOpenWithoutTheFirstBlockAtOnceAndARepeatedOneAfterAWait() {
        GetBlockLocations open = prepareOpenWithoutFirstBlock();

        List<LocatedBlock> located = call(open).blocks();
        assertThat(located.getFirst().nodes()).isEmpty();
        assertThat(located.getLast().nodes()).isNotEmpty();

        CallContext repeated = createContext();
        assertFails(RETRIABLE, submit(repeated, open));
        simulation.runFor(Duration.ofSeconds(49));
        assertFails(RETRIABLE, submit(createRetry(repeated), open));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(call(createRetry(repeated), open).blocks()).hasSize(2);
        assertRefused(RETRIABLE, open);
    }

    @Test
    void refusesAnOpenIfNoBlockIsReported() {
        GetBlockLocations open = prepareOpenWithoutFirstBlock();
        cluster.nodesByBlock.put(getBlocks("/f").getLast().blockId(), new int[0]);

        assertRefused(RETRIABLE, open);
        assertFails(RETRIABLE, submit(createContext().withProfile(ClientProfile.OTHER), open));
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "OTHER"})
    void grantsEveryOpenWithoutTheFirstBlockToAGatewayAndLibhdfs3(ClientProfile profile) {
        GetBlockLocations open = prepareOpenWithoutFirstBlock();

        for (int index = 0; index < 3; index++) {
            assertThat(call(createContext().withProfile(profile), open).blocks())
                    .extracting(block -> block.nodes().size())
                    .containsExactly(0, 3);
        }
        assertFails(RETRIABLE, submit(createContext().withProfile(profile), new GetBlockLocations("/f", 0, 1)));
    }

    @Test
    void refusesAnOpenWithoutTheFirstBlockToLibhdfs3BeforeFinalization() {
        startAtVersion4();
        GetBlockLocations open = prepareOpenWithoutFirstBlock();

        assertFails(RETRIABLE, submit(createContext().withProfile(ClientProfile.OTHER), open));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesAReplacementToLibhdfs3AfterAnOpenWithoutTheFirstBlock(int replacementLength) {
        GetBlockLocations open = prepareOpenWithoutFirstBlock();
        call(createContext().withProfile(ClientProfile.OTHER), open);
        cluster.safeMode = false;
        writeFile("/f", replacementLength);
        failOver();

        assertFails(ErrorKind.IO, submit(createContext().withProfile(ClientProfile.OTHER), open));
    }

    @Test
    @ExpectedToFail(
            value = "While a file's first block is unreported, a JVM's second open of it within 15 s waits for 50 s",
            failure = "failed with RETRIABLE")
    void grantsTwoStreamsOfOneJvmAFileWithoutItsFirstBlock() {
        GetBlockLocations open = prepareOpenWithoutFirstBlock();
        call(open);

        assertThat(call(open).blocks()).hasSize(2);
    }

    /** Without a token the stream must open its file again, and its comparison always includes the first block's marker. */
    @Test
    void makesAStreamWithAPlaceholderCompareTheTruncateMarker() {
        GetBlockLocations range = openWithPlaceholder();
        GetBlockLocations open = new GetBlockLocations("/f", 0, PREFETCH_LENGTH);
        long openedMarker = call(open).truncateMarker();
        call(new Concat("/f", List.of("/tail")));
        assertThat(call(range).blocks()).hasSize(3);
        assertThat(call(open).truncateMarker()).isEqualTo(openedMarker);

        truncateSecondBlock();

        assertThat(call(range).blocks())
                .singleElement()
                .matches(block -> block.issueToken().isEmpty());
        assertThat(call(open).truncateMarker()).isNotEqualTo(openedMarker);
    }

    @Test
    void refusesAStreamsRangeBeyondTheEndAfterAFailover() {
        openWithPlaceholder();
        truncateSecondBlock();
        failOver();

        assertRefused(
                ErrorKind.IO,
                new GetBlockLocations("/f", 2 * BLOCK_SIZE, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH));
    }

    /** Returns the stream's request for its placeholder, whose block is reported by now. */
    private GetBlockLocations openWithPlaceholder() {
        writeFile("/f", 3 * BLOCK_SIZE);
        writeFile("/tail", 1);
        long blockId = getBlocks("/f").get(1).blockId();
        cluster.nodesByBlock.put(blockId, new int[0]);
        cluster.unaccountedVolume = true;
        call(new GetBlockLocations("/f", 0, PREFETCH_LENGTH));
        cluster.nodesByBlock.put(blockId, new int[] {0, 1, 2});
        return new GetBlockLocations("/f", BLOCK_SIZE, PREFETCH_LENGTH);
    }

    private void truncateSecondBlock() {
        CompletableFuture<Object> truncation = submit(new Truncate("/f", BLOCK_SIZE + 1, WRITER));
        assertThat(truncation).isCompletedWithValue(true);
    }

    private GetBlockLocations prepareOpenWithoutFirstBlock() {
        writeFile("/f", 2 * BLOCK_SIZE);
        cluster.nodesByBlock.put(getBlocks("/f").getFirst().blockId(), new int[0]);
        cluster.unaccountedVolume = true;
        cluster.safeMode = true;
        return new GetBlockLocations("/f", 0, PREFETCH_LENGTH);
    }

    @Test
    void grantsAStreamNoTokenForALaterRange() {
        writeFile("/f", 3 * BLOCK_SIZE);
        LocatedBlock block = call(new GetBlockLocations("/f", BLOCK_SIZE, PREFETCH_LENGTH))
                .blocks()
                .getFirst();
        assertThat(block.nodes()).isNotEmpty();
        assertThat(block.issueToken()).isEmpty();
    }

    @Test
    void callsBlockMissingOnlyAfterItsReportsHadTimeToArrive() {
        cluster.nodesByBlock.put(writeFile("/f", 1).blockId(), new int[0]);
        assertRefused(RETRIABLE, new GetBlockLocations("/f", 0, 1));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(call(new GetBlockLocations("/f", 0, 1)).blocks().getFirst().nodes())
                .isEmpty();
    }

    @Test
    void listsLocalNodeFirstAndSilentNodeLast() {
        writeFile("/f", 1);
        cluster.silentNodes.add(0);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(call(new GetBlockLocations("/f", 0, 1)).lastBlock().nodes())
                    .extracting(NodeLocation::name)
                    .containsExactly("1", "2", "0");
        }
    }

    @Test
    void listsRestartedMemberOfOpenBlockAfterTheOthers() {
        startFile("/f");
        cluster.processStartNanos[0] = 30;
        cluster.processStartNanos[1] = 20;
        cluster.processStartNanos[2] = 10;
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(call(new GetBlockLocations("/f", 0, 1)).lastBlock().nodes())
                    .extracting(NodeLocation::name)
                    .containsExactly("2", "1", "0");
        }
    }

    @Test
    void passesClaimOfCorruptionToTheNode() {
        BlockVersion block = writeFile("/f", 1);
        call(new ReportBadBlocks(List.of(
                new ReportBadBlocks.BadBlock(block, List.of("2", "unknown")),
                new ReportBadBlocks.BadBlock(new BlockVersion(-1, 0, 0), List.of("1")))));
        assertThat(cluster.verifiedNodes).containsExactly(2);
    }

    @Test
    void passesClaimOfCorruptionInOpenBlockToTheNode() {
        call(new ReportBadBlocks(List.of(new ReportBadBlocks.BadBlock(startFile("/f"), List.of("2")))));
        assertThat(cluster.verifiedNodes).containsExactly(2);
    }

    @Test
    void listsSuspectedMemberOfOpenBlockLast() {
        startFile("/f");
        cluster.suspectedNodes.add(0);
        assertThat(call(new GetBlockLocations("/f", 0, 1)).lastBlock().nodes())
                .extracting(NodeLocation::name)
                .containsExactly("1", "2", "0");
    }

    /** Placement offers every excluded node again but the last, which is the one that has just failed. */
    @Test
    void keepsRepeatedlyExcludedNodeAtItsLastPosition() {
        call(new ClientRequest.GetAdditionalNodes(
                "/f", 0, WRITER, startFile("/f"), List.of("2"), List.of("0", "1", "0"), 1));
        assertThat(cluster.lastExcludedNodes).containsExactly(1, 0);
    }

    @Test
    void namesReplacementAsTransferTargetInWriteToken() {
        LocatedBlock block = call(new ClientRequest.GetAdditionalNodes(
                "/f", 0, WRITER, startFile("/f"), List.of("0", "2"), List.of("1"), 1));
        assertThat(block.issueToken().toStringUtf8()).contains("host-3:1");
    }

    @Test
    void listsFirstBlockWithoutRecordedLengthToAStream() {
        BlockVersion block = startFile("/f");

        for (long prefetchLength : List.of(PREFETCH_LENGTH, 10L * BLOCK_SIZE)) {
            assertThat(call(new GetBlockLocations("/f", 0, prefetchLength)).blocks())
                    .extracting(LocatedBlock::block)
                    .containsExactly(block);
        }
        assertThat(call(new GetBlockLocations("/f", 0, Long.MAX_VALUE)
                                .withPurpose(GetBlockLocations.Purpose.WHOLE_READ))
                        .blocks())
                .as("the request of Go or Rust")
                .isEmpty();
    }

    @Test
    void returnsExactRangeOfPrefetchLengthToACallerThatIsNoStream() {
        writeFile("/f", 3 * BLOCK_SIZE);
        cluster.nodesByBlock.put(getBlocks("/f").get(1).blockId(), new int[0]);
        cluster.safeMode = true;
        cluster.unaccountedVolume = true;
        GetBlockLocations range =
                new GetBlockLocations("/f", 0, PREFETCH_LENGTH).withPurpose(GetBlockLocations.Purpose.RANGE);

        cluster.safeModeEndingSoon = true;
        simulation.runFor(Duration.ofSeconds(10));
        assertRefused(RETRIABLE, range.withPurpose(GetBlockLocations.Purpose.WHOLE_READ));

        cluster.safeModeEndingSoon = false;
        assertThat(call(range).blocks())
                .extracting(block -> block.nodes().size())
                .containsExactly(3, 0, 3);
    }

    @Test
    void listsTheBlockBeforeAnOpenBlockInAStatus() {
        BlockVersion closedBlock = writeFile("/f", 2 * BLOCK_SIZE);
        long streamId =
                call(new ClientRequest.Append("/f", WRITER, true)).status().fileId();
        BlockVersion openBlock = call(new ClientRequest.AddBlock("/f", streamId, WRITER, closedBlock, List.of()))
                .block();

        assertThat(call(new ClientRequest.GetFileInfo("/f", false, false, true))
                        .orElseThrow()
                        .locations()
                        .blocks())
                .extracting(LocatedBlock::block)
                .containsExactly(closedBlock, openBlock);
    }

    @Test
    void addsOnlyAnOpenBlockToAStatusOnRequest() {
        BlockVersion block = startFile("/open");
        writeFile("/closed", 1);

        assertThat(call(new ClientRequest.GetFileInfo("/open", false, false, true))
                        .orElseThrow()
                        .locations()
                        .lastBlock()
                        .block())
                .isEqualTo(block);
        assertThat(call(new ClientRequest.GetFileInfo("/closed", false, false, true))
                        .orElseThrow()
                        .locations())
                .isNull();
    }
}
