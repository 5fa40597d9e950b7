package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.junit.jupiter.api.Test;
import org.keelfs.core.PoolIds;
import org.keelfs.hdfs.rpc.MessageWriter;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.SharedBlockList;

class ResultEncoderTest {
    private final ResultEncoder encoder = new ResultEncoder("pool", null);

    @Test
    void encodesAPartlySharedListLikeAnUnsharedOne() {
        List<LocatedBlock> blocks = new ArrayList<>(IntStream.range(0, 6)
                .mapToObj(index -> createBlock(index, "far"))
                .toList());
        SharedBlockList sharedList = new SharedBlockList(List.copyOf(blocks));
        for (int index : List.of(3, 0, 5, 4)) {
            LocatedBlocks unshared = new LocatedBlocks(1, 6, false, blocks, blocks.getLast(), true);
            assertThat(encodeBlocks(unshared.withBlocks(blocks, sharedList))).isEqualTo(encodeBlocks(unshared));
            blocks.set(index, createBlock(index, "local"));
        }
    }

    @Test
    void addsTheTruncateMarkerToThePoolIdOfTheFirstBlockOnly() throws IOException {
        List<LocatedBlock> blocks = List.of(createBlock(0, "far"), createBlock(1, "far"));
        LocatedBlocks marked = new LocatedBlocks(1, 2, false, blocks, blocks.getLast(), true, null, 0xab, 0);

        assertThat(decodePoolIds(marked)).containsExactly("pool-ab", "pool");
        assertThat(decodePoolIds(marked.withBlocks(blocks, new SharedBlockList(blocks))))
                .containsExactly("pool-ab", "pool");
        assertThat(decodePoolIds(marked.withBlocks(blocks.subList(1, 2), null))).containsExactly("pool");
    }

    @Test
    void addsTheHistoryIdToThePoolIdOfAFileWithoutAMarker() throws IOException {
        List<LocatedBlock> blocks = List.of(createBlock(0, "far"), createBlock(1, "far"));
        LocatedBlocks restored =
                new LocatedBlocks(1, 2, false, blocks, blocks.getLast(), true, new SharedBlockList(blocks), 0, 2);

        assertThat(decodePoolIds(restored)).containsExactly("pool@2", "pool");
        assertThat(decodePoolIds(restored)).map(PoolIds::removeHistoryId).containsOnly("pool");
    }

    private List<String> decodePoolIds(LocatedBlocks blocks) throws IOException {
        return GetBlockLocationsResponseProto.parseFrom(encodeBlocks(blocks)).getLocations().getBlocksList().stream()
                .map(block -> block.getB().getPoolId())
                .toList();
    }

    private byte[] encodeBlocks(LocatedBlocks blocks) {
        MessageWriter output = new MessageWriter();
        encoder.writeBlocks(output, 1, blocks);
        return output.toByteArray();
    }

    private static LocatedBlock createBlock(int index, String host) {
        return new LocatedBlock(
                new BlockVersion(index, 1, 1),
                index,
                List.of(new NodeLocation(host, host, 1, 2, "/rack")),
                BlockTokenSource.NONE);
    }
}
