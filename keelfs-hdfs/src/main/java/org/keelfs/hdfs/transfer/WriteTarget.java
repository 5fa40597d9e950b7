package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.storage.replica.ProgressListener;

/**
 * The node to which this one has sent a write request. The request uses an idle connection if there is one, and is sent
 * again on a new connection if the node turns out to have closed that. Not thread-safe.
 */
final class WriteTarget implements AutoCloseable {
    /** The name can appear in heartbeats. */
    private static final int MAX_NAME_LENGTH = 63;

    private final TransferContext context;
    private final InetSocketAddress address;
    private final PeerMonitor.Peer peer;
    private final ByteBuffer encodedRequest;
    private final Duration timeout;
    private final BooleanSupplier silenceDetector;
    private DataSocket socket;
    private boolean possiblyClosed;
    private boolean reusable;

    /** True while the node may be verifying or moving its replica, which delays its answer on a fast link too. */
    private volatile boolean resuming;

    /** Sends {@code request} to {@code target}, which a client chose. With {@code probed}, a silent node times out early. */
    WriteTarget(TransferContext context, DatanodeIDProto target, OpWriteBlockProto request, boolean probed)
            throws IOException {
        if (target.getXferPort() < 1 || target.getXferPort() > 0xffff) {
            throw new ProtocolException("The pipeline target has the invalid port " + target.getXferPort());
        }
        if (target.getDatanodeUuid().length() > MAX_NAME_LENGTH) {
            throw new ProtocolException("The pipeline target's name exceeds " + MAX_NAME_LENGTH + " characters");
        }
        this.context = context;
        this.address = new InetSocketAddress(target.getIpAddr(), target.getXferPort());
        if (address.isUnresolved() || !context.trustedNetworks().contains(address)) {
            throw new ProtocolException(
                    "The pipeline target " + address + " is not in " + RpcSettings.TRUSTED_NETWORKS.name());
        }
        this.encodedRequest = WireFormat.encodeRequest(WireFormat.WRITE_BLOCK, request);
        this.timeout = context.settings().getDownstreamTimeout(request.getTargetsCount() + 1);
        this.peer = new PeerMonitor.Peer(target.getDatanodeUuid(), target.getIpAddr(), address);
        context.peers().recordTarget(peer);
        // The answer to a transfer follows a whole replica and its sync, so it is late on a fast link too.
        boolean lastMember = request.getTargetsCount() == 0
                && request.getStage() != OpWriteBlockProto.BlockConstructionStage.TRANSFER_RBW;
        this.resuming = request.getStage() != OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
        this.silenceDetector = () -> probed && context.peers().isSilent(peer, lastMember && !resuming);
        DataSocket idleSocket = context.idleConnections().takeSocket(address);
        this.possiblyClosed = idleSocket != null;
        this.socket = idleSocket == null ? connectAndSend() : idleSocket;
        if (possiblyClosed) {
            try {
                socket.setTimeout(timeout);
                socket.setSilenceDetector(silenceDetector);
                socket.writeFully(encodedRequest.duplicate());
            } catch (IOException e) {
                replaceIdleSocket(e);
            }
        }
    }

    /** Returns the connection, which can change until {@link #readResponse} has first returned. */
    DataSocket getSocket() {
        return socket;
    }

    PeerMonitor.Peer getPeer() {
        return peer;
    }

    /** Waits for the node's next response. */
    BlockOpResponseProto readResponse() throws IOException {
        return readResponse(() -> {});
    }

    BlockOpResponseProto readResponse(ProgressListener keepaliveListener) throws IOException {
        try {
            BlockOpResponseProto response = socket.readPaddedMessage(BlockOpResponseProto.parser(), () -> {
                possiblyClosed = false;
                keepaliveListener.onProgress();
            });
            possiblyClosed = false;
            resuming = false;
            context.peers().recordAnswer(peer);
            return response;
        } catch (IOException e) {
            replaceIdleSocket(e);
            return readResponse(keepaliveListener);
        }
    }

    /** Records that the node has acknowledged the last packet, and that no other thread uses the connection. */
    void markReusable() {
        reusable = true;
    }

    @Override
    public void close() {
        if (reusable) {
            context.idleConnections().addSocket(address, socket);
        } else {
            socket.close();
        }
    }

    /** Throws {@code error} unless it can mean that an idle connection was closed. A second timeout would outlast the sender's. */
    private void replaceIdleSocket(IOException error) throws IOException {
        socket.close();
        if (!possiblyClosed || error instanceof SocketTimeoutException) {
            throw error;
        }
        possiblyClosed = false;
        socket = connectAndSend();
    }

    private DataSocket connectAndSend() throws IOException {
        DataSocket newSocket = context.watchdog()
                .watchChannel(SocketChannel.open(), context.settings().pipelineTimeout());
        try {
            newSocket.setSilenceDetector(silenceDetector);
            newSocket.connect(address);
            context.handshake().runAsClient(newSocket);
            newSocket.setTimeout(timeout);
            newSocket.writeFully(encodedRequest.duplicate());
            return newSocket;
        } catch (IOException e) {
            newSocket.close();
            context.peers().recordFailure(peer);
            throw e;
        }
    }
}
