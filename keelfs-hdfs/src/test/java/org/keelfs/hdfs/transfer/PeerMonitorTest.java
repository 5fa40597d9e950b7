package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerMonitorTest {
    @Test
    void heartbeatsDoNotWaitForLockOfDataPath() {
        PeerMonitor monitor = new PeerMonitor(new SocketWatchdog(), DataHandshake.NONE, Runnable::run, () -> 0);

        synchronized (monitor) {
            assertThat(CompletableFuture.supplyAsync(() -> {
                        monitor.setLocalNodeUnreachable(false);
                        return monitor.getStatus();
                    }))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    /** The host of the second peer resolves to another address than the probed one. */
    @Test
    void reportsTheAddressOfAnUnreachablePeerUnlessItsHostHasMoved() throws IOException {
        PeerMonitor monitor = new PeerMonitor(new SocketWatchdog(), DataHandshake.NONE, Runnable::run, () -> 0);
        try (Socket refusingSocket = new Socket()) {
            refusingSocket.bind(new InetSocketAddress("127.0.0.1", 0));
            InetSocketAddress address = (InetSocketAddress) refusingSocket.getLocalSocketAddress();

            monitor.recordFailure(new PeerMonitor.Peer("stopped", "127.0.0.1", address));
            monitor.recordFailure(new PeerMonitor.Peer("moved", "127.0.0.2", address));

            assertThat(monitor.getStatus().getUnreachablePeersList()).containsExactly("stopped");
            assertThat(monitor.getStatus().getUnreachableAddressesList())
                    .containsExactly("127.0.0.1:" + address.getPort());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void probeThatTimesOutMeansSilenceOnlyWithoutAnAckMeanwhile(boolean acknowledges) throws IOException {
        SocketWatchdog watchdog = new SocketWatchdog();
        AtomicReference<Thread> probe = new AtomicReference<>();
        PeerMonitor monitor = new PeerMonitor(
                watchdog,
                DataHandshake.NONE,
                task -> probe.set(Thread.ofPlatform().start(task)),
                () -> 0);
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            PeerMonitor.Peer peer =
                    new PeerMonitor.Peer("busy", server.getInetAddress().getHostAddress(), (InetSocketAddress)
                            server.getLocalSocketAddress());
            monitor.recordAnswer(peer);
            monitor.recordFailure(peer);
            try (Socket unanswered = server.accept()) {
                assertThat(unanswered.getInputStream().read()).isNotNegative();
                if (acknowledges) {
                    monitor.recordAnswer(peer);
                }

                await().pollInterval(Duration.ofMillis(5)).until(() -> {
                    watchdog.checkSockets();
                    return !probe.get().isAlive();
                });
            }

            assertThat(monitor.getStatus().getUnreachablePeersList()).hasSize(acknowledges ? 0 : 1);
        }
    }
}
