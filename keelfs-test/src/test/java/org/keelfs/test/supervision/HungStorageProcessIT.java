package org.keelfs.test.supervision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.supervision.SocketProcessControl;

/** A client whose data timeouts outlast the test gets past a paused storage process, because the active server kills it. */
@Timeout(300)
class HungStorageProcessIT {
    @Test
    void killsOnlyHungProcessAndFreesItsWriterAndReader(@TempDir java.nio.file.Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(
                directory,
                ClusterSpec.DEFAULT.withMetadataServers(1).withJournalNodes(1).withStorageNodes(4, 4))) {
            sendWrongTokens(cluster);

            Configuration settings = cluster.createClientConfiguration();
            settings.set("dfs.client.socket-timeout", "3600000");
            settings.set("dfs.datanode.socket.write.timeout", "3600000");
            byte[] contents = new byte[3 << 20];
            new SplittableRandom(1).nextBytes(contents);
            Path file = new Path("/file");
            try (FileSystem fileSystem = FileSystem.newInstance(settings);
                    FSDataOutputStream output = fileSystem.create(file)) {
                output.write(contents, 0, 1000);
                output.hflush();
                String member = findNodeName(cluster, ((DFSOutputStream) output.getWrappedStream()).getPipeline()[0]);
                try (Socket reader = new Socket()) {
                    cluster.pause(member);
                    long startNanos = System.nanoTime();
                    reader.connect(NodeSettings.getAddress(cluster.getConfiguration(), member)
                            .resolve(Port.MAIN));
                    output.write(contents, 1000, contents.length - 1000);
                    output.close();
                    System.out.println("The write stalled for " + Duration.ofNanos(System.nanoTime() - startNanos));
                    assertThatThrownBy(() -> reader.getInputStream().read()).isInstanceOf(SocketException.class);
                }

                cluster.resume(member);
                cluster.waitUntilWritable();
                assertThat(cluster.getNode(member).getState()).isEqualTo(NodeProcess.State.RUNNING);
                try (InputStream input = fileSystem.open(file)) {
                    assertThat(input.readAllBytes()).isEqualTo(contents);
                }
            }
        }
    }

    private static void sendWrongTokens(LocalCluster cluster) throws IOException {
        NodeAddress address = NodeSettings.getAddress(cluster.getConfiguration(), "storage-0");
        new SocketProcessControl(ClusterSecret.load(cluster.getConfiguration()), Runnable::run)
                .killProcess(address, 42);
        try (DatagramSocket socket = new DatagramSocket()) {
            for (int length : new int[] {0, 3, 16, 1000}) {
                socket.send(new DatagramPacket(new byte[length], length, address.resolve(Port.MAIN)));
            }
        }
        await().during(Duration.ofMillis(300))
                .until(() -> cluster.getNode("storage-0").getState() == NodeProcess.State.RUNNING);
    }

    private static String findNodeName(LocalCluster cluster, DatanodeInfo node) {
        return cluster.getNodeNames(NodeKind.STORAGE_NODE).stream()
                .filter(name -> NodeSettings.getAddress(cluster.getConfiguration(), name)
                                .port()
                        == node.getXferPort())
                .findFirst()
                .orElseThrow();
    }
}
