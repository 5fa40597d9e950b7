package org.keelfs.test.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.client.AccessKeys;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.LocalS3Gateway;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.S3Operations;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.s3.proto.AccessKey;
import org.keelfs.metadata.s3.proto.Bucket;
import org.keelfs.metadata.s3.proto.S3RegistryEdit;
import org.keelfs.s3.S3Gateway;
import org.keelfs.test.tools.DelayingSocketFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectCannedACL;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** The AWS SDK against two gateways of one cluster. It never retries, so that every error shows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class S3GatewayIT {
    private static final String BUCKET = LocalS3Gateway.BUCKET;
    private static final int PART_BYTES = (5 << 20) + 1;

    private final SdkHttpClient httpClient = Apache5HttpClient.create();

    private LocalCluster cluster;
    private FileSystem fileSystem;
    private S3Gateway secondGateway;
    private URI endpoint;
    private AwsBasicCredentials credentials;
    private S3Client s3;
    private S3Client secondS3;

    @BeforeAll
    void startCluster(@TempDir java.nio.file.Path directory) throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT.withStorageNodes(4, 2).withSettings(Map.of("client.block-size", "4MiB")));
        cluster.addS3Gateway(0);
        fileSystem = cluster.createFileSystem();
        Map<String, String> environment = cluster.getS3Gateway().readEnvironment();
        endpoint = cluster.getS3Gateway().readEndpoint();
        credentials = AwsBasicCredentials.create(
                environment.get("AWS_ACCESS_KEY_ID"), environment.get("AWS_SECRET_ACCESS_KEY"));
        secondGateway = new S3Gateway(
                cluster.getConfiguration(),
                ClientConfiguration.createSharedPortConfiguration(cluster.getConfiguration()),
                new InetSocketAddress("127.0.0.1", 0),
                List.of("s3.test"));
        s3 = configureClient(credentials).build();
        secondS3 = configureClient(credentials)
                .endpointOverride(URI.create("http://127.0.0.1:" + secondGateway.getPort()))
                .build();
    }

    @AfterAll
    void stopCluster() throws IOException {
        org.apache.commons.io.IOUtils.close(httpClient::close, secondGateway::close, fileSystem, cluster::close);
    }

    @ParameterizedTest
    @EnumSource(names = {"CRC32", "CRC32_C", "SHA1", "SHA256"})
    void storesSignedChunksWithTheirChecksumAndMetadata(ChecksumAlgorithm algorithm) throws IOException {
        String key = "objects/" + algorithm + "/a +%;&=?#é語*~";
        byte[] data = createData(300_001);
        String etag = s3.putObject(
                        put -> put.bucket(BUCKET)
                                .key(key)
                                .checksumAlgorithm(algorithm)
                                .contentType("text/plain; charset=utf-8")
                                .metadata(Map.of("sample", "a  b")),
                        RequestBody.fromBytes(data))
                .eTag();

        // The SDK verifies the checksum that the response states.
        ResponseBytes<GetObjectResponse> object =
                secondS3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).checksumMode(ChecksumMode.ENABLED));
        assertThat(object.asByteArray()).isEqualTo(data);
        assertThat(object.response().eTag()).isEqualTo(etag).isEqualTo('"' + DigestUtils.md5Hex(data) + '"');
        assertThat(object.response().checksumType()).isEqualTo(ChecksumType.FULL_OBJECT);
        assertThat(object.response().contentType()).isEqualTo("text/plain; charset=utf-8");
        assertThat(object.response().contentEncoding()).isNull();
        assertThat(object.response().metadata()).isEqualTo(Map.of("sample", "a  b"));
        assertThat(readFile(key)).isEqualTo(data);
    }

    @Test
    void servesRangesAndConditionsOfAFileThatHdfsChanges() throws IOException {
        byte[] data = createData(9 << 20);
        String etag = putObject("ranges", data);
        assertThat(getRange("ranges", "bytes=4194300-8388700")).isEqualTo(Arrays.copyOfRange(data, 4194300, 8388701));
        assertThat(getRange("ranges", "bytes=-7")).isEqualTo(Arrays.copyOfRange(data, data.length - 7, data.length));
        assertThat(getRange("ranges", "bytes=9000000-99999999999999999999"))
                .isEqualTo(Arrays.copyOfRange(data, 9000000, data.length));
        assertRefused("InvalidRange", () -> getRange("ranges", "bytes=" + data.length + "-"));
        assertThatThrownBy(() -> s3.getObjectAsBytes(
                        get -> get.bucket(BUCKET).key("ranges").ifNoneMatch(etag)))
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        error -> assertThat(error.statusCode()).isEqualTo(304));

        try (FSDataOutputStream output = fileSystem.append(new Path("/data/ranges"))) {
            output.write(7);
            ((HdfsDataOutputStream) output).hsync(EnumSet.of(HdfsDataOutputStream.SyncFlag.UPDATE_LENGTH));
            assertThat(getRange("ranges", "bytes=-2")).containsExactly(data[data.length - 1], 7);
            assertRefused(
                    "OperationAborted",
                    () -> s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                            .sourceKey("ranges")
                            .destinationBucket(BUCKET)
                            .destinationKey("ranges")
                            .metadataDirective(MetadataDirective.REPLACE)));
        }
        assertRefused(
                "PreconditionFailed",
                () -> s3.getObjectAsBytes(
                        get -> get.bucket(BUCKET).key("ranges").ifMatch(etag)));
        assertRefused(
                "PreconditionFailed",
                () -> s3.putObject(put -> put.bucket(BUCKET).key("ranges").ifMatch(etag), RequestBody.empty()));
    }

    @Test
    void servesAnObjectWithMoreBlocksThanOneListHolds() throws IOException {
        byte[] data = createData(300 * 512 + 1);
        try (FSDataOutputStream output = fileSystem.create(new Path("/data/many-blocks"), true, 4096, (short) 1, 512)) {
            output.write(data);
        }

        assertThat(s3.getObjectAsBytes(get -> get.bucket(BUCKET).key("many-blocks"))
                        .asByteArray())
                .isEqualTo(data);
        assertThat(getRange("many-blocks", "bytes=1000-99999")).isEqualTo(Arrays.copyOfRange(data, 1000, 100_000));
    }

    @Test
    void joinsPartsWithoutCopyingAndAnswersARepeat() throws IOException {
        byte[] data = createData(2 * PART_BYTES + 10);
        var _ = putObject("multipart/source", data);
        String key = "multipart/joined";
        String uploadId = s3.createMultipartUpload(create -> create.bucket(BUCKET)
                        .key(key)
                        .metadata(Map.of("lane", "1"))
                        .checksumAlgorithm(ChecksumAlgorithm.CRC32)
                        .checksumType(ChecksumType.FULL_OBJECT))
                .uploadId();
        String copiedTag = secondS3.uploadPartCopy(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("multipart/source")
                        .copySourceRange("bytes=" + PART_BYTES + "-" + (2 * PART_BYTES - 1))
                        .destinationBucket(BUCKET)
                        .destinationKey(key)
                        .uploadId(uploadId)
                        .partNumber(4))
                .copyPartResult()
                .eTag();
        CompletedPart first = uploadPart(key, uploadId, 1, Arrays.copyOf(data, PART_BYTES));
        CompletedPart unused = uploadPart(key, uploadId, 2, new byte[1]);
        CompletedPart copied =
                CompletedPart.builder().partNumber(4).eTag(copiedTag).build();
        CompletedPart last = uploadPart(key, uploadId, 9, Arrays.copyOfRange(data, 2 * PART_BYTES, data.length));
        assertThat(s3.listPartsPaginator(list ->
                                list.bucket(BUCKET).key(key).uploadId(uploadId).maxParts(3))
                        .parts())
                .extracting(Part::partNumber)
                .containsExactly(1, 2, 4, 9);
        assertThat(listUploads("multipart/")).containsExactly(uploadId);
        assertThat(listKeys("multipart/")).containsExactly("multipart/source");
        assertRefused(
                "EntityTooSmall",
                () -> s3.completeMultipartUpload(createCompletion(key, uploadId, first, unused, last)));
        assertRefused(
                "InvalidPartOrder", () -> s3.completeMultipartUpload(createCompletion(key, uploadId, copied, first)));
        assertRefused(
                "InvalidPart",
                () -> s3.completeMultipartUpload(createCompletion(
                        key, uploadId, first.toBuilder().eTag(copiedTag).build())));
        CompleteMultipartUploadRequest completion = createCompletion(key, uploadId, first, copied, last);
        assertRefused(
                "BadDigest",
                () -> s3.completeMultipartUpload(
                        completion.toBuilder().checksumCRC32("AAAAAA==").build()));

        String etag = s3.completeMultipartUpload(completion).eTag();
        assertThat(secondS3.completeMultipartUpload(completion).eTag())
                .isEqualTo(etag)
                .endsWith("-3\"");
        ResponseBytes<GetObjectResponse> object =
                s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).checksumMode(ChecksumMode.ENABLED));
        assertThat(object.asByteArray()).isEqualTo(data).isEqualTo(readFile(key));
        assertThat(object.response().checksumCRC32()).isNotNull();
        assertThat(object.response().metadata()).isEqualTo(Map.of("lane", "1"));
        assertThat(listUploads("multipart/")).isEmpty();
        assertRefused("NoSuchUpload", () -> s3.completeMultipartUpload(createCompletion(key, uploadId, first)));
    }

    @Test
    void abortsAnUpload() {
        String uploadId = s3.createMultipartUpload(
                        create -> create.bucket(BUCKET).key("aborted"))
                .uploadId();
        CompletedPart part = uploadPart("aborted", uploadId, 1, new byte[1]);
        secondS3.abortMultipartUpload(
                abort -> abort.bucket(BUCKET).key("aborted").uploadId(uploadId));

        assertRefused("NoSuchUpload", () -> uploadPart("aborted", uploadId, 2, new byte[1]));
        assertRefused("NoSuchUpload", () -> s3.completeMultipartUpload(createCompletion("aborted", uploadId, part)));
        CompletedPart malformedPart = part.toBuilder().eTag("x").build();
        assertRefused(
                "NoSuchUpload", () -> s3.completeMultipartUpload(createCompletion("aborted", uploadId, malformedPart)));
        assertThat(listKeys("aborted")).isEmpty();
    }

    @Test
    void listsCopiesAndDeletes() throws IOException {
        List<String> keys = Stream.of("<&>", "a-b", "a.b", "a/x", "a0", "empty/", "é")
                .map(name -> "tree/" + name)
                .toList();
        keys.reversed().forEach(key -> putObject(key, new byte[0]));
        assertThat(listKeys("tree/")).isEqualTo(keys);
        ListObjectsResponse page = s3.listObjects(list -> list.bucket(BUCKET)
                .prefix("tree/")
                .delimiter("/")
                .marker("tree/a-b")
                .maxKeys(2));
        assertThat(page.contents()).extracting(S3Object::key).containsExactly("tree/a.b");
        assertThat(page.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("tree/a/");
        assertThat(page.nextMarker()).isEqualTo("tree/a/");

        s3.putObject(
                put -> put.bucket(BUCKET).key("tree/é").metadata(Map.of("a", "1")), RequestBody.fromString("text"));
        s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                .sourceKey("tree/é")
                .destinationBucket(BUCKET)
                .destinationKey("copy"));
        assertThat(headObject("copy").metadata()).isEqualTo(Map.of("a", "1"));
        s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                .sourceKey("copy")
                .destinationBucket(BUCKET)
                .destinationKey("copy")
                .metadataDirective(MetadataDirective.REPLACE)
                .metadata(Map.of("b", "2")));
        assertThat(headObject("copy").metadata()).isEqualTo(Map.of("b", "2"));
        assertThat(readFile("copy")).asString(UTF_8).isEqualTo("text");

        DeleteObjectsResponse deleted = s3.deleteObjects(delete -> delete.bucket(BUCKET)
                .delete(list -> list.objects(Stream.concat(keys.stream(), Stream.of("tree/absent"))
                        .map(key -> ObjectIdentifier.builder().key(key).build())
                        .toList())));
        assertThat(deleted.deleted()).hasSize(keys.size() + 1);
        assertThat(fileSystem.exists(new Path("/data/tree"))).isFalse();
    }

    @Test
    void revertsNoWriteByCopyingAnObjectOntoItselfInParts() throws IOException {
        String key = "self-copy";
        var _ = putObject(key, createData(10));
        String uploadId = s3.createMultipartUpload(
                        create -> create.bucket(BUCKET).key(key))
                .uploadId();
        CompleteMultipartUploadRequest completion = createCompletion(key, uploadId, copyOwnPart(key, uploadId));
        try (var output = fileSystem.append(new Path("/data/" + key))) {
            output.write(1);
            output.hflush();
            assertRefused("OperationAborted", () -> copyOwnPart(key, uploadId));
        }
        assertRefused("OperationAborted", () -> secondS3.completeMultipartUpload(completion));

        secondS3.completeMultipartUpload(createCompletion(key, uploadId, copyOwnPart(key, uploadId)));
        assertThat(readFile(key)).hasSize(11);
    }

    @Test
    void movesNoFileThatIsOpenForWriting() throws IOException {
        var _ = putObject("open/closed", new byte[1]);
        try (FSDataOutputStream output = fileSystem.create(new Path("/data/open/file"))) {
            output.write(1);
            output.hsync();

            assertRefused("OperationAborted", () -> copyObject(BUCKET, "open/file", BUCKET, "open/copy"));
            assertRefused(
                    "OperationAborted",
                    () -> s3.deleteObject(delete -> delete.bucket(BUCKET).key("open/file")));
            assertThat(deleteObjects(listKeys("open/")).errors())
                    .extracting(error -> error.code())
                    .containsExactly("OperationAborted");
        }
        assertThat(listKeys("open/")).containsExactly("open/file");
    }

    @Test
    void copiesNoFileOntoItselfThroughAnotherBucket() throws IOException {
        var _ = putObject("inner/key", new byte[1]);
        S3RegistryEdit addition = S3RegistryEdit.newBuilder()
                .setBucket(Bucket.newBuilder().setName("inner").setDirectory("/data/inner"))
                .build();
        cluster.getAdminClient().call(S3Operations.CHANGE, addition, "");
        try {
            String uploadId = s3.createMultipartUpload(
                            create -> create.bucket("inner").key("key"))
                    .uploadId();

            assertRefused("AccessDenied", () -> copyObject(BUCKET, "inner/key", "inner", "key"));
            assertRefused(
                    "AccessDenied",
                    () -> s3.uploadPartCopy(copy -> copy.sourceBucket(BUCKET)
                            .sourceKey("inner/key")
                            .destinationBucket("inner")
                            .destinationKey("key")
                            .uploadId(uploadId)
                            .partNumber(1)));
        } finally {
            // Other tests list the whole outer bucket.
            cluster.getAdminClient()
                    .call(
                            S3Operations.CHANGE,
                            addition.toBuilder().setRemove(true).build(),
                            "");
        }
    }

    @Test
    void decodesAPlusInACopySourceAsASpace() throws Exception {
        var _ = putObject("plus/a b", new byte[] {1});
        var _ = putObject("plus/a+b", new byte[] {2});

        sendPut(presignPut("plus/space", Map.of("x-amz-copy-source", "data/plus/a+b")), "");
        copyObject(BUCKET, "plus/a+b", BUCKET, "plus/plus");

        assertThat(readFile("plus/space")).containsExactly(1);
        assertThat(readFile("plus/plus")).containsExactly(2);
    }

    @Test
    void letsNoUnsignedHeaderReplaceTheSignedPayloadHash() throws Exception {
        URI url = presignPut("hashed", Map.of("x-amz-content-sha256", DigestUtils.sha256Hex("text")));

        assertThat(sendRequest(HttpRequest.newBuilder(url)
                        .header("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
                        .PUT(HttpRequest.BodyPublishers.ofString("other"))))
                .contains("AccessDenied");
        assertThat(sendPut(url, "other")).contains("XAmzContentSHA256Mismatch");
        assertThat(sendPut(url)).isEmpty();
    }

    @Test
    void takesThePrivateAclForTheDefault() throws IOException {
        s3.putObject(put -> put.bucket(BUCKET).key("acl/private").acl(ObjectCannedACL.PRIVATE), RequestBody.empty());

        assertThat(fileSystem
                        .getFileStatus(new Path("/data/acl/private"))
                        .getPermission()
                        .toOctal())
                .isEqualTo((short) 644);
    }

    @Test
    void deletesTheOtherKeysOfABatchIfADirectoryHasSnapshots() throws IOException {
        Path root = new Path("/data/batch/root");
        fileSystem.mkdirs(root);
        ((DistributedFileSystem) fileSystem).allowSnapshot(root);
        fileSystem.createSnapshot(root, "first");
        var _ = putObject("batch/sample", new byte[1]);
        assertRefused("InvalidArgument", () -> putObject("batch/root/.snapshot/first/key", new byte[1]));

        DeleteObjectsResponse response = s3.deleteObjects(delete -> delete.bucket(BUCKET)
                .delete(list -> list.objects(listKeys("batch/").stream()
                        .map(key -> ObjectIdentifier.builder().key(key).build())
                        .toList())));

        assertThat(response.errors()).extracting(error -> error.code()).containsExactly("AccessDenied");
        assertThat(listKeys("batch/")).containsExactly("batch/root/");
    }

    @Test
    void refusesToDeleteAKeyWithAReservedName() throws IOException {
        Path root = new Path("/data/reserved");
        var _ = putObject("reserved/sample", new byte[1]);
        ((DistributedFileSystem) fileSystem).allowSnapshot(root);
        fileSystem.createSnapshot(root, "first");
        List<String> reservedKeys =
                List.of("reserved/.snapshot/first/sample", "reserved/.snapshot/first/", ".s3-uploads/");

        DeleteObjectsResponse response = s3.deleteObjects(delete -> delete.bucket(BUCKET)
                .delete(list -> list.objects(Stream.concat(reservedKeys.stream(), Stream.of("reserved/sample"))
                        .map(key -> ObjectIdentifier.builder().key(key).build())
                        .toList())));

        assertThat(response.deleted()).extracting(deleted -> deleted.key()).containsExactly("reserved/sample");
        assertThat(response.errors()).extracting(error -> error.key()).isEqualTo(reservedKeys);
        assertThat(response.errors()).extracting(error -> error.code()).containsOnly("AccessDenied");
        assertRefused(
                "AccessDenied",
                () -> s3.deleteObject(delete -> delete.bucket(BUCKET).key(reservedKeys.getFirst())));
        assertThat(fileSystem.exists(new Path("/data/" + reservedKeys.getFirst())))
                .isTrue();
    }

    @Test
    void publishesNothingFromADamagedBody() throws IOException {
        byte[] oldData = createData(10);
        var _ = putObject("damaged", oldData);
        assertDamageRefused("SignatureDoesNotMatch", UnaryOperator.identity(), 200_000);
        assertDamageRefused("SignatureDoesNotMatch", UnaryOperator.identity(), -100);
        assertDamageRefused(
                "XAmzContentSHA256Mismatch",
                builder -> builder.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .serviceConfiguration(options -> options.chunkedEncodingEnabled(false)),
                200_000);
        assertRefused(
                "BadDigest",
                () -> s3.putObject(
                        put -> put.bucket(BUCKET).key("damaged").contentMD5("1B2M2Y8AsgTpgAmY7PhCfg=="),
                        RequestBody.fromString("x")));

        URI url = presignPut("damaged");
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            String head = "PUT %s?%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 200000\r\n\r\n"
                    .formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority());
            socket.getOutputStream().write(head.getBytes(UTF_8));
            socket.getOutputStream().write(new byte[100_000]);
            await().atMost(Duration.ofMinutes(1)).until(() -> countStagedFiles() == 1);
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> countStagedFiles() == 0);
        assertThat(readFile("damaged")).isEqualTo(oldData);
    }

    @Test
    void acceptsOnlyIntactPresignedUrls() throws Exception {
        URI url = presignPut("presigned");
        assertThat(sendPut(URI.create(url.toString().replace("presigned", "other"))))
                .contains("SignatureDoesNotMatch");
        assertThat(sendPut(endpoint.resolve("/data/presigned"))).contains("AccessDenied");
        assertThat(sendPut(presignVersion2("presigned", Instant.now().minusSeconds(5))))
                .contains("Request has expired");
        assertThat(sendPut(URI.create(presignVersion2("other", Instant.now().plusSeconds(600))
                        .toString()
                        .replace("other", "presigned"))))
                .contains("SignatureDoesNotMatch");
        assertThat(listKeys("presigned")).isEmpty();

        assertThat(sendPut(url)).isEmpty();
        assertThat(sendPut(presignVersion2("presigned2", Instant.now().plusSeconds(600))))
                .isEmpty();
        assertThat(listKeys("presigned")).containsExactly("presigned", "presigned2");
    }

    @Test
    void acceptsTheRepeatOfASignedRequestOnlyForAnEntryOfADeltaLog() throws Exception {
        String entryKey = "table/_delta_log/00000000000000000007.json";
        HttpRequest.Builder entry = createConditionalPut(entryKey, Duration.ofMinutes(10));
        HttpRequest.Builder lock = createConditionalPut("table/lock", Duration.ofMinutes(10));
        assertThat(sendRequest(entry)).isEmpty();
        assertThat(sendRequest(lock)).isEmpty();

        assertThat(sendRequest(entry)).isEmpty();
        assertThat(sendRequest(lock)).contains("PreconditionFailed");
        assertThat(sendRequest(entry.PUT(HttpRequest.BodyPublishers.ofString("other"))))
                .contains("PreconditionFailed");
        assertThat(sendRequest(createConditionalPut(entryKey, Duration.ofMinutes(11))))
                .contains("PreconditionFailed");
    }

    @Test
    void answersTheRetryOfAConditionalUploadAfterAnotherHasReplacedIt() throws Exception {
        HttpRequest.Builder upload = createConditionalPut("retried", Duration.ofMinutes(10));
        assertThat(sendAttempt(upload, "conditional", 1)).isEmpty();
        var _ = putObject("retried", new byte[] {2});

        assertThat(sendAttempt(upload, "conditional", 2)).isEmpty();

        assertThat(readFile("retried")).containsExactly(2);
        assertThat(sendAttempt(upload, "other", 2)).contains("PreconditionFailed");
    }

    @Test
    void refusesAnAttemptThatArrivesAfterItsRetry() throws Exception {
        HttpRequest.Builder upload =
                HttpRequest.newBuilder(presignPut("delayed")).PUT(HttpRequest.BodyPublishers.ofString("text"));
        HttpRequest.Builder delete = HttpRequest.newBuilder(
                        presignVersion2("DELETE", "delayed", Instant.now().plusSeconds(600)))
                .DELETE();
        assertThat(sendAttempt(delete, "delete", 2)).isEmpty();
        assertThat(sendAttempt(upload, "upload", 2)).isEmpty();
        var _ = putObject("delayed", new byte[] {2});

        assertThat(sendAttempt(upload, "upload", 1)).contains("superseded");
        assertThat(sendAttempt(delete, "delete", 1)).contains("superseded");

        assertThat(readFile("delayed")).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void delayedCommitKeepsWhatItsClientWroteAfterLeaving(int callIndex) throws Exception {
        String key = "late-" + callIndex;
        var _ = putObject(key, new byte[] {1});
        URI uri = presignPut(key);
        var configuration = ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration());
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var delay = DelayingSocketFactory.delayCall(configuration, "commitObject", callIndex);
                S3Gateway other = new S3Gateway(
                        cluster.getConfiguration(), configuration, new InetSocketAddress(loopback, 0), List.of());
                Socket socket = new Socket(loopback, other.getPort())) {
            socket.getOutputStream()
                    .write("PUT %s?%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 3\r\n\r\nold"
                            .formatted(uri.getRawPath(), uri.getRawQuery(), uri.getAuthority())
                            .getBytes(UTF_8));
            await().atMost(Duration.ofMinutes(2)).until(delay.start()::isDone);
            socket.shutdownOutput();
            var _ = putObject(key, new byte[] {2});
            delay.end().complete(null);
            socket.getInputStream().readAllBytes();
        }
        assertThat(readFile(key)).containsExactly(2);
    }

    @Test
    void refusesWhatItDoesNotImplement() {
        var _ = putObject("refused/file", new byte[1]);
        RequestBody body = RequestBody.fromString("new");
        assertRefused(
                "NotImplemented",
                () -> s3.putObject(
                        put -> put.bucket(BUCKET).key("refused/file").acl(ObjectCannedACL.PUBLIC_READ), body));
        assertRefused(
                "NotImplemented",
                () -> s3.putObject(
                        put -> put.bucket(BUCKET).key("refused/file").serverSideEncryption(ServerSideEncryption.AES256),
                        body));
        assertRefused(
                "NotImplemented",
                () -> s3.deleteObjectTagging(delete -> delete.bucket(BUCKET).key("refused/file")));
        assertRefused(
                "NotImplemented",
                () -> s3.deleteObject(
                        delete -> delete.bucket(BUCKET).key("refused/file").versionId("1")));
        assertRefused("NotImplemented", () -> s3.createBucket(create -> create.bucket("other")));
        assertRefused("NotImplemented", () -> s3.deleteBucket(delete -> delete.bucket(BUCKET)));
        assertRefused("NoSuchBucket", () -> s3.listObjectsV2(list -> list.bucket("other")));
        assertRefused("NoSuchKey", () -> getRange("refused/file/below", null));
        for (String key : List.of("refused", "refused/file/below", "refused//a", "refused/a:b", "refused/data/")) {
            assertRefused("InvalidArgument", () -> putObject(key, new byte[1]));
        }
        assertThat(listKeys("refused")).containsExactly("refused/file");
        assertThat(headObject("refused/file").contentLength()).isEqualTo(1);
    }

    @Test
    void actsAsTheUserOfAKeyUntilItIsRevoked() throws IOException {
        fileSystem.mkdirs(new Path("/data/alice"));
        fileSystem.setOwner(new Path("/data/alice"), "alice", null);
        ((DistributedFileSystem) fileSystem).setQuota(new Path("/data/alice"), Long.MAX_VALUE, 3000);
        AccessKey key = AccessKeys.generateKey("alice");
        S3RegistryEdit addition = S3RegistryEdit.newBuilder().setKey(key).build();
        cluster.getAdminClient().call(S3Operations.CHANGE, addition, "");
        S3Client alice = configureClient(AwsBasicCredentials.create(key.getId(), key.getSecret()))
                .build();
        RequestBody body = RequestBody.fromBytes(new byte[600]);

        alice.putObject(put -> put.bucket(BUCKET).key("alice/own"), body);
        assertThat(fileSystem.getFileStatus(new Path("/data/alice/own")).getOwner())
                .isEqualTo("alice");
        assertRefused(
                "QuotaExceeded", () -> alice.putObject(put -> put.bucket(BUCKET).key("alice/more"), body));
        assertRefused(
                "AccessDenied", () -> alice.putObject(put -> put.bucket(BUCKET).key("foreign"), body));
        S3Client impostor = configureClient(AwsBasicCredentials.create(key.getId(), credentials.secretAccessKey()))
                .build();
        assertRefused("SignatureDoesNotMatch", impostor::listBuckets);
        java.nio.file.Path auditLog = cluster.getNode(cluster.getActiveServerName())
                .getDataDirectory()
                .resolve("audit/hdfs-audit.log");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(Files.readString(auditLog))
                        .containsPattern("allowed=true\tugi=alice.*cmd=create\tsrc=/data/alice/own\t")
                        .containsPattern("allowed=false\tugi=alice.*src=/data/foreign\t"));

        cluster.getAdminClient()
                .call(S3Operations.CHANGE, addition.toBuilder().setRemove(true).build(), "");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertRefused("InvalidAccessKeyId", alice::listBuckets));
    }

    @Test
    void neverMixesTwoVersionsInADownload() throws IOException {
        byte[] data = createData(40 << 20);
        var _ = putObject("replaced", data);
        ByteArrayOutputStream received = new ByteArrayOutputStream();
        try (ResponseInputStream<GetObjectResponse> input =
                s3.getObject(get -> get.bucket(BUCKET).key("replaced"))) {
            received.write(input.readNBytes(1000));
            var _ = putObject("replaced", new byte[data.length]);
            input.transferTo(received);
            assertThat(received.size()).isEqualTo(data.length);
        } catch (IOException _) {
            assertThat(received.size()).isLessThan(data.length);
        }
        assertThat(received.toByteArray()).isEqualTo(Arrays.copyOf(data, received.size()));
    }

    /** Two writers on different gateways race for each key of a sequence, as those of a Delta table do, and read every winner. */
    @Test
    void electsOneWriterForEachKeyThroughAFailoverAColdRestartAndAKilledStorageNode() throws Exception {
        String uploadId = s3.createMultipartUpload(
                        create -> create.bucket(BUCKET).key("survivor"))
                .uploadId();
        CompletedPart part = uploadPart("survivor", uploadId, 1, new byte[] {5});
        Map<Integer, String> winners = new ConcurrentHashMap<>();
        AtomicBoolean stopping = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> writers = List.of(
                    threads.submit(() -> runWriter(s3, "first", winners, stopping)),
                    threads.submit(() -> runWriter(secondS3, "second", winners, stopping)));
            try {
                waitForProgress(winners, writers);
                String active = cluster.getActiveServerName();
                cluster.kill(active);
                waitForProgress(winners, writers);
                cluster.getAdminClient()
                        .call(AdminOperation.CHECKPOINT, com.google.protobuf.Empty.getDefaultInstance(), "");
                cluster.restart("metadata-0", "metadata-1");
                waitForProgress(winners, writers);
                cluster.kill("storage-0");
                waitForProgress(winners, writers);
            } finally {
                stopping.set(true);
                cluster.startAll();
            }
            for (Future<?> writer : writers) {
                writer.get();
            }
        }
        assertThat(listKeys("log/")).hasSize(winners.size());
        for (Map.Entry<Integer, String> winner : winners.entrySet()) {
            assertThat(readFile("log/" + winner.getKey())).asString(UTF_8).isEqualTo(winner.getValue());
        }
        secondS3.completeMultipartUpload(createCompletion("survivor", uploadId, part));
        assertThat(readFile("survivor")).containsExactly(5);
    }

    @Test
    void servesNoMonitoringPageAtTheHostOfABucket() throws IOException {
        try (Socket socket = new Socket("127.0.0.1", secondGateway.getPort())) {
            socket.getOutputStream()
                    .write("GET /ready HTTP/1.1\r\nHost: data.s3.test\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("AccessDenied");
        }
    }

    @Test
    void answersTheFirstRequestsOfTheCommonRuntime() throws Exception {
        var _ = putObject("crt/empty", new byte[0]);
        var _ = putObject("crt/small", new byte[3]);

        assertThat(sendRequest(HttpRequest.newBuilder(presignVersion2(
                                "GET", "crt/empty", Instant.now().plusSeconds(600)))
                        .header("Range", "bytes=0-8388607")))
                .contains("<ActualObjectSize>0</ActualObjectSize>");
        assertThat(s3.getObjectAsBytes(
                                get -> get.bucket(BUCKET).key("crt/small").partNumber(1))
                        .response()
                        .contentRange())
                .isEqualTo("bytes 0-2/3");
    }

    @Test
    void completesAnUploadWhileAPartIsSentAgain() throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int round = 0; round < 40; round++) {
                String uploadId = s3.createMultipartUpload(
                                create -> create.bucket(BUCKET).key("repeated"))
                        .uploadId();
                long startNanos = System.nanoTime();
                CompletedPart part = uploadPart("repeated", uploadId, 1, new byte[1]);
                long partNanos = System.nanoTime() - startNanos;
                var _ = threads.submit(() -> uploadPart("repeated", uploadId, 1, new byte[1]));
                // The rounds start the completion at different stages of the repeat.
                LockSupport.parkNanos(partNanos * round / 40);

                secondS3.completeMultipartUpload(createCompletion("repeated", uploadId, part));
            }
        }
    }

    @Test
    void servesReadsBesideMoreIdleDownloadsThanPermits() throws IOException {
        var _ = putObject("idle", createData(8 << 20));
        URI url = presignVersion2("GET", "idle", Instant.now().plusSeconds(3600));
        byte[] head = "GET %s?%s HTTP/1.1\r\nHost: %s\r\n\r\n"
                .formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority())
                .getBytes(UTF_8);
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < 260; index++) {
                Socket socket = sockets.register(new Socket());
                socket.setReceiveBufferSize(4096);
                socket.setSoTimeout(60_000);
                socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
                socket.getOutputStream().write(head);
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 200");
            }
            assertThat(listKeys("idle")).containsExactly("idle");
        }
    }

    @Test
    void reportsReadinessAndMetrics() throws Exception {
        s3.headBucket(head -> head.bucket(BUCKET));
        assertThat(sendRequest(HttpRequest.newBuilder(endpoint.resolve("/ready"))))
                .isEqualTo("ready\n");
        assertThat(sendRequest(HttpRequest.newBuilder(endpoint.resolve("/metrics"))))
                .containsPattern("keelfs_gateway_requests_total\\{status=\"200\"} [1-9]");
    }

    @Test
    void countsARefusalUnderItsStatusAndADisconnectAsNoServerError() throws Exception {
        URI url = presignPut("counted");
        String head =
                "PUT %s?%s HTTP/1.1\r\nHost: %s\r\n".formatted(url.getRawPath(), url.getRawQuery(), url.getAuthority());
        long refusalCount = countRequests(404);
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write((head + "If-Match: x\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n").getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("NoSuchKey");
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> countRequests(404) > refusalCount);

        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write((head + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n").getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            // The gateway cannot close its temporary file, and commit, before it sees the end of the stream.
            String[] servers = {"metadata-0", "metadata-1"};
            cluster.pause(servers);
            try {
                socket.getOutputStream().write(0);
                socket.shutdownOutput();
            } finally {
                cluster.resume(servers);
            }
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("RequestTimeout");
        }
        assertThat(listKeys("counted")).isEmpty();
    }

    private long countRequests(int status) throws Exception {
        return sendRequest(HttpRequest.newBuilder(endpoint.resolve("/metrics")))
                .lines()
                .filter(line -> line.startsWith("keelfs_gateway_requests_total{status=\"" + status))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private static void runWriter(S3Client client, String name, Map<Integer, String> winners, AtomicBoolean stopping) {
        for (int index = 0; !stopping.get(); index++) {
            String key = "log/" + index;
            boolean won = true;
            try {
                client.putObject(put -> put.bucket(BUCKET).key(key).ifNoneMatch("*"), RequestBody.fromString(name));
                assertThat(winners.put(index, name))
                        .as("an earlier winner of %s", key)
                        .isNull();
            } catch (S3Exception e) {
                assertThat(e.awsErrorDetails().errorCode()).as(e.getMessage()).isEqualTo("PreconditionFailed");
                won = false;
            }
            assertThat(client.getObjectAsBytes(get -> get.bucket(BUCKET).key(key))
                            .asUtf8String()
                            .equals(name))
                    .isEqualTo(won);
        }
    }

    private static void waitForProgress(Map<Integer, String> winners, List<Future<?>> writers) {
        int expectedCount = winners.size() + 10;
        await().atMost(Duration.ofMinutes(3))
                .until(() -> winners.size() >= expectedCount || writers.stream().anyMatch(Future::isDone));
    }

    private S3ClientBuilder configureClient(AwsBasicCredentials key) {
        return S3Client.builder()
                .httpClient(httpClient)
                .endpointOverride(endpoint)
                .region(Region.EU_WEST_1)
                .credentialsProvider(StaticCredentialsProvider.create(key))
                .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()));
    }

    /** Flips a bit at {@code offset} of the signed body; a negative one counts from its end. */
    private void assertDamageRefused(String expectedCode, UnaryOperator<S3ClientBuilder> options, int offset) {
        SdkHttpClient damagingClient = new SdkHttpClient() {
            @Override
            public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
                byte[] body = Uncheck.get(
                        request.contentStreamProvider().orElseThrow().newStream()::readAllBytes);
                body[Math.floorMod(offset, body.length)] ^= 1;
                return httpClient.prepareRequest(HttpExecuteRequest.builder()
                        .request(request.httpRequest())
                        .contentStreamProvider(() -> new ByteArrayInputStream(body))
                        .build());
            }

            @Override
            public void close() {}
        };
        S3Client client = options.apply(configureClient(credentials))
                .httpClient(damagingClient)
                .build();
        assertRefused(
                expectedCode,
                () -> client.putObject(
                        put -> put.bucket(BUCKET).key("damaged"), RequestBody.fromBytes(createData(300_000))));
    }

    private static void assertRefused(String expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        error -> assertThat(error.awsErrorDetails().errorCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
    }

    private static byte[] createData(int length) {
        byte[] data = new byte[length];
        new Random(length).nextBytes(data);
        return data;
    }

    private String putObject(String key, byte[] data) {
        return s3.putObject(put -> put.bucket(BUCKET).key(key), RequestBody.fromBytes(data))
                .eTag();
    }

    private void copyObject(String sourceBucket, String sourceKey, String targetBucket, String targetKey) {
        s3.copyObject(copy -> copy.sourceBucket(sourceBucket)
                .sourceKey(sourceKey)
                .destinationBucket(targetBucket)
                .destinationKey(targetKey));
    }

    private DeleteObjectsResponse deleteObjects(List<String> keys) {
        return s3.deleteObjects(delete -> delete.bucket(BUCKET)
                .delete(list -> list.objects(keys.stream()
                        .map(key -> ObjectIdentifier.builder().key(key).build())
                        .toList())));
    }

    private byte[] getRange(String key, String range) {
        return s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).range(range))
                .asByteArray();
    }

    private HeadObjectResponse headObject(String key) {
        return s3.headObject(head -> head.bucket(BUCKET).key(key));
    }

    private List<String> listKeys(String prefix) {
        return s3
                .listObjectsV2Paginator(
                        list -> list.bucket(BUCKET).prefix(prefix).maxKeys(3))
                .contents()
                .stream()
                .map(S3Object::key)
                .toList();
    }

    private List<String> listUploads(String prefix) {
        return s3.listMultipartUploads(list -> list.bucket(BUCKET).prefix(prefix)).uploads().stream()
                .map(MultipartUpload::uploadId)
                .toList();
    }

    private CompletedPart uploadPart(String key, String uploadId, int number, byte[] data) {
        String etag = s3.uploadPart(
                        part -> part.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(number),
                        RequestBody.fromBytes(data))
                .eTag();
        return CompletedPart.builder().partNumber(number).eTag(etag).build();
    }

    private CompletedPart copyOwnPart(String key, String uploadId) {
        String etag = s3.uploadPartCopy(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey(key)
                        .destinationBucket(BUCKET)
                        .destinationKey(key)
                        .uploadId(uploadId)
                        .partNumber(1))
                .copyPartResult()
                .eTag();
        return CompletedPart.builder().partNumber(1).eTag(etag).build();
    }

    private static CompleteMultipartUploadRequest createCompletion(
            String key, String uploadId, CompletedPart... parts) {
        return CompleteMultipartUploadRequest.builder()
                .bucket(BUCKET)
                .key(key)
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts))
                .build();
    }

    private byte[] readFile(String key) throws IOException {
        try (InputStream input = fileSystem.open(new Path("/data/" + key))) {
            return input.readAllBytes();
        }
    }

    private long countStagedFiles() throws IOException {
        return fileSystem
                .getContentSummary(new Path("/data/" + ObjectPaths.STAGING_NAME))
                .getFileCount();
    }

    /** The request has no invocation id. {@code validity} is part of its signature. */
    private HttpRequest.Builder createConditionalPut(String key, Duration validity) {
        return HttpRequest.newBuilder(presignPut(key, validity))
                .header("If-None-Match", "*")
                .PUT(HttpRequest.BodyPublishers.ofString("text"));
    }

    private URI presignPut(String key) {
        return presignPut(key, Duration.ofMinutes(10));
    }

    private URI presignPut(String key, Duration validity) {
        return presignPut(key, validity, Map.of());
    }

    private URI presignPut(String key, Map<String, String> parameters) {
        return presignPut(key, Duration.ofMinutes(10), parameters);
    }

    private URI presignPut(String key, Duration validity, Map<String, String> parameters) {
        try (S3Presigner presigner = S3Presigner.builder()
                .endpointOverride(endpoint)
                .region(Region.EU_WEST_1)
                .credentialsProvider(StaticCredentialsProvider.create(credentials))
                .build()) {
            return URI.create(presigner
                    .presignPutObject(presign -> presign.signatureDuration(validity)
                            .putObjectRequest(put -> put.bucket(BUCKET)
                                    .key(key)
                                    .overrideConfiguration(
                                            options -> parameters.forEach(options::putRawQueryParameter))))
                    .url()
                    .toString());
        }
    }

    /** The Java SDK has no Signature Version 2, with which boto3 presigns. */
    private URI presignVersion2(String key, Instant expiry) {
        return presignVersion2("PUT", key, expiry);
    }

    private URI presignVersion2(String method, String key, Instant expiry) {
        String text = method + "\n\n\n" + expiry.getEpochSecond() + "\n/data/" + key;
        byte[] signature = Hashing.hmacSha1(credentials.secretAccessKey().getBytes(UTF_8))
                .hashString(text, UTF_8)
                .asBytes();
        return endpoint.resolve(
                "/data/" + key + "?AWSAccessKeyId=" + credentials.accessKeyId() + "&Expires=" + expiry.getEpochSecond()
                        + "&Signature=" + URLEncoder.encode(Base64.getEncoder().encodeToString(signature), UTF_8));
    }

    /** Sends {@code request} with the headers by which an AWS SDK identifies an attempt. */
    private static String sendAttempt(HttpRequest.Builder request, String invocationId, int attempt) throws Exception {
        return sendRequest(request.copy()
                .header("amz-sdk-invocation-id", invocationId)
                .header("amz-sdk-request", "ttl=20270101T000000Z; attempt=" + attempt + "; max=5"));
    }

    private static String sendPut(URI url) throws Exception {
        return sendPut(url, "text");
    }

    private static String sendPut(URI url, String body) throws Exception {
        return sendRequest(HttpRequest.newBuilder(url).PUT(HttpRequest.BodyPublishers.ofString(body)));
    }

    private static String sendRequest(HttpRequest.Builder request) throws Exception {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
