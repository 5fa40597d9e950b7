package org.keelfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.gateway.UserFileSystems.UserClient;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;

/** A Hadoop client connects only for its first call, so no server is needed. */
class UserFileSystemsTest {
    private long nowNanos;
    private final UserFileSystems fileSystems = new UserFileSystems(
            ClientConfiguration.createHadoopConfiguration(Configuration.of(Map.of(
                    "cluster.id", "test", ClusterSettings.METADATA_SERVERS.name(), "127.0.0.1:9000,127.0.0.1:9100"))),
            () -> nowNanos);

    @Test
    void reusesTheClientOfEachRecentUser() throws IOException {
        List<UserClient> clients = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            clients.add(acquireAndRelease("user-" + index));
        }

        for (int index = 0; index < clients.size(); index++) {
            assertThat(acquireAndRelease("user-" + index)).isSameAs(clients.get(index));
        }
    }

    @Test
    void dropsAClientAfterItsIdleTimeout() throws IOException {
        UserClient client = acquireAndRelease("ana");

        nowNanos += Duration.ofMinutes(2).toNanos();
        UserClient _ = acquireAndRelease("bob");

        assertThat(acquireAndRelease("ana")).isNotSameAs(client);
    }

    private UserClient acquireAndRelease(String user) throws IOException {
        UserClient client = fileSystems.acquireClient(user);
        fileSystems.releaseClient(client);
        return client;
    }
}
