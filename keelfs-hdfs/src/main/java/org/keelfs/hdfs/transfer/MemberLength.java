package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ConnectException;
import java.util.OptionalLong;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;

/**
 * MEMBER_LENGTH: what one pipeline member knows about the length of an open block.
 *
 * @param fanOut whether the member is a pipeline of one, so that its acknowledged length says nothing about the others
 */
record MemberLength(Kind kind, long length, boolean fanOut) {
    /** A reader gets the members in this order. */
    enum Kind {
        /** The member has stayed in its pipeline, which has acknowledged {@code length} bytes to it. */
        ACKNOWLEDGED,
        /** The member's release lacks the operation. */
        UNSUPPORTED,
        /** The member holds {@code length} bytes. Some may be unacknowledged, or its disk may be an old copy. */
        STORED,
        /** The member has not answered, or was not asked. */
        SILENT,
        /** The process is not running or the replica is unusable, so that no recovery will rely on this member alone. */
        UNAVAILABLE
    }

    static final MemberLength NO_ANSWER = new MemberLength(Kind.SILENT, 0);

    MemberLength(Kind kind, long length) {
        this(kind, length, false);
    }

    /** The metadata server's side. It blocks. */
    static MemberLength queryMember(
            NodeLocation member, BlockVersion block, boolean mayAppendWithoutNewStamp, int timeoutMillis) {
        ExtendedBlockProto request = ExtendedBlockProto.newBuilder()
                .setPoolId("")
                .setBlockId(block.blockId())
                .setGenerationStamp(block.generation())
                // The length at which a finalized replica may predate an append.
                .setNumBytes(mayAppendWithoutNewStamp ? block.length() : -1)
                .build();
        try {
            BlockOpResponseProto response = DataPortClient.sendRequest(
                    member, WireFormat.encodeRequest(WireFormat.MEMBER_LENGTH, request), timeoutMillis);
            return switch (response.getStatus()) {
                case SUCCESS -> new MemberLength(Kind.ACKNOWLEDGED, Long.parseLong(response.getMessage()));
                case CHECKSUM_OK -> new MemberLength(Kind.ACKNOWLEDGED, Long.parseLong(response.getMessage()), true);
                case IN_PROGRESS -> new MemberLength(Kind.STORED, Long.parseLong(response.getMessage()));
                case ERROR_INVALID -> new MemberLength(Kind.UNSUPPORTED, 0);
                default -> new MemberLength(Kind.UNAVAILABLE, 0);
            };
        } catch (ConnectException e) {
            return new MemberLength(Kind.UNAVAILABLE, 0);
        } catch (IOException | NumberFormatException e) {
            return NO_ANSWER;
        }
    }

    /** The member's side. */
    static BlockOpResponseProto createResponse(TransferContext context, ExtendedBlockProto block) {
        ReplicaAccess replicas = context.replicas();
        try {
            OptionalLong visibleLength = ReplicaAccess.retryUntilReady(() -> replicas.getVisibleLength(block));
            Replica replica = replicas.store().findReplica(block.getBlockId());
            // Until a recovery commits, a later one can choose a shorter length.
            boolean recovered = replica != null
                    && replica.state() == ReplicaState.FINALIZED
                    && replica.generationStamp() > block.getGenerationStamp();
            // Go and Rust append without a new stamp, so an old disk from before the append has this state too.
            boolean mayPredateAppend = (replica == null || replica.state() == ReplicaState.FINALIZED)
                    && visibleLength.equals(OptionalLong.of(block.getNumBytes()));
            if (visibleLength.isPresent() && !recovered && !mayPredateAppend) {
                boolean fanOut = context.fanOutBlocks().containsBlock(block.getBlockId())
                        && replica != null
                        && replica.state() == ReplicaState.OPEN;
                return encodeLength(fanOut ? Status.CHECKSUM_OK : Status.SUCCESS, visibleLength.getAsLong());
            }
            try (ReplicaReader reader = replicas.openReaderOnce(block, 0)) {
                return encodeLength(Status.IN_PROGRESS, reader.getReplica().length());
            }
        } catch (IOException e) {
            return e instanceof ReplicaException refusal && refusal.getReason() == ReplicaException.Reason.NOT_FOUND
                    ? encodeLength(Status.IN_PROGRESS, 0)
                    : WireFormat.encodeError(e).build();
        }
    }

    /** Returns whether the member can answer a reader without the others. */
    boolean canAnswerReader() {
        return kind == Kind.ACKNOWLEDGED || kind == Kind.UNSUPPORTED;
    }

    private static BlockOpResponseProto encodeLength(Status status, long length) {
        return BlockOpResponseProto.newBuilder()
                .setStatus(status)
                .setMessage(Long.toString(length))
                .build();
    }
}
