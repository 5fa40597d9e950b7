package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;

class AllSettingsTest {
    @TempDir
    Path directory;

    @Test
    void namesFileAndClosestKeyForUnknownKey() {
        assertThatThrownBy(() -> loadText("client.replicaton = 2"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("keelfs.conf", "'client.replicaton'", "'client.replication'");
    }

    @Test
    void namesFileKeyAndAllowedValuesForInvalidValue() {
        assertThatThrownBy(() -> loadText("client.replication = many"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("keelfs.conf", "client.replication", "'many'", "an integer from 1 to");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster.journal-nodes = a:8480;b:8480;c:8480",
                "cluster.journal-nodes = a:8480 b:8480 c:8480",
                "cluster.journal-nodes = qjournal://a:8480",
                "cluster.metadata-servers = 0.0.0.0:8020",
                "storage.volumes = /data/0 /data/1",
                "storage.volumes = /data/0;/data/1",
                "storage.volumes = [DISK]/data/0",
                "storage.volumes = /data/{0,1,2}/keelfs",
                "storage.volumes = /data/{0..2}/keelfs",
                "storage.volumes = /data/[0-2]/keelfs",
                "storage.volumes = /data/*/keelfs",
                "node.directory = /var/lib/{NODE}",
                "storage.volumes = file:///data/0",
                "node.directory = ~/keelfs",
                "node.directory = $HOME/keelfs",
                "node.directory = \"/var/keelfs\"",
                "security.superuser =",
                "security.superuser = alice, bob",
                "security.supergroup = \"admins\"",
                "client.block-size = 32GiB"
            })
    void refusesValueThatWouldBeMisread(String line) {
        assertThatThrownBy(() -> loadText(line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(
                        line.substring(0, line.indexOf(' ')),
                        line.substring(line.indexOf('=') + 1).strip());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cluster.metadata-servers = a:8020, A:8025 | metadata-0 (8020 to 8025) and metadata-1 (8025 to 8030)",
                "cluster.metadata-servers = localhost:8020; cluster.journal-nodes = 127.0.0.1:8018 | journal-0 (8018 to 8020)",
                "storage.heartbeat-interval = 10s | less than 'membership.silence-timeout' (10000 ms)",
                "lease.hard-limit = 59s | 'lease.soft-limit' (60000 ms) must be at most"
            })
    void refusesInconsistentValues(String lines, String expectedMessage) {
        assertThatThrownBy(() -> loadText(lines.replace(';', '\n')))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("keelfs.conf", expectedMessage);
    }

    @Test
    void acceptsAdjacentPortsAndEqualLeaseLimits() throws IOException {
        assertThat(loadText(
                                "cluster.metadata-servers = a:10, a:16\ncluster.journal-nodes = a:7, a:22, b:10\nlease.hard-limit = 60s")
                        .getEntries())
                .hasSize(3);
    }

    @Test
    void refusesStorageNodeOnThePortsOfAnotherNode() throws IOException {
        Configuration configuration = loadText("cluster.journal-nodes = a:14");
        assertThatThrownBy(() -> SettingConstraints.validatePorts(
                        configuration, List.of(new RackFile.Entry("s1", new NodeAddress("a", 10), "rack"))))
                .hasMessageContaining("s1 (10 to 14) and journal-0");
    }

    @Test
    void acceptsHostNamesAndAddressesOfBothFamilies() throws IOException {
        assertThat(loadText("cluster.journal-nodes = journal_a.example.org:1, 10.0.0.0:1, [2001:db8::1]:1")
                        .get(ClusterSettings.JOURNAL_NODES))
                .extracting(NodeAddress::host)
                .containsExactly("journal_a.example.org", "10.0.0.0", "[2001:db8::1]");
    }

    @Test
    void resolvesRelativePathsAgainstConfigurationFile() throws IOException {
        Configuration configuration = loadText(
                "# comment\r\n\r\n  Cluster.Secret-File =\u00a0secret  \r\nstorage.volumes = {node}/a , /b, # two disks\r\n");

        assertThat(configuration.get(ClusterSettings.SECRET_FILE)).isEqualTo(directory.resolve("secret"));
        assertThat(NodeSettings.getVolumes(configuration, "n1"))
                .containsExactly(directory.resolve("n1/a"), Path.of("/b"));
    }

    @Test
    void hasDistinctKeysWithValidDefaults() {
        List<ConfigKey<?>> keys = AllSettings.SECTIONS.stream()
                .flatMap(section -> section.getValue().stream())
                .toList();

        assertThat(keys).extracting(ConfigKey::name).doesNotHaveDuplicates();
        assertThat(keys)
                .filteredOn(key -> key.defaultText() != null)
                .allSatisfy(
                        key -> assertThat(Configuration.of(Map.of()).find(key)).isPresent());
    }

    private Configuration loadText(String text) throws IOException {
        return AllSettings.load(Files.writeString(directory.resolve("keelfs.conf"), text), Map.of());
    }
}
