package org.keelfs.hdfs.rpc;

/**
 * Who makes the calls of a connection, as its {@link RpcHandshake} has established.
 *
 * @param user the name that the client stated, which satisfies {@link UserNames#RULE}
 */
public record CallerIdentity(String user) {}
