package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.tools.HttpGatewayIT.gateway;
import static org.keelfs.test.tools.HttpGatewayIT.hdfs;
import static org.keelfs.test.tools.HttpGatewayIT.sendRequest;
import static org.keelfs.test.tools.HttpGatewayIT.webHdfs;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.UUID;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The status codes, redirects and headers of WebHDFS's specification, on the cluster of {@link HttpGatewayIT}. */
abstract class WebHdfsSpecificationCases {
    /** Holds the files {@code file} and {@code other}, and {@code directory/file}. An {@code @} in a target stands for it. */
    private final Path parent = new Path("/user/ana/" + UUID.randomUUID());

    @BeforeEach
    void createFiles() throws IOException {
        for (String name : new String[] {"file", "other", "directory/file"}) {
            try (OutputStream output = webHdfs.create(new Path(parent, name))) {
                output.write(name.getBytes(UTF_8));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "GET, @/file?op=OPEN, 200, application/octet-stream",
        "GET, @/file?op=OPEN&offset=4, 200, application/octet-stream",
        "GET, @/file?op=GETFILECHECKSUM, 200, application/json",
        "PUT, @/new?op=CREATE, 201, ",
        "POST, @/file?op=APPEND, 200, "
    })
    void redirectsATransfer(String method, String target, int expectedStatus, String expectedType) throws Exception {
        HttpResponse<String> redirect = sendOperation(method, target);
        HttpResponse<String> answer = sendOperation(method, target + "&noredirect=true");

        assertThat(redirect.statusCode()).isEqualTo(307);
        assertThat(redirect.headers().firstValue("Content-Length")).hasValue("0");
        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(parseBody(answer).get("Location").getAsString().replace("&noredirect=true", ""))
                .isEqualTo(getLocation(redirect));
        HttpResponse<String> transfer = sendRequest(method, getLocation(redirect));
        assertThat(transfer.statusCode()).isEqualTo(expectedStatus);
        assertThat(transfer.headers().firstValue("Content-Type").orElse(null)).isEqualTo(expectedType);
    }

    @Test
    void createdResponseNamesTheFile() throws Exception {
        HttpResponse<String> response = sendOperation("PUT", "@/a%20%C3%A9%25%3F?op=CREATE&data=true");

        assertThat(response.headers().firstValue("Content-Length")).hasValue("0");
        assertThat(getLocation(response))
                .isEqualTo("webhdfs://127.0.0.1:" + gateway.getPort() + parent + "/a%20%C3%A9%25%3F");
        assertThat(webHdfs.exists(new Path(URI.create(getLocation(response))))).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET    | @/absent?op=OPEN&noredirect=true        | 404 | FileNotFoundException
            GET    | @/directory?op=OPEN                     | 404 | FileNotFoundException
            GET    | @/file?op=OPEN&offset=5                 | 403 | EOFException
            GET    | @/file?op=OPEN&offset=-1                | 400 | IllegalArgumentException
            GET    | @/file?op=OPEN&buffersize=0             | 400 | IllegalArgumentException
            GET    | @/absent?op=GETFILECHECKSUM             | 404 | FileNotFoundException
            POST   | @/absent?op=APPEND                      | 404 | FileNotFoundException
            POST   | @/directory?op=APPEND                   | 403 | FileAlreadyExistsException
            POST   | /public?op=APPEND                       | 403 | AccessControlException
            POST   | @/file?op=TRUNCATE                      | 400 | IllegalArgumentException
            PUT    | @/new?op=CREATE&blocksize=0             | 400 | IllegalArgumentException
            PUT    | @/new?op=CREATE&replication=0           | 400 | IllegalArgumentException
            PUT    | @/new?op=CREATE&permission=999          | 400 | IllegalArgumentException
            PUT    | @/new?op=CREATE&createflag=append,create | 400 | IllegalArgumentException
            PUT    | @/file?op=SETREPLICATION&replication=0  | 400 | IllegalArgumentException
            PUT    | @/file?op=SETOWNER                      | 400 | IllegalArgumentException
            """)
    void refusesTheFirstRequest(String method, String target, int expectedStatus, String expectedException)
            throws Exception {
        assertError(sendOperation(method, target), expectedStatus, expectedException, "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE", "MKDIRS"})
    void nameThatIsTooLongIsAnIoException(String operation) throws Exception {
        HttpResponse<String> response = sendOperation("PUT", "@/" + "x".repeat(256) + "?op=" + operation);

        assertError(response, 403, "PathComponentTooLongException", "");
    }

    @ParameterizedTest
    @CsvSource({"file, 644", "directory, 755"})
    void setsTheDefaultPermission(String name, String expectedMode) throws Exception {
        hdfs.setPermission(new Path(parent, name), new FsPermission("700"));

        assertThat(sendOperation("PUT", "@/" + name + "?op=SETPERMISSION").statusCode())
                .isEqualTo(200);
        assertThat(hdfs.getFileStatus(new Path(parent, name)).getPermission())
                .isEqualTo(new FsPermission(expectedMode));
    }

    @Test
    void redirectsToTheFlushedBytesOfAnOpenFile() throws Exception {
        try (FSDataOutputStream output = hdfs.create(new Path(parent, "open"))) {
            output.hsync();
            for (String text : new String[] {"first", "second"}) {
                output.write(text.getBytes(UTF_8));
                output.hflush();
            }

            assertThat(sendRequest("GET", getLocation(sendOperation("GET", "@/open?op=OPEN&offset=8")))
                            .body())
                    .isEqualTo("ond");
        }
    }

    @Test
    void abortsAnErrorThatFsspecWouldTakeForData() throws Exception {
        String location = getLocation(sendOperation("GET", "@/file?offset=0&length=4&op=OPEN"));
        hdfs.delete(new Path(parent, "file"), false);

        assertThatThrownBy(() -> sendRequest("GET", location, "User-Agent", "python-requests/2.32.5"))
                .isInstanceOf(IOException.class);
        assertError(sendRequest("GET", location), 404, "FileNotFoundException", "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT    | @/file?op=RENAME&destination=@/other              | 403 | FileAlreadyExistsException | other already exists
            PUT    | @/file?op=RENAME&destination=@/directory          | 403 | FileAlreadyExistsException | directory/file already exists
            PUT    | @/file?op=RENAME&destination=@/absent/file        | 404 | FileNotFoundException      | absent does not exist
            PUT    | @/absent?op=RENAME&destination=@/new              | 404 | FileNotFoundException      | the source does not exist
            PUT    | @/directory?op=RENAME&destination=@/directory/new | 403 | IOException                | inside the source
            PUT    | @/absent?op=SETREPLICATION&replication=2          | 404 | FileNotFoundException      | does not exist
            PUT    | @/directory?op=SETREPLICATION&replication=2       | 404 | FileNotFoundException      | is a directory
            """)
    void onlyHadoopsClientGetsFalseForAFailedChange(
            String method, String target, int expectedStatus, String expectedException, String expectedMessage)
            throws Exception {
        HttpResponse<String> hadoopResponse = sendOperation(method, target, "User-Agent", "Java/25");

        assertThat(hadoopResponse.statusCode()).isEqualTo(200);
        assertThat(hadoopResponse.body()).isEqualTo("{\"boolean\":false}");
        assertError(sendOperation(method, target), expectedStatus, expectedException, expectedMessage);
    }

    @Test
    void hadoopsClientReturnsFalse() throws IOException {
        assertThat(webHdfs.rename(new Path(parent, "file"), new Path(parent, "other")))
                .isFalse();
        assertThat(webHdfs.delete(new Path(parent, "absent"), true)).isFalse();
        assertThat(webHdfs.setReplication(parent, (short) 2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"If-Match", "If-None-Match"})
    void refusesAConditionalChange(String header) throws Exception {
        HttpResponse<String> response = sendOperation("DELETE", "@/file?op=DELETE", header, "\"other\"");

        assertError(response, 400, "UnsupportedOperationException", header);
        assertThat(hdfs.exists(new Path(parent, "file"))).isTrue();
    }

    private HttpResponse<String> sendOperation(String method, String target, String... headers) throws Exception {
        return sendRequest(method, "/webhdfs/v1" + target.replace("@", parent.toString()) + "&user.name=ana", headers);
    }

    private static String getLocation(HttpResponse<?> response) {
        return response.headers().firstValue("Location").orElseThrow();
    }

    private static JsonObject parseBody(HttpResponse<String> response) {
        assertThat(response.headers().firstValue("Content-Type")).hasValue("application/json");
        return JsonParser.parseString(response.body()).getAsJsonObject();
    }

    private static void assertError(
            HttpResponse<String> response, int expectedStatus, String expectedException, String expectedMessage) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        JsonObject error = parseBody(response).getAsJsonObject("RemoteException");
        assertThat(error.get("exception").getAsString()).isEqualTo(expectedException);
        assertThat(error.get("message").getAsString()).contains(expectedMessage);
    }
}
