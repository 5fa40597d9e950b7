package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Arrays;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.proto.AdminCall;
import org.keelfs.metadata.admin.proto.AdminResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/**
 * Sends operator calls to one metadata server. A server that cannot be reached fails a call with
 * {@link ErrorKind#RETRIABLE}; one that may have received it and does not answer, with {@link ErrorKind#IO}.
 */
public final class RemoteAdminService implements AdminService {
    private final NodeRuntime runtime;
    private final EventLoop eventLoop;
    private final NodeAddress address;
    private final Duration timeout;

    public RemoteAdminService(NodeRuntime runtime, NodeAddress address, Duration timeout) {
        this.runtime = runtime;
        this.eventLoop = runtime.getEventLoop("admin");
        this.address = address;
        this.timeout = timeout;
    }

    @Override
    public <Q extends Message, R extends Message> void submit(
            Operator operator, AdminOperation<Q, R> operation, Q request, Reply<R> reply) {
        AdminCall call = AdminCall.newBuilder()
                .setOperation(operation.name())
                .setRequest(request.toByteString())
                .setUser(operator.user())
                .setReason(operator.reason())
                .build();
        eventLoop.execute(() -> new Exchange(call, AdminHandlers.decodeResult(operation, reply)).connection.send(call));
    }

    /** One call on its own connection. */
    private final class Exchange implements ConnectionHandler<AdminResult> {
        private final Reply<ByteString> reply;
        private final Connection<AdminCall> connection;
        private final Cancellable timer;
        private final boolean isStatusCall;
        private boolean connected;

        Exchange(AdminCall call, Reply<ByteString> reply) {
            isStatusCall = call.getOperation().equals(AdminOperation.STATUS.name());
            this.reply = reply;
            connection = runtime.getNetwork().connect(address, AdminOperation.PROTOCOL, eventLoop, this);
            timer = eventLoop.schedule(timeout, () -> onClosed("no answer within " + timeout.toMillis() + " ms"));
        }

        @Override
        public void onConnected() {
            connected = true;
        }

        @Override
        public void onMessage(AdminResult result) {
            close();
            if (result.getErrorKind().isEmpty()) {
                reply.succeed(result.getResult());
                return;
            }
            ErrorKind kind = Arrays.stream(ErrorKind.values())
                    .filter(candidate -> candidate.name().equals(result.getErrorKind()))
                    .findFirst()
                    .orElse(ErrorKind.IO);
            reply.fail(new ClientException(kind, result.getErrorMessage()));
        }

        @Override
        public void onClosed(String reason) {
            close();
            String message = address + ": " + reason;
            if (connected && !isStatusCall) {
                message += "; an action may have taken effect, which 'keelfs admin audit' shows";
            }
            reply.fail(new ClientException(connected ? ErrorKind.IO : ErrorKind.RETRIABLE, message));
        }

        private void close() {
            timer.cancel();
            connection.close();
        }
    }
}
