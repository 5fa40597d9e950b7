package org.keelfs.hdfs.datanode;

import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetDatanodeInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetDatanodeInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetReplicaVisibleLengthRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetReplicaVisibleLengthResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeLocalInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.token.InvalidTokenException;
import org.keelfs.core.token.TokenVerifier;
import org.keelfs.hdfs.rpc.CallerIdentity;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.sasl.SaslAcceptor;
import org.keelfs.hdfs.sasl.SaslMechanisms;
import org.keelfs.hdfs.sasl.TokenAuthenticator;
import org.keelfs.hdfs.token.TokenEnvelopes;
import org.keelfs.hdfs.transfer.ReplicaAccess;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.location.VisibleLengths;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;

/**
 * Hadoop's ClientDatanodeProtocol. A client asks a block's locations in turn, takes the first length that it gets,
 * and asks those that answered "retry" again last.
 */
public final class ClientDatanodeService {
    private static final String PROTOCOL_NAME = "org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol";
    private static final String RETRY_CLASS_NAME = "org.apache.hadoop.ipc.RetriableException";

    private final ReplicaAccess replicas;
    private final long startNanos = System.nanoTime();

    private ClientDatanodeService(ReplicaAccess replicas) {
        this.replicas = replicas;
    }

    /** Returns the protocol for one node. Calls that touch the disk run on {@code workers}. */
    public static RpcProtocol createProtocol(ReplicaAccess replicas, Executor workers) {
        ClientDatanodeService service = new ClientDatanodeService(replicas);
        return new RpcProtocol(PROTOCOL_NAME)
                .addMethod(
                        "getReplicaVisibleLength",
                        GetReplicaVisibleLengthRequestProto.parser(),
                        (call, request) -> service.handleLengthRequest(call, request.getBlock(), workers))
                .addMethod(
                        "getDatanodeInfo",
                        GetDatanodeInfoRequestProto.parser(),
                        (call, _) -> call.respond(service::describeNode));
    }

    /** Returns the SASL server of a secure node. A caller proves the password of a block token, and may then ask about that block. */
    static SaslAcceptor createAcceptor(Configuration configuration, TokenEnvelopes envelopes, TokenVerifier tokens) {
        return new SaslAcceptor(configuration, SaslMechanisms.forTokens(identifier -> {
            try {
                TokenEnvelopes.Contents contents = envelopes.decodeIdentifier(identifier);
                tokens.verifyToken(contents.token(), contents.blockId());
                return new TokenAuthenticator.Holder(
                        new CallerIdentity(getHolderName(contents.blockId())), contents.password());
            } catch (InvalidTokenException e) {
                throw new ClientException(ErrorKind.INVALID_TOKEN, String.valueOf(e.getMessage()));
            }
        }));
    }

    private static String getHolderName(long blockId) {
        return "blk_" + blockId;
    }

    /** A client with dead node detection avoids a node until this call succeeds. */
    private GetDatanodeInfoResponseProto describeNode() {
        String version = Objects.requireNonNullElse(getClass().getPackage().getImplementationVersion(), "(unpackaged)");
        return GetDatanodeInfoResponseProto.newBuilder()
                .setLocalInfo(DatanodeLocalInfoProto.newBuilder()
                        .setSoftwareVersion("KeelFS " + version)
                        .setConfigVersion("")
                        .setUptime(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)))
                .build();
    }

    /** A length that needs no disk does not queue behind calls that wait for one. */
    private void handleLengthRequest(RpcCall call, ExtendedBlockProto block, Executor workers) {
        if (replicas.envelopes() != null && !call.getUser().equals(getHolderName(block.getBlockId()))) {
            call.fail(new ClientException(
                    ErrorKind.INVALID_TOKEN, "The token was not issued for block " + block.getBlockId()));
            return;
        }
        OptionalLong decidedLength = VisibleLengths.decodeDecidedLength(block.getNumBytes());
        OptionalLong length = decidedLength.isPresent() ? decidedLength : replicas.peekVisibleLength(block);
        if (length.isPresent() && length.getAsLong() >= block.getNumBytes()) {
            sendLength(call, length.getAsLong());
        } else {
            workers.execute(() -> sendVisibleLength(call, block));
        }
    }

    private static void sendLength(RpcCall call, long length) {
        call.respond(() -> GetReplicaVisibleLengthResponseProto.newBuilder()
                .setLength(length)
                .build());
    }

    private void sendVisibleLength(RpcCall call, ExtendedBlockProto block) {
        try {
            sendLength(call, getVisibleLength(replicas, block));
        } catch (IOException e) {
            boolean retriable = e instanceof ReplicaException refusal && refusal.getReason() == Reason.NOT_READY;
            call.fail(retriable ? RETRY_CLASS_NAME : IOException.class.getName(), e.toString());
        }
    }

    /** A restarted replica can have unacknowledged bytes, or be an old copy, so it answers only what the server has decided. */
    public static long getVisibleLength(ReplicaAccess replicas, ExtendedBlockProto block) throws IOException {
        OptionalLong decidedLength = VisibleLengths.decodeDecidedLength(block.getNumBytes());
        if (decidedLength.isPresent()) {
            return decidedLength.getAsLong();
        }
        try {
            long length = replicas.getVisibleLength(block)
                    .orElseThrow(() -> new IOException(
                            "The replica of block " + block.getBlockId() + " was restarted while it was open"));
            if (length < block.getNumBytes()) {
                throw new ReplicaException(
                        Reason.MISMATCH,
                        "Block " + block.getBlockId() + " has " + length + " of the recorded " + block.getNumBytes()
                                + " bytes");
            }
            return length;
        } catch (ReplicaException e) {
            // The pipeline has not reached this member, and no flush has returned: the first one records a length.
            // A "not found" would fail the open unless every other member were reachable and gave the same answer.
            if (e.getReason() == Reason.NOT_FOUND && block.getNumBytes() == 0) {
                return 0;
            }
            throw e;
        }
    }
}
