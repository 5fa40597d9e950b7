package org.keelfs.test.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.gateway.HttpGateway;

/** Requests the status of an open file whose only storage node is down. */
class GatewayStatusIT {
    private static final Path FILE = new Path("/log");
    private static final Path DELETED_FILE = new Path("/deleted");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(20);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static java.nio.file.Path directory;

    @AutoClose
    static LocalCluster cluster;

    @AutoClose
    static HttpGateway gateway;

    static DistributedFileSystem hdfs;

    @BeforeAll
    static void writeFileAndKillStorageNode() throws Exception {
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT.withStorageNodes(1, 1).withSettings(Map.of("audit.reads", "true")));
        gateway = new HttpGateway(
                cluster.getConfiguration(),
                ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration()),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of());
        hdfs = (DistributedFileSystem) cluster.createFileSystem();
        for (Path file : List.of(FILE, DELETED_FILE)) {
            FSDataOutputStream output = hdfs.create(file, (short) 1);
            output.write(new byte[1000]);
            output.hsync();
        }
        hdfs.setOwner(FILE, "ana", null);
        hdfs.setPermission(FILE, new FsPermission("600"));
        hdfs.getClient().closeAllFilesBeingWritten(true);
        cluster.kill("storage-0");
    }

    @Test
    void hadoopClientNeedsNoStorageNode() throws Exception {
        try (FileSystem webHdfs = FileSystem.newInstance(
                URI.create("webhdfs://127.0.0.1:" + gateway.getPort()), new Configuration(), "ana")) {
            assertThat(webHdfs.getFileStatus(FILE).getOwner()).isEqualTo("ana");
        }
    }

    @Test
    void otherClientsGetARetryableErrorInsteadOfAShortLength() throws Exception {
        HttpResponse<String> response = requestStatus(FILE, "ana");

        assertThat(response.statusCode()).isEqualTo(403);
        assertThat(response.body()).contains("RetriableException", "The length of the open file /log is unknown");
    }

    @Test
    void permittedStatusIsNotAuditedAsADenial() throws Exception {
        requestStatus(FILE, "bob");
        hdfs.mkdirs(new Path("/after-status"));

        assertThat(awaitAuditEntry("/after-status")).doesNotContain("allowed=false");
    }

    @Test
    void fileThatIsDeletedDuringItsStatusGetsNoRecordedLength() throws Exception {
        FutureTask<HttpResponse<String>> response = new FutureTask<>(() -> requestStatus(DELETED_FILE, "ana"));
        Thread.startVirtualThread(response);
        awaitAuditEntry("cmd=getfileinfo\tsrc=" + DELETED_FILE);

        hdfs.delete(DELETED_FILE, false);

        assertThat(response.get().statusCode()).isEqualTo(404);
    }

    /** Returns the audit log once it contains {@code text}. */
    private static String awaitAuditEntry(String text) throws Exception {
        java.nio.file.Path log =
                cluster.getDirectory().resolve(cluster.getActiveServerName(), "data", "audit", "hdfs-audit.log");
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> Files.readString(log), contents -> contents.contains(text));
    }

    private static HttpResponse<String> requestStatus(Path file, String user) throws Exception {
        URI uri = URI.create(
                "http://127.0.0.1:" + gateway.getPort() + "/webhdfs/v1" + file + "?op=GETFILESTATUS&user.name=" + user);
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(uri).timeout(REPLY_TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
