package org.keelfs.core.net;

/** The listeners of a node, as offsets from its configured port. */
public enum Port {
    /** Metadata server or its router: Hadoop RPC. Storage node: data transfer. Journal node: the edit log. */
    MAIN(0),
    /** Every node: metrics, health and the status page. */
    HTTP(1),
    /** Metadata server: operator commands. */
    ADMIN(2),
    /** Metadata server: heartbeats. */
    HEARTBEAT(3),
    /** Metadata server: block reports. */
    REPORT(4),
    /** Metadata server: the links of routers. */
    ROUTER(5),
    /** Storage node: orders from the active metadata server. */
    ORDER(4),
    /** Storage node: copies between nodes. Journal node: checkpoints and bulk catch-up. */
    PEER(2),
    /** Storage node: Hadoop's ClientDatanodeProtocol. */
    DATANODE_RPC(3);

    /** The number of consecutive ports that a metadata server uses. */
    public static final int METADATA_SERVER_PORT_COUNT = 6;

    /** The number of consecutive ports that a journal node or a storage node uses at most. */
    public static final int NODE_PORT_COUNT = 5;

    private final int offset;

    Port(int offset) {
        this.offset = offset;
    }

    public int getOffset() {
        return offset;
    }
}
