package org.keelfs.gateway.webhdfs;

import com.google.common.base.Strings;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/** The schema of {@code GET_BLOCK_LOCATIONS}, by which Hadoop 3.3 locates a file. It omits the block tokens. */
final class LocatedBlocksJson {
    private LocatedBlocksJson() {}

    static Object convertBlocks(LocatedBlocks blocks) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "fileLength", blocks.getFileLength(),
                "isLastBlockComplete", blocks.isLastBlockComplete(),
                "isUnderConstruction", blocks.isUnderConstruction(),
                "locatedBlocks",
                        blocks.getLocatedBlocks().stream()
                                .map(LocatedBlocksJson::convertBlock)
                                .toList()));
        if (blocks.getLastLocatedBlock() != null) {
            fields.put("lastLocatedBlock", convertBlock(blocks.getLastLocatedBlock()));
        }
        return fields;
    }

    private static Object convertBlock(LocatedBlock located) {
        ExtendedBlock block = located.getBlock();
        return Map.of(
                "block",
                        Map.of(
                                "blockId", block.getBlockId(),
                                "blockPoolId", block.getBlockPoolId(),
                                "generationStamp", block.getGenerationStamp(),
                                "numBytes", block.getNumBytes()),
                "isCorrupt", located.isCorrupt(),
                "locations",
                        Arrays.stream(located.getLocations())
                                .map(LocatedBlocksJson::convertNode)
                                .toList(),
                "startOffset", located.getStartOffset());
    }

    private static Object convertNode(DatanodeInfo node) {
        return Map.of(
                "hostName", node.getHostName(),
                "infoPort", node.getInfoPort(),
                "ipAddr", node.getIpAddr(),
                "ipcPort", node.getIpcPort(),
                "networkLocation", Strings.nullToEmpty(node.getNetworkLocation()),
                "storageID", node.getDatanodeUuid(),
                "xferPort", node.getXferPort());
    }
}
