package org.keelfs.gateway.webhdfs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.gateway.client.UserFileSystems;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.FrontEndHandler;
import org.keelfs.gateway.http.RequestGuard;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.gateway.http.UrlText;
import org.keelfs.gateway.transfer.DownloadResponses;
import org.keelfs.gateway.webhdfs.WebUsers.WebUser;
import org.keelfs.hdfs.rpc.UserNames;

/** Checks a request, finds its user and path, runs it, and reports a failure as WebHDFS does. */
public final class WebHdfsHandler extends FrontEndHandler {
    private static final Pattern TARGET = Pattern.compile("/(webhdfs/v1|files|changes)(/.*)?", Pattern.DOTALL);
    private static final String BASIC_AUTHORIZATION = "Basic ";

    /** Hadoop's name for an HTTP client that states none. */
    private static final String ANONYMOUS_USER = "dr.who";

    private final RequestGuard guard;
    private final UserFileSystems fileSystems;
    private final WebUsers users;

    public WebHdfsHandler(Configuration configuration, RequestGuard guard, UserFileSystems fileSystems) {
        users = SecuritySettings.isSecure(configuration)
                ? new AuthenticatedUsers(configuration, fileSystems)
                : (request, _, parameters) -> new WebUser(findStatedUser(request, parameters), WebUsers.Proof.NONE);
        this.guard = guard;
        this.fileSystems = fileSystems;
    }

    @Override
    protected void serveRequest(Request request, Response response, ClientConnection connection) throws IOException {
        guard.checkRequest(request);
        // Jetty's own decoding would drop whatever follows a semicolon.
        Matcher target =
                TARGET.matcher(UrlText.decodeEscapes(request.getHttpURI().getPath()));
        if (!target.matches()) {
            throw new FileNotFoundException("a URL's path must start with /webhdfs/v1/, /files/ or /changes/");
        }
        QueryParameters parameters = new QueryParameters(request);
        WebUser user = users.findUser(request, response, parameters);
        markAuthenticated(request);
        if (user.proof() != WebUsers.Proof.NONE && HttpMethod.OPTIONS.is(request.getMethod())) {
            // Hadoop's client tries its ticket in this way before an operation.
            return;
        }
        Path path = WebHdfsOperations.parsePath(Objects.requireNonNullElse(target.group(2), "/"));
        boolean isRead = RequestLimits.isRead(request);
        if (!isRead || isLongPoll(request)) {
            RequestLimits.startChange(request, user.name());
        }
        UserFileSystems.UserClient client =
                isRead ? fileSystems.getClient(user.name()) : fileSystems.acquireClient(user.name());
        try {
            Exchange exchange = new Exchange(request, response, connection, parameters, user, client, path);
            if (target.group(1).equals("webhdfs/v1")) {
                WebHdfsOperations.runOperation(exchange);
            } else if (isRead && target.group(1).equals("changes")) {
                ChangePolls.sendChanges(exchange, users);
            } else if (isRead) {
                exchange.sendDownload(download -> DownloadResponses.sendFile(request, response, download));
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

    @Override
    protected boolean isLongPoll(Request request) {
        return String.valueOf(request.getHttpURI().getPath()).startsWith("/changes");
    }

    @Override
    protected void sendError(Request request, Response response, Exception error) throws IOException {
        ErrorResponses.sendError(request, response, error);
    }

    private static String findStatedUser(Request request, QueryParameters parameters) {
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
}
