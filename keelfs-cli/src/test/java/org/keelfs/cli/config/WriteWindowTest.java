package org.keelfs.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.config.Configuration;

class WriteWindowTest {
    @Test
    void defaultFitsSmallestSendBufferAndNamesBothRemedies() {
        Configuration configuration = Configuration.of(Map.of());

        assertThat(WriteWindow.getMaxPacketsInFlight(configuration)).isEqualTo(5);
        assertThat(WriteWindow.findAdvice(configuration).orElseThrow())
                .contains("384KiB", "plugin", "net.core.wmem_max = 4194304", "client.write-window = 7MiB");
    }

    @ParameterizedTest
    @CsvSource({"5MiB, 79", "7MiB, 111", "1GiB, 111"})
    void configuredWindowIsLimitedBySendBufferAndNeedsNoAdvice(String window, int expectedPacketCount) {
        Configuration configuration = Configuration.of(Map.of("client.write-window", window));

        assertThat(WriteWindow.getMaxPacketsInFlight(configuration)).isEqualTo(expectedPacketCount);
        assertThat(WriteWindow.findAdvice(configuration)).isEmpty();
    }
}
