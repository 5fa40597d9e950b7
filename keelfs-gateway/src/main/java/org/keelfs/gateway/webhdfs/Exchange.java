package org.keelfs.gateway.webhdfs;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.keelfs.gateway.client.UserFileSystems;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.RequestLimits;
import org.keelfs.gateway.transfer.Download;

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
