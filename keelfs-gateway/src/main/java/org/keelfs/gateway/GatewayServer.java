package org.keelfs.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.gateway.client.GatewayLogin;
import org.keelfs.gateway.client.UserFileSystems;
import org.keelfs.gateway.http.ChangeBudget;
import org.keelfs.gateway.http.Connectors;
import org.keelfs.gateway.http.DownloadBudget;
import org.keelfs.gateway.http.FrontEndHandler;
import org.keelfs.gateway.http.HttpsSettings;
import org.keelfs.gateway.http.RequestGuard;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.gateway.http.UnauthenticatedConnections;
import org.keelfs.gateway.monitoring.ClusterProbe;
import org.keelfs.gateway.monitoring.MonitoringHandler;
import org.keelfs.hdfs.rpc.TrustedNetworks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of a gateway, with its limits, its monitoring endpoints and its clients of the cluster. */
public final class GatewayServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayServer.class);

    /** The limit for reads, and those for changes and long polls until their user is known. A read fetches a block list of up to 5 MB. */
    private static final int MAX_REQUEST_COUNT = 250;

    /** Includes Jetty's acceptors and selectors. */
    private static final int MAX_THREAD_COUNT = 3 * MAX_REQUEST_COUNT
            + ChangeBudget.MAX_LONG_POLL_COUNT
            + DownloadBudget.MAX_DOWNLOAD_COUNT
            + ChangeBudget.MAX_RUNNING_COUNT
            + 2 * ChangeBudget.MAX_WAITING_COUNT
            + 100;

    private static final int MAX_CONNECTION_COUNT = 10_000;
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** Holds two percent-encoded paths of the greatest length. */
    private static final int MAX_HEADER_BYTES = 160 << 10;

    private final Server server = new Server(new QueuedThreadPool(MAX_THREAD_COUNT));
    private final ServerConnector connector;
    private final GatewayLogin login;

    /** Binds {@code address}. URLs may name its host, one of {@code aliases}, localhost or an IP address. A connection whose client is silent, or has not authenticated, for {@code idleTimeout} is closed. */
    public GatewayServer(
            Configuration configuration,
            org.apache.hadoop.conf.Configuration clientConfiguration,
            InetSocketAddress address,
            List<String> aliases,
            Duration idleTimeout,
            BiFunction<RequestGuard, UserFileSystems, FrontEndHandler> handlerFactory)
            throws IOException {
        RequestGuard guard = new RequestGuard(
                TrustedNetworks.forListener(address, configuration),
                Stream.concat(aliases.stream(), Stream.of(address.getHostString(), "localhost"))
                        .toList());
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // Jetty would replace a value by a cached one in another case, which breaks a signature.
        http.setHeaderCacheCaseSensitive(true);
        http.setRequestHeaderSize(MAX_HEADER_BYTES);
        http.setMaxResponseHeaderSize(MAX_HEADER_BYTES);
        // File names may hold any character. The metadata server validates the path and checks its permissions.
        http.setUriCompliance(UriCompliance.UNSAFE);
        connector = Connectors.createConnector(server, http, address, configuration);
        connector.setIdleTimeout(idleTimeout.toMillis());
        connector.setAcceptQueueSize(MAX_CONNECTION_COUNT);
        UnauthenticatedConnections unauthenticated =
                new UnauthenticatedConnections(connector.getScheduler(), idleTimeout, MAX_CONNECTION_COUNT / 3);
        connector.getConnectionFactory(HttpConnectionFactory.class).addEventListener(unauthenticated);
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server));
        login = GatewayLogin.logIn(configuration, clientConfiguration);
        UserFileSystems fileSystems = new UserFileSystems(clientConfiguration, login, System::nanoTime);
        Handler monitoring = new MonitoringHandler(
                new RequestLimits(handlerFactory.apply(guard, fileSystems), MAX_REQUEST_COUNT),
                guard,
                new ClusterProbe(() -> fileSystems.getOwnClient().sharedFileSystem()),
                SecuritySettings.isSecure(configuration));
        server.setHandler(new Handler.Wrapper(monitoring) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                // The idle timeout applies while the client is awaited, not while a permit or the cluster is.
                request.addIdleTimeoutListener(_ -> false);
                unauthenticated.trackRequest(request);
                return super.handle(request, response, callback);
            }
        });
        try {
            server.start();
        } catch (Exception e) {
            close();
            throw new IOException(
                    "cannot listen on " + address + ": "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
        LOG.info(
                "Serving {} at {}:{}",
                HttpsSettings.isEnabled(configuration) ? "HTTPS" : "HTTP",
                address.getHostString(),
                getPort());
    }

    public int getPort() {
        return connector.getLocalPort();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        login.close();
    }
}
