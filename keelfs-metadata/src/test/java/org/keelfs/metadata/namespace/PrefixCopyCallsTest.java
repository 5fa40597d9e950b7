package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/** Truncates before feature version 4, which wait for a prefix copy. */
class PrefixCopyCallsTest extends NamespaceFixture {
    private static final Truncate TRUNCATE = new Truncate("/f", 500, WRITER);

    @BeforeEach
    void writeOneBlock() {
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(FeatureVersion.V3);
        writeFile("/f", 1000);
    }

    @Test
    void dropsATruncateWhoseClientHasDisconnected() {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        service.handle(createContext(), TRUNCATE, new Reply<>() {
            @Override
            public void succeed(Boolean result) {
                answer.complete(result);
            }

            @Override
            public void fail(ClientException error) {
                answer.complete(error);
            }

            @Override
            public boolean isAbandoned() {
                return true;
            }
        });
        finishCopy();

        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(1000L);
        assertFails(ErrorKind.STANDBY, answer);
    }

    /** A caller can give up without closing its connection, and a router repeats a call after a retryable error or a lost answer. */
    @Test
    void keepsAReplacementFromTheHeldAttemptAndItsRepeat() {
        CallContext context = createContext();
        CompletableFuture<Object> answer = submit(context, TRUNCATE);
        BlockVersion replacement = writeFile("/f", 900);
        finishCopy();
        assertFails(ErrorKind.IO, answer);

        failOver();
        CallContext repeated =
                new CallContext(user, 1, 2, context.callId(), AttemptNumbers.createRoutedNumber(0, 1), "host-1");
        assertFails(ErrorKind.RETRIABLE, submit(repeated, TRUNCATE));
        assertThat(cluster.prefixCopies).as("copies of the replacement").isEmpty();
        assertThat(getBlocks("/f")).containsExactly(replacement);

        CompletableFuture<Object> newCall = submit(TRUNCATE);
        finishCopy();
        assertThat(newCall).isCompletedWithValue(true);
    }

    @Test
    void keepsBytesThatWereAddedWhileATruncateWaited() {
        CompletableFuture<Object> answer = submit(TRUNCATE);
        writeFile("/tail", 1);
        call(new Concat("/f", List.of("/tail")));
        finishCopy();

        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(1000L, 1L);
        assertFails(ErrorKind.IO, answer);
    }

    @Test
    void answersEveryTruncateThatSharesACopy() {
        List<CompletableFuture<Object>> answers = List.of(submit(TRUNCATE), submit(TRUNCATE));
        finishCopy();

        assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
    }

    @Test
    void truncatesInsideBlockBySwappingInACopy() {
        writeFile("/f", 3000);
        List<BlockVersion> original = getBlocks("/f");
        CallContext context = createContext();
        CompletableFuture<Object> truncation = submit(context, new Truncate("/f", 1500, WRITER));
        CompletableFuture<Object> retry = submit(createRetry(context), new Truncate("/f", 1500, WRITER));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getBlocks("/f")).isEqualTo(original);

        cluster.prefixCopies.remove().accept(new int[] {0, 1});

        assertThat(List.of(truncation, retry))
                .allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(1024L, 476L);
        assertThat(getBlocks("/f").getLast().blockId())
                .isNotEqualTo(original.get(1).blockId());
        assertThat(image.blocks().getBlockCount()).isEqualTo(2);
        assertRefused(ErrorKind.INVALID_ARGUMENT, new Truncate("/f", 1501, WRITER));
    }

    @Test
    void truncationAtABlockBoundaryReplacesTheLastSurvivingBlock() {
        writeFile("/f", 3000);
        List<BlockVersion> original = getBlocks("/f");
        CallContext context = createContext();
        Truncate request = new Truncate("/f", 2 * BLOCK_SIZE, WRITER);
        CompletableFuture<Object> truncation = submit(context, request);
        assertThat(cluster.prefixCopies).hasSize(1);
        cluster.prefixCopies.remove().accept(new int[] {0, 1});
        assertThat(truncation).isCompletedWithValue(true);
        failOver();

        List<BlockVersion> truncated = getBlocks("/f");
        assertThat(truncated).extracting(BlockVersion::length).containsExactly(1024L, 1024L);
        assertThat(truncated.getFirst()).isEqualTo(original.getFirst());
        assertThat(truncated.getLast().blockId()).isNotEqualTo(original.get(1).blockId());
        assertThat(image.blocks().getBlockCount()).isEqualTo(2);

        writeFile("/source", 100);
        call(new Concat("/f", List.of("/source")));
        assertThat(call(createRetry(context), request)).isTrue();
        assertThat(getBlocks("/f"))
                .as("the blocks after a retry")
                .hasSize(3)
                .startsWith(truncated.toArray(BlockVersion[]::new));
    }

    @Test
    void namesTheRemedyIfNoNodeCopiesThePrefixOfATruncate() {
        writeFile("/f", 3000);
        CompletableFuture<Object> truncation = submit(new Truncate("/f", BLOCK_SIZE, WRITER));
        cluster.prefixCopies.remove().accept(new int[0]);

        assertThat(simulation.awaitResult(truncation))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error)
                                .hasMessageContainingAll(
                                        BLOCK_SIZE + " bytes of free space", "delete a file", "after a few seconds"));
    }

    @Test
    void truncationIsRetriableWhileHoldersDoNotRespond() {
        writeFile("/f", 700);
        CompletableFuture<Object> truncation = submit(new Truncate("/f", 5, WRITER));
        simulation.runUntil(() -> !cluster.prefixCopies.isEmpty());
        cluster.silentNodes.addAll(List.of(1, 2));
        cluster.prefixCopies.remove().accept(new int[] {0});

        assertFails(ErrorKind.RETRIABLE, truncation);
        assertRefused(ErrorKind.RETRIABLE, new Truncate("/f", 5, WRITER));
        assertThat(cluster.prefixCopies).isEmpty();
    }

    @Test
    void failedTruncationLeavesTheFileAndReleasesItsBlock() {
        BlockVersion block = writeFile("/f", 700);
        CompletableFuture<Object> truncation = submit(new Truncate("/f", 5, WRITER));
        cluster.prefixCopies.remove().accept(new int[] {0});
        assertFails(ErrorKind.IO, truncation);
        submit(new Truncate("/f", 6, WRITER));
        failOver(image.copyThroughCheckpoint());
        simulation.runUntil(() -> image.blocks().getBlockCount() == 1);
        assertThat(getBlocks("/f")).containsExactly(block);
    }

    @Test
    void changesTheMarkerBetweenItsTwoRecordsAndAfterThem() {
        writeFile("/f", 3 * BLOCK_SIZE);
        submit(new Truncate("/f", 2 * BLOCK_SIZE, WRITER));
        finishCopy();
        long finalMarker = call(new GetBlockLocations("/f", 0, BLOCK_SIZE)).truncateMarker();

        records.subList(
                        Iterables.indexOf(
                                records, record -> record.getNamespace().hasTruncate()),
                        records.size())
                .clear();
        failOver();

        assertThat(getBlocks("/f")).hasSize(3);
        assertThat(call(new GetBlockLocations("/f", 0, BLOCK_SIZE)).truncateMarker())
                .isNotIn(TruncateMarkers.NONE, finalMarker);
    }

    @Test
    void sealsTheBlockIfTheUpgradeIsFinalizedDuringTheCopy() {
        long blockId = getBlocks("/f").getFirst().blockId();
        CompletableFuture<Object> answer = submit(TRUNCATE);
        featureVersion.raiseTo(FeatureVersion.SEALED_BLOCKS);
        finishCopy();

        assertThat(answer).isCompletedWithValue(true);
        assertThat(image.blocks().isSealed(blockId)).isTrue();
        simulation.runUntil(() -> image.blocks().getBlockCount() == 1);
    }

    private void finishCopy() {
        cluster.prefixCopies.remove().accept(new int[] {0, 1, 2});
    }
}
