package org.keelfs.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.FrontEndHandler;

/** The limits for callers without a credential. No cluster is needed. */
class GatewayServerTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
    private static final String REQUEST_START = "PUT /key HTTP/1.1\r\nHost: localhost\r\n";

    /** Accepts any Authorization header, and reads a refused request's body, as the S3 gateway does. */
    private static final class TestHandler extends FrontEndHandler {
        @Override
        protected void serveRequest(Request request, Response response, ClientConnection connection)
                throws IOException {
            if (!request.getHeaders().contains(HttpHeader.AUTHORIZATION)) {
                throw new SecurityException("no credential");
            }
            markAuthenticated(request);
            NetworkChannel channel = (NetworkChannel) request.getConnectionMetaData()
                    .getConnection()
                    .getEndPoint()
                    .getTransport();
            response.getHeaders()
                    .put(
                            "Probed",
                            channel.getOption(StandardSocketOptions.SO_KEEPALIVE)
                                    .toString());
        }

        @Override
        protected void sendError(Request request, Response response, Exception error) {
            try {
                Request.asInputStream(request).readAllBytes();
            } catch (IOException _) {
                // The status is sent nevertheless.
            }
            response.setStatus(HttpStatus.FORBIDDEN_403);
        }
    }

    @Test
    void closesAConnectionWhoseHeaderNeverEnds() throws Exception {
        try (GatewayServer server = startServer(SHORT_TIMEOUT);
                Socket socket = connectTo(server)) {
            sendText(socket, REQUEST_START + "Padding: ");

            assertThatThrownBy(() -> {
                        for (long index = 0; index < TEST_TIMEOUT.dividedBy(SEND_INTERVAL); index++) {
                            sendText(socket, "a");
                            Thread.sleep(SEND_INTERVAL);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void refusesARequestWhoseBodyNeverEnds() throws Exception {
        try (GatewayServer server = startServer(GatewayServer.IDLE_TIMEOUT);
                Socket socket = connectTo(server)) {
            sendText(socket, REQUEST_START + "Content-Length: 100\r\n\r\na");

            assertThat(readHeader(socket)).contains("HTTP/1.1 403 Forbidden", "Connection: close");
        }
    }

    @Test
    void keepsAnAuthenticatedConnectionBeyondTheTimeout() throws Exception {
        try (GatewayServer server = startServer(SHORT_TIMEOUT);
                Socket socket = connectTo(server)) {
            for (long index = 0; index < SHORT_TIMEOUT.dividedBy(SEND_INTERVAL) + 10; index++) {
                sendText(socket, REQUEST_START + "Authorization: key\r\n\r\n");
                assertThat(readHeader(socket)).contains("HTTP/1.1 200 OK");
                Thread.sleep(SEND_INTERVAL);
            }
        }
    }

    @Test
    void probesTheClientOnlyDuringAChange() throws Exception {
        try (GatewayServer server = startServer(GatewayServer.IDLE_TIMEOUT);
                Socket socket = connectTo(server)) {
            sendText(socket, REQUEST_START + "Authorization: key\r\n\r\n");
            assertThat(readHeader(socket)).contains("Probed: true");

            sendText(socket, REQUEST_START.replace("PUT", "GET") + "Authorization: key\r\n\r\n");
            assertThat(readHeader(socket)).contains("Probed: false");
        }
    }

    private static GatewayServer startServer(Duration idleTimeout) throws IOException {
        var clientConfiguration = new org.apache.hadoop.conf.Configuration();
        clientConfiguration.set("fs.defaultFS", "hdfs://test");
        return new GatewayServer(
                Configuration.of(Map.of()),
                clientConfiguration,
                new InetSocketAddress(LOOPBACK, 0),
                List.of(),
                idleTimeout,
                (_, _) -> new TestHandler());
    }

    private static Socket connectTo(GatewayServer server) throws IOException {
        Socket socket = new Socket(LOOPBACK, server.getPort());
        socket.setSoTimeout((int) TEST_TIMEOUT.toMillis());
        return socket;
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static List<String> readHeader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
    }
}
