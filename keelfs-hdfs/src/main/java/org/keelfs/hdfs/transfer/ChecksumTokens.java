package org.keelfs.hdfs.transfer;

import com.google.protobuf.ByteString;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.keelfs.metadata.api.BlockTokenSource;

/** A read token with a prefix that only a checksum request accepts. It prevents a wrong read, and is no access control. */
public final class ChecksumTokens {
    private static final ByteString PREFIX = ByteString.copyFromUtf8("checksum-only:");

    private ChecksumTokens() {}

    public static BlockTokenSource addPrefix(BlockTokenSource readTokens) {
        return block -> PREFIX.concat(readTokens.issueToken(block));
    }

    static BaseHeaderProto removePrefix(BaseHeaderProto header) {
        var identifier = header.getToken().getIdentifier();
        return ByteString.copyFrom(identifier.asReadOnlyByteBuffer()).startsWith(PREFIX)
                ? header.toBuilder()
                        .setToken(header.getToken().toBuilder().setIdentifier(identifier.substring(PREFIX.size())))
                        .build()
                : header;
    }
}
