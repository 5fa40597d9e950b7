package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EarlyCollectorTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "800, 0", "801, 199", "990, 10"})
    void allocatesAllFreeSpaceOnceLessThanFifthIsLeft(long usedBytes, int expectedBytes) {
        assertThat(EarlyCollector.getTriggerBytes(new MemoryUsage(100, usedBytes, 1000, 100_000)))
                .isEqualTo(expectedBytes);
    }
}
