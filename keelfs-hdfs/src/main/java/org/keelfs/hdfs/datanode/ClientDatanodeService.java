package org.keelfs.hdfs.datanode;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetDatanodeInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetDatanodeInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetReplicaVisibleLengthRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientDatanodeProtocolProtos.GetReplicaVisibleLengthResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeLocalInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.transfer.ReplicaAccess;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;

/**
 * Hadoop's ClientDatanodeProtocol. A client asks a block's locations in turn, takes the first length that it gets,
 * and asks those that answered "retry" again last.
 */
public final class ClientDatanodeService {
    private static final String PROTOCOL_NAME = "org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol";
    private static final String RETRY_CLASS_NAME = "org.apache.hadoop.ipc.RetriableException";
    private static final int MAX_DEFERRAL_COUNT = 1024;

    private record Deferral(ByteString clientId, long blockId) {}

    private final ReplicaAccess replicas;
    private final long startNanos = System.nanoTime();
    private final SequencedSet<Deferral> deferrals = new LinkedHashSet<>();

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
                        (call, request) -> workers.execute(() -> service.sendVisibleLength(call, request.getBlock())))
                .addMethod(
                        "getDatanodeInfo",
                        GetDatanodeInfoRequestProto.parser(),
                        (call, _) -> call.respond(service::describeNode));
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

    private void sendVisibleLength(RpcCall call, ExtendedBlockProto block) {
        try {
            long length = getVisibleLength(call.getHeader().getClientId(), block);
            call.respond(() -> GetReplicaVisibleLengthResponseProto.newBuilder()
                    .setLength(length)
                    .build());
        } catch (IOException e) {
            boolean retriable = e instanceof ReplicaException refusal && refusal.getReason() == Reason.NOT_READY;
            call.fail(retriable ? RETRY_CLASS_NAME : IOException.class.getName(), e.toString());
        }
    }

    /**
     * A restarted replica may have lost flushed bytes that another member still has. It answers only when the client
     * asks again, which means that no member with a better answer is left.
     */
    private long getVisibleLength(ByteString clientId, ExtendedBlockProto block) throws IOException {
        try (ReplicaReader reader = replicas.openReaderOnce(block, 0)) {
            OptionalLong visibleLength =
                    replicas.store().getVisibleLength(block.getBlockId(), block.getGenerationStamp());
            if (visibleLength.isEmpty() && deferAnswer(new Deferral(clientId, block.getBlockId()))) {
                throw new ReplicaException(Reason.NOT_READY, reader.getReplica() + " was restarted while it was open");
            }
            long length = visibleLength.orElse(reader.getReplica().length());
            if (length < block.getNumBytes()) {
                throw new ReplicaException(
                        Reason.MISMATCH,
                        reader.getReplica() + " is shorter than the recorded " + block.getNumBytes() + " bytes");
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

    /** Returns true for a client's first request for a block, and false for its second. */
    private synchronized boolean deferAnswer(Deferral deferral) {
        if (deferrals.remove(deferral)) {
            return false;
        }
        if (deferrals.size() == MAX_DEFERRAL_COUNT) {
            deferrals.removeFirst();
        }
        return deferrals.add(deferral);
    }
}
