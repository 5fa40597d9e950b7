package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
import org.keelfs.metadata.namespace.NamespaceSettings;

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
                "security.superuser = CORP\\hdfs",
                "security.superuser = hdfs#operator",
                "security.superuser = alice bob",
                "security.group-memberships = ana:CORP\\research",
                "security.group-memberships = \"ana:lab, bob:lab\"",
                "storage.volumes = /data/0,#/data/1",
                "node.directory = /data/0,/data/1",
                "repair.bandwidth-per-node = 800Mb",
                "storage.scrub-bandwidth = 80 mb",
                "access.trusted-networks = 192.168.1/24",
                "cluster.journal-nodes = 010.0.0.1:8480",
                "client.block-size = 32GiB"
            })
    void refusesValueThatWouldBeMisread(String line) {
        assertThatThrownBy(() -> loadText(line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(
                        "keelfs.conf:1:",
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

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "storage.volumes = “/data/0”                       | 1 | LEFT DOUBLE QUOTATION MARK",
                "# operator;security.superuser = hdfs\u200b        | 2 | ZERO WIDTH SPACE",
                "storage.volumes = /a, \\;#/b, \\;/c             | 1 | rest of the list on line 2",
                "storage.volumes = /a, \\;/b, \\;  # /c          | 2 | rest of the list on line 3",
                "storage.volumes = /a, \\;cluster.id=a            | 1 | rest of the list on line 2",
                "storage.volumes = /a\\;/b                        | 1 | comma before the backslash",
                "storage.volumes = /a,;  /b                        | 2 | a list continues on the next line",
                "cluster.journal-nodes = a:1,;  b.example.org:1    | 2 | a list continues on the next line",
                "cluster.id = a;;access.trusted-networks           | 3 | expected KEY = VALUE",
                "cluster.id = a;Cluster.Id = b                     | 2 | keelfs.conf:1"
            })
    void namesTheLineAndCauseOfASyntaxError(String lines, int expectedLineNumber, String expectedCause) {
        assertThatThrownBy(() -> loadText(lines.replace(';', '\n')))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("keelfs.conf:" + expectedLineNumber + ":", expectedCause);
    }

    @Test
    void namesTheLineThatIsNotUtf8() throws IOException {
        Path file = Files.writeString(
                directory.resolve("keelfs.conf"), "# café\nsecurity.superuser = rené", StandardCharsets.ISO_8859_1);

        assertThatThrownBy(() -> AllSettings.load(file, Map.of())).hasMessageContainingAll("keelfs.conf:2:", "UTF-8");
    }

    @Test
    void readsContinuedListsAndEscapedBackslashes() throws IOException {
        Configuration configuration = loadText("""
                storage.volumes = \\
                    /disk#0, \\ # the first disk
                    /disk#1
                security.superuser = CORP\\\\o'brien
                security.supergroup = Domain Admins
                """);

        assertThat(configuration.get(NodeSettings.VOLUMES)).containsExactly("/disk#0", "/disk#1");
        assertThat(configuration.get(NamespaceSettings.SUPERUSER)).isEqualTo("CORP\\o'brien");
        assertThat(configuration.get(NamespaceSettings.SUPERGROUP)).isEqualTo("Domain Admins");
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
        Configuration configuration = loadText("cluster.journal-nodes = a:14\ncluster.rack-file = racks");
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
