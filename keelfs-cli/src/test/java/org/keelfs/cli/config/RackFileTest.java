package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;

class RackFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a 127.0.0.1:9000 r1\nb 127.0.0.1:9010 r2\n",
                "a 127.0.0.1:9000 r1\r\n\r\nb 127.0.0.1:9010 r2",
                "\uFEFF# name address rack\n  A\t127.0.0.1:9000   /R1  # first\n\n\tb\u00a0127.0.0.1:9010 r2 \n"
            })
    void readsHandTypedVariantsAlike(String text) throws IOException {
        assertThat(readText(text))
                .containsExactly(
                        new RackFile.Entry("a", new NodeAddress("127.0.0.1", 9000), "r1"),
                        new RackFile.Entry("b", new NodeAddress("127.0.0.1", 9010), "r2"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b 127.0.0.1:9010",
                "b 127.0.0.1 r1",
                "A 127.0.0.1:9010 r1",
                "b 127.0.0.1:9000 r1",
                "../b 127.0.0.1:9010 r1",
                "journal-0 127.0.0.1:9010 r1",
                "b 127.0.0.1:9010 rack#1",
                "b 127.0.0.1:9010 /dc1/r3/",
                "b 127.0.0.1:9010 /dc1//r3",
                "b [::1]:9010 r1",
                "b 127.0.1:9010 r1"
            })
    void namesFileAndLineOfInvalidEntry(String line) {
        assertThatThrownBy(() -> readText("a 127.0.0.1:9000 r1\n\n" + line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("racks:3", line);
    }

    private List<RackFile.Entry> readText(String text) throws IOException {
        return RackFile.read(Files.writeString(directory.resolve("racks"), text));
    }
}
