package org.keelfs.gateway.client;

import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.jspecify.annotations.Nullable;

/** Turns a missing or inaccessible file into the error that a transfer would get. */
public final class FileChecks {
    private FileChecks() {}

    /** Returns {@code result}, which Hadoop makes null if {@code path} does not exist. */
    public static <T> T requireFound(Path path, @Nullable T result) throws FileNotFoundException {
        if (result == null) {
            // Python's hdfs package matches this text.
            throw new FileNotFoundException("File does not exist: " + path);
        }
        return result;
    }

    public static HdfsFileStatus getStatus(DFSClient client, Path path) throws IOException {
        return requireFound(path, client.getFileInfo(path.toString()));
    }

    /** Returns the status of {@code path}, if it is a file that the user may read. */
    public static HdfsFileStatus checkReadable(DFSClient client, Path path) throws IOException {
        HdfsFileStatus status = getStatus(client, path);
        if (status.isDirectory()) {
            throw new FileNotFoundException("Path is not a file: " + path);
        }
        client.checkAccess(path.toString(), FsAction.READ);
        return status;
    }

    public static void checkAppendable(DFSClient client, Path path) throws IOException {
        if (getStatus(client, path).isDirectory()) {
            throw new FileAlreadyExistsException("Cannot append to the directory " + path);
        }
        client.checkAccess(path.toString(), FsAction.WRITE);
    }
}
