package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;

class ClientPortsTest {
    private static final String ADDRESS_KEY = "dfs.namenode.rpc-address.lab.";

    @TempDir
    Path directory;

    @Test
    void namesARetryingProviderForEveryAliasOfAHost() throws IOException {
        ClientConfiguration.writeFiles(
                createConfiguration("m0:8020"),
                directory,
                null,
                List.of(),
                _ -> List.of("10.0.0.5", "lab.example.org"));

        var client = new org.apache.hadoop.conf.Configuration(false);
        client.addResource(directory.resolve("hdfs-site.xml").toUri().toURL());
        var providers = client.getPropsWithPrefix("dfs.client.failover.proxy.provider.");
        assertThat(providers).containsOnlyKeys("m0", "10.0.0.5", "lab.example.org", "lab");
        assertThat(providers.get("10.0.0.5")).endsWith(".IPFailoverProxyProvider");
        assertThat(providers.get("lab")).as("the cluster's name").endsWith(".ConfiguredFailoverProxyProvider");
    }

    @Test
    void givesJavaTheLastValueAndOtherLibrariesTheFirst() throws IOException {
        Configuration configuration = createConfiguration("m0:8020, m1:8020");
        ClientConfiguration.writeFiles(
                configuration, directory, new NodeAddress("127.0.0.1", 8019), List.of(), _ -> List.of());

        var client = new org.apache.hadoop.conf.Configuration(false);
        client.addResource(directory.resolve("hdfs-site.xml").toUri().toURL());
        assertThat(client.get(ADDRESS_KEY + "metadata-1")).isEqualTo("m1:8026");
        assertThat(client.get(ADDRESS_KEY + "local")).isEqualTo("127.0.0.1:8025");
        assertThat(Files.readString(directory.resolve("hdfs-site.xml")))
                .containsSubsequence(
                        "<value>127.0.0.1:8026<", "<value>127.0.0.1:8025<", "<value>m1:8027<", "<value>m1:8026<");
        assertThat(ClientConfiguration.createHadoopConfiguration(configuration).get(ADDRESS_KEY + "metadata-1"))
                .isEqualTo("m1:8026");
        assertThat(ClientConfiguration.createProperties(configuration))
                .containsEntry(ADDRESS_KEY + "metadata-1", "m1:8020");
    }

    @ParameterizedTest
    @CsvSource({"'m0:8020, m0:8026', m9:9866, 0", "m0:8020, M0:8027, 0", "m0:65530, m9:9866, 0", "m0:8020, m9:8026, 6"})
    void usesTheDefaultPortsOnlyIfNoNodeHasThem(String servers, String storageNode, int expectedOffset)
            throws IOException {
        Path rackFile = Files.writeString(directory.resolve("racks"), "s0 " + storageNode + " rack-0\n");

        assertThat(ClientPorts.getOffset(
                        createConfiguration(servers).with(Map.of("cluster.rack-file", rackFile.toString()))))
                .isEqualTo(expectedOffset);
    }

    @Test
    void refusesAConfiguredOffsetWhosePortIsTaken() {
        Configuration configuration = createConfiguration("m0:8020").with(ClientPorts.OFFSET, 5);

        assertThatExceptionOfType(ConfigurationException.class)
                .isThrownBy(() -> ClientPorts.getOffset(configuration))
                .withMessageContaining(
                        "'client.port-offset' (5) gives the router at m0:8020 port 8025, which belongs to metadata-0");
    }

    private static Configuration createConfiguration(String servers) {
        return Configuration.of(Map.of("cluster.id", "lab", "cluster.metadata-servers", servers));
    }
}
