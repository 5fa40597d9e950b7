package org.keelfs.gateway.http;

import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;

/** Detects that the client of a request has disconnected, which Jetty notices only when it reads or writes. */
public final class ClientConnection {
    private static final int PROBE_BYTES = 1024;

    private final Request request;
    private final Response response;
    private boolean bodyPending;
    private boolean startedEarly;

    ClientConnection(Request request, Response response) {
        this.request = request;
        this.response = response;
        bodyPending = request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    }

    /** Returns the time since the request's headers arrived, which includes its wait for a thread. */
    public Duration getRequestAge() {
        return Duration.ofNanos(System.nanoTime() - request.getHeadersNanoTime());
    }

    public void markBodyRead() {
        bodyPending = false;
        KeepAliveProbes.finishBody(request);
    }

    /** Lets another thread send the start of the response while the change runs. {@link #checkOpen} goes on working. */
    public synchronized void prepareEarlyResponse() {
        // No header can be added after a check has consumed a part of the next request.
        response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        startedEarly = true;
        KeepAliveProbes.limitRetransmissions(request);
    }

    /** Reads a body that the operation does not use. */
    public void discardBody() throws IOException {
        Content.Source.consumeAll(request);
        markBodyRead();
    }

    /** Fails if the client has closed its side. That cannot be seen before the request's body has been read. */
    public synchronized void checkOpen() throws IOException {
        if (bodyPending || (response.isCommitted() && !startedEarly)) {
            return;
        }
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        int byteCount = endPoint.fill(BufferUtil.allocate(PROBE_BYTES));
        if (byteCount < 0) {
            throw new IOException(
                    "the request is cancelled, because the client has closed its connection", new EofException());
        }
        if (byteCount > 0 && !startedEarly) {
            // These bytes began a pipelined request, which the client repeats on a new connection.
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
    }
}
