package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;

class ClientConfigurationTest {
    /** Hadoop's write timeout runs while a flush or close waits for a block that safe mode refuses. */
    @Test
    void writeTimeoutOutlastsTheRetriesOfARefusedCall() {
        var client = ClientConfiguration.createHadoopConfiguration(
                Configuration.of(Map.of("cluster.id", "genomics", "cluster.metadata-servers", "127.0.0.1:8020")));

        long retryMillis = client.getLong("dfs.client.retry.max.attempts", Integer.MAX_VALUE)
                * client.getLong("dfs.client.failover.sleep.max.millis", Integer.MAX_VALUE);
        assertThat(client.getLong("dfs.datanode.socket.write.timeout", 0)).isGreaterThan(retryMillis);
    }
}
