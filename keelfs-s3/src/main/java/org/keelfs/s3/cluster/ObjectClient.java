package org.keelfs.s3.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.keelfs.gateway.client.GatewayProxyProvider;
import org.keelfs.gateway.client.GuardedChanges;
import org.keelfs.gateway.client.MergedWriteCalls;
import org.keelfs.gateway.client.ProtobufProxyFactory;
import org.keelfs.gateway.client.UserFileSystems.UserClient;
import org.keelfs.gateway.http.ClientConnection;
import org.keelfs.hdfs.namenode.ObjectCalls;
import org.keelfs.hdfs.rpc.ExceptionClassNames;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.BucketList;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.CompactionJob;
import org.keelfs.metadata.s3.proto.CredentialRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.Invocation;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.ObjectStatus;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.S3Credential;
import org.keelfs.metadata.s3.proto.StageObjectRequest;
import org.keelfs.metadata.s3.proto.StartUploadRequest;
import org.keelfs.metadata.s3.proto.UploadTarget;
import org.keelfs.s3.wire.S3Error;
import org.keelfs.s3.wire.S3Exception;

/** Makes the object calls of one user, and reports their refusals as {@link S3Exception}. Thread-safe. */
public final class ObjectClient {
    /** A proxy lives as long as the Hadoop client beside which it was made. Its connection ends when it is idle. */
    private static final Cache<DistributedFileSystem, ObjectProtocol> PROXIES =
            CacheBuilder.newBuilder().weakKeys().build();

    private static final FsPermission PRIVATE = new FsPermission((short) 0600);
    private static final int BUFFER_BYTES = 64 << 10;

    /** No file has this id. */
    private static final long ABSENT_FILE_ID = -1;

    /** One version of an object. {@code blocks} has the requested range, and is null if that holds no byte. */
    public record Version(ObjectStatus status, @Nullable LocatedBlocks blocks) {}

    @FunctionalInterface
    private interface RemoteMethod {
        BytesValue call(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;
    }

    private final DistributedFileSystem fileSystem;
    private final ObjectProtocol server;
    private final String userName;

    public ObjectClient(UserClient client) {
        fileSystem = client.sharedFileSystem();
        userName = client.user().getUserName();
        server = PROXIES.asMap()
                .computeIfAbsent(
                        fileSystem,
                        _ -> client.user()
                                .doAs((PrivilegedAction<ObjectProtocol>) () -> GatewayProxyProvider.createRetryingProxy(
                                        fileSystem.getConf(),
                                        fileSystem.getUri(),
                                        ObjectProtocol.class,
                                        new ProtobufProxyFactory<>())));
    }

    DistributedFileSystem getFileSystem() {
        return fileSystem;
    }

    public ObjectStatus getStatus(ObjectName name) throws IOException {
        return openObject(OpenObjectRequest.newBuilder().setName(name).build()).status();
    }

    Version openObject(OpenObjectRequest request) throws IOException {
        BytesValue response = sendRequest(server::getObject, request);
        List<ByteString> blocks = getExtraField(response, ObjectCalls.BLOCKS_FIELD_NUMBER);
        return new Version(
                ObjectStatus.parseFrom(response.getValue().asReadOnlyByteBuffer()),
                blocks.isEmpty() ? null : PBHelperClient.convert(LocatedBlocksProto.parseFrom(blocks.getFirst())));
    }

    /** Joins the server's pages, until there are {@code max_count} entries or no more. */
    public ObjectListing listObjects(ListObjectsRequest request) throws IOException {
        ObjectListing.Builder listing = ObjectListing.newBuilder();
        ListObjectsRequest.Builder pageRequest = request.toBuilder();
        while (true) {
            ObjectListing page = call(server::listObjects, pageRequest.build(), ObjectListing.parser());
            listing.addAllEntries(page.getEntriesList()).setTruncated(page.getTruncated());
            if (!page.getTruncated() || listing.getEntriesCount() >= request.getMaxCount()) {
                return listing.build();
            }
            pageRequest
                    .setStartAfter(page.getEntriesList().getLast().getName())
                    .setMaxCount(request.getMaxCount() - listing.getEntriesCount());
        }
    }

    /** Returns all of the user's multipart uploads in a bucket, or all parts of the one in {@code name}. */
    public ObjectListing listUploads(ObjectName name) throws IOException {
        ObjectListing.Builder listing = ObjectListing.newBuilder();
        ListUploadsRequest.Builder pageRequest = ListUploadsRequest.newBuilder().setName(name);
        while (true) {
            ObjectListing page = call(server::listUploads, pageRequest.build(), ObjectListing.parser());
            page.getEntriesList().stream().filter(ObjectStatus::hasAttributes).forEach(listing::addEntries);
            if (!page.getTruncated()) {
                return listing.setUpload(page.getUpload()).build();
            }
            pageRequest.setStartAfter(page.getEntriesList().getLast().getName());
        }
    }

    BucketList listBuckets() throws IOException {
        return call(server::listBuckets, Empty.getDefaultInstance(), BucketList.parser());
    }

    S3Credential getCredential(CredentialRequest request) throws IOException {
        return call(server::getCredential, request, S3Credential.parser());
    }

    UploadTarget getUploadTarget(CommitObjectRequest request) throws IOException {
        return call(server::getUploadTarget, request, UploadTarget.parser());
    }

    public void startUpload(ObjectName name, ObjectAttributes attributes) throws IOException {
        var _ = sendRequest(
                server::startUpload,
                StartUploadRequest.newBuilder()
                        .setName(name)
                        .setAttributes(attributes)
                        .build());
    }

    /** Returns where the user's staging directory is expected, whether or not it exists. */
    String getStagingPath(String bucketDirectory) {
        return ObjectPaths.getStagingPath(userName, bucketDirectory);
    }

    /** Checks {@code commit}, creates the file {@code path} with a block, and passes both to {@code calls}. */
    void stageObject(CommitObjectRequest commit, Path path, MergedWriteCalls calls) throws IOException {
        BytesValue response = sendRequest(
                server::stageObject,
                StageObjectRequest.newBuilder()
                        .setCommit(commit)
                        .setPath(path.toString())
                        .setClientName(fileSystem.getClient().getClientName())
                        .setReplication(fileSystem.getDefaultReplication())
                        .setBlockSize(fileSystem.getDefaultBlockSize())
                        .build());
        List<ByteString> block = getExtraField(response, ObjectCalls.FIRST_BLOCK_FIELD_NUMBER);
        calls.setCreatedFile(
                PBHelperClient.convert(
                        HdfsFileStatusProto.parseFrom(getExtraField(response, ObjectCalls.STAGED_STATUS_FIELD_NUMBER)
                                .getFirst())),
                block.isEmpty()
                        ? null
                        : PBHelperClient.convertLocatedBlockProto(LocatedBlockProto.parseFrom(block.getFirst())));
    }

    /** Returns the modification time. */
    public long commitObject(CommitObjectRequest request) throws IOException {
        RemoteMethod guardedCommit = (controller, bytes) -> requireNonNull(
                GuardedChanges.<BytesValue, ServiceException>runChange(() -> server.commitObject(controller, bytes)));
        return call(guardedCommit, request, Int64Value.parser()).getValue();
    }

    public void abortUpload(ObjectName name) throws IOException {
        var _ = sendRequest(
                server::deleteObject,
                DeleteObjectRequest.newBuilder().setName(name).build());
    }

    /**
     * Deletes by file id. A call can outlive its request in a hung router, and must not remove what the client uploads after
     * it has repeated that request.
     */
    public void deleteObject(
            ObjectName name, ObjectCondition condition, Invocation invocation, ClientConnection connection)
            throws IOException {
        while (true) {
            long fileId = findFileId(name);
            // A retry must reach the server even for an absent key, to fence the attempts before it.
            if (fileId == ABSENT_FILE_ID && invocation.getAttempt() <= 1) {
                return;
            }
            connection.checkOpen();
            try {
                var _ = sendRequest(
                        server::deleteObject,
                        DeleteObjectRequest.newBuilder()
                                .setName(name)
                                .setCondition(condition)
                                .setFileId(fileId)
                                .setInvocation(invocation)
                                .build());
                return;
            } catch (S3Exception e) {
                // The object has been replaced or opened since the lookup.
                if (e.getError() != S3Error.OPERATION_ABORTED) {
                    throw e;
                }
            }
        }
    }

    private long findFileId(ObjectName name) throws IOException {
        try {
            return openObject(OpenObjectRequest.newBuilder()
                            .setName(name)
                            .setIdOnly(true)
                            .build())
                    .status()
                    .getFileId();
        } catch (S3Exception e) {
            if (e.getError() != S3Error.NO_SUCH_KEY) {
                throw e;
            }
            return ABSENT_FILE_ID;
        }
    }

    CompactionJob getCompactionJob() throws IOException {
        return call(server::getCompactionJob, Empty.getDefaultInstance(), CompactionJob.parser());
    }

    void startCompaction() throws IOException {
        var _ = sendRequest(server::startCompaction, Empty.getDefaultInstance());
    }

    void commitCompaction(CommitCompactionRequest request) throws IOException {
        var _ = sendRequest(server::commitCompaction, request);
    }

    DFSOutputStream createPrivateFile(Path path, short replication, long blockSize) throws IOException {
        return fileSystem
                .getClient()
                .create(
                        path.toString(),
                        PRIVATE,
                        EnumSet.of(CreateFlag.CREATE),
                        /* createParent= */ false,
                        replication,
                        blockSize,
                        null,
                        BUFFER_BYTES,
                        null);
    }

    private static List<ByteString> getExtraField(BytesValue response, int fieldNumber) {
        return response.getUnknownFields().getField(fieldNumber).getLengthDelimitedList();
    }

    private static <R> R call(RemoteMethod method, Message request, Parser<R> parser) throws IOException {
        return parser.parseFrom(sendRequest(method, request).getValue().asReadOnlyByteBuffer());
    }

    private static BytesValue sendRequest(RemoteMethod method, Message request) throws IOException {
        try {
            return method.call(null, BytesValue.of(UnsafeByteOperations.unsafeWrap(request.toByteArray())));
        } catch (RemoteException e) {
            throw Arrays.stream(ErrorKind.values())
                    .filter(kind -> ExceptionClassNames.getClassName(kind).equals(e.getClassName()))
                    .<IOException>map(kind -> new S3Exception(convertKind(kind), String.valueOf(e.getMessage())))
                    .findFirst()
                    .orElse(e);
        } catch (ServiceException e) {
            throw new AssertionError("ProtobufProxyFactory unwraps this exception", e);
        }
    }

    private static S3Error convertKind(ErrorKind kind) {
        return switch (kind) {
            case FILE_NOT_FOUND -> S3Error.NO_SUCH_KEY;
            case BUCKET_NOT_FOUND -> S3Error.NO_SUCH_BUCKET;
            case UPLOAD_NOT_FOUND -> S3Error.NO_SUCH_UPLOAD;
            case ACCESS_DENIED, SNAPSHOT -> S3Error.ACCESS_DENIED;
            case PRECONDITION_FAILED -> S3Error.PRECONDITION_FAILED;
            case ALREADY_BEING_CREATED -> S3Error.OPERATION_ABORTED;
            case INVALID_PART -> S3Error.INVALID_PART;
            case OBJECT_TOO_LARGE -> S3Error.ENTITY_TOO_LARGE;
            case NAME_TOO_LONG -> S3Error.KEY_TOO_LONG;
            case NAME_QUOTA_EXCEEDED, SPACE_QUOTA_EXCEEDED -> S3Error.QUOTA_EXCEEDED;
            case INVALID_PATH, INVALID_ARGUMENT, FILE_ALREADY_EXISTS, PARENT_NOT_DIRECTORY, SNAPSHOT_READ_ONLY ->
                S3Error.INVALID_ARGUMENT;
            case RETRIABLE, STANDBY -> S3Error.SERVICE_UNAVAILABLE;
            default -> S3Error.INTERNAL_ERROR;
        };
    }
}
