package org.keelfs.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.support.Output;
import org.keelfs.core.config.ClusterKey;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.tls.NodeTls;

/** Adds {@code PUT /reload/PROOF} to a monitor. The request carries no setting: it makes the node read its own files. */
public record ReloadEndpoint(NodeMonitor monitor, ClusterSecret secret, Supplier<Reloader.Result> reloader)
        implements NodeMonitor {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final String NO_ANSWER = "no answer";

    /** Returns whether {@link #requestReload} got no result from the node. */
    public static boolean isUnanswered(Reloader.Result result) {
        return result.error().startsWith(NO_ANSWER);
    }

    /** Asks the node whose HTTP port is {@code address} to reload. */
    public static Reloader.Result requestReload(NodeAddress address, ClusterSecret secret, @Nullable NodeTls tls) {
        try {
            HttpURLConnection connection =
                    MonitoringClient.createConnection(address, getPath(secret.getSigningKey()), tls, TIMEOUT);
            connection.setRequestMethod("PUT");
            int status = connection.getResponseCode();
            if (status != HttpURLConnection.HTTP_OK) {
                connection.disconnect();
                return Reloader.Result.ofError(
                        status == HttpURLConnection.HTTP_BAD_METHOD
                                ? "it has another secret, or an earlier release"
                                : "it refuses this machine with HTTP status " + status);
            }
            try (InputStream body = connection.getInputStream()) {
                return new Gson().fromJson(new String(body.readAllBytes(), UTF_8), Reloader.Result.class);
            }
        } catch (IOException | JsonParseException e) {
            return Reloader.Result.ofError(
                    NO_ANSWER + " (" + Throwables.getRootCause(e).getMessage() + ")");
        }
    }

    @Override
    public Optional<Page> runAction(String path) {
        return secret.getKeys().stream()
                        .anyMatch(key -> MessageDigest.isEqual(getPath(key).getBytes(UTF_8), path.getBytes(UTF_8)))
                ? Optional.of(new Page("application/json", Output.formatJson(reloader.get())))
                : Optional.empty();
    }

    @Override
    public Optional<String> findUnreadyReason() throws IOException {
        return monitor.findUnreadyReason();
    }

    @Override
    public void collectMetrics(Metrics metrics) throws IOException {
        monitor.collectMetrics(metrics);
    }

    @Override
    public Optional<Page> findPage(String path) throws IOException {
        return monitor.findPage(path);
    }

    private static String getPath(ClusterKey key) {
        return "/reload/" + HexFormat.of().formatHex(key.getMac("reload").doFinal());
    }
}
