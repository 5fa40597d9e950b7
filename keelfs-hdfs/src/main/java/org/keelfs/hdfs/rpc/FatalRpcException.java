package org.keelfs.hdfs.rpc;

import java.io.IOException;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;

/** A protocol violation, which is reported to the client before its connection is closed. */
public final class FatalRpcException extends IOException {
    private static final long serialVersionUID = 1;

    private final RpcErrorCodeProto errorCode;

    public FatalRpcException(RpcErrorCodeProto errorCode, String message) {
        super(message);
        this.errorCode = errorCode;
    }

    RpcErrorCodeProto getErrorCode() {
        return errorCode;
    }

    /** Returns the name of the exception class that a Hadoop server reports for the same violation. */
    String getExceptionClassName() {
        return switch (errorCode) {
            case FATAL_VERSION_MISMATCH -> "org.apache.hadoop.ipc.RPC$VersionMismatch";
            case FATAL_UNAUTHORIZED -> "org.apache.hadoop.security.AccessControlException";
            default -> ResponseWriter.SERVER_EXCEPTION;
        };
    }
}
