package org.keelfs.core.token;

/** The part of {@link BlockTokens} that a storage node needs. */
public interface TokenVerifier {
    /** Returns the contents of an authentic, unexpired token for {@code blockId}. */
    BlockToken verifyToken(byte[] token, long blockId) throws InvalidTokenException;
}
