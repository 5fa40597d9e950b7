package org.keelfs.test.blackbox.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Request.Kind;

class UpgradeFilterTest {
    @TempDir
    Path directory;

    @Test
    void withholdsEachCallOnlyUntilItsNodesAreUpgraded() throws IOException {
        assertThat(listWithheldCalls(1)).containsExactly("RUST PUT");
        assertThat(listWithheldCalls(2))
                .contains("RUST GET", "GENERATED GET_CHECKSUM", "DEFAULTS GET_LOCATIONS")
                .doesNotContain("GO GET", "GENERATED GET", "GENERATED GET_RANGE");
        Files.createFile(directory.resolve("metadata-upgraded"));
        assertThat(listWithheldCalls(2)).containsExactly("RUST PUT");
        Files.createFile(directory.resolve("storage-upgraded"));
        assertThat(listWithheldCalls(2)).isEmpty();
    }

    private List<String> listWithheldCalls(int blockCount) {
        CallFilter filter = new UpgradeFilter(directory);
        return Stream.of(ClientType.values())
                .flatMap(clientType -> Stream.of(Kind.values())
                        .filter(kind -> !filter.permitsCall(clientType, kind, blockCount))
                        .map(kind -> clientType + " " + kind))
                .toList();
    }
}
