package org.keelfs.hdfs.namenode;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.keelfs.core.net.Port;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;

/** Converts the results that several calls share to Hadoop's messages. Thread-safe. */
final class ResultEncoder {
    private static final TokenProto EMPTY_TOKEN = TokenProto.newBuilder()
            .setIdentifier(ByteString.EMPTY)
            .setPassword(ByteString.EMPTY)
            .setKindBytes(ByteString.EMPTY)
            .setServiceBytes(ByteString.EMPTY)
            .build();

    private record EncodedNode(NodeLocation location, DatanodeInfoProto info) {}

    private final Map<String, EncodedNode> encodedNodesByName = new ConcurrentHashMap<>();
    private final ByteString poolId;

    ResultEncoder(String poolId) {
        this.poolId = ByteString.copyFromUtf8(poolId);
    }

    /** Converts between the two protobuf runtimes: ours, and the relocated one that Hadoop's messages use. */
    static ByteString encodeBytes(com.google.protobuf.ByteString bytes) {
        return org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }

    /** Returns a builder with the node's identity and rack. Its strings are stored encoded, to serialize quickly. */
    static DatanodeInfoProto.Builder encodeNode(NodeLocation location) {
        ByteString host = ByteString.copyFromUtf8(location.host());
        String rack = location.rack().startsWith("/") ? location.rack() : "/" + location.rack();
        return DatanodeInfoProto.newBuilder()
                .setId(DatanodeIDProto.newBuilder()
                        .setIpAddrBytes(host)
                        .setHostNameBytes(host)
                        .setDatanodeUuidBytes(ByteString.copyFromUtf8(location.name()))
                        .setXferPort(location.transferPort())
                        .setInfoPort(location.transferPort() + Port.HTTP.getOffset())
                        .setIpcPort(location.rpcPort()))
                .setLocationBytes(ByteString.copyFromUtf8(rack));
    }

    HdfsFileStatusProto encodeStatus(FileStatus status) {
        HdfsFileStatusProto.Builder builder = HdfsFileStatusProto.newBuilder()
                .setFileType(
                        status.directory() ? HdfsFileStatusProto.FileType.IS_DIR : HdfsFileStatusProto.FileType.IS_FILE)
                .setPath(encodeBytes(status.name()))
                .setLength(status.length())
                .setPermission(FsPermissionProto.newBuilder().setPerm(status.permission()))
                .setOwner(status.owner())
                .setGroup(status.group())
                .setModificationTime(status.modificationTime())
                .setAccessTime(status.accessTime())
                .setBlockReplication(status.replication())
                .setBlocksize(status.blockSize())
                .setFileId(status.fileId())
                .setChildrenNum(status.childCount());
        if (status.locations() != null) {
            builder.setLocations(encodeBlocks(status.locations()));
        }
        return builder.build();
    }

    LocatedBlocksProto encodeBlocks(LocatedBlocks blocks) {
        LocatedBlocksProto.Builder builder = LocatedBlocksProto.newBuilder()
                .setFileLength(blocks.fileLength())
                .setUnderConstruction(blocks.underConstruction())
                .setIsLastBlockComplete(blocks.lastBlockComplete());
        LocatedBlock lastBlock = blocks.lastBlock();
        for (LocatedBlock block : blocks.blocks()) {
            LocatedBlockProto encoded = encodeBlock(block);
            builder.addBlocks(encoded);
            if (block == lastBlock) {
                builder.setLastBlock(encoded);
            }
        }
        if (lastBlock != null && !builder.hasLastBlock()) {
            builder.setLastBlock(encodeBlock(lastBlock));
        }
        return builder.build();
    }

    LocatedBlockProto encodeBlock(LocatedBlock block) {
        LocatedBlockProto.Builder builder = LocatedBlockProto.newBuilder()
                .setB(ExtendedBlockProto.newBuilder()
                        .setPoolIdBytes(poolId)
                        .setBlockId(block.block().blockId())
                        .setGenerationStamp(block.block().generation())
                        .setNumBytes(block.block().length()))
                .setOffset(block.offset())
                .setCorrupt(false)
                .setBlockToken(EMPTY_TOKEN.toBuilder().setIdentifier(encodeBytes(block.issueToken())));
        for (NodeLocation node : block.nodes()) {
            // A storage node chooses the volume itself, but the client's pipeline recovery needs an id for each node.
            builder.addLocs(getEncodedNode(node))
                    .addStorageTypes(StorageTypeProto.DISK)
                    .addStorageIDs("");
        }
        return builder.build();
    }

    private DatanodeInfoProto getEncodedNode(NodeLocation location) {
        EncodedNode node = encodedNodesByName.get(location.name());
        if (node == null || !node.location().equals(location)) {
            node = new EncodedNode(location, encodeNode(location).build());
            encodedNodesByName.put(location.name(), node);
        }
        return node.info();
    }
}
