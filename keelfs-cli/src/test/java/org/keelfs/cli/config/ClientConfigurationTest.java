package org.keelfs.cli.config;

import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_DEFAULT;
import static org.apache.hadoop.fs.CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;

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

    @Test
    void hbaseKeepsNoNodeExcludedBetweenLogs() {
        assertThat(createClientConfiguration().getInt("hbase.regionserver.async.wal.max.exclude.datanode.count", 3))
                .isZero();
    }

    private static org.apache.hadoop.conf.Configuration createClientConfiguration() {
        return ClientConfiguration.createHadoopConfiguration(
                Configuration.of(Map.of("cluster.id", "genomics", "cluster.metadata-servers", "127.0.0.1:8020")));
    }
}
