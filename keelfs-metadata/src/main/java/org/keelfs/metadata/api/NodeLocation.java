package org.keelfs.metadata.api;

/**
 * How a client reaches a storage node. The server reuses one instance while the node's address
 * stays the same, so a front end can cache its encoding.
 *
 * @param name the node's name, by which clients refer to it in later calls (HDFS's datanode UUID)
 * @param transferPort the port of the data transfer protocol
 * @param rpcPort the port of the storage node's Hadoop RPC server
 */
public record NodeLocation(String name, String host, int transferPort, int rpcPort, String rack) {
    /** The {@code rpcPort} of a placeholder, which no storage node has. */
    public static final int PLACEHOLDER_RPC_PORT = 0;

    /**
     * Returns a location that stands for no replica, and only directs a reader to this node's transfer port. It has its own
     * name, so that a client that marks it as failed still reads from the node.
     */
    public NodeLocation toPlaceholder() {
        return new NodeLocation("placeholder:" + name, host, transferPort, PLACEHOLDER_RPC_PORT, rack);
    }
}
