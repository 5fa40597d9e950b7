package org.keelfs.hdfs.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;

/** Parses the header that names a call's protocol and method. All calls of a method repeat its bytes. Not thread-safe. */
public final class MethodHeaderCache {
    private static final int MAX_HEADER_COUNT = 256;
    private static final int MAX_HEADER_BYTES = 256;

    private final Map<ByteBuf, RequestHeaderProto> headersByEncoding = new HashMap<>();

    /** Parses the readable bytes of {@code encoding}, which it neither consumes nor retains. */
    public RequestHeaderProto parseHeader(ByteBuf encoding) throws IOException {
        RequestHeaderProto header = headersByEncoding.get(encoding);
        if (header == null) {
            byte[] bytes = ByteBufUtil.getBytes(encoding);
            header = RequestHeaderProto.parseFrom(bytes);
            if (headersByEncoding.size() == MAX_HEADER_COUNT) {
                headersByEncoding.clear();
            }
            if (bytes.length <= MAX_HEADER_BYTES) {
                headersByEncoding.put(Unpooled.wrappedBuffer(bytes), header);
            }
        }
        return header;
    }
}
