package org.keelfs.gateway.webhdfs;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * The changes whose failure HDFS reports as {@code false}, with status 200. fsspec ignores that value, so only Hadoop's client
 * gets it, and every other an error. See journal/1631-failed-http-changes.md.
 */
final class BooleanChanges {
    private BooleanChanges() {}

    static void createDirectory(Exchange exchange) throws IOException {
        Path path = exchange.path();
        sendResult(
                exchange,
                exchange.fileSystem().mkdirs(path, exchange.parameters().getCreatePermission("755")),
                () -> new IOException("Cannot create the directory " + path));
    }

    static void renamePath(Exchange exchange, Path destination) throws IOException {
        sendResult(
                exchange,
                exchange.fileSystem().rename(exchange.path(), destination),
                () -> createRenameError(exchange.fileSystem().getClient(), exchange.path(), destination));
    }

    static void deletePath(Exchange exchange) throws IOException {
        Path path = exchange.path();
        boolean deleted =
                exchange.fileSystem().delete(path, exchange.parameters().getBoolean("recursive"));
        if (path.isRoot()) {
            sendResult(exchange, deleted, () -> new IOException("Cannot delete the root directory"));
        } else {
            // Here false means that the path was already absent, which is no failure.
            JsonResponses.sendValue(exchange.response(), "boolean", deleted);
        }
    }

    static void setReplication(Exchange exchange) throws IOException {
        short replication =
                exchange.parameters().getReplication(exchange.fileSystem().getDefaultReplication());
        sendResult(
                exchange,
                exchange.fileSystem().setReplication(exchange.path(), replication),
                () -> new FileNotFoundException(
                        "Cannot set the replication of " + exchange.path() + ": it is a directory or does not exist"));
    }

    private static void sendResult(Exchange exchange, boolean succeeded, IOSupplier<IOException> error)
            throws IOException {
        if (!succeeded && !exchange.isHadoopClient()) {
            throw error.get();
        }
        JsonResponses.sendValue(exchange.response(), "boolean", succeeded);
    }

    /** The server states no cause, so it is looked up afterwards. A concurrent change can hide it. */
    private static IOException createRenameError(DFSClient client, Path source, Path destination) throws IOException {
        String prefix = "Cannot rename " + source + " to " + destination + ": ";
        if (source.isRoot()) {
            return new IOException(prefix + "the source is the root directory");
        }
        if (client.getFileInfo(source.toString()) == null) {
            return new FileNotFoundException(prefix + "the source does not exist");
        }
        HdfsFileStatus existing = client.getFileInfo(destination.toString());
        Path target =
                existing != null && existing.isDirectory() ? new Path(destination, source.getName()) : destination;
        if (target.toString().startsWith(source + "/")) {
            return new IOException(prefix + "the destination is inside the source");
        }
        if (client.getFileInfo(target.toString()) != null) {
            return new FileAlreadyExistsException(prefix + target + " already exists");
        }
        if (client.getFileInfo(target.getParent().toString()) == null) {
            return new FileNotFoundException(prefix + "the directory " + target.getParent() + " does not exist");
        }
        return new IOException(prefix + "the source or the destination was changed concurrently");
    }
}
