package org.keelfs.gateway;

import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request for {@code path}, with the Hadoop client of its user. */
record Exchange(
        Request request,
        Response response,
        ClientConnection connection,
        QueryParameters parameters,
        UserFileSystems.UserClient client,
        Path path) {
    static Path getFileIdPath(long fileId) {
        return new Path("/.reserved/.inodes/" + fileId);
    }

    DistributedFileSystem fileSystem() {
        return client.sharedFileSystem();
    }
}
