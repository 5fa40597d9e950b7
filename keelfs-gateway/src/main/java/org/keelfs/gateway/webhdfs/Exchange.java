package org.keelfs.gateway.webhdfs;

import java.io.IOException;
import java.util.EnumSet;
import org.apache.commons.io.function.IOConsumer;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.keelfs.gateway.client.UserFileSystems;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.gateway.transfer.Download;
import org.keelfs.gateway.transfer.FileChangedException;

/** One request for {@code path}, with the Hadoop client of its user. */
record Exchange(
        Request request,
        Response response,
        ClientConnection connection,
        QueryParameters parameters,
        WebUsers.WebUser user,
        UserFileSystems.UserClient client,
        Path path) {
    /** Hadoop's client sends the default agent of {@code HttpURLConnection}. */
    boolean isHadoopClient() {
        return String.valueOf(request.getHeaders().get(HttpHeader.USER_AGENT)).startsWith("Java/");
    }

    /** Runs {@code sender} with the file, and again with its new version if it changes before the response has started. */
    void sendDownload(IOConsumer<Download> sender) throws IOException {
        while (true) {
            try (Download download = openDownload()) {
                sender.accept(download);
                return;
            } catch (FileChangedException e) {
                if (response.isCommitted()) {
                    throw e;
                }
                connection.checkOpen();
                response.setStatus(HttpStatus.OK_200);
                response.getHeaders()
                        .remove(EnumSet.of(
                                HttpHeader.CONTENT_RANGE, HttpHeader.CONTENT_LENGTH, HttpHeader.CONTENT_TYPE));
            }
        }
    }

    Download openDownload() throws IOException {
        Download download = Download.openFile(fileSystem().getClient(), path);
        try {
            RequestLimits.startDownload(request, user.name(), download.getBlockCount());
            return download;
        } catch (IOException | RuntimeException e) {
            IOUtils.closeStream(download);
            throw e;
        }
    }

    DistributedFileSystem fileSystem() {
        return client.sharedFileSystem();
    }
}
