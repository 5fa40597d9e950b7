package org.keelfs.metadata.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a storage node. The server reuses one instance while the node's address
 * stays the same, so it can hold a front end's encoding.
 */
public final class NodeLocation {
    /** The {@code rpcPort} of a placeholder, which no storage node has. */
    public static final int PLACEHOLDER_RPC_PORT = 0;

    private final String name;
    private final String host;
    private final int transferPort;
    private final int rpcPort;
    private final String rack;
    private volatile byte @Nullable [] encoding;

    /**
     * @param name the node's name, by which clients refer to it in later calls (HDFS's datanode UUID)
     * @param transferPort the port of the data transfer protocol
     * @param rpcPort the port of the storage node's Hadoop RPC server
     */
    public NodeLocation(String name, String host, int transferPort, int rpcPort, String rack) {
        this.name = name;
        this.host = host;
        this.transferPort = transferPort;
        this.rpcPort = rpcPort;
        this.rack = rack;
    }

    public String name() {
        return name;
    }

    public String host() {
        return host;
    }

    public int transferPort() {
        return transferPort;
    }

    public int rpcPort() {
        return rpcPort;
    }

    public String rack() {
        return rack;
    }

    /** Returns the cached result of {@code encoder}, which must be the same function in every call. */
    public byte[] getEncoding(Function<NodeLocation, byte[]> encoder) {
        byte[] bytes = encoding;
        if (bytes == null) {
            bytes = encoder.apply(this);
            encoding = bytes;
        }
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeLocation location
                && name.equals(location.name)
                && host.equals(location.host)
                && transferPort == location.transferPort
                && rpcPort == location.rpcPort
                && rack.equals(location.rack);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name + " at " + host + ":" + transferPort + " in " + rack;
    }

    /**
     * Returns a location that stands for no replica, and only directs a reader to this node's transfer port. It has its own
     * name, so that a client that marks it as failed still reads from the node.
     */
    public NodeLocation toPlaceholder() {
        return new NodeLocation("placeholder:" + name, host, transferPort, PLACEHOLDER_RPC_PORT, rack);
    }
}
