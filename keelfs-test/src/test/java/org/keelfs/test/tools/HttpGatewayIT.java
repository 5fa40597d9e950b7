package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.gson.Gson;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.OpenFileEntry;
import org.apache.hadoop.hdfs.protocol.OpenFilesIterator.OpenFilesType;
import org.apache.hadoop.hdfs.web.JsonUtilClient;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.gateway.HttpGateway;
import org.keelfs.reference.ChildProcess;
import org.keelfs.sim.junit.ExpectedToFail;

/** Uses the HTTP gateway with Hadoop's WebHDFS client, plain requests, Python's clients and samtools. */
class HttpGatewayIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);
    private static final byte[] CONTENT = new byte[2_500_000];

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @AutoClose
    static HttpGateway gateway;

    @AutoClose
    static HttpClient http = HttpClient.newHttpClient();

    static FileSystem hdfs;
    static FileSystem webHdfs;

    @BeforeAll
    static void startClusterAndGateway() throws Exception {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(3, 3)
                        .withSettings(Map.of("client.block-size", "1MiB", "audit.reads", "true")));
        gateway = new HttpGateway(
                cluster.getConfiguration(),
                ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration()),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of("data.example.org"));
        hdfs = cluster.createFileSystem();
        hdfs.mkdirs(new Path("/user"));
        hdfs.mkdirs(new Path("/user/ana"), new FsPermission("700"));
        hdfs.setOwner(new Path("/user/ana"), "ana", null);
        webHdfs = FileSystem.newInstance(
                URI.create("webhdfs://127.0.0.1:" + gateway.getPort()),
                new org.apache.hadoop.conf.Configuration(),
                "ana");
        hdfs.create(new Path("/user/ana/private")).close();
        new Random(1).nextBytes(CONTENT);
        try (OutputStream output = hdfs.create(new Path("/public"))) {
            output.write(CONTENT);
        }
    }

    @Nested
    class Specification extends WebHdfsSpecificationCases {}

    @Nested
    class Snapshots extends WebHdfsSnapshotCases {}

    @Nested
    class ConditionalDownloads extends ConditionalDownloadCases {}

    @Test
    void servesHadoopsWebHdfsClient() throws IOException {
        Path source = new Path("/user/ana/web/source");
        Path file = new Path("/user/ana/web/lane 1 & é=2");
        try (OutputStream output = webHdfs.create(source)) {
            output.write(CONTENT, 0, 1000);
        }
        try (OutputStream output = webHdfs.append(source)) {
            output.write(CONTENT, 1000, CONTENT.length - 1000);
        }
        assertThat(webHdfs.rename(source, file)).isTrue();
        webHdfs.setPermission(file, new FsPermission("640"));
        webHdfs.setTimes(file, 1234, -1);
        webHdfs.setXAttr(file, "user.lane", "seven".getBytes(UTF_8));
        assertThat(webHdfs.setReplication(file, (short) 2)).isTrue();

        try (InputStream input = webHdfs.open(file)) {
            assertThat(input.readAllBytes()).isEqualTo(CONTENT);
        }
        assertThat(webHdfs.listStatus(file.getParent()))
                .singleElement()
                .extracting(
                        status -> status.getPath().getName(),
                        FileStatus::getLen,
                        FileStatus::getModificationTime,
                        FileStatus::getPermission,
                        FileStatus::getReplication)
                .containsExactly(file.getName(), (long) CONTENT.length, 1234L, new FsPermission("640"), (short) 2);
        assertThat(webHdfs.listStatusIterator(file.getParent()).next().getOwner())
                .isEqualTo("ana");
        assertThat(webHdfs.getFileChecksum(file)).isEqualTo(hdfs.getFileChecksum(file));
        assertThat(webHdfs.getContentSummary(file).getSpaceConsumed()).isEqualTo(2L * CONTENT.length);
        assertThat(webHdfs.getContentSummary(file).getErasureCodingPolicy()).isEqualTo("Replicated");
        assertThat(webHdfs.getFileBlockLocations(file, 0, 1)[0].getLength()).isEqualTo(CONTENT.length);
        assertThat(webHdfs.getXAttr(file, "user.lane")).asString(UTF_8).isEqualTo("seven");
        assertThat(webHdfs.listXAttrs(file)).containsExactly("user.lane");
        assertThat(webHdfs.getServerDefaults(file).getBlockSize()).isEqualTo(1 << 20);
        assertThatThrownBy(() -> webHdfs.create(file, false).close()).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> webHdfs.getFileStatus(source)).isInstanceOf(FileNotFoundException.class);
        webHdfs.modifyAclEntries(file, AclEntry.parseAclSpec("user:ben:r--", true));
        assertThat(webHdfs.getAclStatus(file).getEntries())
                .isNotEmpty()
                .isEqualTo(hdfs.getAclStatus(file).getEntries());
        assertThat(webHdfs.getFileStatus(file).hasAcl()).isTrue();
        assertThat(webHdfs.truncate(file, 10)).isTrue();
        assertThat(webHdfs.delete(file, false)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "&user.name=micha\u0142, Accept: */*, user.name=micha%C5%82",
        "'', Authorization: Basic YW5hOng=, user.name=ana"
    })
    void locationOfAnUploadKeepsTheUser(String query, String header, String expectedParameter) throws IOException {
        assertThat(sendRawRequest("PUT /webhdfs/v1/new?op=CREATE" + query + " HTTP/1.1\r\nHost: localhost\r\n" + header
                        + "\r\n\r\n"))
                .contains("/new?data=true&op=CREATE&" + expectedParameter + "\r\n");
    }

    @Test
    void statusOfAnOpenFileIncludesItsSyncedBytes() throws Exception {
        Path file = new Path("/user/ana/synced");
        String target = "/webhdfs/v1" + file + "?op=GETFILESTATUS&user.name=ana";
        try (FSDataOutputStream output = hdfs.create(file)) {
            for (int index = 0; index < 3; index++) {
                output.write(CONTENT, 0, 1000);
                output.hsync();
            }
            assertThat(sendRequest("GET", target).body()).containsPattern("\"length\":3000[,}]");
            hdfs.setPermission(file, new FsPermission("600"));
            assertThat(sendRequest("GET", target).statusCode()).isEqualTo(200);
            assertThat(webHdfs.exists(file)).isTrue();
        }
    }

    @Test
    void listingContinuesInADirectoryThatIsReplaced() throws Exception {
        Path results = new Path("/results");
        // With escapes, the listing takes about 12 MB, which exceeds the socket buffers.
        IntStream.range(0, 7000)
                .parallel()
                .forEach(index -> Uncheck.get(() -> hdfs.mkdirs(new Path(results, index + "\u0001".repeat(250)))));
        try (Socket socket = new Socket()) {
            socket.setReceiveBufferSize(64 << 10);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), gateway.getPort()));
            socket.getOutputStream()
                    .write("GET /webhdfs/v1/results?op=LISTSTATUS HTTP/1.0\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            hdfs.rename(results, new Path("/results.old"));
            hdfs.mkdirs(new Path(results, "new"));

            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);

            assertThat(Pattern.compile("pathSuffix").matcher(response).results().count())
                    .isEqualTo(7000);
        }
    }

    @Test
    void uploadWithAnInvalidNameCreatesNoDirectory() throws Exception {
        for (String name : List.of("x".repeat(256), "a:b", ".snapshot")) {
            assertThat(sendRequest("PUT", "/webhdfs/v1/user/ana/refused/" + name + "?op=CREATE&data=true&user.name=ana")
                            .statusCode())
                    .isEqualTo(name.length() > 255 ? 403 : 400);
            assertThat(hdfs.exists(new Path("/user/ana/refused"))).isFalse();
        }
    }

    @Test
    void uploadsToAPathOfTheGreatestLength() throws Exception {
        String path = "/user/ana" + ("/" + "\u4e00".repeat(84)).repeat(94) + "x";

        String response = sendRequest("PUT", "/webhdfs/v1" + path + "?op=CREATE&data=true&user.name=ana")
                .body();

        assertThat(path).hasSize(8000);
        assertThat(hdfs.exists(new Path(path))).as(response).isTrue();
    }

    @Test
    void refusedUploadToALongPathCreatesNoParents() throws Exception {
        String parent = "/user/ana/" + "r".repeat(84);
        String path = parent + ("/" + "r".repeat(84)).repeat(93).substring(0, 7904) + "/x";

        sendRequest("PUT", "/webhdfs/v1" + path + "?op=CREATE&data=true&replication=600&user.name=ana");

        assertThat(hdfs.exists(new Path(parent))).isFalse();
    }

    @Test
    void uploadWithAnUnalignedBlockSizeCreatesNothing() throws Exception {
        String target = "/webhdfs/v1/user/ana/unaligned/file?op=CREATE&data=true&blocksize=100000000&user.name=ana";

        assertThat(sendRequest("PUT", target).statusCode()).isEqualTo(400);
        assertThat(hdfs.exists(new Path("/user/ana/unaligned"))).isFalse();
    }

    @Test
    void uploadWithAnInvalidOverwriteFlagCreatesNothing() throws Exception {
        for (String flag : List.of("overwrite=yes", "createflag=NONSENSE")) {
            String target = "/webhdfs/v1/user/ana/invalid-flag/file?op=CREATE&data=true&user.name=ana&" + flag;

            assertThat(sendRequest("PUT", target).statusCode()).isEqualTo(400);
            assertThat(hdfs.exists(new Path("/user/ana/invalid-flag"))).isFalse();
        }
    }

    @Test
    void servesLinkStatusCapacityTrashRootsAndLocatedBlocks() throws Exception {
        Path trash = new Path("/user/ana/.Trash");
        webHdfs.mkdirs(trash);

        assertThat(webHdfs.getFileLinkStatus(new Path("/public")).getLen()).isEqualTo(CONTENT.length);
        assertThat(webHdfs.getStatus(trash).getCapacity()).isPositive();
        assertThat(webHdfs.getTrashRoots(false)).extracting(FileStatus::getPath).containsExactly(trash);
        String json =
                sendRequest("GET", "/webhdfs/v1/public?op=GET_BLOCK_LOCATIONS").body();
        Method parser = JsonUtilClient.class.getDeclaredMethod("toLocatedBlocks", Map.class);
        parser.setAccessible(true);
        LocatedBlocks blocks = (LocatedBlocks) parser.invoke(null, new Gson().fromJson(json, Map.class));
        assertThat(DFSUtilClient.locatedBlocks2Locations(blocks))
                .hasSize(3)
                .allSatisfy(location -> assertThat(location.getHosts()).isNotEmpty());
    }

    @Test
    @ExpectedToFail(
            value = "An interrupted fsspec upload replaces the old file by its first part",
            failure = "expected: 1L but was: 0L")
    void uploadInSeveralRequestsKeepsTheOldFileUntilItsEnd() throws Exception {
        Path file = writeOldFile("/user/ana/fsspec/file");

        sendRequest("PUT", "/webhdfs/v1" + file + "?op=CREATE&data=true&overwrite=true&user.name=ana");
        sendRequest("POST", "/webhdfs/v1" + file + "?op=APPEND&user.name=ana");

        assertThat(hdfs.getFileStatus(file).getLen()).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "An overwrite through the gateway fails in a directory at its quota",
            failure = "expected: 201 but was: 403")
    void overwritesAFileAtTheNameQuota() throws Exception {
        Path file = writeOldFile("/user/ana/at-quota/file");
        ((DistributedFileSystem) hdfs).setQuota(file.getParent(), 2, Long.MAX_VALUE);

        assertThat(sendRequest("PUT", "/webhdfs/v1" + file + "?op=CREATE&data=true&overwrite=true&user.name=ana")
                        .statusCode())
                .isEqualTo(201);
    }

    @Test
    void overwriteFlagWithoutCreateFlagNeedsAnExistingFile() throws Exception {
        Path file = new Path("/user/ana/overwrite-only/file");
        String target = "/webhdfs/v1" + file + "?op=CREATE&data=true&createflag=OVERWRITE&user.name=ana";

        assertThat(sendRequest("PUT", target).statusCode()).isEqualTo(404);
        assertThat(hdfs.exists(file.getParent())).isFalse();

        writeOldFile(file.toString());
        assertThat(sendRequest("PUT", target).statusCode()).isEqualTo(201);
        assertThat(hdfs.getFileStatus(file).getLen()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"modificationtime", "accesstime"})
    void refusesATimeBefore1970(String parameter) throws Exception {
        HttpResponse<String> response =
                sendRequest("PUT", "/webhdfs/v1/user/ana?op=SETTIMES&user.name=ana&" + parameter + "=-2");

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(parameter);
    }

    @Test
    void superuserFindsNoFileBelowAFile() throws Exception {
        String superuser = hdfs.getFileStatus(new Path("/")).getOwner();

        assertThat(sendRequest("GET", "/webhdfs/v1/public/child?op=OPEN&user.name=" + superuser)
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void issuesNoDelegationToken() throws Exception {
        assertThat(sendRequest("GET", "/webhdfs/v1/?op=GETDELEGATIONTOKEN").body())
                .isEqualTo("{\"Token\":null}");
    }

    private static Path writeOldFile(String path) throws IOException {
        try (OutputStream output = webHdfs.create(new Path(path))) {
            output.write(1);
        }
        return new Path(path);
    }

    @Test
    void nonRecursiveCreateNeedsItsParentAndCanOverwrite() throws IOException {
        Path file = new Path("/user/ana/non-recursive/file");
        assertThatThrownBy(() -> webHdfs.createNonRecursive(file, true, 4096, (short) 3, 1 << 20, null)
                        .close())
                .isInstanceOf(FileNotFoundException.class);
        assertThat(hdfs.exists(file.getParent())).isFalse();

        webHdfs.create(file).close();
        try (OutputStream output = webHdfs.createNonRecursive(file, true, 4096, (short) 3, 1 << 20, null)) {
            output.write(1);
        }
        assertThat(hdfs.getFileStatus(file).getLen()).isOne();
    }

    @Test
    void defaultAclReplacesTheClientsUmask() throws IOException {
        Path parent = new Path("/user/ana/inheriting");
        webHdfs.mkdirs(parent);
        webHdfs.modifyAclEntries(parent, AclEntry.parseAclSpec("default:user:ben:rwx", true));

        webHdfs.create(new Path(parent, "file")).close();
        webHdfs.mkdirs(new Path(parent, "directory"));

        assertThat(hdfs.listStatus(parent))
                .extracting(status -> status.getPermission().toString())
                .containsExactly("rwxrwxr-x", "rw-rw-r--");
    }

    @Test
    void auditsChangesReadsAndDenials() throws Exception {
        webHdfs.mkdirs(new Path("/user/ana/audited"));
        webHdfs.listStatus(new Path("/user/ana/audited"));
        assertThatThrownBy(() -> webHdfs.delete(new Path("/public"), false)).isInstanceOf(AccessControlException.class);

        java.nio.file.Path log =
                cluster.getDirectory().resolve(cluster.getActiveServerName(), "data", "audit", "hdfs-audit.log");
        String caller = "\tugi=ana (auth:SIMPLE)\tip=/127.0.0.1\t";
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(log)
                        .content()
                        .contains(
                                "allowed=true" + caller + "cmd=mkdirs\tsrc=/user/ana/audited\t",
                                "allowed=true" + caller + "cmd=listStatus\tsrc=/user/ana/audited\t",
                                "allowed=false" + caller + "cmd=delete\tsrc=/public\t"));
    }

    @ParameterizedTest
    @CsvSource({
        "bytes=0-0, 0, 1",
        "bytes=1048000-1049000, 1048000, 1049001",
        "bytes=7-, 7, 2500000",
        "bytes=-28, 2499972, 2500000",
        "bytes=2499990-9999999, 2499990, 2500000"
    })
    void servesByteRange(String range, int start, int end) throws Exception {
        HttpResponse<byte[]> response = sendGet("/files/public", "Range", range);
        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(response.headers().firstValue("Content-Range"))
                .hasValue("bytes " + start + "-" + (end - 1) + "/2500000");
        assertThat(response.body()).isEqualTo(Arrays.copyOfRange(CONTENT, start, end));
    }

    @ParameterizedTest
    @CsvSource({
        "/files/public, Range, bytes=2500000-, 416",
        "/files/absent, Accept, */*, 404",
        "/files/user/ana/private, Accept, */*, 403",
        "/files/user/ana/private?user.name=ana, Accept, */*, 200",
        "/files/public, Origin, http://127.0.0.1, 403",
        "/files/public, Sec-Fetch-Site, cross-site, 403",
        "/files/public, User-Agent, Mozilla/5.0, 403",
        "/files/public?user.name=a%0Ab, Accept, */*, 400",
        "/files/M%FCller, Accept, */*, 400",
        "/files/M%EF%BF%BDller, Accept, */*, 404",
        "/files/public?user.name=m%FCller, Accept, */*, 400",
        "/files/public, Authorization, Basic bfxsbGVyOg==, 400",
        "/files/user/ana/private, Authorization, Basic YW5hOvw=, 200",
        "/webhdfs/v1/public?op=DELETE, Accept, */*, 400",
        "/webhdfs/v1/public?op=OPEN&offset=x, Accept, */*, 400",
        "/webhdfs/v1/public?op=OPEN&offset=null&length=null&data=true, Accept, */*, 200",
        "/files/user/ana/private/child, Accept, */*, 403",
        "/webhdfs/v1/public?OP=open&length=0&data=true, Accept, */*, 200"
    })
    void answersWithStatus(String target, String header, String value, int expectedStatus) throws Exception {
        assertThat(sendGet(target, header, value).statusCode()).isEqualTo(expectedStatus);
    }

    @Test
    void servesNameWithReservedCharacters() throws Exception {
        try (OutputStream output = hdfs.create(new Path("/a;b+c 100%?#"))) {
            output.write(7);
        }
        assertThat(sendGet("/files/a;b+c%20100%25%3F%23", "Accept", "*/*").body())
                .containsExactly(7);
    }

    @Test
    void refusesUnknownHostName() throws IOException {
        assertThat(sendRawRequest("HEAD /files/public HTTP/1.1\r\nHost: other.example.org\r\n\r\n"))
                .startsWith("HTTP/1.1 403");
        assertThat(sendRawRequest("HEAD /files/public HTTP/1.1\r\nHost: DATA.example.org:80\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .contains("Content-Length: 2500000");
    }

    @Test
    void interruptedUploadLeavesOldFile() throws IOException {
        Path file = new Path("/user/ana/upload/file");
        try (OutputStream output = webHdfs.create(file)) {
            output.write(CONTENT);
        }
        sendRawRequest("PUT /webhdfs/v1" + file + "?op=CREATE&overwrite=true&data=true&user.name=ana HTTP/1.1\r\n"
                + "Host: localhost\r\nContent-Length: 100\r\n\r\npartial");
        assertThat(hdfs.listStatus(file.getParent()))
                .extracting(FileStatus::getLen)
                .containsExactly((long) CONTENT.length);
    }

    @Test
    void completeUploadOfDisconnectedClientLeavesOldFile() throws IOException {
        Path file = new Path("/user/ana/aborted/file");
        webHdfs.create(file).close();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            cluster.pause("router-0", "router-1");
            try {
                socket.getOutputStream().write(formatUpload("PUT", file, "CREATE&overwrite=true", 3, "old"));
                socket.shutdownOutput();
            } finally {
                cluster.resume("router-0", "router-1");
            }
            socket.getInputStream().readAllBytes();
        }
        assertThat(hdfs.getFileStatus(file).getLen()).isZero();
        await().atMost(TIMEOUT).until(() -> hdfs.listStatus(file.getParent()).length == 1);
    }

    @ParameterizedTest
    @CsvSource({"POST, APPEND, false", "POST, APPEND, true", "DELETE, DELETE, true"})
    void waitingChangeWithABodyIsCancelledByADisconnect(String method, String operation, boolean waitsInSocket)
            throws IOException {
        Path file = new Path("/user/ana/cancelled/" + operation + waitsInSocket);
        webHdfs.create(file).close();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            cluster.pause("router-0", "router-1");
            try {
                if (waitsInSocket) {
                    // The gateway reads the change after this request, so the disconnect precedes its first call.
                    socket.getOutputStream().write(formatUpload("GET", file, "GETFILESTATUS", 0, ""));
                }
                socket.getOutputStream().write(formatUpload(method, file, operation, 3, "old"));
                socket.shutdownOutput();
                if (!waitsInSocket) {
                    // The outage outlasts the RPC timeout, so the append is retried.
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
                }
            } finally {
                cluster.resume("router-0", "router-1");
            }
            socket.getInputStream().readAllBytes();
        }
        assertThat(hdfs.getFileStatus(file).getLen()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "PUT, CREATE&overwrite=true, rename2, 0",
        "PUT, CREATE&overwrite=true, rename2, 1",
        "DELETE, DELETE, delete, 0",
        "DELETE, DELETE, delete, 1",
        "POST, TRUNCATE&newlength=0, truncate, 1",
        "PUT, RENAME&destination=/user/ana/moved, rename, 1"
    })
    void delayedCallKeepsWhatItsClientWroteAfterLeaving(
            String method, String operation, String methodName, int callIndex) throws Exception {
        Path file = new Path("/user/ana/late-" + methodName.hashCode() + "-" + callIndex);
        try (OutputStream output = webHdfs.create(file)) {
            output.write(1);
        }
        var configuration = ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration());
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var delay = DelayingSocketFactory.delayCall(configuration, methodName, callIndex);
                HttpGateway other = new HttpGateway(
                        cluster.getConfiguration(), configuration, new InetSocketAddress(loopback, 0), List.of());
                Socket socket = new Socket(loopback, other.getPort())) {
            socket.getOutputStream().write(formatUpload(method, file, operation, 3, "old"));
            await().atMost(TIMEOUT).until(delay.start()::isDone);
            socket.shutdownOutput();
            try (OutputStream output = webHdfs.create(file)) {
                output.write(2);
            }
            delay.end().complete(null);
            socket.getInputStream().readAllBytes();
        }
        try (InputStream input = hdfs.open(file)) {
            assertThat(input.readAllBytes()).containsExactly(2);
        }
    }

    /** The socket stays open, as a proxy's does after its own client has left. */
    @Test
    @ExpectedToFail(
            value = "A gateway cannot tell that the client behind a proxy has left and has written a later file",
            failure = "the later file")
    void delayedCallBehindAProxyKeepsALaterFile() throws Exception {
        Path file = new Path("/user/ana/behind-proxy");
        webHdfs.create(file).close();
        var configuration = ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration());
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var delay = DelayingSocketFactory.delayCall(configuration, "delete", 0);
                HttpGateway other = new HttpGateway(
                        cluster.getConfiguration(), configuration, new InetSocketAddress(loopback, 0), List.of());
                Socket socket = new Socket(loopback, other.getPort())) {
            socket.getOutputStream().write(formatUpload("DELETE", file, "DELETE", 0, ""));
            await().atMost(TIMEOUT).until(delay.start()::isDone);
            webHdfs.create(file).close();
            delay.end().complete(null);
            assertThat(new Scanner(socket.getInputStream(), UTF_8).nextLine()).startsWith("HTTP/1.1");
        }
        assertThat(hdfs.exists(file)).as("the later file").isTrue();
    }

    @Test
    void waitingChangeIsCancelledWhileALaterRequestOfItsUserWaits() throws IOException {
        Path file = new Path("/user/ana/cancelled/before-status");
        webHdfs.create(file).close();
        try (Socket deleteSocket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
                Socket statusSocket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            cluster.kill("metadata-0", "metadata-1");
            try {
                deleteSocket.getOutputStream().write(formatUpload("DELETE", file, "DELETE", 0, ""));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                statusSocket.getOutputStream().write(formatUpload("GET", file, "GETFILESTATUS", 0, ""));
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                deleteSocket.shutdownOutput();
                // A router ends every hold after 30 s, so the cancellation must come sooner.
                deleteSocket.setSoTimeout(20_000);
                deleteSocket.getInputStream().readAllBytes();
            } finally {
                cluster.restart("metadata-0", "metadata-1");
            }
        }
        hdfs.mkdirs(new Path("/user/ana/cancelled/after-restart"));
        assertThat(hdfs.exists(file)).isTrue();
    }

    @Test
    void truncateWaitsForNoStorageNode() throws Exception {
        Path file = writeOldFile("/user/ana/truncated");
        try (OutputStream output = webHdfs.append(file)) {
            output.write(new byte[999]);
        }
        cluster.pause("storage-0", "storage-1", "storage-2");
        try {
            assertThat(sendRequest("POST", "/webhdfs/v1" + file + "?op=TRUNCATE&newlength=777&user.name=ana")
                            .body())
                    .isEqualTo("{\"boolean\":true}");
            assertThat(hdfs.getFileStatus(file).getLen()).isEqualTo(777);
        } finally {
            cluster.resume("storage-0", "storage-1", "storage-2");
        }
        assertThat(sendGet("/files" + file + "?user.name=ana", "Accept", "*/*").body())
                .hasSize(777);
    }

    @Test
    void errorClosesAConnectionFromWhichAPipelinedRequestWasConsumed() throws IOException {
        Path file = new Path("/user/ana/pipelined/absent");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            // The second request exceeds the server's input buffer, so the connection check finds its rest in the
            // socket.
            ByteArrayOutputStream requests = new ByteArrayOutputStream();
            requests.write(formatUpload("POST", file, "TRUNCATE&newlength=0", 0, ""));
            requests.write(formatUpload("PUT", file, "MKDIRS", 32_000, "x".repeat(32_000)));
            socket.getOutputStream().write(requests.toByteArray());

            List<String> headerLines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList();
            assertThat(headerLines).startsWith("HTTP/1.1 404 Not Found").contains("Connection: close");
        }
    }

    @Test
    void removesTemporaryFileFromRenamedDirectory() throws IOException {
        Path source = new Path("/user/ana/incoming");
        Path target = new Path("/user/ana/renamed");
        webHdfs.mkdirs(source);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            socket.getOutputStream()
                    .write(formatUpload("PUT", new Path(source, "file"), "CREATE", 2 * CONTENT.length, ""));
            socket.getOutputStream().write(CONTENT);
            await().atMost(TIMEOUT).until(() -> hdfs.getContentSummary(source).getLength() > 0);
            assertThat(hdfs.rename(source, target)).isTrue();
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
        }
        await().atMost(REPLY_TIMEOUT)
                .untilAsserted(() -> assertThat(hdfs.listStatus(target)).isEmpty());
    }

    @Test
    void reportsErrorThatInterruptsUpload() throws IOException {
        Path parent = new Path("/user/ana/quota");
        webHdfs.mkdirs(parent);
        hdfs.setQuota(parent, 100, 3 << 20);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            socket.getOutputStream().write(formatUpload("PUT", new Path(parent, "file"), "CREATE", CONTENT.length, ""));
            // The gateway may stop reading before the end of the body.
            CompletableFuture.runAsync(
                    () -> Uncheck.run(() -> socket.getOutputStream().write(CONTENT)));
            assertThat(new Scanner(socket.getInputStream(), UTF_8)
                            .useDelimiter("}")
                            .next())
                    .startsWith("HTTP/1.1 403")
                    .contains("DSQuotaExceededException");
        }
    }

    @Test
    void appendSharesNoLeaseWithOtherRequests() throws IOException {
        Path file = new Path("/user/ana/leases/file");
        webHdfs.create(file).close();
        try (Socket append = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
                Socket create = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            append.getOutputStream().write(formatUpload("POST", file, "APPEND", 100, "partial"));
            create.getOutputStream().write(formatUpload("PUT", file.suffix("-2"), "CREATE", 100, "partial"));
            List<OpenFileEntry> openFiles = await().atMost(TIMEOUT)
                    .until(
                            () -> RemoteIterators.toList(((DistributedFileSystem) hdfs)
                                    .listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), "/user/ana/leases")),
                            entries -> entries.size() == 2);
            assertThat(openFiles).extracting(OpenFileEntry::getClientName).doesNotHaveDuplicates();
        }
    }

    @Test
    void refusesChangeInManualSafeMode() throws Exception {
        ((DistributedFileSystem) hdfs).setSafeMode(SafeModeAction.ENTER);
        try {
            HttpResponse<String> response = sendRequest("PUT", "/webhdfs/v1/user/ana/refused?op=MKDIRS&user.name=ana");
            assertThat(response.body()).contains("RetriableException", "safe mode");
        } finally {
            ((DistributedFileSystem) hdfs).setSafeMode(SafeModeAction.LEAVE);
        }
        assertThat(hdfs.exists(new Path("/user/ana/refused"))).isFalse();
    }

    @Test
    void refusesAppendInManualSafeModeWhileARouterIsDown() throws Exception {
        ((DistributedFileSystem) hdfs).setSafeMode(SafeModeAction.ENTER);
        cluster.kill("router-0");
        try {
            for (int index = 0; index < 10; index++) {
                assertThat(sendRequest("POST", "/webhdfs/v1/user/ana/private?op=APPEND&data=true&user.name=ana")
                                .body())
                        .contains("RetriableException", "safe mode");
            }
        } finally {
            ((DistributedFileSystem) hdfs).setSafeMode(SafeModeAction.LEAVE);
            cluster.startAll();
        }
    }

    @Test
    void queuedUploadOutlastsTheIdleTimeout() throws Exception {
        Duration idleTimeout = Duration.ofSeconds(5);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (HttpGateway other = new HttpGateway(
                        cluster.getConfiguration(),
                        ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration()),
                        new InetSocketAddress(loopback, 0),
                        List.of(),
                        idleTimeout);
                Closer closer = Closer.create()) {
            List<Socket> sockets = new ArrayList<>();
            cluster.pause("router-0", "router-1");
            try {
                for (int index = 0; index < 260; index++) {
                    sockets.add(closer.register(new Socket(loopback, other.getPort())));
                    sockets.getLast()
                            .getOutputStream()
                            .write(formatUpload(
                                    "PUT", new Path("/user/ana/queued/" + index), "CREATE&replication=1", 3, "new"));
                }
                Uninterruptibles.sleepUninterruptibly(idleTimeout.multipliedBy(2));
            } finally {
                cluster.resume("router-0", "router-1");
            }
            for (Socket socket : sockets) {
                assertThat(new Scanner(socket.getInputStream(), UTF_8).nextLine())
                        .startsWith("HTTP/1.1 201");
            }
        }
    }

    @Test
    void acceptsAnOverwriteBesideADelete() throws Exception {
        Path path = new Path("/user/ana/contended");
        String owner = hdfs.getFileStatus(new Path("/")).getOwner();
        CompletableFuture<Void> deletes = CompletableFuture.runAsync(() -> Uncheck.run(() -> {
            for (int round = 0; round < 100; round++) {
                hdfs.create(path).close();
                hdfs.delete(path, false);
            }
        }));
        while (!deletes.isDone()) {
            assertThat(sendRequest("PUT", "/webhdfs/v1" + path + "?op=CREATE&overwrite=true&doas=" + owner)
                            .statusCode())
                    .isEqualTo(307);
        }
        deletes.get();
    }

    @Test
    void openUploadsBlockNoReadAndNoOtherUser() throws Exception {
        Path parent = new Path("/user/ana/waiting");
        webHdfs.mkdirs(parent);
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < 400; index++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), gateway.getPort()))
                        .getOutputStream()
                        .write(formatUpload("PUT", new Path(parent, "file-" + index), "CREATE", 100, "partial"));
            }
            await().atMost(TIMEOUT).until(() -> hdfs.listStatus(parent).length == 384);
            assertThat(sendRequest("HEAD", "/files/public").statusCode()).isEqualTo(200);
            sockets.register(new Socket(InetAddress.getLoopbackAddress(), gateway.getPort()))
                    .getOutputStream()
                    .write(formatUpload("PUT", new Path(parent, "queued"), "CREATE", 100, "partial"));
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(sendRequest("GET", "/metrics").body())
                                    .containsPattern("keelfs_gateway_queued_requests [1-9]"));
            String owner = hdfs.getFileStatus(new Path("/")).getOwner();
            assertThat(sendRequest("PUT", "/webhdfs/v1/other-user?op=MKDIRS&user.name=" + owner)
                            .statusCode())
                    .isEqualTo(200);
        }
        await().atMost(TIMEOUT).until(() -> hdfs.listStatus(parent).length == 0);
        awaitReadiness();
    }

    @Test
    void isUnreadyWhileEveryRouterHangs() throws Exception {
        awaitReadiness();
        cluster.pause("router-0", "router-1");
        try {
            assertUnready("no metadata server has answered");
            assertThat(sendRequest("GET", "/health").statusCode()).isEqualTo(200);
        } finally {
            cluster.resume("router-0", "router-1");
        }
        awaitReadiness();
    }

    @Test
    void isUnreadyAndCountsFailedTransfersWhileItReachesNoStorageNode() throws Exception {
        var configuration = ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration());
        configuration.set("hadoop.rpc.socket.factory.class.default", PortBlockingSocketFactory.class.getName());
        configuration.set("dfs.client.context", "partitioned");
        configuration.setInt("dfs.client.max.block.acquire.failures", 0);
        configuration.setInt("dfs.client.block.write.retries", 0);
        for (var node : ((DistributedFileSystem) hdfs).getDataNodeStats()) {
            PortBlockingSocketFactory.BLOCKED_PORTS.add(node.getXferPort());
        }
        try (HttpGateway partitionedGateway = new HttpGateway(
                cluster.getConfiguration(),
                configuration,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of())) {
            String origin = "http://127.0.0.1:" + partitionedGateway.getPort();
            await().atMost(REPLY_TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    sendRequest("GET", origin + "/ready").body())
                            .contains("no storage node answers"));

            assertThat(sendRequest("GET", origin + "/files/public").statusCode())
                    .isEqualTo(403);
            HttpRequest upload = HttpRequest.newBuilder(
                            URI.create(origin + "/webhdfs/v1/user/ana/partitioned?op=CREATE&data=true&user.name=ana"))
                    .PUT(HttpRequest.BodyPublishers.ofString("content"))
                    .build();
            assertThat(http.send(upload, HttpResponse.BodyHandlers.discarding()).statusCode())
                    .isEqualTo(403);
            assertThat(sendRequest("GET", origin + "/files/user/ana/private").statusCode())
                    .isEqualTo(403);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    sendRequest("GET", origin + "/metrics").body())
                            .contains(
                                    "keelfs_gateway_requests_total{status=\"403\"} 3.0",
                                    "keelfs_gateway_failed_transfers_total 2.0",
                                    "keelfs_ready 0.0"));

            PortBlockingSocketFactory.BLOCKED_PORTS.clear();
            await().atMost(TIMEOUT)
                    .until(() -> sendRequest("GET", origin + "/ready").statusCode() == 200);
        }
    }

    @Test
    void countsRequestsByStatus() throws Exception {
        sendRequest("DELETE", "/files/public");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(sendRequest("GET", "/metrics").body())
                        .contains(
                                "keelfs_gateway_requests_total{status=\"405\"} 1.0",
                                "keelfs_gateway_active_requests 0.0",
                                "keelfs_ready 1.0",
                                "jvm_memory_used_bytes")
                        .doesNotContain("status=\"503\""));
    }

    private static void awaitReadiness() {
        await().atMost(TIMEOUT).until(() -> sendRequest("GET", "/ready").statusCode() == 200);
    }

    private static void assertUnready(String expectedReason) throws Exception {
        HttpResponse<String> response = sendRequest("GET", "/ready");
        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).contains(expectedReason);
        assertThat(sendRequest("GET", "/metrics").body()).contains("keelfs_ready 0.0");
    }

    @Test
    void pythonAndSamtoolsWorkThroughFailoverAndColdRestart() throws Exception {
        assumeTrue(
                System.getenv("CI") != null
                        || new ProcessBuilder(
                                                "sh",
                                                "-c",
                                                "command -v samtools && python3 -c 'import aiohttp, fsspec, hdfs'")
                                        .start()
                                        .waitFor()
                                == 0,
                "samtools or Python's aiohttp, fsspec and hdfs packages are missing");
        java.nio.file.Path script = java.nio.file.Path.of(
                HttpGatewayIT.class.getResource("http_clients.py").toURI());
        java.nio.file.Path stopFile = directory.resolve("stop");
        try (ChildProcess clients = ChildProcess.start(
                List.of("python3", script.toString(), Integer.toString(gateway.getPort()), stopFile.toString()),
                directory.resolve("clients", "log"))) {
            awaitNextRounds(clients);
            cluster.kill(cluster.getActiveServerName());
            awaitNextRounds(clients);
            cluster.kill(cluster.getActiveServerName());
            cluster.restart("metadata-0", "metadata-1");
            awaitNextRounds(clients);
            Files.createFile(stopFile);
            clients.awaitSuccess(TIMEOUT);
        }
    }

    private static void awaitNextRounds(ChildProcess clients) throws Exception {
        long finishedCount = clients.readLog()
                .lines()
                .filter(line -> line.startsWith("finished round"))
                .count();
        clients.awaitOutput("finished round " + (finishedCount + 1), TIMEOUT);
    }

    private static HttpResponse<byte[]> sendGet(String target, String header, String value) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.getPort() + target))
                        .header(header, value)
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }

    private static String sendRawRequest(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    /** {@code target} is a URL, or its path and query. {@code headers} alternates names and values. */
    static HttpResponse<String> sendRequest(String method, String target, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(target.startsWith("/") ? "http://127.0.0.1:" + gateway.getPort() + target : target))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .timeout(REPLY_TIMEOUT);
        return http.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static byte[] formatUpload(String method, Path file, String operation, int contentLength, String body) {
        return "%s /webhdfs/v1%s?op=%s&data=true&user.name=ana HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(method, file, operation, contentLength, body)
                .getBytes(UTF_8);
    }
}
