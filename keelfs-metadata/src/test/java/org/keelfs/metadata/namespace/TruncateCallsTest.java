package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;

class TruncateCallsTest extends NamespaceFixture {
    private List<BlockVersion> original;

    @BeforeEach
    void writeThreeBlocks() {
        writeFile("/f", 3000);
        original = getBlocks("/f");
    }

    @Test
    void cutsAndSealsInOneRecordWhileNoHolderResponds() {
        cluster.silentNodes.addAll(List.of(0, 1, 2));
        int recordCount = records.size();

        assertThat(submit(new Truncate("/f", 1500, WRITER))).isCompletedWithValue(true);

        assertThat(records).hasSize(recordCount + 1);
        failOver(image.copyThroughCheckpoint());
        assertThat(getBlocks("/f")).containsExactly(original.getFirst(), withLength(original.get(1), 476));
        assertThat(image.blocks().isSealed(original.get(1).blockId())).isTrue();
        assertThat(image.blocks().getBlockCount()).isEqualTo(2);
        assertRefused(ErrorKind.INVALID_ARGUMENT, new Truncate("/f", 1501, WRITER));
    }

    @Test
    void sealsNoBlockAtABoundary() {
        call(new Truncate("/f", 2 * BLOCK_SIZE, WRITER));

        assertThat(getBlocks("/f")).isEqualTo(original.subList(0, 2));
        assertThat(image.blocks().isSealed(original.get(1).blockId())).isFalse();
    }

    @Test
    void completesTwoOverlappingTruncatesToDifferentLengths() {
        CompletableFuture<Object> first = submit(new Truncate("/f", 500, WRITER));
        CompletableFuture<Object> second = submit(new Truncate("/f", 100, WRITER));

        assertThat(List.of(first, second))
                .allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
        assertThat(getBlocks("/f")).containsExactly(withLength(original.getFirst(), 100));
    }

    @Test
    void retryCutsNoBytesThatWereAddedSince() {
        CallContext context = createContext();
        Truncate request = new Truncate("/f", 500, WRITER);
        call(context, request);
        failOver();
        writeFile("/tail", 100);
        call(new Concat("/f", List.of("/tail")));

        assertThat(call(createRetry(context), request)).isTrue();
        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(500L, 100L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DFSClient_1", "go-hdfs-1", "hdfs_native_client-1"})
    void appendStartsANewBlockAfterASealedOne(String clientName) {
        call(new Truncate("/f", 500, WRITER));

        assertThat(call(new Append("/f", clientName, false)).lastBlock()).isNull();
        assertThat(call(new AddBlock("/f", 0, clientName, null, List.of())).offset())
                .isEqualTo(500);
    }

    @Test
    void keepsADeclarationOfLoss() {
        image.blocks().declareLost(original.getFirst().blockId());

        call(new Truncate("/f", 500, WRITER));

        assertThat(image.blocks().getExpectedBlockCount()).isZero();
    }
}
