package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.LocalS3Gateway;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** The objects below one prefix of a local S3 gateway's bucket. Fixtures of feature version 4 hold exactly this. */
public record UploadedObjects(String prefix) {
    private static final String BUCKET = LocalS3Gateway.BUCKET;
    private static final List<Integer> LENGTHS = List.of(0, 100, 100_000);
    private static final int PART_LENGTH = 700;

    /** Uploads through the cluster's gateway. One multipart upload stays unfinished. */
    public void write(LocalCluster cluster) throws IOException {
        Map<String, String> environment = cluster.getS3Gateway().readEnvironment();
        try (S3Client s3 = S3Client.builder()
                .endpointOverride(cluster.getS3Gateway().readEndpoint())
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .httpClientBuilder(Apache5HttpClient.builder())
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        environment.get("AWS_ACCESS_KEY_ID"), environment.get("AWS_SECRET_ACCESS_KEY"))))
                .build()) {
            s3.putObject(put -> put.bucket(BUCKET).key(prefix + "/marker/"), RequestBody.empty());
            for (int length : LENGTHS) {
                s3.putObject(put -> put.bucket(BUCKET).key(prefix + "/" + length), createBody(length));
            }
            s3.deleteObject(delete -> delete.bucket(BUCKET).key(prefix + "/marker/"));
            uploadPart(s3, prefix + "/parts", /* completes= */ true);
            uploadPart(s3, prefix + "/unfinished", /* completes= */ false);
        }
    }

    public void verify(FileSystem fileSystem) throws IOException {
        for (int length : LENGTHS) {
            verifyFile(fileSystem, String.valueOf(length), length);
        }
        verifyFile(fileSystem, "parts", PART_LENGTH);
    }

    private static void uploadPart(S3Client s3, String key, boolean completes) {
        String uploadId = s3.createMultipartUpload(
                        create -> create.bucket(BUCKET).key(key))
                .uploadId();
        String etag = s3.uploadPart(
                        part -> part.bucket(BUCKET).key(key).uploadId(uploadId).partNumber(1), createBody(PART_LENGTH))
                .eTag();
        if (completes) {
            CompletedPart part =
                    CompletedPart.builder().partNumber(1).eTag(etag).build();
            s3.completeMultipartUpload(complete ->
                    complete.bucket(BUCKET).key(key).uploadId(uploadId).multipartUpload(upload -> upload.parts(part)));
        }
    }

    private static RequestBody createBody(int length) {
        return RequestBody.fromBytes(StoredContents.createBytes(length));
    }

    private void verifyFile(FileSystem fileSystem, String name, int length) throws IOException {
        Path file = new Path("/" + BUCKET + "/" + prefix + "/" + name);
        try (var input = fileSystem.open(file)) {
            assertThat(input.readAllBytes()).as("%s", file).isEqualTo(StoredContents.createBytes(length));
        }
    }
}
