package org.keelfs.hdfs.transfer;

import java.io.IOException;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;

/** Ends a connection whose request has been answered with an error. */
final class RefusedRequestException extends IOException {
    private static final long serialVersionUID = 1L;

    private RefusedRequestException(String message) {
        super(message);
    }

    /** Sends {@code response}, and returns the exception to throw. */
    static RefusedRequestException sendRefusal(DataSocket socket, BlockOpResponseProto.Builder response)
            throws IOException {
        socket.writeMessage(response.build());
        return new RefusedRequestException(response.getMessage());
    }
}
