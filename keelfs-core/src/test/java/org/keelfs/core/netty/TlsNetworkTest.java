package org.keelfs.core.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.ReloadingValue;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.tls.LocalCertificates;
import org.keelfs.core.tls.NodeTls;

class TlsNetworkTest {
    private static final Protocol<StringValue, StringValue> ECHO =
            new Protocol<>("echo", 1, Port.MAIN, StringValue.parser(), StringValue.parser(), 4 << 20);

    @TempDir
    private static Path certificates;

    @TempDir
    private Path directory;

    private final List<ProcessRuntime> runtimes = new ArrayList<>();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private NodeAddress address;

    @BeforeAll
    static void createCertificates() throws IOException {
        LocalCertificates.writeFiles(certificates.resolve("first"));
        LocalCertificates.writeFiles(certificates.resolve("second"));
    }

    @BeforeEach
    void startEchoServer() throws IOException {
        Files.writeString(directory.resolve("secret"), "the secret of this test");
        address = listen("127.0.0.1", createConfiguration("server", "first", "first"));
    }

    @AfterEach
    void closeRuntimes() {
        runtimes.forEach(ProcessRuntime::close);
    }

    @Test
    void deliversMessagesOnConnectionsThatOpenAtOnce() throws Exception {
        ProcessRuntime client = createRuntime(createConfiguration("client", "first", "first"));
        String largeText = "x".repeat(3 << 20);
        connect(client).send(StringValue.of(largeText));
        assertThat(List.of(takeEvent(), takeEvent())).containsExactly("connected", largeText);
        for (int index = 0; index < 40; index++) {
            connect(client).send(StringValue.of("echo"));
        }
        for (int index = 0; index < 80; index++) {
            assertThat(takeEvent()).isIn("connected", "echo");
        }
    }

    @Test
    void requiresTheSecretInAdditionToACertificate() throws Exception {
        Files.writeString(directory.resolve("other"), "the secret of another test");
        connect(createRuntime(createConfiguration("client", "first", "first")
                .with(Map.of("cluster.secret-file", directory.resolve("other").toString()))));
        assertThat(takeEvent()).startsWith("closed").contains("secrets differ");
    }

    @Test
    void refusesAnUntrustedCertificateOnEitherSide() throws Exception {
        connect(createRuntime(createConfiguration("untrusted", "second", "first", "second")));
        assertThat(takeEvent()).startsWith("closed");
        connect(createRuntime(createConfiguration("distrusting", "second", "second")));
        assertThat(takeEvent()).startsWith("closed: TLS failed");
    }

    @Test
    void refusesAServerWhoseCertificateNamesAnotherHost() throws Exception {
        Configuration configuration = createConfiguration("client", "first", "first");
        address = listen("127.0.0.2", configuration);
        connect(createRuntime(configuration));
        assertThat(takeEvent()).startsWith("closed: TLS failed").contains("127.0.0.2");
        assertThatThrownBy(() -> NodeTls.load(configuration).requireCertificateForHost("127.0.0.2"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("not valid for the host '127.0.0.2'");
    }

    @Test
    void sendsNothingToAClientWithoutACertificateOrWithoutTls() throws Exception {
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(certificates.resolve("first/ca.pem").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        try (Socket socket = context.context().getSocketFactory().createSocket(address.host(), address.port())) {
            assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
        }
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            // At most a TLS alert.
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThanOrEqualTo(7);
        }
    }

    @Test
    void namesTheModeToAPeerThatIsNotSecure() throws Exception {
        Configuration configuration = createConfiguration("client", "first", "first");
        address = listen("127.0.0.1", configuration.with(SecuritySettings.MODE, "simple"));
        connect(createRuntime(configuration));
        assertThat(takeEvent()).startsWith("closed").contains("security.mode");
    }

    @Test
    void refusesToLoadAKeyOfAnotherCertificateOrAnExpiredCertificate() throws Exception {
        Configuration mismatched = createConfiguration("client", "first", "first")
                .with(SecuritySettings.KEY_FILE, certificates.resolve("second/node-key.pem"));
        assertThatThrownBy(() -> NodeTls.load(mismatched))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("second/node-key.pem");
        LocalCertificates.writeFiles(certificates.resolve("expired"), "-3d", 1, "localhost");
        assertThatThrownBy(() -> NodeTls.load(createConfiguration("client", "expired", "expired")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("NotAfter");
    }

    @Test
    void usesReplacedFilesForNewConnectionsAndKeepsOpenOnes() throws Exception {
        ProcessRuntime oldClient = createRuntime(createConfiguration("old", "first", "first", "second"));
        Connection<StringValue> connection = connect(oldClient);
        assertThat(takeEvent()).isEqualTo("connected");
        ProcessRuntime newClient = createRuntime(createConfiguration("new", "second", "second"));
        createConfiguration("server", "second", "second");
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            connect(newClient);
            return takeEvent().equals("connected");
        });
        connect(oldClient);
        assertThat(takeEvent()).startsWith("closed");
        connection.send(StringValue.of("still open"));
        assertThat(takeEvent()).isEqualTo("still open");
    }

    @Test
    void keepsItsCertificateWhenItIsReplacedByOneForAnotherHost() throws Exception {
        NodeTls tls = NodeTls.load(createConfiguration("node", "first", "first"));
        tls.requireCertificateForHost("localhost");
        Instant expiry = tls.getExpiry();
        LocalCertificates.writeFiles(certificates.resolve("other-host"), "-1d", 5, "other.test");
        LocalCertificates.writeFiles(certificates.resolve("renewed"), "-1d", 10, "localhost");

        createConfiguration("node", "other-host", "other-host");
        await().during(ReloadingValue.POLL_INTERVAL.multipliedBy(3))
                .atMost(Duration.ofMinutes(1))
                .until(() -> tls.getExpiry().equals(expiry));

        createConfiguration("node", "renewed", "renewed");
        await().atMost(Duration.ofMinutes(1)).until(() -> !tls.getExpiry().equals(expiry));
    }

    /** Writes or replaces the files of {@code nodeName}, and returns its configuration. */
    private Configuration createConfiguration(String nodeName, String issuer, String... trustedIssuers)
            throws IOException {
        Path nodeDirectory = Files.createDirectories(directory.resolve(nodeName));
        StringBuilder authorities = new StringBuilder();
        for (String trustedIssuer : trustedIssuers) {
            authorities.append(Files.readString(certificates.resolve(trustedIssuer + "/ca.pem")));
        }
        Files.writeString(nodeDirectory.resolve("ca.pem"), authorities);
        for (String name : List.of("node.pem", "node-key.pem")) {
            Files.copy(certificates.resolve(issuer).resolve(name), nodeDirectory.resolve(name), REPLACE_EXISTING);
        }
        return Configuration.of(LocalCertificates.getSettings(nodeDirectory))
                .with(Map.of(
                        "cluster.id",
                        "test",
                        "security.mode",
                        "secure",
                        "cluster.secret-file",
                        directory.resolve("secret").toString()));
    }

    private ProcessRuntime createRuntime(Configuration configuration) {
        runtimes.add(new ProcessRuntime(configuration));
        return runtimes.getLast();
    }

    private NodeAddress listen(String host, Configuration configuration) throws IOException {
        NodeAddress freeAddress;
        try (ServerSocket socket = new ServerSocket(0)) {
            freeAddress = new NodeAddress(host, socket.getLocalPort());
        }
        ProcessRuntime server = createRuntime(configuration);
        server.getNetwork()
                .listen(
                        freeAddress,
                        ECHO,
                        List.of(server.getEventLoop("server")),
                        connection -> new ConnectionHandler<>() {
                            @Override
                            public void onMessage(StringValue message) {
                                connection.send(message);
                            }

                            @Override
                            public void onClosed(String reason) {}
                        });
        return freeAddress;
    }

    private Connection<StringValue> connect(ProcessRuntime client) {
        return client.getNetwork().connect(address, ECHO, client.getEventLoop("client"), new ConnectionHandler<>() {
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
                events.add("closed: " + reason);
            }
        });
    }

    private String takeEvent() throws InterruptedException {
        return events.poll(60, SECONDS);
    }
}
