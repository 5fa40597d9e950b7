package org.keelfs.gateway;

import com.google.protobuf.ByteString;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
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
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.tree.DirectoryTree;

/** Stores a request's body. */
final class Uploads {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final Duration MAX_UNCHECKED_WAIT = Duration.ofMillis(500);

    /** More than Linux's socket buffers hold of a body that has not been read. */
    private static final int READ_AHEAD_BYTES = 5 << 20;

    private Uploads() {}

    /** Writes under a temporary name first, so that an interrupted upload neither looks whole nor replaces a file. */
    static void createFile(Exchange exchange) throws IOException {
        DistributedFileSystem fileSystem = exchange.fileSystem();
        QueryParameters parameters = exchange.parameters();
        Path path = exchange.path();
        checkTarget(exchange);
        Path temporaryPath = chooseTemporaryPath(exchange);
        RequestRetries retries = RequestRetries.CURRENT.get();
        Path cleanupPath = temporaryPath;
        OutputStream output = null;
        try {
            output = createTemporaryFile(exchange, temporaryPath);
            retries.markEffect();
            // The file's own id would name the target after a rename whose reply was lost.
            long directoryId = ((HdfsFileStatus) fileSystem.getFileStatus(temporaryPath.getParent())).getFileId();
            cleanupPath = new Path(Exchange.getFileIdPath(directoryId), temporaryPath.getName());
            if (!temporaryPath.getParent().equals(path.getParent()) && createsParent(parameters)) {
                fileSystem.mkdirs(path.getParent(), new FsPermission("755"));
            }
            copyBody(exchange, Request.asInputStream(exchange.request()), output);
            exchange.connection().checkOpen();
            fileSystem.rename(
                    temporaryPath, path, allowsOverwrite(parameters) ? Options.Rename.OVERWRITE : Options.Rename.NONE);
        } catch (IOException | RuntimeException e) {
            if (retries.mayHaveEffect()) {
                TemporaryFiles.deleteFile(fileSystem, cleanupPath);
            }
            throw e;
        } finally {
            IOUtils.closeStream(output);
        }
        exchange.response().setStatus(HttpStatus.CREATED_201);
    }

    /**
     * If the temporary name makes the path too long, names the directory by its file id, or else uses the deepest ancestor that
     * exists or fits. Creates nothing, so that an upload whose temporary file is refused has no effect.
     */
    private static Path chooseTemporaryPath(Exchange exchange) throws IOException {
        String name = "." + UUID.randomUUID() + "._COPYING_";
        Path directory = exchange.path().getParent();
        while (new Path(directory, name).toString().length() > Limits.MAX_PATH_CHARACTERS) {
            try {
                long directoryId = ((HdfsFileStatus) exchange.fileSystem().getFileStatus(directory)).getFileId();
                return new Path(Exchange.getFileIdPath(directoryId), name);
            } catch (FileNotFoundException e) {
                if (!createsParent(exchange.parameters())) {
                    throw e;
                }
            }
            checkNewPath(directory);
            directory = directory.getParent();
        }
        return new Path(directory, name);
    }

    private static boolean createsParent(QueryParameters parameters) {
        return parameters.findText("createparent").isEmpty() || parameters.getBoolean("createparent");
    }

    private static OutputStream createTemporaryFile(Exchange exchange, Path temporaryPath) throws IOException {
        DistributedFileSystem fileSystem = exchange.fileSystem();
        QueryParameters parameters = exchange.parameters();
        long blockSize = parameters.getLong("blocksize", fileSystem.getDefaultBlockSize());
        int chunkBytes =
                fileSystem.getClient().getConf().getDefaultChecksumOpt().getBytesPerChecksum();
        // Hadoop's client checks this only after the server has created the file.
        if (blockSize % chunkBytes != 0) {
            throw new IllegalArgumentException("blocksize must be a multiple of " + chunkBytes + ", got " + blockSize);
        }
        return fileSystem
                .getClient()
                .create(
                        temporaryPath.toString(),
                        parameters.getCreatePermission("644"),
                        EnumSet.of(CreateFlag.CREATE),
                        createsParent(parameters),
                        parameters.getReplication(fileSystem.getDefaultReplication()),
                        blockSize,
                        null,
                        BUFFER_BYTES,
                        null);
    }

    /** Refuses to replace what a direct create would not replace. */
    static void checkTarget(Exchange exchange) throws IOException {
        boolean overwrite = allowsOverwrite(exchange.parameters());
        HdfsFileStatus existing =
                exchange.fileSystem().getClient().getFileInfo(exchange.path().toString());
        if (existing != null) {
            if (existing.isDirectory() || !overwrite) {
                throw new FileAlreadyExistsException(exchange.path() + " already exists");
            }
            exchange.fileSystem().access(exchange.path(), FsAction.WRITE);
        } else if (!getCreateFlags(exchange.parameters()).contains(CreateFlag.CREATE)) {
            throw new FileNotFoundException(exchange.path() + " does not exist, and createflag lacks CREATE");
        } else {
            checkNewPath(exchange.path());
        }
    }

    /** The server would see {@code path} only in the rename, after the temporary file has created its parents. */
    private static void checkNewPath(Path path) {
        if (!DFSUtilClient.isValidName(path.toString())) {
            throw new InvalidPathException(path.toString());
        }
        try {
            PathResolver.checkPathLength(path.toString());
            PathResolver.checkNewNames(
                    path.depth() == 1 ? DirectoryTree.ROOT : 0, List.of(ByteString.copyFromUtf8(path.getName())));
        } catch (ClientException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Uses a client of its own, so that the lease of a failed append expires. */
    static void appendToFile(Exchange exchange) throws IOException {
        DistributedFileSystem fileSystem = exchange.client().openPrivateFileSystem();
        OutputStream output = null;
        try {
            output = fileSystem.append(exchange.path());
            RequestRetries.CURRENT.get().markEffect();
            InputStream body = Request.asInputStream(exchange.request());
            output.write(readAheadAfterWait(exchange, body));
            copyBody(exchange, body, output);
        } finally {
            IOUtils.closeStreams(output, fileSystem);
        }
    }

    /** Returns the start of the body of a request that has waited, and fails if its client has disconnected meanwhile. */
    private static byte[] readAheadAfterWait(Exchange exchange, InputStream body) throws IOException {
        if (System.nanoTime() - exchange.request().getHeadersNanoTime() < MAX_UNCHECKED_WAIT.toNanos()) {
            return new byte[0];
        }
        byte[] bytes = body.readNBytes(READ_AHEAD_BYTES);
        if (bytes.length < READ_AHEAD_BYTES) {
            exchange.connection().markBodyRead();
            exchange.connection().checkOpen();
        }
        return bytes;
    }

    /** Hadoop's {@code createNonRecursive} sends {@code createflag} instead of {@code overwrite}. */
    private static boolean allowsOverwrite(QueryParameters parameters) {
        return parameters.getBoolean("overwrite") || getCreateFlags(parameters).contains(CreateFlag.OVERWRITE);
    }

    private static EnumSet<CreateFlag> getCreateFlags(QueryParameters parameters) {
        return parameters.getFlags("createflag", "CREATE", CreateFlag.class);
    }

    /** Closes {@code output} only on success: a failed Hadoop stream throws the same exception again when it is closed. */
    private static void copyBody(Exchange exchange, InputStream body, OutputStream output) throws IOException {
        body.transferTo(output);
        exchange.connection().markBodyRead();
        output.close();
    }
}
