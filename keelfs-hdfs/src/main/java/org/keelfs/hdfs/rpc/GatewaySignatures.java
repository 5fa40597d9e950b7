package org.keelfs.hdfs.rpc;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.proto.Credential;

/**
 * What a gateway adds to a call, as the signature of Hadoop's caller context.
 *
 * <pre>
 * 0, 4 or 16 bytes   the address of its own client, for the audit log
 * 0 or 8 bytes       the {@link CallOrigin#targetVersion}
 * </pre>
 */
public final class GatewaySignatures {
    private static final byte[] NO_SIGNATURE = {};

    private GatewaySignatures() {}

    public static byte[] encodeSignature(byte[] address, long targetVersion) {
        return targetVersion == CallOrigin.ANY_TARGET_VERSION
                ? address
                : Bytes.concat(address, Longs.toByteArray(targetVersion));
    }

    /** Returns {@code credential} with the address that {@code header} forwards. Only a proxy user that has authenticated with Kerberos is believed. */
    public static Credential addForwardedHost(Credential credential, RpcRequestHeaderProto header) {
        if (credential.getMethod() != Credential.Method.KERBEROS
                || credential.getProxyUser().isEmpty()) {
            return credential;
        }
        byte[] signature = getSignature(header);
        int addressBytes = isAddressLength(signature.length) ? signature.length : signature.length - Long.BYTES;
        return isAddressLength(addressBytes)
                ? credential.toBuilder()
                        .setForwardedHost(NetUtil.bytesToIpAddress(signature, 0, addressBytes))
                        .build()
                : credential;
    }

    static long decodeTargetVersion(RpcRequestHeaderProto header) {
        byte[] signature = getSignature(header);
        int addressBytes = signature.length - Long.BYTES;
        return addressBytes == 0 || isAddressLength(addressBytes)
                ? ByteBuffer.wrap(signature).getLong(addressBytes)
                : CallOrigin.ANY_TARGET_VERSION;
    }

    private static byte[] getSignature(RpcRequestHeaderProto header) {
        return header.getCallerContext().getContext().equals(ProfileDeclarations.GATEWAY_CALLER_CONTEXT)
                ? header.getCallerContext().getSignature().toByteArray()
                : NO_SIGNATURE;
    }

    private static boolean isAddressLength(int byteCount) {
        return byteCount == 4 || byteCount == 16;
    }
}
