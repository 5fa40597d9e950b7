package org.keelfs.cli.gateway;

import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.UUID;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;

/** Stores a request's body. */
final class Uploads {
    private static final int BUFFER_BYTES = 64 << 10;

    private Uploads() {}

    /** Writes under a temporary name first, so that an interrupted upload neither looks whole nor replaces a file. */
    static void createFile(Exchange exchange) throws IOException {
        DistributedFileSystem fileSystem = exchange.fileSystem();
        QueryParameters parameters = exchange.parameters();
        Path path = exchange.path();
        checkTarget(exchange);
        Path temporaryPath = new Path(path.getParent(), "." + UUID.randomUUID() + "._COPYING_");
        OutputStream output = fileSystem
                .getClient()
                .create(
                        temporaryPath.toString(),
                        parameters.getCreatePermission("644"),
                        EnumSet.of(CreateFlag.CREATE),
                        parameters.findText("createparent").isEmpty() || parameters.getBoolean("createparent"),
                        parameters.getReplication(fileSystem.getDefaultReplication()),
                        parameters.getLong("blocksize", fileSystem.getDefaultBlockSize()),
                        null,
                        BUFFER_BYTES,
                        null);
        try {
            copyBody(exchange, output);
            fileSystem.rename(
                    temporaryPath, path, allowsOverwrite(parameters) ? Options.Rename.OVERWRITE : Options.Rename.NONE);
        } catch (IOException | RuntimeException e) {
            fileSystem.delete(temporaryPath, false);
            throw e;
        }
        exchange.response().setStatus(HttpStatus.CREATED_201);
    }

    /** Refuses to replace what a direct create would not replace. */
    static void checkTarget(Exchange exchange) throws IOException {
        HdfsFileStatus existing =
                exchange.fileSystem().getClient().getFileInfo(exchange.path().toString());
        if (existing != null) {
            if (existing.isDirectory() || !allowsOverwrite(exchange.parameters())) {
                throw new FileAlreadyExistsException(exchange.path() + " already exists");
            }
            exchange.fileSystem().access(exchange.path(), FsAction.WRITE);
        }
    }

    static void appendToFile(Exchange exchange) throws IOException {
        copyBody(exchange, exchange.fileSystem().append(exchange.path()));
    }

    /** Hadoop's {@code createNonRecursive} sends {@code createflag} instead of {@code overwrite}. */
    private static boolean allowsOverwrite(QueryParameters parameters) {
        return parameters.getBoolean("overwrite")
                || parameters.getFlags("createflag", "CREATE", CreateFlag.class).contains(CreateFlag.OVERWRITE);
    }

    private static void copyBody(Exchange exchange, OutputStream output) throws IOException {
        try (output) {
            Request.asInputStream(exchange.request()).transferTo(output);
        }
    }
}
