package org.keelfs.hdfs.transfer;

import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;

/**
 * Which connections of a pipeline member carry {@linkplain Packet#createConfirmation confirmations}. An ack tells a member that the later
 * members have synced, and a confirmation that the earlier ones have. It needs both before it shows readers a length. A member offers
 * confirmations in its request, and sends them only if the response accepts them.
 *
 * @param received whether the previous member sends confirmations
 * @param sent whether the next member expects confirmations
 */
record SyncConfirmations(boolean received, boolean sent) {
    private static final String MARKER = "sync-confirmations";

    /**
     * Returns whether the member that got {@code request} offers confirmations. Only the first member starts them, because only it inserts the
     * sync point before a block's last packet. Without that, a later member would wait for an ack that needs its own confirmation.
     */
    static boolean shouldOffer(OpWriteBlockProto request, boolean showsOnlySyncedBytes) {
        return request.hasSource() ? isOffered(request) : showsOnlySyncedBytes;
    }

    private static boolean isOffered(OpWriteBlockProto request) {
        return request.getSource().getLocation().equals(MARKER);
    }

    /** Returns the {@code source} of a request to {@code next}. Every member replaces that field, so an offer covers one connection. */
    static DatanodeInfoProto createSource(DatanodeInfoProto next, boolean offered) {
        return next.toBuilder().setLocation(offered ? MARKER : "").build();
    }

    static SyncConfirmations negotiate(OpWriteBlockProto request, BlockOpResponseProto downstreamResponse) {
        return new SyncConfirmations(
                isOffered(request), downstreamResponse.getMessage().equals(MARKER));
    }

    /** Returns this member's response to a successful setup. */
    BlockOpResponseProto createResponse() {
        return received ? WireFormat.SUCCESS.toBuilder().setMessage(MARKER).build() : WireFormat.SUCCESS;
    }
}
