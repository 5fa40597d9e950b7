package org.keelfs.test.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.hdfs.rpc.RpcFrames;

/** Well-formed Hadoop RPC bytes for every method of the client protocol. */
final class RpcInputs {
    static final List<MethodDescriptor> METHODS =
            ClientNamenodeProtocol.getDescriptor().getMethods();

    private static final Map<String, String> TEXTS_BY_FIELD_NAME =
            Map.of("dst", "/b", "trg", "/b", "clientName", "client", "client", "client", "name", "key");

    private RpcInputs() {}

    static byte[] encodeHandshake(String user) {
        byte[] preamble = {'h', 'r', 'p', 'c', RpcFrames.VERSION, 0, RpcFrames.SIMPLE_AUTHENTICATION};
        IpcConnectionContextProto context = IpcConnectionContextProto.newBuilder()
                .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser(user))
                .build();
        return concatenate(preamble, encodeFrame(createHeader(RpcFrames.CONNECTION_CONTEXT_CALL_ID), context));
    }

    /** Returns the frame of a call, or throws if {@code request} is no protobuf message. */
    static byte[] encodeCall(int callId, MethodDescriptor method, byte[] request) throws IOException {
        RequestHeaderProto target = RequestHeaderProto.newBuilder()
                .setDeclaringClassProtocolName(HdfsConstants.CLIENT_NAMENODE_PROTOCOL_NAME)
                .setMethodName(method.getName())
                .setClientProtocolVersion(1)
                .build();
        return encodeFrame(createHeader(callId), target, Empty.parseFrom(request));
    }

    /** Returns a request about {@code path} in which the other fields are small and plausible. */
    static byte[] createRequest(MethodDescriptor method, String path) {
        return createMessage(method.getInputType(), path, 0).toByteArray();
    }

    static byte[] concatenate(byte[]... parts) {
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts));
    }

    private static Message createMessage(Descriptor type, String path, int depth) {
        DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
        for (FieldDescriptor field : type.getFields()) {
            if (field.isRepeated() && depth == 0) {
                message.addRepeatedField(field, createValue(field, path, depth));
            } else if (field.isRequired() || (depth == 0 && field.getJavaType() != FieldDescriptor.JavaType.STRING)) {
                message.setField(field, createValue(field, path, depth));
            }
        }
        return message.build();
    }

    private static Object createValue(FieldDescriptor field, String path, int depth) {
        return switch (field.getJavaType()) {
            case INT -> 1;
            case LONG -> field.getName().equals("blockSize") ? 1L << 20 : 0L;
            case BOOLEAN -> true;
            case STRING -> TEXTS_BY_FIELD_NAME.getOrDefault(field.getName(), path);
            case MESSAGE -> createMessage(field.getMessageType(), path, depth + 1);
            case FLOAT, DOUBLE, BYTE_STRING, ENUM ->
                field.isRepeated() && field.getJavaType() == FieldDescriptor.JavaType.ENUM
                        ? field.getEnumType().getValues().getFirst()
                        : field.getDefaultValue();
        };
    }

    private static RpcRequestHeaderProto createHeader(int callId) {
        return RpcRequestHeaderProto.newBuilder()
                .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
                .setCallId(callId)
                .setClientId(ByteString.copyFromUtf8("0123456789abcdef"))
                .build();
    }

    private static byte[] encodeFrame(MessageLite... messages) {
        ByteBuf frame = RpcFrames.encodeFrame(UnpooledByteBufAllocator.DEFAULT, messages);
        try {
            return ByteBufUtil.getBytes(frame);
        } finally {
            frame.release();
        }
    }
}
