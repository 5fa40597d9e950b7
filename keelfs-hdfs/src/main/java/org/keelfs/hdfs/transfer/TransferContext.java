package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.TrustedNetworks;

/** What the operations of one listener share. */
record TransferContext(
        ReplicaAccess replicas,
        TransferSettings settings,
        TrustedNetworks trustedNetworks,
        SocketWatchdog watchdog,
        BufferPool buffers,
        Executor threads) {
    /** Connects to {@code target}, which a client chose, and sends it a write request. */
    DataSocket sendWriteRequest(DatanodeIDProto target, OpWriteBlockProto request) throws IOException {
        if (target.getXferPort() < 1 || target.getXferPort() > 0xffff) {
            throw new ProtocolException("The pipeline target has the invalid port " + target.getXferPort());
        }
        InetSocketAddress address = new InetSocketAddress(target.getIpAddr(), target.getXferPort());
        if (address.isUnresolved() || !trustedNetworks.contains(address)) {
            throw new ProtocolException(
                    "The pipeline target " + address + " is not in " + RpcSettings.TRUSTED_NETWORKS.name());
        }
        Duration timeout = settings.getDownstreamTimeout(request.getTargetsCount() + 1);
        SocketChannel channel = SocketChannel.open();
        DataSocket socket = watchdog.watchChannel(channel, timeout);
        try {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            channel.socket()
                    .connect(address, Math.clamp(settings.pipelineTimeout().toMillis(), 1, Integer.MAX_VALUE));
            socket.writeFully(WireFormat.encodeRequest(WireFormat.WRITE_BLOCK, request));
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }
}
