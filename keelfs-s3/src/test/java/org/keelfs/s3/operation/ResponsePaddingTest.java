package org.keelfs.s3.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.FrontEndHandler;
import org.keelfs.s3.wire.XmlWriter;

class ResponsePaddingTest {
    private final CompletableFuture<String> result = new CompletableFuture<>();
    private final Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private volatile boolean acceptsLateError;
    private InputStream body;

    @BeforeEach
    void startLongOperation() throws Exception {
        server.setHandler(new FrontEndHandler() {
            @Override
            protected void serveRequest(Request request, Response response, ClientConnection connection)
                    throws IOException {
                markAuthenticated(request);
                String rootName;
                try (var _ = new ResponsePadding(response, connection)) {
                    rootName = result.join();
                }
                XmlWriter.createResult(rootName).sendDocument(response);
            }

            @Override
            protected void sendError(Request request, Response response, Exception error) throws IOException {
                response.setStatus(500);
                XmlWriter.createError().sendDocument(response);
            }

            @Override
            protected boolean acceptsLateError(Request request) {
                return acceptsLateError;
            }
        });
        server.start();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + server.getURI().getPort()))
                .PUT(HttpRequest.BodyPublishers.noBody())
                .build();
        body = client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body();
        assertThat(body.readNBytes(XmlWriter.DECLARATION.length() + 1))
                .asString(UTF_8)
                .isEqualTo(XmlWriter.DECLARATION + " ");
    }

    @AfterEach
    void stopServer() throws Exception {
        client.shutdownNow();
        server.stop();
    }

    @Test
    void continuesThePaddingWithTheResult() throws IOException {
        result.complete("Result");

        assertThat(body.readAllBytes()).asString(UTF_8).matches(" *<Result [^>]*></Result>");
    }

    @Test
    void endsACopyWithItsError() throws IOException {
        acceptsLateError = true;
        result.completeExceptionally(new IOException("refused"));

        assertThat(body.readAllBytes()).asString(UTF_8).matches(" *<Error></Error>");
    }

    @Test
    void abortsTheResponseAfterAFailure() {
        result.completeExceptionally(new IOException("refused"));

        assertThatIOException().isThrownBy(body::readAllBytes);
    }
}
