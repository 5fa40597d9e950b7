package org.keelfs.metadata.admin;

import java.io.IOException;
import java.util.List;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.proto.AdminCall;
import org.keelfs.metadata.admin.proto.AdminResult;

/** Serves the admin port. */
public final class AdminListener implements ConnectionHandler<AdminCall> {
    private final Connection<AdminResult> connection;
    private final AdminDispatcher dispatcher;
    private boolean callReceived;

    private AdminListener(Connection<AdminResult> connection, AdminDispatcher dispatcher) {
        this.connection = connection;
        this.dispatcher = dispatcher;
    }

    /** Binds the admin port of {@code address}. */
    public static Listener listen(NodeRuntime runtime, NodeAddress address, AdminDispatcher dispatcher)
            throws IOException {
        return runtime.getNetwork()
                .listen(
                        address,
                        AdminOperation.PROTOCOL,
                        List.of(runtime.getEventLoop("admin")),
                        connection -> new AdminListener(connection, dispatcher));
    }

    @Override
    public void onMessage(AdminCall call) {
        if (callReceived) {
            throw new ProtocolViolationException("an admin connection carries one call, got a second");
        }
        callReceived = true;
        dispatcher.submit(
                new Operator(call.getUser(), call.getReason()),
                call.getOperation(),
                call.getRequest(),
                new CallbackReply<>(
                        result -> connection.send(
                                AdminResult.newBuilder().setResult(result).build()),
                        error -> connection.send(AdminResult.newBuilder()
                                .setErrorKind(error.getKind().name())
                                .setErrorMessage(String.valueOf(error.getMessage()))
                                .build())));
    }

    @Override
    public void onClosed(String reason) {
        // A call that has started runs to its end, and its result is dropped.
    }
}
