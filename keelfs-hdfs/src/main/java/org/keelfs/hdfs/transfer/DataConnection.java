package org.keelfs.hdfs.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ClientOperationHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ClientReadStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpBlockChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.storage.replica.ReplicaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one accepted connection. Any error ends that connection only. */
record DataConnection(TransferContext context, DataSocket socket, InetSocketAddress peer) {
    /** How long a connection may wait for a request. Clients keep one for reuse for 3 s. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(DataConnection.class);

    void serveRequests() {
        try (socket;
                StallScope _ = StallScope.open(socket::reset);
                DiskWatch disk = context.disks().openWatch()) {
            context.handshake().runAsServer(socket);
            while (serveRequest(disk)) {
                socket.setTimeout(REQUEST_TIMEOUT);
            }
        } catch (RefusedRequestException | ReplicaException | ProtocolException | InvalidProtocolBufferException e) {
            LOG.warn("Closed the data connection from {}: {}", peer, e.getMessage());
        } catch (IOException e) {
            LOG.debug("The data connection from {} ended: {}", peer, e.toString());
        }
    }

    /** Returns whether the connection can carry another request. */
    private boolean serveRequest(DiskWatch disk) throws IOException {
        int version = socket.readByte() << Byte.SIZE | socket.readByte();
        if (version != WireFormat.VERSION) {
            throw new ProtocolException(
                    "Unsupported data transfer version " + version + "; expected " + WireFormat.VERSION);
        }
        int operation = socket.readByte();
        if (operation != WireFormat.PROBE) {
            context.threads().lowerPriority();
        }
        switch (operation) {
            case WireFormat.READ_BLOCK -> {
                OpReadBlockProto request = readRequest(OpReadBlockProto.parser());
                try (var _ = context.reads().awaitPermit(socket, getClientKey(request.getHeader()))) {
                    BlockRead.serveRequest(context, socket, disk, request);
                }
                socket.readMessage(ClientReadStatusProto.parser());
            }
            case WireFormat.WRITE_BLOCK -> {
                OpWriteBlockProto request = readRequest(OpWriteBlockProto.parser());
                if (request.getStage() == BlockConstructionStage.TRANSFER_RBW) {
                    try (var _ = trackTransfer()) {
                        BlockTransfer.receiveReplica(context, socket, request);
                    }
                    return false;
                }
                PipelineClient client = new PipelineClient(request, peer.getAddress(), socket.getLocalAddress());
                try (var _ = acquireWritePermit(client)) {
                    return PipelineWrite.serveRequest(context, socket, disk, client);
                }
            }
            case WireFormat.PROBE ->
                PeerMonitor.serveProbe(socket, context.disks().getPeakWaitMillis());
            case WireFormat.BLOCK_CHECKSUM -> {
                OpBlockChecksumProto request = readRequest(OpBlockChecksumProto.parser());
                try (var _ = context.reads().awaitPermit(socket, peer.getHostString())) {
                    BlockChecksum.serveRequest(context, socket, request);
                }
            }
            case WireFormat.TRANSFER_BLOCK -> {
                try (var _ = trackTransfer()) {
                    BlockTransfer.serveRequest(context, socket, readRequest(OpTransferBlockProto.parser()));
                }
            }
            default ->
                throw RefusedRequestException.sendRefusal(
                        socket,
                        WireFormat.encodeError(
                                new ProtocolException("Unsupported data transfer operation " + operation)));
        }
        return true;
    }

    private RequestLimiter.Permit acquireWritePermit(PipelineClient client) throws IOException {
        String clientKey = getClientKey(client.request().getHeader());
        if (client.isRecovering()) {
            return context.writes().takePermit(clientKey);
        }
        return client.request().hasSource()
                ? context.writes().tryPermit(socket, clientKey)
                : context.writes().awaitPermit(socket, clientKey);
    }

    /** A node knows no users, so it counts requests by client. hdfs-native has a new name for each connection, and counts by address. */
    private String getClientKey(ClientOperationHeaderProto header) {
        return ClientProfile.identifyDataClient(header.getClientName()) == ClientProfile.RUST
                ? peer.getHostString()
                : header.getClientName();
    }

    private Closeable trackTransfer() {
        context.transferSockets().add(socket);
        return () -> context.transferSockets().remove(socket);
    }

    private <Q> Q readRequest(Parser<Q> parser) throws IOException {
        Q request = socket.readMessage(parser);
        socket.setTimeout(context.settings().idleTimeout());
        return request;
    }
}
