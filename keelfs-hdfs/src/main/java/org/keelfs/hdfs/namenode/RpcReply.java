package org.keelfs.hdfs.namenode;

import java.util.function.Function;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.Reply;

/** Completes an RPC call with the outcome of a request. {@code encoder} runs on the call's network thread. */
record RpcReply<R>(RpcCall call, Function<R, ? extends MessageLite> encoder) implements Reply<R> {
    @Override
    public void succeed(R result) {
        call.respond(() -> encoder.apply(result));
    }

    @Override
    public void fail(ClientException error) {
        call.fail(ExceptionClassNames.getClassName(error.getKind()), String.valueOf(error.getMessage()));
    }

    @Override
    public boolean isAbandoned() {
        return call.isAbandoned();
    }
}
