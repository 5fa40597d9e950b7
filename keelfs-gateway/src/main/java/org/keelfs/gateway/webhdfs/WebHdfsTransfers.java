package org.keelfs.gateway.webhdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.gateway.webhdfs.JsonResponses.sendValue;

import java.io.EOFException;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.Request;
import org.keelfs.gateway.client.FileChecks;
import org.keelfs.gateway.http.UrlText;
import org.keelfs.gateway.transfer.Download;
import org.keelfs.gateway.transfer.DownloadResponses;
import org.keelfs.gateway.transfer.UploadOptions;
import org.keelfs.gateway.transfer.Uploads;

/**
 * The operations that take two requests. The first is checked and redirected to this gateway, where HDFS would name a
 * DataNode. The second transfers the data.
 */
final class WebHdfsTransfers {
    /** Marks the second request. */
    private static final String DATA_PARAMETER = "data";

    private WebHdfsTransfers() {}

    static void createFile(Exchange exchange) throws IOException {
        UploadOptions options = parseUploadOptions(exchange);
        runStep(exchange, () -> Uploads.checkTarget(exchange.fileSystem(), exchange.path(), options), () -> {
            Uploads.createFile(
                    exchange.client(),
                    exchange.path(),
                    options,
                    Request.asInputStream(exchange.request()),
                    exchange.connection());
            exchange.response().setStatus(HttpStatus.CREATED_201);
            String authority = exchange.request().getHttpURI().getAuthority();
            exchange.response()
                    .getHeaders()
                    .put(
                            HttpHeader.LOCATION,
                            "webhdfs://" + authority
                                    + UrlText.escapePath(exchange.path().toString()));
        });
    }

    static void appendToFile(Exchange exchange) throws IOException {
        runStep(
                exchange,
                () -> FileChecks.checkAppendable(exchange.fileSystem().getClient(), exchange.path()),
                () -> Uploads.appendToFile(
                        exchange.client(),
                        exchange.path(),
                        Request.asInputStream(exchange.request()),
                        exchange.connection()));
    }

    static void readFile(Exchange exchange) throws IOException {
        long offset = exchange.parameters().getOffset();
        long length = exchange.parameters().getLength();
        runStep(
                exchange,
                () -> {
                    // The status of an open file can have less than its length.
                    if (offset > checkReadable(exchange).getLen()
                            && !exchange.request().getHeaders().contains(HttpHeader.IF_MATCH)) {
                        try (Download download = exchange.openDownload()) {
                            checkOffset(exchange, download, offset);
                        }
                    }
                },
                () -> sendRange(exchange, offset, length));
    }

    static void sendChecksum(Exchange exchange) throws IOException {
        runStep(
                exchange,
                () -> checkReadable(exchange),
                () -> sendValue(
                        exchange.response(),
                        "FileChecksum",
                        JsonResponses.convertChecksum(exchange.fileSystem().getFileChecksum(exchange.path()))));
    }

    /**
     * Returns whether {@code request} can be the second request of fsspec's read, which returns any complete body as the
     * file's bytes. See journal/1633-webhdfs-specification.md.
     */
    static boolean isStatusIgnored(Request request) {
        List<String> parameters =
                List.of(String.valueOf(request.getHttpURI().getQuery()).split("&"));
        return String.valueOf(request.getHeaders().get(HttpHeader.USER_AGENT)).startsWith("python-requests/")
                && parameters.containsAll(List.of(DATA_PARAMETER + "=true", "op=OPEN"))
                && Stream.of("offset=", "length=")
                        .allMatch(prefix -> parameters.stream().anyMatch(parameter -> parameter.startsWith(prefix)));
    }

    private static void runStep(Exchange exchange, IORunnable check, IORunnable transfer) throws IOException {
        // The gateway chooses its own buffers, so this value is only validated.
        var _ = exchange.parameters().getLong("buffersize", 1, 1, Integer.MAX_VALUE);
        boolean redirects = !exchange.parameters().getBoolean("noredirect");
        if (exchange.parameters().getBoolean(DATA_PARAMETER)) {
            transfer.run();
            return;
        }
        check.run();
        if (redirects) {
            exchange.response().setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
            exchange.response().getHeaders().put(HttpHeader.LOCATION, createDataLocation(exchange));
        } else {
            sendValue(exchange.response(), "Location", createDataLocation(exchange));
        }
    }

    private static String createDataLocation(Exchange exchange) {
        HttpURI uri = exchange.request().getHttpURI();
        String query = DATA_PARAMETER + "=true&" + uri.getQuery();
        // A client need not send the same credentials to the location.
        if (exchange.user().proof() == WebUsers.Proof.NONE
                && exchange.request().getHeaders().contains(HttpHeader.AUTHORIZATION)
                && exchange.parameters().findText("user.name").isEmpty()) {
            query += "&user.name=" + URLEncoder.encode(exchange.client().user().getUserName(), UTF_8);
        }
        return UrlText.escapeNonAscii(HttpURI.build(uri).query(query).asString());
    }

    private static HdfsFileStatus checkReadable(Exchange exchange) throws IOException {
        return FileChecks.checkReadable(exchange.fileSystem().getClient(), exchange.path());
    }

    private static void sendRange(Exchange exchange, long offset, long length) throws IOException {
        exchange.sendDownload(download -> {
            if (DownloadResponses.answerFailedPrecondition(exchange.request(), exchange.response(), download)) {
                return;
            }
            checkOffset(exchange, download, offset);
            long byteCount = Math.min(length, download.getLength() - offset);
            DownloadResponses.sendBytes(exchange.request(), exchange.response(), download, offset, byteCount);
        });
    }

    private static void checkOffset(Exchange exchange, Download download, long offset) throws EOFException {
        if (offset > download.getLength()) {
            throw new EOFException(
                    "offset " + offset + " is beyond the length " + download.getLength() + " of " + exchange.path());
        }
    }

    /** Hadoop's {@code createNonRecursive} sends {@code createflag} instead of {@code overwrite}. */
    private static UploadOptions parseUploadOptions(Exchange exchange) {
        QueryParameters parameters = exchange.parameters();
        DistributedFileSystem fileSystem = exchange.fileSystem();
        EnumSet<CreateFlag> flags = parameters.getFlags("createflag", "CREATE", CreateFlag.class);
        if (flags.contains(CreateFlag.APPEND) && flags.contains(CreateFlag.CREATE)) {
            throw new IllegalArgumentException(
                    "the parameter createflag cannot combine CREATE and APPEND, got " + flags);
        }
        return new UploadOptions(
                flags.contains(CreateFlag.CREATE),
                parameters.getBoolean("overwrite") || flags.contains(CreateFlag.OVERWRITE),
                parameters.findText("createparent").isEmpty() || parameters.getBoolean("createparent"),
                parameters.getCreatePermission("644"),
                parameters.getReplication(fileSystem.getDefaultReplication()),
                parameters.getLong("blocksize", fileSystem.getDefaultBlockSize(), 1, Long.MAX_VALUE));
    }
}
