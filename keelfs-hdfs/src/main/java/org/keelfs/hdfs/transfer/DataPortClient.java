package org.keelfs.hdfs.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.keelfs.metadata.api.NodeLocation;

/** Sends a metadata server's requests to a storage node's data port. */
final class DataPortClient {
    private DataPortClient() {}

    /** Blocks for up to {@code timeoutMillis} to connect, and as long again for the response. */
    static BlockOpResponseProto sendRequest(NodeLocation node, ByteBuffer request, int timeoutMillis)
            throws IOException {
        try (Socket socket = new Socket()) {
            // A reset leaves no port in TIME_WAIT.
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(new InetSocketAddress(node.host(), node.transferPort()), timeoutMillis);
            socket.getOutputStream().write(request.array());
            BlockOpResponseProto response = BlockOpResponseProto.parseDelimitedFrom(socket.getInputStream());
            if (response == null) {
                throw new EOFException(node.name() + " closed the connection");
            }
            return response;
        }
    }
}
