package org.keelfs.hdfs.datanode;

import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;

/** The two ports on which one storage node serves Hadoop clients. */
public final class DataServices implements Closeable {
    private static final int RPC_WORKER_COUNT = 4;

    private final DataTransferServer transferServer;
    private final EventLoopGroup rpcLoops;
    private final RpcServer rpcServer;

    private DataServices(DataTransferServer transferServer, EventLoopGroup rpcLoops, RpcServer rpcServer) {
        this.transferServer = transferServer;
        this.rpcLoops = rpcLoops;
        this.rpcServer = rpcServer;
    }

    /** Binds the node's {@link Port#MAIN} and {@link Port#DATANODE_RPC}. */
    public static DataServices start(
            NodeRuntime runtime, Configuration configuration, NodeAddress address, ReplicaAccess replicas)
            throws IOException {
        DataTransferServer transferServer = new DataTransferServer(configuration);
        EventLoopGroup rpcLoops = NettyTransport.createGroup("datanode-rpc", 1);
        try {
            transferServer.listen(address.resolve(Port.MAIN), replicas);
            RpcProtocol protocol = ClientDatanodeService.createProtocol(
                    replicas, runtime.getWorkerPool("datanode-rpc", RPC_WORKER_COUNT));
            return new DataServices(
                    transferServer,
                    rpcLoops,
                    new RpcServer(rpcLoops, address.resolve(Port.DATANODE_RPC), configuration, List.of(protocol)));
        } catch (IOException | RuntimeException e) {
            stopThreads(transferServer, rpcLoops);
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        rpcServer.close();
        stopThreads(transferServer, rpcLoops);
    }

    private static void stopThreads(DataTransferServer transferServer, EventLoopGroup rpcLoops) throws IOException {
        rpcLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        transferServer.close();
    }
}
