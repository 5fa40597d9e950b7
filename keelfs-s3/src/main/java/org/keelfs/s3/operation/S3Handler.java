package org.keelfs.s3.operation;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.hadoop.hdfs.protocol.QuotaExceededException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.security.AccessControlException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.keelfs.gateway.client.UserFileSystems;
import org.keelfs.gateway.client.UserFileSystems.UserClient;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.FrontEndHandler;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.s3.cluster.ObjectClient;
import org.keelfs.s3.cluster.RegistryCache;
import org.keelfs.s3.cluster.RetryTimeouts;
import org.keelfs.s3.signature.Caller;
import org.keelfs.s3.signature.SignatureVerifier;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;
import org.keelfs.s3.wire.S3Request;
import org.keelfs.s3.wire.XmlWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a request's signature, runs it as the access key's user, and reports a failure as S3 does. */
public final class S3Handler extends FrontEndHandler {
    private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);

    /** A client that is still sending would see a reset instead of the error. */
    private static final long MAX_DISCARDED_BYTES = 64 << 20;

    private final UserFileSystems fileSystems;
    private final RegistryCache registry;
    private final SignatureVerifier verifier;
    private final List<String> domains;

    /** See {@link S3Request#parseRequest} for {@code domains}. */
    public S3Handler(UserFileSystems fileSystems, RegistryCache registry, List<String> domains) {
        this.fileSystems = fileSystems;
        this.registry = registry;
        this.domains = domains;
        verifier = new SignatureVerifier(registry::fetchCredential);
    }

    @Override
    protected void serveRequest(Request httpRequest, Response response, ClientConnection connection)
            throws IOException {
        RetryTimeouts.startShortTimeout();
        S3Request signedRequest = S3Request.parseRequest(httpRequest, domains);
        Caller caller = verifier.verifyRequest(signedRequest, Instant.ofEpochMilli(Request.getTimeStamp(httpRequest)));
        markAuthenticated(httpRequest);
        S3Request request = signedRequest.withHoistedHeaders();
        Operation operation = Operation.selectOperation(request);
        boolean isRead = RequestLimits.isRead(httpRequest);
        if (!isRead) {
            RequestLimits.startChange(httpRequest, caller.user());
        }
        UserClient client = isRead ? fileSystems.getClient(caller.user()) : fileSystems.acquireClient(caller.user());
        try {
            if (!isRead) {
                // The request may have waited for a thread.
                connection.checkOpen();
            }
            operation.serveRequest(new Exchange(
                    request, httpRequest, response, connection, caller, new ObjectClient(client), registry));
        } finally {
            if (!isRead) {
                fileSystems.releaseClient(client);
            }
        }
    }

    @Override
    protected boolean ownsAllPaths(Request request) {
        return S3Request.findHostBucket(request, domains).isPresent();
    }

    @Override
    protected void sendError(Request request, Response response, Exception failure) throws IOException {
        S3Error error = classifyFailure(failure);
        if (error == S3Error.INTERNAL_ERROR) {
            LOG.warn(
                    "An S3 request failed: {}",
                    StringEscapeUtils.escapeJava(Throwables.getStackTraceAsString(failure)));
        }
        discardBody(request);
        response.setStatus(error.getStatus());
        XmlWriter xml = XmlWriter.createError()
                .addField("Code", error.getCode())
                .addField(
                        "Message", CharMatcher.javaIsoControl().replaceFrom(String.valueOf(failure.getMessage()), '?'));
        if (failure instanceof S3Exception refusal) {
            refusal.getDetails().forEach(xml::addField);
        }
        xml.sendDocument(response);
    }

    /** S3 reports the late failure of a copy in that way. The AWS CLI takes an aborted copy for a success. */
    @Override
    protected boolean acceptsLateError(Request request) {
        return HttpMethod.PUT.is(request.getMethod()) && request.getHeaders().contains(ObjectWrites.COPY_SOURCE);
    }

    private static S3Error classifyFailure(Exception failure) {
        return switch (failure instanceof RemoteException remote ? remote.unwrapRemoteException() : failure) {
            case S3Exception refusal -> refusal.getError();
            case QuotaExceededException _ -> S3Error.QUOTA_EXCEEDED;
            case AccessControlException _ -> S3Error.ACCESS_DENIED;
            case RetriableException _, StandbyException _, ConnectException _ -> S3Error.SERVICE_UNAVAILABLE;
            case HttpException _, EofException _ -> S3Error.INCOMPLETE_BODY;
            case IOException idle when idle.getCause() instanceof TimeoutException -> S3Error.REQUEST_TIMEOUT;
            case IOException cancelled
            when Throwables.getRootCause(cancelled) instanceof EofException -> S3Error.REQUEST_TIMEOUT;
            default -> S3Error.INTERNAL_ERROR;
        };
    }

    private static void discardBody(Request request) {
        // A read would invite the body of a client that awaits "100 Continue".
        if (!request.getHeaders().contains(HttpHeader.EXPECT) || Request.getContentBytesRead(request) > 0) {
            try {
                var _ = Request.asInputStream(request).skip(MAX_DISCARDED_BYTES);
            } catch (IOException e) {
                LOG.debug("Cannot read the rest of a refused request", e);
            }
        }
    }
}
