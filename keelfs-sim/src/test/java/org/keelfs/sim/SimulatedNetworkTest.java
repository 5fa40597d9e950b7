package org.keelfs.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.runtime.NodeRuntime;

class SimulatedNetworkTest {
    private static final Protocol<StringValue, StringValue> ECHO =
            new Protocol<>("echo", 1, Port.MAIN, StringValue.parser(), StringValue.parser(), 100);

    private final Simulation simulation = new Simulation(3);
    private final SimulatedNode client = simulation.getNode("client");
    private final SimulatedNode server = simulation.getNode("server");
    private final List<String> events = new ArrayList<>();

    @BeforeEach
    void startServer() throws IOException {
        NodeRuntime runtime = server.start();
        runtime.getNetwork()
                .listen(
                        server.getAddress(),
                        ECHO,
                        List.of(runtime.getEventLoop("main")),
                        connection -> new ConnectionHandler<>() {
                            @Override
                            public void onMessage(StringValue message) {
                                connection.send(message);
                            }

                            @Override
                            public void onClosed(String reason) {}
                        });
    }

    private Connection<StringValue> connect() {
        NodeRuntime runtime = client.isRunning() ? client.getRuntime() : client.start();
        return runtime.getNetwork()
                .connect(server.getAddress(), ECHO, runtime.getEventLoop("main"), new ConnectionHandler<>() {
                    @Override
                    public void onConnected() {
                        events.add("connected");
                    }

                    @Override
                    public void onMessage(StringValue message) {
                        events.add(message.getValue());
                    }

                    @Override
                    public void onClosed(String reason) {
                        events.add("closed");
                    }
                });
    }

    private void expectEvents(String... expected) {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(events).containsExactly(expected);
        events.clear();
    }

    @Test
    void deliversInOrderWhatWasSentBeforeConnecting() {
        Connection<StringValue> connection = connect();
        List<String> texts = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
        texts.forEach(text -> connection.send(StringValue.of(text)));
        simulation.runUntil(() -> events.size() == 101);
        assertThat(events.subList(1, 101)).isEqualTo(texts);
    }

    @Test
    void partitionIsSilentAndHealingDelivers() {
        Connection<StringValue> connection = connect();
        expectEvents("connected");
        simulation.getNetwork().block(server, client);
        connection.send(StringValue.of("held"));
        expectEvents();
        connect();
        expectEvents("closed");
        simulation.getNetwork().heal();
        expectEvents("held");
    }

    @Test
    void crashClosesConnectionsAndRefusesNewOnes() {
        connect();
        expectEvents("connected");
        server.crash();
        connect();
        expectEvents("closed", "closed");
    }

    @Test
    void powerLossIsNoticedOnlyBySendingAfterRestart() throws IOException {
        Connection<StringValue> connection = connect();
        expectEvents("connected");
        server.losePower();
        connection.send(StringValue.of("lost"));
        expectEvents();
        startServer();
        expectEvents("closed");
    }

    @Test
    void connectingToPausedProcessTimesOut() {
        server.pause();
        connect();
        expectEvents("closed");
    }

    @Test
    void oversizedMessageAndResetCloseConnection() {
        connect().send(StringValue.of("x".repeat(200)));
        expectEvents("connected", "closed");
        connect();
        expectEvents("connected");
        simulation.getNetwork().resetConnections(server);
        expectEvents("closed");
    }

    @Test
    void localCloseSilencesHandler() {
        Connection<StringValue> connection = connect();
        expectEvents("connected");
        connection.send(StringValue.of("ignored"));
        connection.close();
        expectEvents();
    }
}
