package org.keelfs.journal.checkpoint;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.Chunk;
import org.keelfs.journal.proto.StoredCheckpoint;

/** The wire protocol of journal_checkpoint.proto, and the validity of its messages. */
final class CheckpointProtocol {
    static final Protocol<CheckpointRequest, CheckpointReply> PROTOCOL = new Protocol<>(
            "journal-checkpoint",
            1,
            Port.PEER,
            CheckpointRequest.parser(),
            CheckpointReply.parser(),
            CheckpointDirectory.KEPT_CHECKPOINT_COUNT * CheckpointClient.MAX_CHUNK_BYTES + 1024);

    private static final Pattern CHUNK_KEY = Pattern.compile("[a-z0-9_-]{1,128}");

    private CheckpointProtocol() {}

    static boolean isValidKey(String key) {
        return CHUNK_KEY.matcher(key).matches();
    }

    static void validateKey(String key) {
        if (!isValidKey(key)) {
            throw new IllegalArgumentException("chunk key must match " + CHUNK_KEY + ", got '" + key + "'");
        }
    }

    static void validateCheckpoint(StoredCheckpoint checkpoint) {
        if (checkpoint.getTransactionId() < 1) {
            throw new IllegalArgumentException("transactionId must be >= 1, got " + checkpoint.getTransactionId());
        }
        validateSize("manifest and keys", checkpoint.getSerializedSize());
        checkpoint.getChunkKeysList().forEach(CheckpointProtocol::validateKey);
    }

    static Chunk createChunk(String key, ByteString data) {
        validateSize("chunk '" + key + "'", data.size());
        return Chunk.newBuilder()
                .setKey(key)
                .setData(data)
                .setCrc32C(computeChecksum(data))
                .build();
    }

    static boolean isIntact(Chunk chunk, String expectedKey) {
        return chunk.getKey().equals(expectedKey) && chunk.getCrc32C() == computeChecksum(chunk.getData());
    }

    static StoredCheckpoint encode(Checkpoint checkpoint) {
        return StoredCheckpoint.newBuilder()
                .setTransactionId(checkpoint.transactionId())
                .setManifest(checkpoint.manifest())
                .addAllChunkKeys(checkpoint.chunkKeys())
                .build();
    }

    static Checkpoint decode(StoredCheckpoint checkpoint) {
        return new Checkpoint(checkpoint.getTransactionId(), checkpoint.getManifest(), checkpoint.getChunkKeysList());
    }

    private static void validateSize(String description, int byteCount) {
        if (byteCount > CheckpointClient.MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException(
                    description + " must be at most " + CheckpointClient.MAX_CHUNK_BYTES + " bytes, got " + byteCount);
        }
    }

    private static int computeChecksum(ByteString data) {
        CRC32C checksum = new CRC32C();
        data.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
