package org.keelfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.junit.jupiter.api.Test;

class BlockListsTest {
    @Test
    void keepsOneInstanceOfEachNodeInTheServersOrder() throws IOException {
        LocatedBlocks reply = new LocatedBlocks(
                0,
                false,
                List.of(createBlock("a", "b"), createBlock("b", "placeholder:a", "a")),
                null,
                true,
                null,
                null);
        ClientProtocol server = Reflection.newProxy(ClientProtocol.class, (_, _, _) -> reply);

        LocatedBlocks blocks = BlockLists.fetchBlocks(server, "/file", 0, Long.MAX_VALUE);

        DatanodeInfo[] first = blocks.get(0).getLocations();
        DatanodeInfo[] second = blocks.get(1).getLocations();
        assertThat(second).extracting(DatanodeInfo::getDatanodeUuid).containsExactly("b", "placeholder:a", "a");
        assertThat(second[0]).isSameAs(first[1]);
        assertThat(second[2]).isSameAs(first[0]);
    }

    private static LocatedBlock createBlock(String... nodeNames) {
        return new LocatedBlock(
                new ExtendedBlock("pool", 1),
                Arrays.stream(nodeNames)
                        .map(name -> new DatanodeInfo.DatanodeInfoBuilder()
                                .setIpAddr("127.0.0.1")
                                .setDatanodeUuid(name)
                                .build())
                        .toArray(DatanodeInfo[]::new));
    }
}
