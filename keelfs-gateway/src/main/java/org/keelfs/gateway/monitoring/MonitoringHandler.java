package org.keelfs.gateway.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.security.AccessControlException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.keelfs.gateway.http.Connectors;
import org.keelfs.gateway.http.FrontEndHandler;
import org.keelfs.gateway.http.RequestGuard;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.gateway.http.TransferFailures;

/** Serves {@code /health}, {@code /ready} and {@code /metrics} in front of the request limits, and counts all other requests. */
public final class MonitoringHandler extends Handler.Wrapper {
    private static final Set<String> PATHS = Set.of("/health", "/ready", "/metrics");
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

    private final RequestLimits limits;
    private final RequestGuard guard;
    private final boolean secure;
    private final Readiness readiness;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Gauge ready = Gauge.builder()
            .name("keelfs_ready")
            .help("Whether /ready succeeds.")
            .withoutExemplars()
            .register(registry);
    private final Gauge activeRequests = Gauge.builder()
            .name("keelfs_gateway_active_requests")
            .help("Requests in progress, including the queued ones.")
            .withoutExemplars()
            .register(registry);
    private final Counter finishedRequests = Counter.builder()
            .name("keelfs_gateway_requests")
            .help("Finished requests by HTTP status, or 'aborted' for a response that lacks its end.")
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    private final Counter failedTransfers = Counter.builder()
            .name("keelfs_gateway_failed_transfers")
            .help("Downloads and uploads whose bytes the cluster failed to deliver or store.")
            .withoutExemplars()
            .register(registry);

    /** {@code clusterCall} fails unless the cluster answers by the route of a request. If {@code secure} is set, a client without a certificate learns only the status of {@code /health} and {@code /ready}, as a load balancer must. */
    public MonitoringHandler(RequestLimits limits, RequestGuard guard, IORunnable clusterCall, boolean secure) {
        super(limits);
        this.limits = limits;
        this.guard = guard;
        this.secure = secure;
        readiness = new Readiness(limits, clusterCall);
        // Alert rules identify a gateway by this sample.
        finishedRequests.initLabelValues("200");
        GaugeWithCallback.builder()
                .name("keelfs_gateway_queued_requests")
                .help("Requests that wait because too many are in progress.")
                .callback(callback -> callback.call(limits.getQueuedCount()))
                .register(registry);
        JvmMetrics.builder().register(registry);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws Exception {
        if (PATHS.contains(request.getHttpURI().getPath())
                && RequestLimits.isRead(request)
                && !limits.ownsAllPaths(request)) {
            serveEndpoint(request, response, callback);
            return true;
        }
        activeRequests.inc();
        Request.addCompletionListener(request, failure -> {
            activeRequests.dec();
            if (TransferFailures.hasFailure(request)) {
                failedTransfers.inc();
            }
            // Jetty also reports a failure after a whole response, if the request's body was refused unread.
            boolean isWhole = failure == null || response.isCompletedSuccessfully();
            finishedRequests
                    .labelValues(isWhole ? Integer.toString(response.getStatus()) : "aborted")
                    .inc();
        });
        return super.handle(request, response, callback);
    }

    private void serveEndpoint(Request request, Response response, Callback callback) {
        FrontEndHandler.addProtectiveHeaders(response);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, PLAIN_TEXT);
        String path = request.getHttpURI().getPath();
        boolean anonymous = secure && !Connectors.hasClientCertificate(request);
        try {
            guard.checkNetwork(request);
            if (anonymous && path.equals("/metrics")) {
                throw new AccessControlException("the metrics of a secure gateway need a client certificate");
            }
        } catch (AccessControlException e) {
            response.setStatus(HttpStatus.FORBIDDEN_403);
            Content.Sink.write(response, true, e.getMessage() + "\n", callback);
            return;
        }
        if (path.equals("/health")) {
            Content.Sink.write(response, true, "ok\n", callback);
            return;
        }
        readiness
                .findUnreadyReason()
                .thenApplyAsync(
                        reason -> path.equals("/ready")
                                ? formatReadiness(response, reason.map(text -> anonymous ? "not ready" : text))
                                : formatMetrics(response, reason.isEmpty()),
                        request.getContext())
                .whenComplete((text, failure) -> {
                    if (failure == null) {
                        Content.Sink.write(response, true, text, callback);
                    } else {
                        callback.failed(failure);
                    }
                });
    }

    private static String formatReadiness(Response response, Optional<String> unreadyReason) {
        response.setStatus(unreadyReason.isEmpty() ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503);
        return unreadyReason.orElse("ready") + "\n";
    }

    private synchronized String formatMetrics(Response response, boolean isReady) {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE);
        ready.set(isReady ? 1 : 0);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        Uncheck.run(() -> PrometheusTextFormatWriter.create().write(text, registry.scrape()));
        return text.toString(UTF_8);
    }
}
