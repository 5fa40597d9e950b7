package org.keelfs.metadata.recovery;

/**
 * What accepting the loss of an open block would do.
 *
 * @param keptLength the number of the block's bytes that stay readable
 */
public record LossPreview(OpenBlock block, long keptLength) {}
