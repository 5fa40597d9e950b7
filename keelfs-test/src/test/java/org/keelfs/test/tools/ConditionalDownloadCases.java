package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.tools.HttpGatewayIT.hdfs;
import static org.keelfs.test.tools.HttpGatewayIT.sendRequest;

import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entity tags and conditional requests, on the cluster of {@link HttpGatewayIT}. */
abstract class ConditionalDownloadCases {
    private static final int BLOCK_BYTES = 1 << 20;

    private final Path file = new Path("/conditional/" + UUID.randomUUID());

    /** {@code TAG} stands for the file's entity tag. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            If-Match      | TAG                           | 206 | bc
            If-Match      | "other", TAG                  | 206 | bc
            If-Match      | *                             | 206 | bc
            If-Match      | "other"                       | 412 | ''
            If-Match      | W/TAG                         | 412 | ''
            If-None-Match | TAG                           | 304 | ''
            If-None-Match | "other", W/TAG                | 304 | ''
            If-None-Match | *                             | 304 | ''
            If-None-Match | "other"                       | 206 | bc
            If-Modified-Since   | Thu, 01 Jan 2099 00:00:00 GMT | 206 | bc
            If-Unmodified-Since | Thu, 01 Jan 2099 00:00:00 GMT | 206 | bc
            If-Unmodified-Since | Sat, 01 Jan 2000 00:00:00 GMT | 412 | ''
            If-Range      | TAG                           | 206 | bc
            If-Range      | W/TAG                         | 200 | abcd
            If-Range      | "other"                       | 200 | abcd
            If-Range      | Thu, 01 Jan 2099 00:00:00 GMT | 200 | abcd
            """)
    void evaluatesPrecondition(String header, String value, int expectedStatus, String expectedBody) throws Exception {
        writeFile("abcd");
        String tag = fetchTag();

        HttpResponse<String> response =
                sendRequest("GET", "/files" + file, "Range", "bytes=1-2", header, value.replace("TAG", tag));

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.body()).isEqualTo(expectedBody);
        assertThat(getTag(response)).isEqualTo(tag);
        assertThat(response.headers().firstValue("Content-Length").isEmpty()).isEqualTo(expectedStatus == 304);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wxyz", "w", ""})
    void conditionalRangeFailsAfterAnOverwrite(String newContent) throws Exception {
        writeFile("abcd");
        String tag = fetchTag();
        String open = "/webhdfs/v1" + file + "?op=OPEN&offset=2";
        assertThat(sendRequest("GET", open + "&data=true", "If-Match", tag).body())
                .isEqualTo("cd");

        writeFile(newContent);

        assertThat(sendRequest("GET", "/files" + file, "Range", "bytes=2-3", "If-Match", tag)
                        .statusCode())
                .isEqualTo(412);
        assertThat(sendRequest("GET", open, "If-Match", tag).statusCode()).isEqualTo(307);
        assertThat(sendRequest("GET", open + "&data=true", "If-Match", tag).statusCode())
                .isEqualTo(412);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, BLOCK_BYTES, BLOCK_BYTES + 10})
    void tagChangesIfATruncateAndAnAppendRestoreTheLength(int truncatedLength) throws Exception {
        int length = truncatedLength + 10;
        writeFile("a".repeat(length));
        String tag = fetchTag();

        hdfs.truncate(file, truncatedLength);
        String truncatedTag = fetchTag();
        try (OutputStream output = hdfs.append(file)) {
            output.write(new byte[length - truncatedLength]);
        }

        assertThat(List.of(tag, truncatedTag, fetchTag())).doesNotHaveDuplicates();
    }

    @Test
    void tagOfAnOpenFileChangesWithEachFlush() throws Exception {
        try (FSDataOutputStream output = hdfs.create(file)) {
            output.write(1);
            output.hflush();
            String tag = fetchTag();
            assertThat(fetchTag()).isEqualTo(tag);

            output.write(2);
            output.hflush();

            assertThat(fetchTag()).isNotEqualTo(tag);
        }
    }

    @Test
    void tagOutlastsAChangeOfAttributes() throws Exception {
        writeFile("abcd");
        String tag = fetchTag();

        hdfs.setTimes(file, 1, 1);
        hdfs.setReplication(file, (short) 2);

        assertThat(fetchTag()).isEqualTo(tag);
    }

    @Test
    void tagOutlastsAnEmptyAppend() throws Exception {
        writeFile("abcd");
        String tag = fetchTag();

        hdfs.append(file).close();

        assertThat(fetchTag()).isEqualTo(tag);
    }

    @Test
    void tagInASnapshotOutlastsAnAppendToTheLiveFile() throws Exception {
        try (OutputStream output = hdfs.create(new Path(file, "log"))) {
            output.write(1);
        }
        ((DistributedFileSystem) hdfs).allowSnapshot(file);
        hdfs.createSnapshot(file, "monday");
        String target = "/files" + file + "/.snapshot/monday/log";
        String tag = getTag(sendRequest("HEAD", target));

        try (OutputStream output = hdfs.append(new Path(file, "log"))) {
            output.write(2);
        }

        assertThat(sendRequest("GET", target, "If-Match", tag).body()).isEqualTo("\1");
        hdfs.deleteSnapshot(file, "monday");
        ((DistributedFileSystem) hdfs).disallowSnapshot(file);
    }

    @Test
    void downloadHasTheModificationTime() throws Exception {
        writeFile("abcd");
        hdfs.setTimes(file, 86_400_500, -1);

        for (String target : List.of("/files" + file, "/webhdfs/v1" + file + "?op=OPEN&data=true")) {
            assertThat(sendRequest("GET", target).headers().map())
                    .containsEntry("last-modified", List.of("Fri, 02 Jan 1970 00:00:00 GMT"));
        }
    }

    @Test
    void tagAndBytesBelongToOneVersionDuringOverwrites() throws Exception {
        writeFile("000");
        FutureTask<?> writer = new FutureTask<>(() -> {
            for (int version = 1; version <= 50; version++) {
                writeFile("%03d".formatted(version));
            }
            return null;
        });
        Thread.ofPlatform().start(writer);

        Map<String, String> bodiesByTag = new HashMap<>();
        do {
            HttpResponse<String> response = sendRequest("GET", "/files" + file);
            // The replicas of a replaced file can be deleted before they are read.
            if (response.statusCode() == 200) {
                assertThat(bodiesByTag.computeIfAbsent(getTag(response), _ -> response.body()))
                        .isEqualTo(response.body());
            }
        } while (!writer.isDone() || bodiesByTag.isEmpty());
        writer.get();
    }

    private void writeFile(String content) throws IOException {
        try (OutputStream output = hdfs.create(file)) {
            output.write(content.getBytes(UTF_8));
        }
    }

    private String fetchTag() throws Exception {
        return getTag(sendRequest("HEAD", "/files" + file));
    }

    private static String getTag(HttpResponse<?> response) {
        return response.headers().firstValue("ETag").orElseThrow();
    }
}
