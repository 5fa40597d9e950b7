package org.keelfs.hdfs.member;

import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;

/** Sends a metadata server's requests to a storage node's data port. */
final class DataPortClient {
    private DataPortClient() {}

    /** Blocks for up to {@code timeoutMillis} to connect, and as long again for the response. */
    static BlockOpResponseProto sendRequest(NodeAddress node, ByteBuffer request, int timeoutMillis)
            throws IOException {
        try (Socket socket = new Socket()) {
            // A reset leaves no port in TIME_WAIT.
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(timeoutMillis);
            socket.connect(node.resolve(Port.MAIN), timeoutMillis);
            socket.getOutputStream().write(request.array());
            BlockOpResponseProto response = BlockOpResponseProto.parseDelimitedFrom(socket.getInputStream());
            if (response == null) {
                throw new EOFException(node + " closed the connection");
            }
            return response;
        }
    }
}
