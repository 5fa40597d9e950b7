package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelfs.core.config.Configuration;
import org.keelfs.hdfs.rpc.TrustedNetworks;

/** Each test starts with one idle connection. No thread advances the watchdog's clock, so it expires only on request. */
@Timeout(60)
final class WriteTargetTest {
    private static final Configuration CONFIGURATION = Configuration.of(Map.of("cluster.id", "test"));
    private static final OpWriteBlockProto REQUEST =
            OpWriteBlockProto.newBuilder().setPipelineSize(2).buildPartial();

    private final SocketWatchdog watchdog = new SocketWatchdog();
    private final IdleConnections idleConnections = new IdleConnections(watchdog);
    private TransferContext context;

    @AutoClose
    private ServerSocket node;

    @AutoClose
    private Socket firstConnection;

    @BeforeEach
    void completeFirstWrite() throws IOException {
        node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        context = new TransferContext(
                null,
                TransferSettings.from(CONFIGURATION),
                TrustedNetworks.forListener((InetSocketAddress) node.getLocalSocketAddress(), CONFIGURATION),
                DataHandshake.NONE,
                watchdog,
                idleConnections,
                new BufferPool(),
                new TransferThreads(),
                new PeerMonitor(watchdog, DataHandshake.NONE, Runnable::run, () -> 0));
        try (WriteTarget target = sendRequest()) {
            firstConnection = node.accept();
            answerRequest(firstConnection);
            target.readResponse();
            target.markReusable();
        }
    }

    @Test
    void reusesConnectionOnlyAfterCompleteWrite() throws IOException {
        try (WriteTarget target = sendRequest()) {
            answerRequest(firstConnection);
            assertThat(target.readResponse()).isEqualTo(WireFormat.SUCCESS);
        }

        assertThat(firstConnection.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void repeatsRequestIfNodeHasClosedIdleConnection() throws Exception {
        firstConnection.close();
        FutureTask<BlockOpResponseProto> response = new FutureTask<>(() -> {
            try (WriteTarget target = sendRequest()) {
                return target.readResponse();
            }
        });
        Thread.startVirtualThread(response);

        try (Socket secondConnection = node.accept()) {
            answerRequest(secondConnection);
            assertThat(response.get()).isEqualTo(WireFormat.SUCCESS);
        }
    }

    @Test
    void doesNotRepeatRequestThatWasAnswered() throws IOException {
        try (WriteTarget target = sendRequest()) {
            answerRequest(firstConnection);
            target.readResponse();
            firstConnection.close();

            assertThatIOException().isThrownBy(target::readResponse).withMessageContaining("closed");
        }
    }

    @Test
    void closesExpiredConnection() throws IOException {
        idleConnections.closeExpired(watchdog.getNowMillis() + DataConnection.REQUEST_TIMEOUT.toMillis() / 2);

        assertThat(firstConnection.getInputStream().read()).isEqualTo(-1);
    }

    private WriteTarget sendRequest() throws IOException {
        DatanodeIDProto nodeId = DatanodeIDProto.newBuilder()
                .setIpAddr(node.getInetAddress().getHostAddress())
                .setXferPort(node.getLocalPort())
                .buildPartial();
        return new WriteTarget(context, nodeId, REQUEST, true);
    }

    private static void answerRequest(Socket connection) throws IOException {
        byte[] expected =
                WireFormat.encodeRequest(WireFormat.WRITE_BLOCK, REQUEST).array();
        assertThat(connection.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        WireFormat.SUCCESS.writeDelimitedTo(connection.getOutputStream());
    }
}
