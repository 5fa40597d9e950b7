package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.Test;

final class RequestLimiterTest extends DataTransferTestBase {
    @Test
    void admitsAnotherClientWhileIdleWritersHoldEveryPipeline() throws IOException {
        replaceFirstNode(stores.getFirst(), Map.of(TransferSettings.MAX_PIPELINES.name(), "8"));
        for (int index = 0; index < 8; index++) {
            assertThat(requestWrite("ana", index)).isEqualTo(WireFormat.SUCCESS);
        }

        assertThat(requestWrite("ana", 8).getMessage()).endsWith("8 of them from ana; transfer.max-pipelines is 8");
        assertThat(requestWrite("bob", 9)).isEqualTo(WireFormat.SUCCESS);
    }

    @Test
    void grantsAReleasedPermitToTheOldestWaiterThatMayUseIt() throws Exception {
        RequestLimiter limiter = new RequestLimiter("limit", 8, () -> Duration.ofDays(1));
        try (DataSocket socket = new DataSocket(SocketChannel.open(), new SocketWatchdog(), Duration.ofDays(1))) {
            RequestLimiter.Permit firstPermit = limiter.awaitPermit(socket, "ana");
            for (int index = 1; index < 8; index++) {
                var _ = limiter.awaitPermit(socket, "ana");
            }
            RequestLimiter.Permit reservePermit = limiter.awaitPermit(socket, "bob");
            FutureTask<?> oldestRequest = startWaiting(limiter, socket, "ana");
            FutureTask<?> secondRequest = startWaiting(limiter, socket, "bob");
            FutureTask<?> thirdRequest = startWaiting(limiter, socket, "eve");

            reservePermit.close();
            secondRequest.get();
            firstPermit.close();
            oldestRequest.get();

            assertThat(limiter.getActiveCount()).isEqualTo(9);
            assertThat(thirdRequest.cancel(true)).isTrue();
        }
    }

    private static FutureTask<?> startWaiting(RequestLimiter limiter, DataSocket socket, String clientKey) {
        FutureTask<?> request = new FutureTask<>(() -> limiter.awaitPermit(socket, clientKey));
        Thread thread = Thread.ofPlatform().daemon().start(request);
        await().atMost(Duration.ofMinutes(1)).until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        return request;
    }

    /** Sends a request as a previous member does, which is refused without a wait. */
    private BlockOpResponseProto requestWrite(String clientName, int blockIndex) throws IOException {
        OpWriteBlockProto.Builder request = createWrite(PIPELINE_SETUP_CREATE, 0, 0, List.of()).toBuilder()
                .setSource(describeNode(addresses.get(1)));
        var header = request.getHeaderBuilder().setClientName(clientName).getBaseHeaderBuilder();
        header.getBlockBuilder().setBlockId(BLOCK_ID + blockIndex);
        header.getTokenBuilder()
                .setIdentifier(ByteString.copyFrom(tokens.issueWriteToken(BLOCK_ID + blockIndex, 5, 2, null)));
        return connect(0).sendRequest(WireFormat.WRITE_BLOCK, request.build());
    }
}
