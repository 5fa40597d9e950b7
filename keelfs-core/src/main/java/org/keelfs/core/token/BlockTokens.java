package org.keelfs.core.token;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import javax.crypto.Mac;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Clock;

/**
 * Issues and verifies block tokens. Thread-safe. A token travels as the identifier of Hadoop's token
 * message, and has this big-endian layout:
 *
 * <pre>
 *  0 u8  format version       10 i64 highest generation stamp
 *  1 u8  1 if writable        18 u16 minimum replica count
 *  2 i64 block id             20 i64 expiry, in milliseconds since the Unix epoch
 * 28     the first 16 bytes of the HMAC-SHA256 of bytes 0 to 27
 * </pre>
 */
public final class BlockTokens implements TokenVerifier {
    public static final ConfigKey<Duration> LIFETIME =
            ConfigKey.ofPositiveDuration("token.lifetime", "10h", "How long a block token is valid.");
    public static final List<ConfigKey<?>> KEYS = List.of(LIFETIME);

    private static final byte FORMAT_VERSION = 1;
    private static final int BODY_BYTES = 28;
    private static final int SIGNATURE_BYTES = 16;

    private final ClusterSecret secret;
    private final Clock clock;
    private final long lifetimeMillis;
    private final long startWallMillis;
    private final long startNanos;

    /** A {@link Mac} is costly to create and not thread-safe. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Mac> macs = ThreadLocal.withInitial(this::createMac);

    public BlockTokens(ClusterSecret secret, Clock clock, Configuration configuration) {
        this.secret = secret;
        this.clock = clock;
        this.lifetimeMillis = configuration.get(LIFETIME).toMillis();
        this.startWallMillis = clock.wallTimeMillis();
        this.startNanos = clock.nowNanos();
    }

    public byte[] issueReadToken(long blockId) {
        return issueToken(blockId, false, 0, 0);
    }

    /** Issues a token for a pipeline that may use stamps up to {@code maxGenerationStamp}. */
    public byte[] issueWriteToken(long blockId, long maxGenerationStamp, int minReplicaCount) {
        return issueToken(blockId, true, maxGenerationStamp, minReplicaCount);
    }

    /** Returns the token of a block that is listed without a known replica. It grants nothing. */
    public static byte[] createPlaceholderToken() {
        return new byte[] {0};
    }

    @Override
    public BlockToken verifyToken(byte[] token, long blockId) throws InvalidTokenException {
        if (token.length != BODY_BYTES + SIGNATURE_BYTES || token[0] != FORMAT_VERSION) {
            throw new InvalidTokenException("The token for block " + blockId + " is missing or has an unknown format");
        }
        if (!MessageDigest.isEqual(computeSignature(token), Arrays.copyOfRange(token, BODY_BYTES, token.length))) {
            throw new InvalidTokenException("The token for block " + blockId + " has an invalid signature");
        }
        ByteBuffer body = ByteBuffer.wrap(token);
        BlockToken contents =
                new BlockToken(body.getLong(2), body.get(1) == 1, body.getLong(10), body.getChar(18), body.getLong(20));
        if (contents.blockId() != blockId) {
            throw new InvalidTokenException("The token is for block " + contents.blockId() + ", not " + blockId);
        }
        if (contents.expiryMillis() < clock.wallTimeMillis()) {
            throw new InvalidTokenException(
                    "The token for block " + blockId + " expired at " + contents.expiryMillis() + " ms");
        }
        return contents;
    }

    private byte[] issueToken(long blockId, boolean writable, long maxGenerationStamp, int minReplicaCount) {
        ByteBuffer token = ByteBuffer.allocate(BODY_BYTES + SIGNATURE_BYTES)
                .put(FORMAT_VERSION)
                .put((byte) (writable ? 1 : 0))
                .putLong(blockId)
                .putLong(maxGenerationStamp)
                .putChar((char) minReplicaCount)
                .putLong(getIssueMillis() + lifetimeMillis);
        return token.put(computeSignature(token.array())).array();
    }

    /** Ignores a backward jump of the wall clock, which storage nodes learn of only with their next heartbeat. */
    private long getIssueMillis() {
        return Math.max(clock.wallTimeMillis(), startWallMillis + (clock.nowNanos() - startNanos) / 1_000_000);
    }

    private byte[] computeSignature(byte[] token) {
        Mac mac = macs.get();
        mac.update(token, 0, BODY_BYTES);
        return Arrays.copyOf(mac.doFinal(), SIGNATURE_BYTES);
    }

    private Mac createMac() {
        return secret.createMac("block token");
    }
}
