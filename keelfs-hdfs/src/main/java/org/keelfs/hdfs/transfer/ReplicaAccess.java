package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockToken;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.core.token.TokenVerifier;
import org.keelfs.hdfs.token.TokenEnvelopes;
import org.keelfs.storage.replica.PrefixReader;
import org.keelfs.storage.replica.ProgressListener;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;

/**
 * One node's replicas, and the checks that stand between them and clients.
 *
 * @param readGate whether an active metadata server has validated the replica
 * @param sessionId the id of the node's process in its heartbeats, or 0
 * @param envelopes the form of tokens in secure mode, otherwise null
 */
public record ReplicaAccess(
        ReplicaStore store,
        TokenVerifier tokens,
        Predicate<Replica> readGate,
        long sessionId,
        @Nullable TokenEnvelopes envelopes) {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
    private static final int MAX_RETRY_COUNT = 200;
    private static final int VERIFICATION_STEP_BYTES = 256 << 10;

    public ReplicaAccess(ReplicaStore store, TokenVerifier tokens, Predicate<Replica> readGate) {
        this(store, tokens, readGate, 0);
    }

    public ReplicaAccess(ReplicaStore store, TokenVerifier tokens, Predicate<Replica> readGate, long sessionId) {
        this(store, tokens, readGate, sessionId, null);
    }

    BlockToken verifyReadToken(BaseHeaderProto header) throws InvalidTokenException {
        return verifyReadToken(getToken(header), header);
    }

    BlockToken verifyChecksumToken(BaseHeaderProto header) throws InvalidTokenException {
        return verifyReadToken(ChecksumTokens.removePrefix(getToken(header)), header);
    }

    boolean hasPlaceholderToken(BaseHeaderProto header) {
        try {
            return Arrays.equals(getToken(header), BlockTokens.createPlaceholderToken());
        } catch (InvalidTokenException _) {
            return false;
        }
    }

    private BlockToken verifyReadToken(byte[] encodedToken, BaseHeaderProto header) throws InvalidTokenException {
        BlockToken token = tokens.verifyToken(encodedToken, header.getBlock().getBlockId());
        if (!token.readable()) {
            throw new InvalidTokenException("The token for block " + token.blockId() + " does not permit reading");
        }
        return token;
    }

    private byte[] getToken(BaseHeaderProto header) throws InvalidTokenException {
        return envelopes == null
                ? header.getToken().getIdentifier().toByteArray()
                : envelopes.unwrapToken(header.getToken());
    }

    BlockToken verifyWriteToken(BaseHeaderProto header, long generationStamp) throws InvalidTokenException {
        BlockToken token =
                tokens.verifyToken(getToken(header), header.getBlock().getBlockId());
        if (!token.writable() || generationStamp < 0 || generationStamp > token.maxGenerationStamp()) {
            throw new InvalidTokenException("The token for block " + token.blockId()
                    + " does not permit writing with stamp " + generationStamp);
        }
        return token;
    }

    /** Verifies the chunks that overlap the first {@code length} bytes. A damaged replica is marked corrupt. */
    static void verifyPrefix(ReplicaReader reader, long length, ProgressListener listener) throws IOException {
        for (long offset = 0; offset < length; offset += VERIFICATION_STEP_BYTES) {
            if (offset > 0) {
                listener.onProgress();
            }
            reader.verifyRange(offset, Math.min(VERIFICATION_STEP_BYTES, length - offset));
        }
    }

    /** Opens a replica that has at least {@code minLength} bytes, through {@link #retryUntilReady}. */
    ReplicaReader openReader(ExtendedBlockProto block, long minLength) throws IOException {
        return retryUntilReady(() -> openReaderOnce(block, minLength));
    }

    /** Like {@link #openReaderOnce}, for the part of the replica that {@code token} permits. */
    ReplicaReader openPermittedPrefix(BlockToken token, ExtendedBlockProto block, long minLength) throws IOException {
        if (minLength > token.maxReadLength()) {
            throw new InvalidTokenException("The token for block " + token.blockId() + " permits reading "
                    + token.maxReadLength() + " bytes, not " + minLength);
        }
        return PrefixReader.limit(openReaderOnce(block, minLength), token.maxReadLength());
    }

    /**
     * A client can learn of a location, or of a length, just before this node is ready to serve it, so those refusals are
     * retried for two seconds.
     */
    static <T> T retryUntilReady(DiskWatch.DiskCall<T> opener) throws IOException {
        for (int retryCount = 0; ; retryCount++) {
            try {
                return opener.run();
            } catch (ReplicaException e) {
                if (e.getReason() != Reason.NOT_READY || retryCount == MAX_RETRY_COUNT) {
                    throw e;
                }
            }
            try {
                Thread.sleep(RETRY_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for a replica");
            }
        }
    }

    /** Like {@link ReplicaStore#getVisibleLength}, for a replica that passes the read gate. It opens no file. */
    public OptionalLong getVisibleLength(ExtendedBlockProto block) throws IOException {
        Replica replica = store.findReplica(block.getBlockId());
        if (replica != null && !readGate.test(replica)) {
            throw createReadGateRefusal(replica);
        }
        return store.getVisibleLength(block.getBlockId(), block.getGenerationStamp());
    }

    /** Like {@link ReplicaStore#peekVisibleLength}, for a replica that passes the read gate. */
    public OptionalLong peekVisibleLength(ExtendedBlockProto block) {
        Replica replica = store.findReplica(block.getBlockId());
        return replica != null && readGate.test(replica)
                ? store.peekVisibleLength(block.getBlockId(), block.getGenerationStamp())
                : OptionalLong.empty();
    }

    private static ReplicaException createReadGateRefusal(Replica replica) {
        return new ReplicaException(Reason.NOT_READY, "No active metadata server has accepted " + replica);
    }

    /** Opens a replica without waiting; the reason NOT_READY marks a refusal that may soon end. */
    ReplicaReader openReaderOnce(ExtendedBlockProto block, long minLength) throws IOException {
        ReplicaReader reader = store.openClientReader(block.getBlockId(), block.getGenerationStamp());
        Replica replica = reader.getReplica();
        if (!readGate.test(replica)) {
            reader.close();
            throw createReadGateRefusal(replica);
        }
        if (replica.length() < minLength) {
            reader.close();
            throw new ReplicaException(
                    replica.state() == ReplicaState.OPEN ? Reason.NOT_READY : Reason.MISMATCH,
                    replica + " is shorter than " + minLength + " bytes");
        }
        return reader;
    }
}
