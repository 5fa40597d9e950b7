package org.keelfs.s3.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.util.UUID;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchMethodException;
import org.keelfs.gateway.client.MergedWriteCalls;
import org.keelfs.gateway.client.RequestRetries;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.gateway.http.TransferFailures;
import org.keelfs.gateway.transfer.TemporaryFiles;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.OpenSource;
import org.keelfs.metadata.s3.proto.UploadTarget;
import org.keelfs.s3.body.Payload;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;

/** Stores an object or a part: it writes a temporary file, which one call then closes and publishes. */
public final class ObjectWriter {
    private final ObjectClient client;
    private final ClientConnection connection;
    private final CommitObjectRequest request;
    private final UploadTarget target;

    /** Fails if the commit of {@code request} would fail now. The request has no sources, and its attributes have no digests. */
    public ObjectWriter(ObjectClient client, ClientConnection connection, CommitObjectRequest request)
            throws IOException {
        this(client, connection, request, client.getUploadTarget(request));
    }

    /** Like the constructor, but it checks the condition of a retry too, because a long copy cannot report a later refusal. */
    public static ObjectWriter createCopyWriter(
            ObjectClient client, ClientConnection connection, CommitObjectRequest request) throws IOException {
        CommitObjectRequest.Builder check = request.toBuilder();
        check.getInvocationBuilder().setAttempt(1);
        return new ObjectWriter(client, connection, request, client.getUploadTarget(check.build()));
    }

    private ObjectWriter(
            ObjectClient client, ClientConnection connection, CommitObjectRequest request, UploadTarget target) {
        this.client = client;
        this.connection = connection;
        this.request = request;
        this.target = target;
    }

    /**
     * Stores a small object with two calls. Returns false, with {@code payload} still readable, for a part, a directory, an empty or
     * large object, a user without a staging directory, and a cluster below feature version 5.
     */
    public static boolean tryWriteSmallObject(
            ObjectClient client, ClientConnection connection, CommitObjectRequest request, Payload payload)
            throws IOException {
        // The body comes first, because a block whose pipeline waits for a slow client could be taken for abandoned.
        if (!request.getName().getUploadId().isEmpty()
                || request.getName().getKey().endsWith("/")
                || !payload.tryReadAhead()) {
            return false;
        }
        RetryTimeouts.startShortTimeout();
        try {
            var _ = new ObjectWriter(
                            client,
                            connection,
                            request,
                            UploadTarget.newBuilder().setAcceptsOpenSource(true).build())
                    .writeFile(
                            client.getStagingPath(request.getName().getDirectory()),
                            payload,
                            /* stagesInOneCall= */ true);
            return true;
        } catch (S3Exception e) {
            // Only the first call has this error for an upload that is not in parts.
            if (e.getError() != S3Error.NO_SUCH_UPLOAD) {
                throw e;
            }
            return false;
        } catch (RemoteException e) {
            if (!e.getClassName().equals(RpcNoSuchMethodException.class.getName())) {
                throw e;
            }
            return false;
        }
    }

    /** Returns the attributes of the multipart upload to which a part belongs. */
    public ObjectAttributes getUpload() {
        return target.getUpload();
    }

    /** Returns the modification time. Nothing is published unless {@code payload} is whole and verified. */
    public long writeObject(Payload payload) throws IOException {
        if (request.getName().getKey().endsWith("/")) {
            try {
                var _ = payload.readBytes(0);
            } catch (S3Exception e) {
                throw e.getError() == S3Error.ENTITY_TOO_LARGE
                        ? new S3Exception(
                                S3Error.INVALID_ARGUMENT,
                                "A key that ends in a slash is a directory, and cannot hold data")
                        : e;
            }
            connection.markBodyRead();
            return commitObject(client, connection, createCommit(payload).build());
        }
        return writeFile(prepareStagingDirectory(), payload, /* stagesInOneCall= */ false);
    }

    private long writeFile(String stagingDirectory, Payload payload, boolean stagesInOneCall) throws IOException {
        Path path = new Path(null, null, stagingDirectory + "/" + UUID.randomUUID() + ".tmp");
        RequestRetries retries = RequestRetries.CURRENT.get();
        DFSOutputStream output = null;
        try (MergedWriteCalls calls =
                target.getAcceptsOpenSource() ? MergedWriteCalls.interceptCalls(path.toString()) : null) {
            if (calls != null && stagesInOneCall) {
                client.stageObject(request, path, calls);
                retries.markEffect();
            }
            output = client.createPrivateFile(
                    path,
                    client.getFileSystem().getDefaultReplication(),
                    client.getFileSystem().getDefaultBlockSize());
            retries.markEffect();
            RetryTimeouts.startLongTimeout();
            copyPayload(payload, output);
            CommitObjectRequest.Builder commit = createCommit(payload).addSourceFileIds(output.getFileId());
            if (calls != null) {
                commit.setOpenSource(createOpenSource(calls));
            }
            return commitObject(client, connection, commit.build());
        } catch (IOException | RuntimeException e) {
            if (retries.mayHaveEffect()) {
                TemporaryFiles.deleteFile(client.getFileSystem(), path);
            }
            throw e;
        } finally {
            IOUtils.closeStream(output);
        }
    }

    /** Commits unless the HTTP client has left, because it may have repeated the request elsewhere and moved on. */
    public static long commitObject(ObjectClient client, ClientConnection connection, CommitObjectRequest request)
            throws IOException {
        connection.checkOpen();
        RetryTimeouts.startLongTimeout();
        return client.commitObject(request);
    }

    private CommitObjectRequest.Builder createCommit(Payload payload) {
        return request.toBuilder().mergeAttributes(payload.getDigests());
    }

    private OpenSource.Builder createOpenSource(MergedWriteCalls calls) {
        OpenSource.Builder source = OpenSource.newBuilder()
                .setClientName(client.getFileSystem().getClient().getClientName());
        ExtendedBlock lastBlock = calls.getLastBlock();
        return lastBlock == null
                ? source
                : source.setLastBlockId(lastBlock.getBlockId())
                        .setLastBlockGeneration(lastBlock.getGenerationStamp())
                        .setLastBlockLength(lastBlock.getNumBytes());
    }

    private String prepareStagingDirectory() throws IOException {
        if (!target.getStagingDirectory().isEmpty()) {
            return target.getStagingDirectory();
        }
        client.startUpload(request.getName(), ObjectAttributes.getDefaultInstance());
        String directory = client.getUploadTarget(request).getStagingDirectory();
        S3Error.SERVICE_UNAVAILABLE.require(
                !directory.isEmpty(), "The staging directory was deleted; repeat the request");
        return directory;
    }

    private void copyPayload(Payload payload, OutputStream output) throws IOException {
        OutputStream recordingOutput = new ProxyOutputStream(output) {
            @Override
            protected void handleIOException(IOException failure) throws IOException {
                throw TransferFailures.recordFailure(failure);
            }
        };
        payload.copyTo(recordingOutput, Payload.MAX_BYTES);
        connection.markBodyRead();
        RetryTimeouts.startLongTimeout();
        recordingOutput.close();
    }
}
