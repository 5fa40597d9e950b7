package org.keelfs.hdfs.namenode;

import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.function.Function;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.CredentialRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.StageObjectRequest;
import org.keelfs.metadata.s3.proto.StartUploadRequest;

/**
 * KeelFS's own protocol for S3 gateways, on Hadoop's RPC, so that routers hold and repeat its calls like any other. Hadoop
 * relocates protobuf, so each message of s3.proto travels in a {@link BytesValue}. Routers take a method whose name starts with
 * "get" or "list" for a query.
 */
public final class ObjectCalls {
    public static final String PROTOCOL_NAME = "org.keelfs.ObjectProtocol";

    /** The field that follows the status in the response of {@code getObject}: a {@code LocatedBlocksProto}. */
    public static final int BLOCKS_FIELD_NUMBER = 2;

    /** The fields of the response of {@code stageObject}: an {@code HdfsFileStatusProto}, and an optional {@code LocatedBlockProto}. */
    public static final int STAGED_STATUS_FIELD_NUMBER = 3;

    public static final int FIRST_BLOCK_FIELD_NUMBER = 4;

    private final CallRouter router;

    private ObjectCalls(CallRouter router) {
        this.router = router;
    }

    static RpcProtocol createProtocol(ClientService service, ResultEncoder encoder) {
        CallRouter router = new CallRouter(new RpcProtocol(PROTOCOL_NAME), service);
        router.addFieldMethod(
                "getObject",
                BytesValue.parser(),
                request -> new ClientRequest.OpenObject(parseRequest(OpenObjectRequest.parser(), request)),
                (output, opened) -> {
                    output.writeBytes(
                            BytesValue.VALUE_FIELD_NUMBER, opened.status().toByteString());
                    if (opened.blocks() != null) {
                        encoder.writeBlocks(output, BLOCKS_FIELD_NUMBER, opened.blocks());
                    }
                });
        ObjectCalls calls = new ObjectCalls(router);
        calls.addQuery("listObjects", ListObjectsRequest.parser(), ClientRequest.ListObjects::new);
        calls.addQuery("listUploads", ListUploadsRequest.parser(), ClientRequest.ListUploads::new);
        calls.addQuery("listBuckets", com.google.protobuf.Empty.parser(), _ -> new ClientRequest.ListBuckets());
        calls.addQuery("getCredential", CredentialRequest.parser(), ClientRequest.GetCredential::new);
        calls.addQuery("getUploadTarget", CommitObjectRequest.parser(), ClientRequest.CheckUpload::new);
        router.addVoidMethod(
                "startUpload",
                BytesValue.parser(),
                request -> new ClientRequest.StartUpload(parseRequest(StartUploadRequest.parser(), request)));
        router.addFieldMethod(
                "stageObject",
                BytesValue.parser(),
                request -> new ClientRequest.StageObject(parseRequest(StageObjectRequest.parser(), request)),
                (output, staged) -> {
                    encoder.writeStatus(output, STAGED_STATUS_FIELD_NUMBER, staged.status());
                    if (staged.firstBlock() != null) {
                        encoder.writeBlock(output, FIRST_BLOCK_FIELD_NUMBER, staged.firstBlock());
                    }
                });
        router.addFieldMethod(
                "commitObject",
                BytesValue.parser(),
                request -> new ClientRequest.CommitObject(parseRequest(CommitObjectRequest.parser(), request)),
                (output, time) -> output.writeBytes(
                        BytesValue.VALUE_FIELD_NUMBER, Int64Value.of(time).toByteString()));
        router.addVoidMethod(
                "deleteObject",
                BytesValue.parser(),
                request -> new ClientRequest.DeleteObject(parseRequest(DeleteObjectRequest.parser(), request)));
        calls.addQuery("getCompactionJob", com.google.protobuf.Empty.parser(), _ -> new ClientRequest.FindCompaction());
        router.addVoidMethod("startCompaction", BytesValue.parser(), _ -> new ClientRequest.StartCompaction());
        router.addVoidMethod(
                "commitCompaction",
                BytesValue.parser(),
                request -> new ClientRequest.CommitCompaction(parseRequest(CommitCompactionRequest.parser(), request)));
        return router.protocol();
    }

    private <Q, R extends Message> void addQuery(String name, Parser<Q> parser, Function<Q, ClientRequest<R>> decoder) {
        router.addFieldMethod(
                name,
                BytesValue.parser(),
                request -> decoder.apply(parseRequest(parser, request)),
                (output, result) -> output.writeBytes(BytesValue.VALUE_FIELD_NUMBER, result.toByteString()));
    }

    static <Q> Q parseRequest(Parser<Q> parser, BytesValue request) {
        try {
            return parser.parseFrom(request.getValue().asReadOnlyByteBuffer());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("the request is malformed: " + e.getMessage(), e);
        }
    }
}
