package org.keelfs.gateway.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Scheduler;
import org.keelfs.gateway.client.GatewayProxyProvider;
import org.keelfs.gateway.client.RequestRetries;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The base of each protocol's handler. It ends the retries of a request whose client has disconnected, and aborts a response
 * that fails after its start, so that it cannot pass for a whole one.
 */
public abstract class FrontEndHandler extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(FrontEndHandler.class);

    private static final String AUTHENTICATED_ATTRIBUTE = "keelfs.authenticated";

    /** How long the error of an unauthenticated request may wait for its body, while it holds a permit. */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(2);

    /** Calls {@link #markAuthenticated} as soon as it knows the user. */
    protected abstract void serveRequest(Request request, Response response, ClientConnection connection)
            throws IOException;

    /** Writes {@code error} to {@code response}, which has been reset unless it {@linkplain #acceptsLateError accepts a late error}. An exception aborts the response. */
    protected abstract void sendError(Request request, Response response, Exception error) throws IOException;

    /** Returns whether {@code request} is meant to wait, so that it must not take the permit of a read. */
    protected boolean isLongPoll(Request request) {
        return false;
    }

    /** Returns whether the client of {@code request} looks for an error in the body of a response that has started as a success. */
    protected boolean acceptsLateError(Request request) {
        return false;
    }

    /** Returns whether every path at the host of {@code request} names data, so that it has no monitoring endpoints. */
    protected boolean ownsAllPaths(Request request) {
        return false;
    }

    @Override
    public final boolean handle(Request request, Response response, Callback callback) {
        try {
            serveOrSendError(request, response);
            KeepAliveProbes.stopProbes(request);
        } catch (IOException | RuntimeException e) {
            LOG.debug("A response to {} was aborted", Request.getRemoteAddr(request), e);
            callback.failed(e);
            return true;
        }
        callback.succeeded();
        return true;
    }

    /** Keeps a browser from running, showing or embedding {@code response}. */
    public static void addProtectiveHeaders(Response response) {
        response.getHeaders()
                .put("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
                .put("Cross-Origin-Resource-Policy", "same-origin")
                .put("X-Content-Type-Options", "nosniff")
                .put(HttpHeader.CACHE_CONTROL, "no-store");
    }

    /** Exempts {@code request} and its connection from the limits for callers without a credential. */
    protected static void markAuthenticated(Request request) {
        request.setAttribute(AUTHENTICATED_ATTRIBUTE, true);
    }

    static boolean isAuthenticated(Request request) {
        return request.getAttribute(AUTHENTICATED_ATTRIBUTE) != null;
    }

    private void serveOrSendError(Request request, Response response) throws IOException {
        addProtectiveHeaders(response);
        ClientConnection connection = new ClientConnection(request, response);
        try {
            ScopedValue.where(
                            RequestRetries.CURRENT,
                            new RequestRetries(connection::checkOpen, connection::getRequestAge))
                    .where(TransferFailures.CURRENT_REQUEST, request)
                    .where(
                            GatewayProxyProvider.CLIENT_ADDRESS,
                            ((InetSocketAddress) request.getConnectionMetaData().getRemoteSocketAddress()).getAddress())
                    .run(() -> Uncheck.run(() -> serveRequest(request, response, connection)));
        } catch (RuntimeException e) {
            if (!response.isCommitted()) {
                resetResponse(response);
            } else if (!acceptsLateError(request)) {
                throw e;
            }
            Exception error =
                    e instanceof UncheckedIOException unchecked ? Objects.requireNonNull(unchecked.getCause()) : e;
            if (isAuthenticated(request)) {
                sendError(request, response, error);
            } else {
                refuseRequest(request, response, error);
            }
        }
    }

    /** Closes the connection, because a client that pipelines requests and reads no response would block this thread. */
    private void refuseRequest(Request request, Response response, Exception error) throws IOException {
        response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        Scheduler.Task timeout = request.getComponents()
                .getScheduler()
                .schedule(
                        () -> request.fail(new TimeoutException(
                                "the body of a refused request has not arrived within " + REFUSAL_TIMEOUT)),
                        REFUSAL_TIMEOUT);
        try {
            sendError(request, response, error);
        } finally {
            timeout.cancel();
        }
    }

    private static void resetResponse(Response response) {
        // A connection check may have consumed a part of the next request.
        boolean closesConnection =
                response.getHeaders().contains(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE.asString());
        response.reset();
        addProtectiveHeaders(response);
        if (closesConnection) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
    }
}
