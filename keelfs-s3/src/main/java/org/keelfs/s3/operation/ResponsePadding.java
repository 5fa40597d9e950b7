package org.keelfs.s3.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.s3.wire.XmlWriter;

/**
 * Keeps the client of a long operation from its read timeout, as S3 does: it sends status 200, the XML declaration and whitespace.
 * A later failure ends a copy with an error document, and aborts any other response, whose client would take that for success.
 */
final class ResponsePadding implements AutoCloseable {
    /** pyarrow gives up after 3 s with less than a byte a second. */
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final String PADDING = " ".repeat(16);

    private final CountDownLatch finished = new CountDownLatch(1);
    private final Thread thread;
    private volatile @Nullable IOException failure;

    /** Until {@link #close}, nothing else may write to {@code response}. */
    ResponsePadding(Response response, ClientConnection connection) {
        thread = Thread.startVirtualThread(() -> sendPadding(response, connection));
    }

    /** Fails if the client no longer takes the padding. */
    void checkDelivered() throws IOException {
        if (failure != null) {
            throw new IOException("the request is cancelled, because the client has closed its connection", failure);
        }
    }

    @Override
    public void close() {
        finished.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void sendPadding(Response response, ClientConnection connection) {
        // Without chunks, an aborted response would look whole.
        if (response.getRequest().getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_1
                || Uninterruptibles.awaitUninterruptibly(finished, INTERVAL)) {
            return;
        }
        connection.prepareEarlyResponse();
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
        // Jetty would otherwise end the body by closing the connection.
        response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
        try {
            String text = XmlWriter.DECLARATION;
            do {
                Content.Sink.write(response, false, UTF_8.encode(text));
                text = PADDING;
            } while (!Uninterruptibles.awaitUninterruptibly(finished, INTERVAL));
        } catch (IOException e) {
            failure = e;
        }
    }
}
