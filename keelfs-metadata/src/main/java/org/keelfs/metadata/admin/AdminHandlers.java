package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/** The handlers of a set of operations. */
public final class AdminHandlers {
    /** Handles one operation on the apply thread. */
    @FunctionalInterface
    public interface Handler<Q, R> {
        /**
         * Calls {@code reply} once, on the apply thread, now or later; or throws before it has changed anything. The
         * dispatcher holds either outcome back until the records appended so far have committed.
         */
        void handle(Operator operator, Q request, Reply<R> reply) throws ClientException;
    }

    private final Map<String, Handler<ByteString, ByteString>> handlersByName = new HashMap<>();

    /** Adds a handler and returns this object. */
    public <Q extends Message, R extends Message> AdminHandlers add(
            AdminOperation<Q, R> operation, Handler<Q, R> handler) {
        handlersByName.put(
                operation.name(),
                (operator, request, reply) -> handler.handle(
                        operator,
                        parse(operation.requestParser(), request),
                        new CallbackReply<>(result -> reply.succeed(result.toByteString()), reply::fail)));
        return this;
    }

    @Nullable
    Handler<ByteString, ByteString> find(String operationName) {
        return handlersByName.get(operationName);
    }

    /** Returns a reply that takes the serialized result of {@code operation}. */
    static <R extends Message> Reply<ByteString> decodeResult(AdminOperation<?, R> operation, Reply<R> reply) {
        return new CallbackReply<>(
                result -> {
                    try {
                        reply.succeed(parse(operation.resultParser(), result));
                    } catch (ClientException e) {
                        reply.fail(e);
                    }
                },
                reply::fail);
    }

    private static <M extends Message> M parse(Parser<M> parser, ByteString bytes) throws ClientException {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "malformed admin message: " + e.getMessage());
        }
    }
}
