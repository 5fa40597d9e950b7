package org.keelfs.metadata.retry;

/**
 * What the reply to a committed change needs beyond its request. The meaning of the values depends on the change.
 *
 * @param editType the field number of the edit that the call wrote
 */
public record CallOutcome(int editType, long id, long value, int detail) {}
