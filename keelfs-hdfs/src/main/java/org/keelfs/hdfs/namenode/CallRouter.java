package org.keelfs.hdfs.namenode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.keelfs.hdfs.rpc.GatewaySignatures;
import org.keelfs.hdfs.rpc.MessageWriter;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.StateIds;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;

/** Adds methods to an RPC protocol that decode a call into a {@link ClientRequest} and encode its result. */
record CallRouter(RpcProtocol protocol, ClientService service) {
    /** Translates a request, or refuses it. */
    @FunctionalInterface
    interface Decoder<Q, R> {
        ClientRequest<R> decodeRequest(Q request) throws ClientException;
    }

    <Q extends MessageLite, R> void addMethod(
            String name, Parser<Q> parser, Decoder<Q, R> decoder, Function<R, ? extends MessageLite> encoder) {
        addFieldMethod(name, parser, decoder, (output, result) -> output.writeFields(encoder.apply(result)));
    }

    /** Adds a method whose {@code encoder} writes the response's fields itself. */
    <Q extends MessageLite, R> void addFieldMethod(
            String name, Parser<Q> parser, Decoder<Q, R> decoder, BiConsumer<MessageWriter, R> encoder) {
        protocol.addNamespaceMethod(name, parser, (call, request) -> {
            ClientRequest<R> decoded;
            try {
                decoded = decoder.decodeRequest(request);
            } catch (ClientException e) {
                if (e.getKind() == ErrorKind.ACCESS_DENIED || e.getKind() == ErrorKind.INVALID_TOKEN) {
                    service.recordCall(createContext(call, 0), name, /* allowed= */ false);
                }
                call.fail(e);
                return;
            }
            int requestHash = decoded instanceof ClientRequest.Change ? hashRequest(call.getUser(), name, request) : 0;
            service.submit(createContext(call, requestHash), decoded, new RpcReply<>(call, encoder));
        });
    }

    /** Adds a method whose response has no fields. */
    <Q extends MessageLite> void addVoidMethod(String name, Parser<Q> parser, Decoder<Q, Done> decoder) {
        addFieldMethod(name, parser, decoder, (_, _) -> {});
    }

    /** Adds a method whose response does not depend on the request or on the server's state. */
    void addConstantMethod(String name, MessageLite response) {
        protocol.addMethod(name, Empty.parser(), (call, request) -> call.respond(() -> response));
    }

    /** The result is stored in the retry cache, so every release must compute the same. It is never 0. */
    static int hashRequest(String user, String methodName, MessageLite request) {
        int hash = Hashing.murmur3_32_fixed()
                .newHasher()
                .putString(methodName + " " + user + " ", UTF_8)
                .putBytes(request.toByteArray())
                .hash()
                .asInt();
        return hash == 0 ? 1 : hash;
    }

    static CallContext createContext(RpcCall call, int requestHash) {
        RpcRequestHeaderProto header = call.getHeader();
        ByteString clientId = header.getClientId();
        ByteBuffer clientIdBuffer = clientId.asReadOnlyByteBuffer();
        ClientProfile profile = call.identifyCaller();
        return new CallContext(
                call.getUser(),
                clientIdBuffer.getLong(),
                clientIdBuffer.getLong(),
                header.getCallId(),
                header.getRetryCount(),
                call.getClientHost(),
                Set.of(),
                StateIds.decodeOrigin(call, requestHash, profile),
                profile,
                GatewaySignatures.addForwardedHost(call.getCredential(), header),
                null);
    }
}
