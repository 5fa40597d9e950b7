package org.keelfs.metadata.namespace.read;

/**
 * The result of a query that ran beside the apply thread.
 *
 * @param transactionId no later namespace edit has affected {@code value}
 */
public record QueryResult<R>(R value, long transactionId) {}
