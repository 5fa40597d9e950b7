package org.keelfs.s3.cluster;

import java.io.IOException;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.io.retry.AtMostOnce;
import org.apache.hadoop.io.retry.Idempotent;
import org.apache.hadoop.ipc.ProtocolInfo;
import org.apache.hadoop.security.KerberosInfo;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.namenode.ObjectCalls;

/** The methods of {@link ObjectCalls}, in the form that Hadoop's RPC engine needs. Each {@code controller} is null. */
@ProtocolInfo(protocolName = ObjectCalls.PROTOCOL_NAME, protocolVersion = 1)
@KerberosInfo(serverPrincipal = HdfsClientConfigKeys.DFS_NAMENODE_KERBEROS_PRINCIPAL_KEY)
public interface ObjectProtocol {
    @Idempotent
    BytesValue getObject(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @Idempotent
    BytesValue listObjects(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @Idempotent
    BytesValue listUploads(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @Idempotent
    BytesValue listBuckets(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @Idempotent
    BytesValue getCredential(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @Idempotent
    BytesValue getUploadTarget(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @AtMostOnce
    BytesValue startUpload(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @AtMostOnce
    BytesValue stageObject(@Nullable RpcController controller, BytesValue request) throws IOException, ServiceException;

    @AtMostOnce
    BytesValue commitObject(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @AtMostOnce
    BytesValue deleteObject(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @Idempotent
    BytesValue getCompactionJob(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @AtMostOnce
    BytesValue startCompaction(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;

    @AtMostOnce
    BytesValue commitCompaction(@Nullable RpcController controller, BytesValue request)
            throws IOException, ServiceException;
}
