package org.keelfs.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Executors;
import org.keelfs.core.config.Configuration;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.TrustedNetworks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP server: {@code /health}, {@code /ready}, {@code /metrics} and the pages of its {@link NodeMonitor}. */
public final class MonitoringServer implements AutoCloseable {
    private record Response(int status, NodeMonitor.Page page) {
        Response(int status, String text) {
            this(status, new NodeMonitor.Page("text/plain; charset=utf-8", text + "\n"));
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);

    private final TrustedNetworks trustedNetworks;
    private final NodeMonitor monitor;
    private final HttpServer server;

    /** Binds {@code address}, under the same rule for non-loopback addresses as Hadoop RPC. */
    public MonitoringServer(InetSocketAddress address, Configuration configuration, NodeMonitor monitor)
            throws IOException {
        this.trustedNetworks = TrustedNetworks.forListener(address, configuration);
        this.monitor = monitor;
        try {
            server = HttpServer.create(address, 0, "/", this::handleRequest);
        } catch (BindException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            byte[] body = response.page().body().getBytes(UTF_8);
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.page().contentType());
            headers.set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Cache-Control", "no-store");
            headers.set("Allow", "GET, HEAD");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.status(), -1);
            } else {
                exchange.sendResponseHeaders(response.status(), body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }

    private Response createResponse(HttpExchange exchange) {
        if (!trustedNetworks.contains(exchange.getRemoteAddress())) {
            return new Response(
                    HttpURLConnection.HTTP_FORBIDDEN, "the client is not in " + RpcSettings.TRUSTED_NETWORKS.name());
        }
        if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            return new Response(HttpURLConnection.HTTP_BAD_METHOD, "this server is read-only");
        }
        String path = exchange.getRequestURI().getPath();
        try {
            return routeRequest(path);
        } catch (IOException e) {
            return new Response(HttpURLConnection.HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LOG.error("The HTTP request for {} failed", path, e);
            return new Response(HttpURLConnection.HTTP_INTERNAL_ERROR, "internal error; see the node's log");
        }
    }

    private Response routeRequest(String path) throws IOException {
        return switch (path) {
            case "/health" -> new Response(HttpURLConnection.HTTP_OK, "ok");
            case "/ready" ->
                monitor.findUnreadyReason()
                        .map(reason -> new Response(HttpURLConnection.HTTP_UNAVAILABLE, reason))
                        .orElse(new Response(HttpURLConnection.HTTP_OK, "ready"));
            case "/metrics" -> {
                Metrics metrics = new Metrics()
                        .addGauge(
                                "ready",
                                "Whether /ready succeeds.",
                                monitor.findUnreadyReason().isEmpty());
                monitor.collectMetrics(metrics);
                yield new Response(
                        HttpURLConnection.HTTP_OK, new NodeMonitor.Page(Metrics.CONTENT_TYPE, metrics.format()));
            }
            default ->
                monitor.findPage(path)
                        .map(page -> new Response(HttpURLConnection.HTTP_OK, page))
                        .orElse(new Response(
                                HttpURLConnection.HTTP_NOT_FOUND,
                                "not found; every node serves /health, /ready and /metrics"));
        };
    }
}
