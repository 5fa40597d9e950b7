package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ServerArgumentsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--name metadata-0",
                "--dir /cluster --name metadata-1 --behind-router --set=node.warm-up-rounds=0",
                "--config /etc/keelfs.conf --name metadata-0 --behind-router --set node.spare-process=true",
                "--name=metadata-0 --config=/a=b --dir=relative",
                "--set a=1 --set b=x=y,z --set c= --set a=2 --name \"quoted\""
            })
    void validCommandLineGivesTheSameCommandAsPicocli(String options) {
        MetadataServerCommand expected = CommandLine.populateCommand(new MetadataServerCommand(), options.split(" "));

        assertThat(ServerArguments.tryParse(createArguments(options)).orElseThrow())
                .usingRecursiveComparison()
                .ignoringFields("command", "programArguments")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--help",
                "--name metadata-0 --help",
                "--name metadata-0 -V",
                "--dir /cluster",
                "--name",
                "--name=",
                "--name --behind-router",
                "--name metadata-0 --name metadata-1",
                "--name metadata-0 --behind-router --behind-router",
                "--name metadata-0 --behind-router=false",
                "--name metadata-0 --set key",
                "--name metadata-0 --unknown value",
                "--name metadata-0 extra argument",
                "--name metadata-0 --dir a\0b"
            })
    void helpAndUsageErrorsAreLeftToPicocli(String options) {
        assertThat(ServerArguments.tryParse(createArguments(options))).isEmpty();
    }

    private static List<String> createArguments(String options) {
        return List.of(("metadata-server " + options).split(" "));
    }
}
