package org.keelfs.storage.order;

/**
 * The effect of a corrected server clock on block tokens, which a restart must preserve.
 *
 * @param seconds how far the time of the tokens from before the correction is behind this node's wall clock
 * @param expirySeconds this node's Unix time at which the last of those tokens expires
 */
public record TokenLag(long seconds, long expirySeconds) {
    public static final TokenLag NONE = new TokenLag(0, 0);
}
