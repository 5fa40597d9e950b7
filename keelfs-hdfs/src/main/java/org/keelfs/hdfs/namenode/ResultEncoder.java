package org.keelfs.hdfs.namenode;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto.FileType;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageTypeProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.PoolIds;
import org.keelfs.core.net.Port;
import org.keelfs.hdfs.rpc.MessageWriter;
import org.keelfs.hdfs.token.TokenEnvelopes;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.SharedBlockList;

/** Writes the results that several calls share as fields of Hadoop's messages. Thread-safe. */
final class ResultEncoder {
    private static final byte[] EMPTY = {};
    private static final byte[] TOKEN_KIND = TokenEnvelopes.KIND.getBytes(StandardCharsets.UTF_8);

    /** Where clients before Hadoop 3 expect the flag. */
    private static final int ACL_PERMISSION_BIT = 1 << 12;

    private final byte[] poolId;
    private final @Nullable TokenEnvelopes envelopes;

    /** {@code envelopes} is null unless the security mode is secure. */
    ResultEncoder(String poolId, @Nullable TokenEnvelopes envelopes) {
        this.envelopes = envelopes;
        this.poolId = poolId.getBytes(StandardCharsets.UTF_8);
    }

    /** Converts between the two protobuf runtimes: ours, and the relocated one that Hadoop's messages use. */
    static ByteString encodeBytes(com.google.protobuf.ByteString bytes) {
        return org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }

    /** Returns a builder with the node's identity and rack.  */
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

    void writeStatus(MessageWriter output, int fieldNumber, FileStatus status) {
        int message = output.beginMessage(fieldNumber);
        output.writeInteger(
                HdfsFileStatusProto.FILETYPE_FIELD_NUMBER,
                status.directory() ? FileType.IS_DIR_VALUE : FileType.IS_FILE_VALUE);
        output.writeBytes(HdfsFileStatusProto.PATH_FIELD_NUMBER, status.name());
        output.writeInteger(HdfsFileStatusProto.LENGTH_FIELD_NUMBER, status.length());
        int permission = output.beginMessage(HdfsFileStatusProto.PERMISSION_FIELD_NUMBER);
        output.writeInteger(
                FsPermissionProto.PERM_FIELD_NUMBER, status.permission() | (status.hasAcl() ? ACL_PERMISSION_BIT : 0));
        output.endMessage(permission);
        output.writeString(HdfsFileStatusProto.OWNER_FIELD_NUMBER, status.owner());
        output.writeString(HdfsFileStatusProto.GROUP_FIELD_NUMBER, status.group());
        output.writeInteger(HdfsFileStatusProto.MODIFICATION_TIME_FIELD_NUMBER, status.modificationTime());
        output.writeInteger(HdfsFileStatusProto.ACCESS_TIME_FIELD_NUMBER, status.accessTime());
        output.writeInteger(HdfsFileStatusProto.BLOCK_REPLICATION_FIELD_NUMBER, status.replication());
        output.writeInteger(HdfsFileStatusProto.BLOCKSIZE_FIELD_NUMBER, status.blockSize());
        if (status.locations() != null) {
            writeBlocks(output, HdfsFileStatusProto.LOCATIONS_FIELD_NUMBER, status.locations());
        }
        output.writeInteger(HdfsFileStatusProto.FILEID_FIELD_NUMBER, status.fileId());
        output.writeInteger(HdfsFileStatusProto.CHILDRENNUM_FIELD_NUMBER, status.childCount());
        int flags = (status.hasAcl() ? HdfsFileStatusProto.Flags.HAS_ACL_VALUE : 0)
                | (status.snapshotRoot() ? HdfsFileStatusProto.Flags.SNAPSHOT_ENABLED_VALUE : 0);
        if (flags != 0) {
            output.writeInteger(HdfsFileStatusProto.FLAGS_FIELD_NUMBER, flags);
        }
        output.endMessage(message);
    }

    void writeBlocks(MessageWriter output, int fieldNumber, LocatedBlocks blocks) {
        int message = output.beginMessage(fieldNumber);
        output.writeInteger(LocatedBlocksProto.FILELENGTH_FIELD_NUMBER, blocks.fileLength());
        LocatedBlock lastBlock = blocks.lastBlock();
        com.google.protobuf.ByteString lastToken =
                lastBlock == null ? com.google.protobuf.ByteString.EMPTY : lastBlock.issueToken();
        if (blocks.sharedList() != null) {
            writeSharedBlocks(output, blocks, blocks.sharedList());
        } else {
            for (LocatedBlock block : blocks.blocks()) {
                writeBlock(
                        output,
                        LocatedBlocksProto.BLOCKS_FIELD_NUMBER,
                        block,
                        block == lastBlock ? lastToken : block.issueToken(),
                        getPoolId(blocks, block));
            }
        }
        output.writeBoolean(LocatedBlocksProto.UNDERCONSTRUCTION_FIELD_NUMBER, blocks.underConstruction());
        if (lastBlock != null) {
            writeBlock(output, LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER, lastBlock, lastToken, poolId);
        }
        output.writeBoolean(LocatedBlocksProto.ISLASTBLOCKCOMPLETE_FIELD_NUMBER, blocks.lastBlockComplete());
        output.endMessage(message);
    }

    void writeBlock(MessageWriter output, int fieldNumber, LocatedBlock block) {
        writeBlock(output, fieldNumber, block, block.issueToken(), poolId);
    }

    private byte[] getPoolId(LocatedBlocks located, LocatedBlock block) {
        if (block.offset() != 0 || !hasPoolIdSuffix(located)) {
            return poolId;
        }
        String suffix = PoolIds.formatSuffix(located.truncateMarker(), located.historyId());
        return Bytes.concat(poolId, suffix.getBytes(StandardCharsets.UTF_8));
    }

    private static boolean hasPoolIdSuffix(LocatedBlocks located) {
        return located.truncateMarker() != 0 || located.historyId() != 0;
    }

    /** Copies the runs of {@code blocks} that are shared, and encodes only the others. */
    private void writeSharedBlocks(MessageWriter output, LocatedBlocks located, SharedBlockList sharedList) {
        List<LocatedBlock> blocks = located.blocks();
        SharedBlockList.Encoding encoding = sharedList.getEncoding(this::encodeBlocks);
        int[] offsets = encoding.offsets();
        int runStart = 0;
        for (int index = 0; index < blocks.size(); index++) {
            LocatedBlock block = blocks.get(index);
            if (block != sharedList.getBlocks().get(index) || (index == 0 && hasPoolIdSuffix(located))) {
                output.writeRawBytes(encoding.bytes(), offsets[runStart], offsets[index]);
                writeBlock(
                        output,
                        LocatedBlocksProto.BLOCKS_FIELD_NUMBER,
                        block,
                        block.issueToken(),
                        getPoolId(located, block));
                runStart = index + 1;
            }
        }
        output.writeRawBytes(encoding.bytes(), offsets[runStart], offsets[blocks.size()]);
    }

    private SharedBlockList.Encoding encodeBlocks(List<LocatedBlock> blocks) {
        MessageWriter output = new MessageWriter();
        int[] offsets = new int[blocks.size() + 1];
        for (int index = 0; index < blocks.size(); index++) {
            writeBlock(output, LocatedBlocksProto.BLOCKS_FIELD_NUMBER, blocks.get(index));
            offsets[index + 1] = output.getPosition();
        }
        return new SharedBlockList.Encoding(output.toByteArray(), offsets);
    }

    private void writeBlock(
            MessageWriter output,
            int fieldNumber,
            LocatedBlock block,
            com.google.protobuf.ByteString token,
            byte[] blockPoolId) {
        int message = output.beginMessage(fieldNumber);
        int version = output.beginMessage(LocatedBlockProto.B_FIELD_NUMBER);
        output.writeBytes(ExtendedBlockProto.POOLID_FIELD_NUMBER, blockPoolId);
        output.writeInteger(
                ExtendedBlockProto.BLOCKID_FIELD_NUMBER, block.block().blockId());
        output.writeInteger(
                ExtendedBlockProto.GENERATIONSTAMP_FIELD_NUMBER, block.block().generation());
        output.writeInteger(
                ExtendedBlockProto.NUMBYTES_FIELD_NUMBER, block.block().length());
        output.endMessage(version);
        output.writeInteger(LocatedBlockProto.OFFSET_FIELD_NUMBER, block.offset());
        for (int index = 0; index < block.nodes().size(); index++) {
            output.writeBytes(
                    LocatedBlockProto.LOCS_FIELD_NUMBER,
                    getEncodedNode(block.nodes().get(index)));
        }
        output.writeBoolean(LocatedBlockProto.CORRUPT_FIELD_NUMBER, false);
        int tokenMessage = output.beginMessage(LocatedBlockProto.BLOCKTOKEN_FIELD_NUMBER);
        if (envelopes == null) {
            output.writeBytes(TokenProto.IDENTIFIER_FIELD_NUMBER, token);
            output.writeBytes(TokenProto.PASSWORD_FIELD_NUMBER, EMPTY);
            output.writeBytes(TokenProto.KIND_FIELD_NUMBER, EMPTY);
        } else {
            TokenEnvelopes.Envelope envelope = envelopes.wrapToken(block.block().blockId(), token.toByteArray());
            output.writeBytes(TokenProto.IDENTIFIER_FIELD_NUMBER, envelope.identifier());
            output.writeBytes(TokenProto.PASSWORD_FIELD_NUMBER, envelope.password());
            output.writeBytes(TokenProto.KIND_FIELD_NUMBER, TOKEN_KIND);
        }
        output.writeBytes(TokenProto.SERVICE_FIELD_NUMBER, EMPTY);
        output.endMessage(tokenMessage);
        for (int index = 0; index < block.nodes().size(); index++) {
            output.writeInteger(LocatedBlockProto.STORAGETYPES_FIELD_NUMBER, StorageTypeProto.DISK_VALUE);
            // A storage node chooses the volume itself, but the client's pipeline recovery needs an id for each node.
            output.writeBytes(LocatedBlockProto.STORAGEIDS_FIELD_NUMBER, EMPTY);
        }
        output.endMessage(message);
    }

    private static byte[] getEncodedNode(NodeLocation location) {
        return location.getEncoding(node -> encodeNode(node).build().toByteArray());
    }
}
