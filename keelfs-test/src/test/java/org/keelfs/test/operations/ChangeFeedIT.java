package org.keelfs.test.operations;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSInotifyEventInputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.inotify.Event;
import org.apache.hadoop.hdfs.inotify.MissingEventsException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.LocalS3Gateway;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.support.Polling;
import org.keelfs.gateway.HttpGateway;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** The change feed through {@code keelfs watch}, Hadoop's inotify client and the HTTP gateway. */
@Timeout(300)
class ChangeFeedIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @AutoClose
    static HttpGateway gateway;

    @AutoClose
    static DistributedFileSystem fileSystem;

    static final HttpClient HTTP =
            HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(directory.resolve("cluster"), ClusterSpec.DEFAULT.withStorageNodes(3, 3));
        cluster.addS3Gateway(0);
        gateway = new HttpGateway(
                cluster.getConfiguration(),
                ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration()),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of());
        fileSystem = (DistributedFileSystem) cluster.createFileSystem();
    }

    @Test
    void readersGetEachEventOnceThroughAFailoverAndARestart() throws Exception {
        fileSystem.mkdirs(new Path("/runs"));
        DFSInotifyEventInputStream inotify = fileSystem.getInotifyEventStream();
        BufferedReader lines = new BufferedReader(startWatchCommand("/runs"));
        assertThat(lines.readLine()).startsWith("keelfs: watching /runs from txid ");
        AtomicBoolean stopping = new AtomicBoolean();
        FutureTask<List<String>> writer = new FutureTask<>(() -> {
            List<String> paths = new ArrayList<>();
            while (!stopping.get()) {
                paths.add("/runs/" + paths.size());
                fileSystem.mkdirs(new Path(paths.getLast()));
            }
            return paths;
        });
        Thread.ofPlatform().daemon().start(writer);

        List<String> watchedPaths = new ArrayList<>(readPaths(lines, 50));
        String active = cluster.getActiveServerName();
        cluster.kill(active);
        watchedPaths.addAll(readPaths(lines, 200));
        cluster.restart("metadata-0", "metadata-1");
        cluster.waitUntilWritable();
        stopping.set(true);
        List<String> expectedPaths = writer.get();
        watchedPaths.addAll(readPaths(lines, expectedPaths.size() - watchedPaths.size()));
        lines.close();
        // The command ends when it fails to print an event.
        fileSystem.setPermission(new Path("/runs"), new FsPermission("775"));

        assertThat(watchedPaths).isEqualTo(expectedPaths);
        for (String path : expectedPaths) {
            assertThat(((Event.CreateEvent) inotify.take().getEvents()[0]).getPath())
                    .isEqualTo(path);
        }
        assertThat(inotify.take().getEvents()[0]).isInstanceOf(Event.MetadataUpdateEvent.class);
        assertThat(inotify.poll(1, MILLISECONDS)).isNull();
    }

    @Test
    void uploadsAndLeaseRecoveryEndWithTheFilesLength() throws Exception {
        fileSystem.setPermission(new Path("/data"), new FsPermission("777"));
        long position = getPosition("/data");
        Map<String, String> environment = cluster.getS3Gateway().readEnvironment();
        try (S3Client s3 = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder())
                .endpointOverride(cluster.getS3Gateway().readEndpoint())
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        environment.get("AWS_ACCESS_KEY_ID"), environment.get("AWS_SECRET_ACCESS_KEY"))))
                .build()) {
            String bucket = LocalS3Gateway.BUCKET;
            s3.putObject(put -> put.bucket(bucket).key("s3/a"), RequestBody.fromString("1"));
            String uploadId = s3.createMultipartUpload(
                            create -> create.bucket(bucket).key("s3/a"))
                    .uploadId();
            String etag = s3.uploadPart(
                            part -> part.bucket(bucket)
                                    .key("s3/a")
                                    .uploadId(uploadId)
                                    .partNumber(1),
                            RequestBody.fromString("22"))
                    .eTag();
            s3.completeMultipartUpload(complete -> complete.bucket(bucket)
                    .key("s3/a")
                    .uploadId(uploadId)
                    .multipartUpload(
                            upload -> upload.parts(part -> part.partNumber(1).eTag(etag))));
        }
        HttpRequest upload = createRequest("/webhdfs/v1/data/http?op=CREATE")
                .PUT(HttpRequest.BodyPublishers.ofString("333"))
                .build();
        assertThat(HTTP.send(upload, HttpResponse.BodyHandlers.ofString()).statusCode())
                .isEqualTo(201);
        Path abandoned = new Path("/data/abandoned\n\"é");
        FSDataOutputStream stream = fileSystem.create(abandoned);
        stream.writeInt(4);
        stream.hsync();
        Polling.waitUntil(
                Duration.ofMinutes(1),
                Duration.ofMillis(20),
                "lease recovery",
                () -> fileSystem.recoverLease(abandoned));
        assertThatThrownBy(stream::close).isInstanceOf(IOException.class);

        CommandResult result =
                CommandResult.runSuccessfully(cluster, "watch", "/data", "--from", "" + position, "--no-follow");

        assertThat(result.output().lines().map(JsonParser::parseString).map(ChangeFeedIT::describeEvent))
                .containsExactly(
                        "create /data/s3",
                        "create /data/s3/a",
                        "close /data/s3/a 1",
                        "create /data/s3/a",
                        "close /data/s3/a 2",
                        "create /data/._COPYING_",
                        "close /data/._COPYING_ 3",
                        "rename /data/http 3",
                        "create " + abandoned,
                        "close " + abandoned + " 4");
    }

    @Test
    void longPollsWaitForAnEventWithoutBlockingReads() throws Exception {
        fileSystem.mkdirs(new Path("/polled"));
        fileSystem.mkdirs(new Path("/polled/private"), new FsPermission("700"));
        long position = getPosition("/polled");
        assertThat(parseChanges(sendRequest("/changes/polled?timeout=0&from=" + position)
                                .join())
                        .getAsJsonArray("events"))
                .isEmpty();
        // More than the gateway's permits for reads, and than one user's polls.
        List<CompletableFuture<HttpResponse<String>>> polls = IntStream.range(0, 1010)
                .mapToObj(_ -> sendRequest("/changes/polled?timeout=300&from=" + position))
                .toList();
        fileSystem.mkdirs(new Path("/polled/private/secret"));
        assertThat(sendRequest("/webhdfs/v1/polled?op=LISTSTATUS").join().statusCode())
                .isEqualTo(200);
        assertThat(sendRequest("/changes/polled?user.name=bob&timeout=1&from=" + position)
                        .join()
                        .statusCode())
                .isEqualTo(200);
        assertThat(polls).noneMatch(CompletableFuture::isDone);

        fileSystem.mkdirs(new Path("/polled/run"));

        assertThat(polls)
                .allSatisfy(poll -> assertThat(parseChanges(poll.join())
                                .getAsJsonArray("events")
                                .asList())
                        .map(ChangeFeedIT::describeEvent)
                        .containsExactly("create /polled/run"));
        assertThat(Stream.of("/polled/private", "/missing", "/polled?from=x", "/polled?timeout=301")
                        .map(target -> sendRequest("/changes" + target).join().statusCode()))
                .containsExactly(403, 404, 400, 400);
    }

    @Test
    void everyInterfaceReportsAGap() throws Exception {
        assertThat(sendRequest("/changes/?from=0").join().statusCode()).isEqualTo(410);
        CommandResult result = CommandResult.run(cluster, "watch", "/", "--from", "0");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("events of / after txid 0 are missing");
        assertThat(result.output()).isEmpty();

        DFSInotifyEventInputStream inotify = fileSystem.getInotifyEventStream(0);
        assertThatThrownBy(inotify::poll).isInstanceOf(MissingEventsException.class);
        fileSystem.mkdirs(new Path("/after-gap"));
        assertThat(inotify.take()).isNotNull();
    }

    @Test
    void operatorStopsAWatchThatHasAReader() throws Exception {
        fileSystem.mkdirs(new Path("/stopped"));
        long position = getPosition("/stopped");
        CompletableFuture<HttpResponse<String>> poll = sendRequest("/changes/stopped?timeout=300&from=" + position);
        assertThat(runAdminCommand("watches", "list")).containsPattern("/stopped +dr.who");

        // The inotify readers of the other tests have a watch of the root, which covers the path.
        var _ = runAdminCommand("watches", "stop", "/");
        assertThat(runAdminCommand("watches", "stop", "/stopped")).contains("The watch of /stopped is stopped");

        assertThat(poll.join().statusCode()).isEqualTo(410);
        assertThat(sendRequest("/changes/").join().statusCode()).isEqualTo(403);
        assertThat(runAdminCommand("watches", "list")).doesNotContain("/stopped");
    }

    private static String runAdminCommand(String... arguments) {
        return CommandResult.runSuccessfully(
                        cluster,
                        Stream.concat(Stream.of("admin"), Stream.of(arguments)).toArray(String[]::new))
                .output();
    }

    /** Returns the command's output and errors. */
    private static PipedReader startWatchCommand(String path) throws IOException {
        PipedReader reader = new PipedReader(1 << 20);
        PrintWriter writer = new PrintWriter(new PipedWriter(reader), true);
        Thread.ofPlatform()
                .daemon()
                .start(() -> Keelfs.run(
                        writer, writer, "watch", "--dir", cluster.getDirectory().toString(), path));
        return reader;
    }

    private static List<String> readPaths(BufferedReader lines, int eventCount) {
        return lines.lines()
                .filter(line -> line.startsWith("{"))
                .limit(eventCount)
                .map(line -> JsonParser.parseString(line)
                        .getAsJsonObject()
                        .get("path")
                        .getAsString())
                .toList();
    }

    private static String describeEvent(JsonElement element) {
        JsonObject event = element.getAsJsonObject();
        return event.get("type").getAsString() + " "
                + event.get("path").getAsString().replaceFirst("\\.[0-9a-f-]{36}", "")
                + (event.has("length") ? " " + event.get("length") : "");
    }

    private static long getPosition(String path) {
        return parseChanges(sendRequest("/changes" + path).join()).get("txid").getAsLong();
    }

    private static JsonObject parseChanges(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonParser.parseString(response.body()).getAsJsonObject().getAsJsonObject("Changes");
    }

    private static CompletableFuture<HttpResponse<String>> sendRequest(String target) {
        return HTTP.sendAsync(createRequest(target).build(), HttpResponse.BodyHandlers.ofString());
    }

    /** The request runs as an ordinary user. */
    private static HttpRequest.Builder createRequest(String target) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.getPort() + target));
    }
}
