package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.sim.SimulatedDisk;

class DataDirectoryTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final Path IDENTITY_FILE = DIRECTORY.resolve("metadata-server-identity");
    private static final Path WATERMARK_FILE = DIRECTORY.resolve("journal-witness");

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    @Test
    void acceptsADirectoryWithOnlyItsRoutersFile() throws IOException {
        disk.createDirectories(DIRECTORY);
        disk.replaceFile(DIRECTORY.resolve("servers"), new byte[1]);

        DataDirectory.lockDirectory(disk, DIRECTORY, "first").close();

        assertThat(disk.exists(IDENTITY_FILE)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"zeroed", "unreadable", "deleted"})
    void replacesDamagedIdentityAndDiscardsTheWatermark(String damage) throws IOException {
        DataDirectory.lockDirectory(disk, DIRECTORY, "first").close();
        disk.replaceFile(WATERMARK_FILE, new byte[1]);
        switch (damage) {
            case "zeroed" -> disk.replaceFile(IDENTITY_FILE, new byte[25]);
            case "unreadable" -> disk.addBadSector(IDENTITY_FILE, 0);
            default -> disk.delete(IDENTITY_FILE);
        }

        DataDirectory.lockDirectory(disk, DIRECTORY, "first").close();

        assertThat(disk.exists(WATERMARK_FILE)).isFalse();
        assertThatThrownBy(() -> DataDirectory.lockDirectory(disk, DIRECTORY, "second"))
                .hasMessageContainingAll("cluster first", "empty directory");
    }
}
