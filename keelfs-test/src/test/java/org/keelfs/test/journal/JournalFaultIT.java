package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.journal.JournalCluster.TIMEOUT;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.Port;

/** Faults of journal nodes and of the active server, on real processes with Hadoop's client. */
@Timeout(300)
class JournalFaultIT {
    private static JournalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path directory)
            throws IOException {
        cluster = new JournalCluster(directory.resolve("cluster"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void restoreHealth() throws IOException {
        cluster.nodes.startAll();
        cluster.waitUntilJournalNodesVote();
    }

    @AfterEach
    void verifyClosedFiles() throws IOException {
        cluster.verifyClosedFiles();
    }

    @Test
    void keepsEveryClosedFileWhenAllProcessesAreKilled() throws IOException {
        Path lastFile = cluster.writeFiles(20);

        cluster.nodes.stop();
        cluster.nodes.startAll();

        assertThat(cluster.fileSystem.exists(lastFile)).isTrue();
    }

    /** A rename replaces a path as a mount does. The node starts on an empty mount point, and its disk follows. */
    @ParameterizedTest
    @ValueSource(strings = {"journal-0", "metadata-1"})
    void restartsByItselfOnADiskThatAppearsAfterItsStart(String name) throws IOException {
        NodeProcess node = cluster.nodes.getNode(name);
        java.nio.file.Path disk = node.getDirectory().resolve("disk");
        cluster.writeFiles(1);
        cluster.nodes.kill(name);
        Files.move(node.getDataDirectory(), disk);
        cluster.nodes.restart(name);
        cluster.runSuccessfully("admin", "wait-healthy");
        long pid = node.findPid().orElseThrow();
        long startCount = countStarts(node);

        cluster.nodes.pause(name);
        Files.move(node.getDataDirectory(), node.getDirectory().resolve("covered"));
        Files.move(disk, node.getDataDirectory());
        cluster.nodes.resume(name);
        cluster.writeFiles(5);

        await().atMost(TIMEOUT).until(() -> countStarts(node) == startCount + 1);
        cluster.runSuccessfully("admin", "wait-healthy");
        assertThat(node.findPid()).hasValue(pid);
        assertThat(node.getLogFile()).content().doesNotContain("No frame of a segment verifies");
    }

    private static long countStarts(NodeProcess node) throws IOException {
        return Files.readAllLines(node.getLogFile()).stream()
                .filter(line -> line.contains("Starting " + node.getName() + " of cluster"))
                .count();
    }

    @Test
    void oneDeadJournalNodeCostsNothingAndTwoStopAcknowledgements() throws Exception {
        cluster.nodes.kill("journal-0");
        cluster.writeFiles(10);

        cluster.nodes.kill("journal-1");
        Path directory = new Path("/without-majority");
        FutureTask<Boolean> change = new FutureTask<>(() -> cluster.fileSystem.mkdirs(directory));
        Thread.ofVirtual().start(change);
        assertThatThrownBy(() -> change.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        cluster.nodes.restart("journal-0");

        assertThat(change.get()).isTrue();
        cluster.writeFiles(1);
    }

    @Test
    void auditListsCommittedActionsWithoutAMajority() throws IOException {
        cluster.runSuccessfully("admin", "safemode", "leave", "--reason", "before the outage", "--yes");
        cluster.nodes.kill("journal-0");
        // The server lists an action from its next snapshot on, or from its promotion.
        cluster.nodes.kill(cluster.nodes.getActiveServerName());
        cluster.writeFiles(1);
        cluster.nodes.kill("journal-1");

        var result = cluster.runCommand("admin", "audit");
        cluster.nodes.startAll();

        assertThat(result.output()).contains("before the outage", "later actions may be missing");
        assertThat(result.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    }

    @Test
    void restartedNodeNeedsOperatorWhileJournalNodeAndServerAreDown() throws Exception {
        cluster.writeFiles(1);
        cluster.nodes.kill("journal-2");
        cluster.nodes.kill("metadata-0");
        cluster.nodes.kill("journal-1");
        cluster.nodes.restart("journal-1");
        FutureTask<Path> write = new FutureTask<>(() -> cluster.writeFiles(1));
        Thread.ofVirtual().start(write);
        assertThatThrownBy(() -> write.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        cluster.runSuccessfully("admin", "trust-journal", "--reason", "rack destroyed", "--yes");

        assertThat(cluster.fileSystem.exists(write.get())).isTrue();
    }

    @Test
    void resumedActiveAnswersNothingStale() throws Exception {
        String pausedName = cluster.nodes.getActiveServerName();
        ClientProtocol pausedServer = connectDirectly(pausedName);
        assertThat(pausedServer.getFileInfo("/")).isNotNull();
        cluster.nodes.pause(pausedName);
        Path newFile = cluster.writeFiles(1);

        // The call waits in the paused server's socket, so it races with the news of the election.
        FutureTask<String> staleRead = new FutureTask<>(() -> {
            try {
                return pausedServer.getFileInfo(newFile.toString()) == null ? "stale" : "current";
            } catch (IOException e) {
                return "refused";
            }
        });
        Thread caller = Thread.ofPlatform().start(staleRead);
        await().atMost(TIMEOUT).until(() -> caller.getState() != Thread.State.RUNNABLE);
        cluster.nodes.resume(pausedName);

        assertThat(staleRead.get()).isIn("refused", "current");
        RPC.stopProxy(pausedServer);
    }

    @Test
    void survivesReplacementOfEveryJournalAndMetadataDisk() throws IOException {
        for (String name : cluster.nodes.getNodeNames(NodeKind.JOURNAL_NODE)) {
            cluster.writeFiles(15);
            cluster.runSuccessfully("admin", "checkpoint");
            cluster.nodes.replaceDisk(name);
            cluster.writeFiles(1);
            cluster.nodes.restart(name);
            cluster.waitUntilJournalNodesVote();
        }
        Path lastFile = cluster.writeFiles(1);

        cluster.nodes.stop();
        for (String name : cluster.nodes.getNodeNames(NodeKind.METADATA_SERVER)) {
            cluster.nodes.replaceDisk(name);
        }
        cluster.nodes.startAll();

        assertThat(cluster.fileSystem.exists(lastFile)).isTrue();
    }

    /** Returns a proxy that neither retries nor fails over. */
    private static ClientProtocol connectDirectly(String serverName) throws IOException {
        var settings = cluster.nodes.getConfiguration();
        InetSocketAddress address = settings.get(ClusterSettings.METADATA_SERVERS)
                .get(NodeKind.METADATA_SERVER.parseIndex(serverName, settings))
                .resolve(Port.MAIN);
        return NameNodeProxiesClient.createNonHAProxyWithClientProtocol(
                address, new Configuration(false), UserGroupInformation.getCurrentUser(), false, null);
    }
}
