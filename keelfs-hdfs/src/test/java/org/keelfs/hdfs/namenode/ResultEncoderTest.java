package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.hdfs.rpc.MessageWriter;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.SharedBlockList;

class ResultEncoderTest {
    private final ResultEncoder encoder = new ResultEncoder("pool");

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
