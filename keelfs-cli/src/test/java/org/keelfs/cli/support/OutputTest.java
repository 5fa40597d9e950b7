package org.keelfs.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.proto.ServerStatus;

class OutputTest {
    @Test
    void printsLongsAsNumbersAndKeepsDefaultValues() {
        String json = Output.formatJson(ServerStatus.newBuilder()
                .setEpoch(7)
                .setRole(ServerStatus.Role.ACTIVE)
                .build());

        assertThat(json)
                .contains(
                        "\"epoch\":7,",
                        "\"role\":\"ACTIVE\"",
                        "\"safeMode\":false",
                        "\"awaitedNodes\":[]",
                        "\"copyOrderCount\":0",
                        "\"estimatedSafeModeMillis\":null");
    }

    @Test
    void escapesControlCharactersInTables() {
        assertThat(Text.formatTable(List.of(List.of("A", "B"), List.of("x\ny", "\033[2J"))))
                .isEqualTo("A       B\nx\\x0ay  \\x1b[2J");
    }

    @Test
    void escapesSeparatorsAndDirectionOverridesButNoOtherText() {
        String text = "ä試$" + Character.toString(0x9b) + Character.toString(0x2028) + Character.toString(0x202e);
        assertThat(Text.escape(text)).isEqualTo("ä試$\\x9b\\u2028\\u202e");
    }

    @Test
    void neverRoundsCoverageUpToComplete() {
        assertThat(Text.formatPercent(0.9999999)).isEqualTo("99.999%");
    }
}
