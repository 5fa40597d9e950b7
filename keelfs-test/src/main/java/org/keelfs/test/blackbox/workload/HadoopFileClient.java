package org.keelfs.test.blackbox.workload;

import static java.util.stream.Collectors.joining;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.WholeFile;

/** Hadoop's client, which also asks for ranges, checksums and block locations. */
record HadoopFileClient(RecordingClient client) implements WholeFileClient {
    private static final int MD5_BYTES = 16;

    @Override
    public ClientType getClientType() {
        return client.getClientType();
    }

    @Override
    public List<Kind> getQueryKinds() {
        return List.of(Kind.GET, Kind.GET_RANGE, Kind.GET_CHECKSUM, Kind.GET_PREFIX_CHECKSUM, Kind.GET_LOCATIONS);
    }

    @Override
    public Reply recordCall(Request request) throws InterruptedException {
        return client.recordCall(request, fileSystem -> sendRequest(fileSystem, request));
    }

    private static Reply sendRequest(DistributedFileSystem fileSystem, Request request) throws IOException {
        Path path = new Path(request.subject() + request.name());
        return switch (request.kind()) {
            case PUT -> {
                OutputStream output =
                        fileSystem.create(path, false, 4096, (short) request.argument(), request.blockBytes());
                // After a failed write, close throws the same exception, which try-with-resources cannot suppress.
                try {
                    WholeFile.ofPut(request).writeRange(output, 0, request.length());
                    output.close();
                } finally {
                    IOUtils.closeStream(output);
                }
                yield Reply.OK;
            }
            case MOVE -> {
                fileSystem.rename(path, new Path(request.subject() + WholeFile.FINAL_NAME), Rename.NONE);
                yield Reply.OK;
            }
            case DELETE -> {
                if (!fileSystem.delete(path, false)) {
                    throw new FileNotFoundException("the deletion of " + path + " returned false");
                }
                yield Reply.OK;
            }
            case GET, FINAL_READ -> {
                try (InputStream input = fileSystem.open(path)) {
                    yield Reply.ofStream(input);
                }
            }
            case GET_RANGE -> {
                byte[] bytes = new byte[request.length()];
                try (FSDataInputStream input = fileSystem.open(path)) {
                    input.readFully(request.argument(), bytes);
                }
                yield Reply.ofBytes(bytes);
            }
            case GET_CHECKSUM -> describeChecksum(fileSystem.getFileChecksum(path));
            case GET_PREFIX_CHECKSUM -> describeChecksum(fileSystem.getFileChecksum(path, request.length()));
            case GET_LOCATIONS ->
                Reply.ofText(
                        Reply.Outcome.OK,
                        Stream.of(fileSystem.getFileBlockLocations(path, request.argument(), request.length()))
                                .map(block -> block.getOffset() + "+" + block.getLength())
                                .collect(joining(",")));
            default -> throw new IllegalArgumentException("not a call on a whole file: " + request);
        };
    }

    /** The bytes of an MD5 checksum start with its parameters, and those of a composite CRC are only the CRC. */
    private static Reply describeChecksum(FileChecksum checksum) {
        byte[] bytes = checksum.getBytes();
        int length = checksum.getLength();
        return Reply.ofText(
                Reply.Outcome.OK,
                checksum.getAlgorithmName() + ":"
                        + HexFormat.of().formatHex(bytes, Math.max(0, length - MD5_BYTES), length));
    }
}
