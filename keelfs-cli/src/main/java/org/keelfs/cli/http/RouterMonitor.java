package org.keelfs.cli.http;

import java.io.IOException;
import java.util.Optional;
import org.keelfs.hdfs.router.Router;

/** The endpoints of a router. */
public record RouterMonitor(Router router) implements NodeMonitor {
    @Override
    public Optional<String> findUnreadyReason() throws IOException {
        return router.getStatus().reachesActiveServer()
                ? Optional.empty()
                : Optional.of("reaches no active metadata server; its log has the state of each");
    }

    @Override
    public void collectMetrics(Metrics metrics) throws IOException {
        metrics.addJvmMetrics()
                .addGauge("router_connections", "Open connections, including this one.", router.getConnectionCount())
                .addGauge(
                        "router_pending_calls",
                        "Calls that are held, or await a server's answer.",
                        router.getStatus().pendingCallCount());
    }
}
