package org.keelfs.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.ipc.RemoteException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.keelfs.hdfs.rpc.UserNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a request, finds its user and path, runs it, and reports a failure as WebHDFS does. */
final class GatewayHandler extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayHandler.class);
    private static final Pattern TARGET = Pattern.compile("/(webhdfs/v1|files)(/.*)?", Pattern.DOTALL);
    private static final String BASIC_AUTHORIZATION = "Basic ";

    /** Hadoop's name for an HTTP client that states none. */
    private static final String ANONYMOUS_USER = "dr.who";

    private final RequestGuard guard;
    private final UserFileSystems fileSystems;

    GatewayHandler(RequestGuard guard, UserFileSystems fileSystems) {
        this.guard = guard;
        this.fileSystems = fileSystems;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws IOException {
        addProtectiveHeaders(response);
        try {
            guard.checkRequest(request);
            ClientConnection connection = new ClientConnection(request, response);
            ScopedValue.where(
                            RequestRetries.CURRENT,
                            new RequestRetries(
                                    connection::checkOpen,
                                    () -> Duration.ofNanos(System.nanoTime() - request.getHeadersNanoTime())))
                    .run(() -> Uncheck.run(() -> routeRequest(request, response, connection)));
        } catch (IOException | RuntimeException e) {
            if (response.isCommitted()) {
                LOG.debug("A response to {} was cut short", Request.getRemoteAddr(request), e);
                callback.failed(e);
                return true;
            }
            sendError(
                    response,
                    e instanceof UncheckedIOException unchecked ? Objects.requireNonNull(unchecked.getCause()) : e);
        }
        callback.succeeded();
        return true;
    }

    private void routeRequest(Request request, Response response, ClientConnection connection) throws IOException {
        // Jetty's own decoding would drop whatever follows a semicolon.
        Matcher target =
                TARGET.matcher(UrlText.decodeEscapes(request.getHttpURI().getPath()));
        if (!target.matches()) {
            throw new FileNotFoundException("a URL's path must start with /webhdfs/v1/ or /files/");
        }
        QueryParameters parameters = new QueryParameters(request);
        String user = findUser(request, parameters);
        Path path = WebHdfsOperations.parsePath(Objects.requireNonNullElse(target.group(2), "/"));
        boolean isRead = HttpMethod.GET.is(request.getMethod()) || HttpMethod.HEAD.is(request.getMethod());
        UserFileSystems.UserClient client = isRead ? fileSystems.getClient(user) : fileSystems.acquireClient(user);
        try {
            Exchange exchange = new Exchange(request, response, connection, parameters, client, path);
            if (!target.group(1).equals("files")) {
                WebHdfsOperations.runOperation(exchange);
            } else if (isRead) {
                Downloads.sendFile(exchange);
            } else {
                response.setStatus(HttpStatus.METHOD_NOT_ALLOWED_405);
                response.getHeaders().put(HttpHeader.ALLOW, "GET, HEAD");
            }
        } finally {
            if (!isRead) {
                fileSystems.releaseClient(client);
            }
        }
    }

    private static String findUser(Request request, QueryParameters parameters) {
        String user = parameters
                .findText("doas")
                .or(() -> parameters.findText("user.name"))
                .or(() -> Optional.ofNullable(request.getHeaders().get(HttpHeader.AUTHORIZATION))
                        .filter(header -> header.startsWith(BASIC_AUTHORIZATION))
                        .map(header -> Base64.getDecoder().decode(header.substring(BASIC_AUTHORIZATION.length())))
                        .map(credentials -> new String(credentials, ISO_8859_1).split(":", 2)[0].getBytes(ISO_8859_1))
                        .map(name -> UrlText.decodeUtf8(name, UserNames.RULE)))
                .orElse(ANONYMOUS_USER);
        if (!UserNames.isValid(user)) {
            throw new IllegalArgumentException(UserNames.RULE);
        }
        return user;
    }

    /** Keeps a browser that passed the guard from running, showing or embedding a response. */
    private static void addProtectiveHeaders(Response response) {
        response.getHeaders()
                .put("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
                .put("Cross-Origin-Resource-Policy", "same-origin")
                .put("X-Content-Type-Options", "nosniff")
                .put(HttpHeader.CACHE_CONTROL, "no-store");
    }

    private static void sendError(Response response, Exception error) throws IOException {
        Exception cause = error instanceof RemoteException remote ? remote.unwrapRemoteException() : error;
        String className = cause instanceof RemoteException remote
                ? remote.getClassName()
                : cause.getClass().getName();
        // A connection check may have consumed a part of the next request.
        boolean closesConnection =
                response.getHeaders().contains(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE.asString());
        response.reset();
        addProtectiveHeaders(response);
        if (closesConnection) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
        response.setStatus(
                switch (cause) {
                    case HttpException malformed -> malformed.getCode();
                    case FileNotFoundException _ -> HttpStatus.NOT_FOUND_404;
                    // The server's unchecked exceptions cannot be unwrapped.
                    case RemoteException _, IllegalArgumentException _, UnsupportedOperationException _ ->
                        HttpStatus.BAD_REQUEST_400;
                    case IOException _ -> HttpStatus.FORBIDDEN_403;
                    default -> {
                        LOG.error("An HTTP request failed", cause);
                        yield HttpStatus.INTERNAL_SERVER_ERROR_500;
                    }
                });
        JsonResponses.sendValue(
                response,
                "RemoteException",
                Map.of(
                        "exception", className.substring(className.lastIndexOf('.') + 1),
                        "javaClassName", className,
                        "message", String.valueOf(cause.getMessage())));
    }
}
