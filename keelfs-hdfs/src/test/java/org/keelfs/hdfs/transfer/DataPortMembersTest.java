package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.hdfs.member.DataPortMembers;
import org.keelfs.metadata.recovery.OpenBlock;
import org.keelfs.storage.replica.ReplicaWriter;

/** Both ends of the length query and the transfer of feature version 3. */
final class DataPortMembersTest extends DataTransferTestBase {
    private final DataPortMembers members = new DataPortMembers(tokens);

    @Test
    void returnsTheAcknowledgedLengthOfAPipelineMember() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 5000);
        openFanOutPipeline(2).sendPacket(contents, 0, 1000);

        assertThat(queryLength(0, 0, 0))
                .isEqualTo(createResult(5000).setOpenInPipeline(true).build());
        assertThat(queryLength(2, 0, 0))
                .isEqualTo(createResult(1000)
                        .setOpenInPipeline(true)
                        .setFanOut(true)
                        .build());
        assertThat(listeners.get(2).isFanOutBlock(BLOCK_ID)).isTrue();
    }

    @Test
    void vouchesForAnUnchangedOrMissingReplicaOnlyInTheNamedSession() throws IOException {
        try (ReplicaWriter writer = writeCopy(0, 1000)) {
            writer.finalizeReplica();
        }

        assertThat(queryLength(0, 1000, SESSION_ID).getOpenInPipeline()).isTrue();
        assertThat(queryLength(0, 1000, SESSION_ID + 1))
                .isEqualTo(createResult(1000).build());
        assertThat(queryLength(1, 0, SESSION_ID))
                .isEqualTo(createResult(0).setOpenInPipeline(true).build());
        assertThat(queryLength(1, 0, 0).getOutcome()).isEqualTo(Outcome.OUTCOME_NOT_FOUND);
    }

    @Test
    void extendsARestartedReplica() throws IOException {
        for (int node = 0; node < 2; node++) {
            try (ReplicaWriter writer = writeCopy(node, node == 0 ? 5000 : 1000)) {
                writer.sync();
            }
        }
        CompletableFuture<OrderResult> extension = new CompletableFuture<>();

        members.extendReplica(
                OrderProtocol.createVersion(BLOCK_ID, 1, 5000), getAddress(0), getAddress(1), extension::complete);

        assertThat(extension.join().getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(queryLength(1, 0, 0))
                .isEqualTo(createResult(5000).setPossiblyShort(true).build());
        assertThat(readRange(1, 1, 0, 5000)).isEqualTo(Arrays.copyOf(contents, 5000));
    }

    private OrderResult queryLength(int node, long savedLength, long sessionId) {
        CompletableFuture<OrderResult> result = new CompletableFuture<>();
        OpenBlock block = new OpenBlock(BLOCK_ID, 1, 1, savedLength, savedLength, new int[] {0, 1, 2}, 2, true);
        members.queryLength(getAddress(node), block, sessionId, result::complete);
        return result.join();
    }

    private static OrderResult.Builder createResult(long length) {
        return OrderResult.newBuilder()
                .setOutcome(Outcome.OUTCOME_DONE)
                .setReplica(OrderProtocol.createVersion(BLOCK_ID, 1, length));
    }

    private NodeAddress getAddress(int node) {
        return new NodeAddress(LOOPBACK.getHostAddress(), addresses.get(node).getPort());
    }

    private ReplicaWriter writeCopy(int node, int length) throws IOException {
        ReplicaWriter writer = stores.get(node).createCopy(BLOCK_ID, 1, FORMAT);
        ByteBuffer data = ByteBuffer.wrap(contents, 0, length);
        writer.write(0, data, FORMAT.computeChecksums(data), FORMAT);
        return writer;
    }
}
