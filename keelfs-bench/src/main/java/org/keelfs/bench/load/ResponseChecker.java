package org.keelfs.bench.load;

import static org.keelfs.bench.load.WrongAnswerException.checkEqual;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.WireFormat;
import org.keelfs.metadata.api.NodeLocation;

/**
 * Passes the fields of the two large responses to an {@link AnswerChecker} without building message objects, which would
 * take processors from the system under test. It expects fields in the order of their numbers, as both systems send them.
 */
record ResponseChecker(AnswerChecker checker, CodedInputStream input) {
    /** Checks a response to {@code getBlockLocations}, and returns the position after its last block, or that of the first block with placeholder locations. */
    int checkBlockLocations(int file, int firstPosition) throws IOException {
        enterMessage(GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER);
        checkEqual(
                "file length",
                checker.getDataset().getFileLength(file),
                readInteger(LocatedBlocksProto.FILELENGTH_FIELD_NUMBER));
        int position = firstPosition;
        boolean hasBlock = false;
        for (; findField(LocatedBlocksProto.BLOCKS_FIELD_NUMBER); position++) {
            hasBlock = true;
            int outerLimit = input.pushLimit(input.readRawVarint32());
            if (!checkBlock(file, position, firstPosition > 0)) {
                break;
            }
            leaveMessage(outerLimit);
        }
        boolean unreported = checker.expectsAbsentNodes() && hasBlock;
        checkEqual("presence of a block", true, position > firstPosition || unreported);
        return position;
    }

    /** Checks a response to {@code getListing}. */
    void checkListing(int directory) throws IOException {
        enterMessage(GetListingResponseProto.DIRLIST_FIELD_NUMBER);
        List<String> names = new ArrayList<>();
        LongArrayList lengths = new LongArrayList();
        while (findField(DirectoryListingProto.PARTIALLISTING_FIELD_NUMBER)) {
            int outerLimit = input.pushLimit(input.readRawVarint32());
            requireField(HdfsFileStatusProto.PATH_FIELD_NUMBER);
            names.add(input.readString());
            lengths.add(readInteger(HdfsFileStatusProto.LENGTH_FIELD_NUMBER));
            leaveMessage(outerLimit);
        }
        checkEqual(
                "last field",
                DirectoryListingProto.REMAININGENTRIES_FIELD_NUMBER,
                WireFormat.getTagFieldNumber(input.getLastTag()));
        checker.checkListing(directory, names.size(), input.readUInt32() > 0, names::get, lengths::getLong);
    }

    /**
     * Returns false, without having checked the block, if it has placeholder locations, or none in a reply after the first.
     * A stream asks again when it reaches such a block.
     */
    private boolean checkBlock(int file, int position, boolean isLaterReply) throws IOException {
        int blockLimit = enterMessage(LocatedBlockProto.B_FIELD_NUMBER);
        long blockId = readInteger(ExtendedBlockProto.BLOCKID_FIELD_NUMBER);
        long generationStamp = readInteger(ExtendedBlockProto.GENERATIONSTAMP_FIELD_NUMBER);
        long length = readInteger(ExtendedBlockProto.NUMBYTES_FIELD_NUMBER);
        leaveMessage(blockLimit);
        int locationCount = 0;
        for (; findField(LocatedBlockProto.LOCS_FIELD_NUMBER); locationCount++) {
            int outerLimit = input.pushLimit(input.readRawVarint32());
            int nodeLimit = enterMessage(DatanodeInfoProto.ID_FIELD_NUMBER);
            int transferPort = (int) readInteger(DatanodeIDProto.XFERPORT_FIELD_NUMBER);
            if (readInteger(DatanodeIDProto.IPCPORT_FIELD_NUMBER) == NodeLocation.PLACEHOLDER_RPC_PORT) {
                return false;
            }
            checker.checkLocation(file, position, transferPort);
            leaveMessage(nodeLimit);
            leaveMessage(outerLimit);
        }
        if (locationCount == 0 && (isLaterReply || checker.expectsAbsentNodes())) {
            return false;
        }
        checker.checkBlock(file, position, blockId, generationStamp, length, locationCount);
        return true;
    }

    /** Skips the fields with lower numbers, reads the next tag, and returns whether it is that of {@code fieldNumber}. */
    private boolean findField(int fieldNumber) throws IOException {
        int tag = input.readTag();
        for (; tag != 0 && WireFormat.getTagFieldNumber(tag) < fieldNumber; tag = input.readTag()) {
            input.skipField(tag);
        }
        return WireFormat.getTagFieldNumber(tag) == fieldNumber;
    }

    private void requireField(int fieldNumber) throws IOException {
        if (!findField(fieldNumber)) {
            throw new WrongAnswerException(
                    "the response lacks field " + fieldNumber + " before byte " + input.getTotalBytesRead());
        }
    }

    private long readInteger(int fieldNumber) throws IOException {
        requireField(fieldNumber);
        return input.readUInt64();
    }

    /** Returns the argument of {@link #leaveMessage}. */
    private int enterMessage(int fieldNumber) throws IOException {
        requireField(fieldNumber);
        return input.pushLimit(input.readRawVarint32());
    }

    private void leaveMessage(int outerLimit) throws IOException {
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outerLimit);
    }
}
