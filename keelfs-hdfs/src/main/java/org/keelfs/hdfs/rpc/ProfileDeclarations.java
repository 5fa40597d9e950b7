package org.keelfs.hdfs.rpc;

import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.proto.OpenSession.ClientPort;

/**
 * The two ways in which a client declares its {@link ClientProfile}. A generated configuration selects a router port. KeelFS's own
 * programs set Hadoop's caller context instead, because they must also work through the previous release's routers.
 */
public final class ProfileDeclarations {
    /** The caller context that declares {@link ClientProfile#GATEWAY}. */
    public static final String GATEWAY_CALLER_CONTEXT = "keelfs-gateway";

    /** The caller context that declares {@link ClientProfile#CONFIGURED_JAVA}. */
    public static final String SHELL_CALLER_CONTEXT = "keelfs-fs";

    /** The router port of a server's channel. A channel without it counts as one of the shared port. */
    public static final AttributeKey<ClientPort> CLIENT_PORT = AttributeKey.valueOf("keelfs.client-port");

    private static final int CLIENT_ID_BYTES = 16;

    private ProfileDeclarations() {}

    /** Returns the profile of the client that sent {@code header} to {@code port}. */
    public static ClientProfile identifyCaller(ClientPort port, RpcRequestHeaderProto header) {
        if (header.getClientId().size() != CLIENT_ID_BYTES) {
            return ClientProfile.OTHER;
        }
        ByteBuffer clientId = header.getClientId().asReadOnlyByteBuffer();
        return ClientProfile.identifyCaller(
                findDeclaredProfile(port, header), clientId.getLong(), clientId.getLong(), header.getRetryCount());
    }

    private static @Nullable ClientProfile findDeclaredProfile(ClientPort port, RpcRequestHeaderProto header) {
        return switch (header.getCallerContext().getContext()) {
            case GATEWAY_CALLER_CONTEXT -> ClientProfile.GATEWAY;
            case SHELL_CALLER_CONTEXT -> ClientProfile.CONFIGURED_JAVA;
            default ->
                switch (port) {
                    case JAVA -> ClientProfile.CONFIGURED_JAVA;
                    case NATIVE -> ClientProfile.RUST;
                    case SHARED, UNRECOGNIZED -> null;
                };
        };
    }
}
