package org.keelfs.hdfs.rpc;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** The methods of one Hadoop protocol. Add all methods before passing it to an {@link RpcServer}. */
public final class RpcProtocol {
    /** Handles one method. */
    @FunctionalInterface
    public interface Handler<Q> {
        /**
         * Runs on a network thread, so it must not block. It completes {@code call} exactly once, now or
         * later from any thread. An {@link IllegalArgumentException} fails the call with its message.
         */
        void handle(RpcCall call, Q request);
    }

    /** A method's request parser and handler. */
    record Method<Q extends MessageLite>(Parser<Q> parser, Handler<Q> handler) {
        void invoke(RpcCall call, CodedInputStream input) throws IOException {
            Q request = input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
            String malformedField = RequestText.findMalformedField((Message) request);
            if (malformedField != null) {
                throw new IllegalArgumentException("the field " + malformedField + " is not valid UTF-8");
            }
            handler.handle(call, request);
        }
    }

    private final String name;
    private final Map<String, Method<?>> methods = new HashMap<>();

    /** {@code name} is the protocol name on the wire, which is the name of Hadoop's interface. */
    public RpcProtocol(String name) {
        this.name = name;
    }

    /** Adds a method and returns this protocol. */
    public <Q extends MessageLite> RpcProtocol addMethod(String methodName, Parser<Q> parser, Handler<Q> handler) {
        if (methods.putIfAbsent(methodName, new Method<>(parser, handler)) != null) {
            throw new IllegalArgumentException("Duplicate method " + methodName + " in " + name);
        }
        return this;
    }

    String getName() {
        return name;
    }

    @Nullable
    Method<?> findMethod(String methodName) {
        return methods.get(methodName);
    }
}
