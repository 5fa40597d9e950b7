package org.keelfs.journal.protocol;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;

/** Asks a journal node that need not be a member for one report. The heartbeat is empty, so it changes nothing there. */
public final class NodeProbe {
    private NodeProbe() {}

    /** The result is empty unless a node that supports memberships answers at {@code address} within {@code timeout}. */
    public static CompletableFuture<Optional<NodeReport>> requestReport(
            Network network, NodeAddress address, EventLoop eventLoop, Duration timeout) {
        CompletableFuture<Optional<NodeReport>> report = new CompletableFuture<>();
        Connection<LogRequest> connection =
                network.connect(address, LogProtocol.PROTOCOL, eventLoop, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(LogReply reply) {
                        report.complete(
                                Optional.of(reply).filter(LogReply::hasReport).map(LogReply::getReport));
                    }

                    @Override
                    public void onClosed(String reason) {
                        report.complete(Optional.empty());
                    }
                });
        connection.send(LogRequest.newBuilder()
                .setHeartbeat(Heartbeat.getDefaultInstance())
                .build());
        Cancellable timer = eventLoop.schedule(timeout, () -> report.complete(Optional.empty()));
        return report.thenApplyAsync(
                answer -> {
                    timer.cancel();
                    connection.close();
                    return answer;
                },
                eventLoop);
    }
}
