package org.keelfs.gateway.transfer;

import com.google.protobuf.ByteString;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.ipc.RemoteException;
import org.keelfs.gateway.client.FileIds;
import org.keelfs.gateway.client.RequestRetries;
import org.keelfs.gateway.client.UserFileSystems.UserClient;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.TransferFailures;
import org.keelfs.hdfs.rpc.ExceptionClassNames;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.tree.DirectoryTree;

/** Stores a request's body. */
public final class Uploads {
    private static final int BUFFER_BYTES = 64 << 10;

    /** More than Linux's socket buffers hold of a body that has not been read. */
    private static final int READ_AHEAD_BYTES = 5 << 20;

    private Uploads() {}

    /**
     * Writes under a temporary name first, so that an interrupted upload neither looks whole nor replaces a file. Nothing is
     * published if {@code body} throws, even at its end.
     */
    public static void createFile(
            UserClient client, Path path, UploadOptions options, InputStream body, ClientConnection connection)
            throws IOException {
        // The request may have waited for a thread.
        connection.checkOpen();
        DistributedFileSystem fileSystem = client.sharedFileSystem();
        checkTarget(fileSystem, path, options);
        Path temporaryPath = chooseTemporaryPath(fileSystem, path, options);
        RequestRetries retries = RequestRetries.CURRENT.get();
        Path cleanupPath = temporaryPath;
        OutputStream output = null;
        try {
            output = createTemporaryFile(fileSystem, temporaryPath, options);
            retries.markEffect();
            // The file's own id would name the target after a rename whose reply was lost.
            long directoryId = ((HdfsFileStatus) fileSystem.getFileStatus(temporaryPath.getParent())).getFileId();
            cleanupPath = new Path(FileIds.getPath(directoryId), temporaryPath.getName());
            if (!temporaryPath.getParent().equals(path.getParent()) && options.createsParent()) {
                fileSystem.mkdirs(path.getParent(), new FsPermission("755"));
            }
            copyBody(body, output, connection);
            connection.checkOpen();
            fileSystem.rename(
                    temporaryPath, path, options.overwrites() ? Options.Rename.OVERWRITE : Options.Rename.NONE);
        } catch (IOException | RuntimeException e) {
            if (retries.mayHaveEffect()) {
                TemporaryFiles.deleteFile(fileSystem, cleanupPath);
            }
            throw e;
        } finally {
            IOUtils.closeStream(output);
        }
    }

    /**
     * If the temporary name makes the path too long, names the directory by its file id, or else uses the deepest ancestor that
     * exists or fits. Creates nothing, so that an upload whose temporary file is refused has no effect.
     */
    private static Path chooseTemporaryPath(DistributedFileSystem fileSystem, Path path, UploadOptions options)
            throws IOException {
        String name = "." + UUID.randomUUID() + "._COPYING_";
        Path directory = path.getParent();
        while (new Path(directory, name).toString().length() > Limits.MAX_PATH_CHARACTERS) {
            try {
                long directoryId = ((HdfsFileStatus) fileSystem.getFileStatus(directory)).getFileId();
                return new Path(FileIds.getPath(directoryId), name);
            } catch (FileNotFoundException e) {
                if (!options.createsParent()) {
                    throw e;
                }
            }
            checkNewPath(directory);
            directory = directory.getParent();
        }
        return new Path(directory, name);
    }

    private static OutputStream createTemporaryFile(
            DistributedFileSystem fileSystem, Path temporaryPath, UploadOptions options) throws IOException {
        int chunkBytes =
                fileSystem.getClient().getConf().getDefaultChecksumOpt().getBytesPerChecksum();
        // Hadoop's client checks this only after the server has created the file.
        if (options.blockSize() % chunkBytes != 0) {
            throw new IllegalArgumentException(
                    "blocksize must be a multiple of " + chunkBytes + ", got " + options.blockSize());
        }
        return fileSystem
                .getClient()
                .create(
                        temporaryPath.toString(),
                        options.permission(),
                        EnumSet.of(CreateFlag.CREATE),
                        options.createsParent(),
                        options.replication(),
                        options.blockSize(),
                        null,
                        BUFFER_BYTES,
                        null);
    }

    /** Refuses to replace what a direct create would not replace. */
    public static void checkTarget(DistributedFileSystem fileSystem, Path path, UploadOptions options)
            throws IOException {
        HdfsFileStatus existing = fileSystem.getClient().getFileInfo(path.toString());
        if (existing != null) {
            if (existing.isDirectory() || !options.overwrites()) {
                throw new FileAlreadyExistsException(path + " already exists");
            }
            try {
                fileSystem.access(path, FsAction.WRITE);
                return;
            } catch (FileNotFoundException _) {
                // Another client has deleted it since, so it counts as absent.
            }
        }
        if (!options.creates()) {
            throw new FileNotFoundException(path + " does not exist, and the upload may only overwrite it");
        }
        checkNewPath(path);
    }

    /** The server would see {@code path} only in the rename, after the temporary file has created its parents. */
    private static void checkNewPath(Path path) throws RemoteException {
        if (!DFSUtilClient.isValidName(path.toString())) {
            throw new InvalidPathException(path.toString());
        }
        try {
            PathResolver.checkPathLength(path.toString());
            PathResolver.checkNewNames(
                    path.depth() == 1 ? DirectoryTree.ROOT : 0, List.of(ByteString.copyFromUtf8(path.getName())));
        } catch (ClientException e) {
            throw new RemoteException(ExceptionClassNames.getClassName(e.getKind()), e.getMessage());
        }
    }

    /** Uses a client of its own, so that the lease of a failed append expires. */
    public static void appendToFile(UserClient client, Path path, InputStream body, ClientConnection connection)
            throws IOException {
        // The request may have waited for a thread.
        connection.checkOpen();
        DistributedFileSystem fileSystem = client.openPrivateFileSystem();
        OutputStream output = null;
        try {
            output = fileSystem.append(path);
            RequestRetries.CURRENT.get().markEffect();
            output.write(readAhead(body, connection));
            copyBody(body, output, connection);
        } finally {
            IOUtils.closeStreams(output, fileSystem);
        }
    }

    /**
     * Returns the start of the body, and fails if the client has disconnected. The request's age cannot rule that out, because it
     * omits the wait in the socket.
     */
    private static byte[] readAhead(InputStream body, ClientConnection connection) throws IOException {
        byte[] bytes = body.readNBytes(READ_AHEAD_BYTES);
        if (bytes.length < READ_AHEAD_BYTES) {
            connection.markBodyRead();
            connection.checkOpen();
        }
        return bytes;
    }

    /** Closes {@code output} only on success: a failed Hadoop stream throws the same exception again when it is closed. */
    private static void copyBody(InputStream body, OutputStream output, ClientConnection connection)
            throws IOException {
        OutputStream monitoredOutput = new ProxyOutputStream(output) {
            @Override
            protected void handleIOException(IOException failure) throws IOException {
                throw TransferFailures.recordFailure(failure);
            }
        };
        body.transferTo(monitoredOutput);
        connection.markBodyRead();
        monitoredOutput.close();
    }
}
