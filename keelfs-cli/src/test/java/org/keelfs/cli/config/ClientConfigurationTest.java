package org.keelfs.cli.config;

import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_DEFAULT;
import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.hdfs.datanode.ClientDatanodeService;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;

class ClientConfigurationTest {
    /** Hadoop's write timeout runs while a flush or close waits for a block that safe mode refuses. */
    @Test
    void writeTimeoutOutlastsTheRetriesOfARefusedCall() {
        var client = createClientConfiguration();

        long retryMillis = client.getLong("dfs.client.retry.max.attempts", Integer.MAX_VALUE)
                * client.getLong("dfs.client.failover.sleep.max.millis", Integer.MAX_VALUE);
        assertThat(client.getLong("dfs.datanode.socket.write.timeout", 0)).isGreaterThan(retryMillis);
    }

    @Test
    void readerGivesUpDeadStorageMachineWithinTwoDataTimeouts() {
        var client = createClientConfiguration();

        long attemptCount = 1
                + client.getLong(
                        IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY,
                        IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_DEFAULT);
        assertThat(attemptCount * client.getLong("ipc.client.connect.timeout", Integer.MAX_VALUE))
                .isLessThanOrEqualTo(2 * client.getLong("dfs.client.socket-timeout", 0));
    }

    /** Hadoop's renewal thread ends at its first failure, and a client then logs in again only before such a retry. */
    @Test
    void secureClientRetriesAFailedHandshake() {
        var client = ClientConfiguration.createHadoopConfiguration(Configuration.of(Map.of(
                "cluster.id", "genomics",
                "cluster.metadata-servers", "127.0.0.1:8020",
                "security.mode", "secure",
                "kerberos.principal", "keelfs/genomics@EXAMPLE.ORG")));

        assertThat(client.getInt("ipc.client.connect.max.retries.on.sasl", 0)).isPositive();
    }

    @Test
    void refusesAHostNameThatHadoopCannotParse() {
        assertThatThrownBy(() -> ClientConfiguration.createHadoopConfiguration(
                        Configuration.of(Map.of("cluster.id", "genomics", "cluster.metadata-servers", "meta_a:8020"))))
                .hasMessageContainingAll("meta_a", "underscore");
    }

    @Test
    void hbaseKeepsNoNodeExcludedBetweenLogs() {
        assertThat(createClientConfiguration().getInt("hbase.regionserver.async.wal.max.exclude.datanode.count", 3))
                .isZero();
    }

    @Test
    void readerGetsTheLengthOfAnOpenBlockFromASlowMember() throws IOException {
        var client = createClientConfiguration();
        // A length that the server has decided needs no replica.
        ExtendedBlock block = new ExtendedBlock("", 1, ~1000L, 1);
        RpcProtocol protocol = ClientDatanodeService.createProtocol(
                new ReplicaAccess(null, null, _ -> true), CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
        EventLoopGroup eventLoops = NettyTransport.createGroup("member", 1);
        try (RpcServer member = new RpcServer(
                eventLoops, new InetSocketAddress("127.0.0.1", 0), Configuration.of(Map.of()), List.of(protocol))) {
            ClientDatanodeProtocol proxy = DFSUtilClient.createClientDatanodeProtocolProxy(
                    new DatanodeID(
                            "127.0.0.1",
                            "127.0.0.1",
                            "member",
                            0,
                            0,
                            0,
                            member.getAddress().getPort()),
                    client,
                    client.getInt("dfs.client.socket-timeout", 0),
                    /* connectToDnViaHostname= */ false);
            long length;
            try {
                length = proxy.getReplicaVisibleLength(block);
            } catch (SocketTimeoutException e) {
                length = -1;
            } finally {
                RPC.stopProxy(proxy);
            }

            assertThat(length).isEqualTo(1000);
        } finally {
            var _ = eventLoops.shutdownGracefully();
        }
    }

    private static org.apache.hadoop.conf.Configuration createClientConfiguration() {
        return ClientConfiguration.createHadoopConfiguration(
                Configuration.of(Map.of("cluster.id", "genomics", "cluster.metadata-servers", "127.0.0.1:8020")));
    }
}
