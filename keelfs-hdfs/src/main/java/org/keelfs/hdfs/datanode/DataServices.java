package org.keelfs.hdfs.datanode;

import java.io.IOException;
import java.util.List;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;

/** The two ports on which one storage node serves Hadoop clients, until its process ends. */
public final class DataServices {
    private static final int RPC_WORKER_COUNT = 4;

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final DataTransferServer transferServer;

    public DataServices(NodeRuntime runtime, Configuration configuration) throws IOException {
        this.runtime = runtime;
        this.configuration = configuration;
        this.transferServer = new DataTransferServer(configuration);
    }

    /** Returns the number of replicas that clients are writing now. Thread-safe. */
    public int getWriteCount() {
        return transferServer.getWriteCount();
    }

    /** Binds the node's {@link Port#MAIN} and {@link Port#DATANODE_RPC}. */
    public void listen(NodeAddress address, ReplicaAccess replicas) throws IOException {
        transferServer.listen(address.resolve(Port.MAIN), replicas);
        RpcProtocol protocol =
                ClientDatanodeService.createProtocol(replicas, runtime.getWorkerPool("datanode-rpc", RPC_WORKER_COUNT));
        var _ = new RpcServer(
                NettyTransport.createGroup("datanode-rpc", 1),
                address.resolve(Port.DATANODE_RPC),
                configuration,
                List.of(protocol));
    }
}
