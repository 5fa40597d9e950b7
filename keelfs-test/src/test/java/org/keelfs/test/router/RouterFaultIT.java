package org.keelfs.test.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.router.Router;
import org.keelfs.hdfs.router.RouterSpec;
import org.keelfs.hdfs.rpc.RpcFrames;
import org.keelfs.hdfs.rpc.RpcHandshake;
import org.keelfs.sim.junit.ExpectedToFail;
import org.keelfs.test.clients.Rclone;

@Timeout(300)
class RouterFaultIT {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir java.nio.file.Path directory) throws IOException {
        cluster = LocalCluster.start(directory, ClusterSpec.DEFAULT.withStorageNodes(0, 1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void fencesDeleteThatWaitedInPausedRouter() throws IOException {
        Path path = new Path("/created-after-delete");
        int callId = 10;
        try (Socket first = connect("router-0");
                Socket second = connect("router-1");
                FileSystem fileSystem = cluster.createFileSystem()) {
            cluster.pause("router-0");
            sendDelete(first, path, callId, 0);
            sendDelete(second, path, callId, 1);
            assertThat(readHeader(second).getStatus()).isEqualTo(RpcStatusProto.SUCCESS);
            fileSystem.mkdirs(path);

            cluster.resume("router-0");

            assertThat(readHeader(first).getErrorMsg()).contains("answered already");
            assertThat(fileSystem.exists(path)).isTrue();
        }
    }

    /** Each connection stands for another Go client that has reconnected, and so starts with a later call id. */
    @Test
    void runsTheEqualCallsOfGoClientsWithOneId() throws IOException {
        Path path = new Path("/deleted-by-each-go-client");
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            for (String routerName : List.of("router-0", "router-1", "router-0")) {
                fileSystem.mkdirs(path);
                try (Socket socket = connect(routerName)) {
                    sendDelete(socket, path, 9, -1);

                    assertThat(readHeader(socket).getStatus()).isEqualTo(RpcStatusProto.SUCCESS);
                }
                assertThat(fileSystem.exists(path)).isFalse();
            }
        }
    }

    @Test
    void localRouterHidesDeadMachineFromClientThatRetriesNothing() throws IOException {
        try (PortRange port = PortRange.reserve(1);
                Router router =
                        new Router(RouterSpec.forClientMachine(cluster.getConfiguration(), port.getFirstPort()));
                FileSystem fileSystem = FileSystem.newInstance(
                        URI.create("hdfs://127.0.0.1:" + router.getAddress().getPort()), new Configuration())) {
            fileSystem.mkdirs(new Path("/source"));
            String server = cluster.getActiveServerName();
            String[] machine = {server, server.replace("metadata", "router")};

            cluster.pause(machine);
            try {
                assertThat(fileSystem.rename(new Path("/source"), new Path("/target")))
                        .isTrue();
            } finally {
                cluster.resume(machine);
            }

            cluster.waitUntilWritable();
            assertThat(fileSystem.exists(new Path("/target"))).isTrue();
        }
    }

    /** Like dfsadmin, a client of one address retries nothing. */
    @Test
    void adminCallOutlastsTheGeneratedTimeout() throws Exception {
        assertThat(runDuringServerPause(fileSystem -> fileSystem.setSafeMode(SafeModeAction.GET)))
                .isFalse();
    }

    @Test
    void callToOneAddressOutlastsTheGeneratedTimeout() throws Exception {
        assertThat(runDuringServerPause(fileSystem -> fileSystem.exists(new Path("/"))))
                .isTrue();
    }

    @Test
    void callToAnotherNameOfTheHostOutlastsTheGeneratedTimeout() {
        URI uri = URI.create("hdfs://localhost:"
                + NodeSettings.getAddress(cluster.getConfiguration(), "router-0")
                        .port());

        assertThatNoException()
                .isThrownBy(() -> runDuringServerPause(uri, fileSystem -> fileSystem.exists(new Path("/"))));
    }

    @Test
    @ExpectedToFail(
            value = "A Go client waits for a hung router although the other one serves",
            failure = "go client leaves hung router")
    void goClientLeavesHungRouter() throws Exception {
        assumeTrue(Rclone.isAvailable());
        ProcessBuilder rclone = new ProcessBuilder(Rclone.buildCommand(
                cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS), "mkdir", ":hdfs:/from-go"));
        cluster.pause("router-0");
        try {
            Process process = rclone.start();
            boolean finished = process.waitFor(10, TimeUnit.SECONDS);
            process.destroyForcibly().waitFor();
            assertThat(finished).as("go client leaves hung router").isTrue();
        } finally {
            cluster.resume("router-0");
        }
    }

    @Test
    void stoppingRouterServesUntilOtherRouterListens() throws IOException {
        cluster.kill("router-1");
        ProcessHandle stoppingRouter = ProcessHandle.of(
                        cluster.getNode("router-0").findPid().orElseThrow())
                .orElseThrow();
        AtomicInteger callId = new AtomicInteger(100);
        try (Socket socket = connect("router-0")) {
            Callable<Boolean> isServing = () -> isDeleteServed(socket, callId.incrementAndGet(), 0);
            await().atMost(Duration.ofMinutes(1)).until(isServing);

            stoppingRouter.destroy();

            await().during(Duration.ofSeconds(2)).until(isServing);
        } finally {
            cluster.restart("router-1");
            stoppingRouter.onExit().join();
            cluster.restart("router-0");
            cluster.waitUntilWritable();
        }
    }

    /** The Go client skips an address for 5 s after a failed connection, as to a router that has just restarted. */
    @Test
    void stoppingRouterServesGoClientUntilItsOtherAddressIsUsable() throws IOException {
        ProcessHandle stoppingRouter = ProcessHandle.of(
                        cluster.getNode("router-0").findPid().orElseThrow())
                .orElseThrow();
        AtomicInteger callId = new AtomicInteger(1000);
        try (Socket socket = connect("router-0")) {
            await().atMost(Duration.ofMinutes(1)).until(() -> isDeleteServed(socket, callId.incrementAndGet(), -1));
            long startNanos = System.nanoTime();

            stoppingRouter.destroy();

            await().atMost(Duration.ofMinutes(1)).until(() -> !isDeleteServed(socket, callId.incrementAndGet(), -1));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
        } finally {
            cluster.restart("router-0");
            cluster.waitUntilWritable();
        }
    }

    private static boolean isDeleteServed(Socket socket, int callId, int retryCount) throws IOException {
        sendDelete(socket, new Path("/absent"), callId, retryCount);
        int frameBytes = new DataInputStream(socket.getInputStream()).readInt();
        return RpcResponseHeaderProto.parseDelimitedFrom(
                                new ByteArrayInputStream(socket.getInputStream().readNBytes(frameBytes)))
                        .getStatus()
                == RpcStatusProto.SUCCESS;
    }

    /** Runs {@code query} at router-0 with the generated configuration, while the servers pause for three RPC timeouts. */
    private static boolean runDuringServerPause(FunctionRaisingIOE<DistributedFileSystem, Boolean> query)
            throws Exception {
        return runDuringServerPause(
                URI.create("hdfs://" + NodeSettings.getAddress(cluster.getConfiguration(), "router-0")), query);
    }

    private static boolean runDuringServerPause(URI uri, FunctionRaisingIOE<DistributedFileSystem, Boolean> query)
            throws Exception {
        FutureTask<Boolean> resumption = new FutureTask<>(() -> {
            Thread.sleep(Duration.ofSeconds(3));
            cluster.resume("metadata-0", "metadata-1");
            cluster.waitUntilWritable();
            return true;
        });
        try (FileSystem fileSystem = FileSystem.newInstance(
                uri, ClientConfiguration.createHadoopConfiguration(cluster.getConfiguration()))) {
            cluster.pause("metadata-0", "metadata-1");
            Thread.startVirtualThread(resumption);
            try {
                return query.apply((DistributedFileSystem) fileSystem);
            } finally {
                resumption.get();
            }
        }
    }

    private static Socket connect(String routerName) throws IOException {
        NodeAddress address = NodeSettings.getAddress(cluster.getConfiguration(), routerName);
        Socket socket = new Socket(address.host(), address.port());
        sendBytes(socket, RpcHandshake.encodeHandshake(ByteBufAllocator.DEFAULT, System.getProperty("user.name")));
        return socket;
    }

    private static void sendDelete(Socket socket, Path path, int callId, int retryCount) throws IOException {
        sendBytes(
                socket,
                RpcFrames.encodeFrame(
                        ByteBufAllocator.DEFAULT,
                        RpcFrames.createRequestHeader(ByteString.copyFromUtf8("0123456789abcdef"), callId, retryCount),
                        RequestHeaderProto.newBuilder()
                                .setDeclaringClassProtocolName("org.apache.hadoop.hdfs.protocol.ClientProtocol")
                                .setMethodName("delete")
                                .setClientProtocolVersion(1)
                                .build(),
                        DeleteRequestProto.newBuilder()
                                .setSrc(path.toString())
                                .setRecursive(true)
                                .build()));
    }

    private static void sendBytes(Socket socket, ByteBuf bytes) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
        bytes.release();
    }

    private static RpcResponseHeaderProto readHeader(Socket socket) throws IOException {
        socket.getInputStream().skipNBytes(Integer.BYTES);
        return RpcResponseHeaderProto.parseDelimitedFrom(socket.getInputStream());
    }
}
