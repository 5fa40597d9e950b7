package org.keelfs.core.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.ReloadingValue;
import org.keelfs.core.config.SecuritySettings;

/**
 * Mutual TLS 1.3 on BoringSSL, with the files that {@link SecuritySettings} names. A client checks that the server's certificate
 * names the host that it dialed. Changed files apply to new connections. Thread-safe.
 */
public final class NodeTls {
    public static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

    /** The contents of the trust, certificate and key files. */
    private record PemFiles(List<byte[]> contents) {
        SslContextBuilder configureClient() {
            return configure(SslContextBuilder.forClient()
                    .keyManager(openFile(1), openFile(2))
                    .endpointIdentificationAlgorithm("HTTPS"));
        }

        SslContextBuilder configureServer() {
            return configure(
                    SslContextBuilder.forServer(openFile(1), openFile(2)).clientAuth(ClientAuth.REQUIRE));
        }

        Instant readExpiry() throws IOException {
            try {
                return CertificateFactory.getInstance("X.509").generateCertificates(openFile(1)).stream()
                        .map(certificate ->
                                ((X509Certificate) certificate).getNotAfter().toInstant())
                        .min(Comparator.naturalOrder())
                        .orElseThrow();
            } catch (CertificateException e) {
                throw new IOException("the certificate file has other contents than certificates: " + e, e);
            }
        }

        private SslContextBuilder configure(SslContextBuilder builder) {
            return builder.trustManager(openFile(0))
                    .protocols(SslProtocols.TLS_v1_3)
                    .sslProvider(SslProvider.OPENSSL);
        }

        private InputStream openFile(int index) {
            return new ByteArrayInputStream(contents.get(index));
        }
    }

    private record Contexts(PemFiles files, SslContext client, SslContext server, Instant expiry) {
        /** Checks the certificate's names too, unless {@code host} is null. */
        void runTestHandshake(@Nullable String host) throws IOException {
            TlsSelfTest.runHandshake(
                    host == null ? createAnyHostClient() : client.newHandler(ByteBufAllocator.DEFAULT, host, -1),
                    server.newHandler(ByteBufAllocator.DEFAULT));
        }

        private SslHandler createAnyHostClient() {
            SslHandler anyHostClient = client.newHandler(ByteBufAllocator.DEFAULT);
            SSLParameters parameters = anyHostClient.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm(null);
            anyHostClient.engine().setSSLParameters(parameters);
            return anyHostClient;
        }
    }

    private final ReloadingValue<Contexts> contexts;

    /** The host that peers dial, or null in a process that none dials. */
    private volatile @Nullable String requiredHost;

    private NodeTls(Configuration configuration) {
        List<ConfigKey<Path>> keys =
                List.of(SecuritySettings.TRUST_FILE, SecuritySettings.CERTIFICATE_FILE, SecuritySettings.KEY_FILE);
        List<Path> files = keys.stream().map(configuration::get).toList();
        try {
            contexts = ReloadingValue.load(files, (contents, _) -> createContexts(new PemFiles(contents)));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigurationException(
                    configuration.getSourceName() + ": cannot use "
                            + keys.stream().map(ConfigKey::name).toList() + " = " + files + ": " + e,
                    e);
        }
    }

    /** Returns null unless the mode is secure. Unusable files throw {@link ConfigurationException}. */
    public static @Nullable NodeTls load(Configuration configuration) {
        return SecuritySettings.isSecure(configuration) ? new NodeTls(configuration) : null;
    }

    /** Returns the first handler of an accepted connection, which requires a certificate of the client. */
    public SslHandler createServerHandler() {
        return setTimeouts(contexts.get().server().newHandler(ByteBufAllocator.DEFAULT));
    }

    /** Returns the first handler of a connection to {@code host}. The server's certificate is verified on {@code verifier}. */
    public SslHandler createClientHandler(String host, Executor verifier) {
        // Without a port no session is cached, so each connection is verified against the current trust file.
        return setTimeouts(contexts.get().client().newHandler(ByteBufAllocator.DEFAULT, host, -1, verifier));
    }

    /** Returns when the first certificate of the chain in use expires. */
    public Instant getExpiry() {
        return contexts.get().expiry();
    }

    /** Returns the client's side for the JDK's HTTP client, with the current files. */
    public SSLContext createJdkClientContext() {
        try {
            return ((JdkSslContext) contexts.get()
                            .files()
                            .configureClient()
                            .sslProvider(SslProvider.JDK)
                            .build())
                    .context();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@link ConfigurationException} unless peers that dial {@code host} would accept this process's certificate. Later files must pass the same check. */
    public void requireCertificateForHost(String host) {
        requiredHost = host;
        try {
            contexts.get().runTestHandshake(host);
        } catch (IOException e) {
            throw new ConfigurationException(
                    SecuritySettings.CERTIFICATE_FILE.name() + " is not valid for the host '" + host + "': "
                            + e.getMessage(),
                    e);
        }
    }

    /** Returns the distinct messages of {@code failure} and its causes, on one line and without the bytes that the peer sent. */
    public static String describeFailure(Throwable failure) {
        List<Throwable> chain =
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
        if (chain.stream().anyMatch(cause -> cause instanceof NotSslRecordException)) {
            return "the peer does not use TLS; " + SecuritySettings.MODE.name() + " must be equal on all nodes";
        }
        StringBuilder text = new StringBuilder();
        for (Throwable cause : chain) {
            String message = Objects.requireNonNullElse(
                    cause.getMessage(), cause.getClass().getSimpleName());
            if (text.indexOf(message) < 0) {
                text.append(text.isEmpty() ? "" : ": ").append(message);
            }
        }
        return text.toString().replaceAll("\\p{Cntrl}", "?");
    }

    private Contexts createContexts(PemFiles files) throws IOException {
        Contexts created = new Contexts(
                files, files.configureClient().build(), files.configureServer().build(), files.readExpiry());
        created.runTestHandshake(requiredHost);
        return created;
    }

    private static SslHandler setTimeouts(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
        // A connection to a paused peer has a full buffer, and its close must not wait for room.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        return handler;
    }
}
