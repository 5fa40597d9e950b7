/**
 * Hadoop's DataTransferProtocol on a storage node: block reads, pipeline writes, replica transfers and block
 * checksums. Each connection has a thread that uses blocking sockets, so a packet goes from socket to socket to
 * disk without a hand-off, and reads use {@code sendfile}. All decisions about replicas belong to the {@link
 * org.keelfs.storage.replica.ReplicaStore}.
 */
@NullMarked
package org.keelfs.hdfs.transfer;

import org.jspecify.annotations.NullMarked;
