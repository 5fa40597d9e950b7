package org.keelfs.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.keelfs.core.disk.Disk.OpenMode;
import org.keelfs.core.disk.DiskFile;

class SimulatedDiskTest {
    private static final Path DIRECTORY = Path.of("/data");
    private static final Path FILE = DIRECTORY.resolve("file");

    private static SimulatedNode createNodeWithFile(long seed, String text) throws IOException {
        SimulatedNode node = new Simulation(seed).getNode("node");
        node.start();
        node.getDisk().createDirectories(DIRECTORY);
        node.getDisk().replaceFile(FILE, text.getBytes(ISO_8859_1));
        return node;
    }

    private static String readFile(SimulatedDisk disk) throws IOException {
        return new String(disk.readAllBytes(FILE), ISO_8859_1);
    }

    @Test
    void powerLossKeepsSyncedBytesAndLosesOrTearsOthers() throws IOException {
        String appended = "n".repeat(2_000);
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedNode node = createNodeWithFile(seed, "saved");
            node.getDisk().open(FILE, OpenMode.WRITE).write(ISO_8859_1.encode(appended), 5);
            node.losePower();
            outcomes.add(readFile(node.getDisk()));
        }
        assertThat(outcomes)
                .allMatch(text -> text.startsWith("saved"))
                .contains("saved", "saved" + appended)
                .anyMatch(text -> text.contains("\0n"));
    }

    @Test
    void syncedFileMayVanishWithoutDirectorySync() throws IOException {
        Set<Boolean> outcomes = new HashSet<>();
        Path other = DIRECTORY.resolve("other");
        for (int seed = 0; seed < 20; seed++) {
            SimulatedNode node = createNodeWithFile(seed, "saved");
            node.getDisk().open(other, OpenMode.CREATE_NEW).sync();
            node.losePower();
            outcomes.add(node.getDisk().exists(other));
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void replacementIsAtomicAtEveryCrashPoint() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedNode node = createNodeWithFile(seed, "old");
            node.losePowerAfterDiskOperations(seed % 5);
            assertThatThrownBy(() -> node.getDisk().replaceFile(FILE, "new".getBytes(ISO_8859_1)))
                    .isInstanceOf(ProcessEndedError.class);
            node.start();
            outcomes.add(readFile(node.getDisk()));
        }
        assertThat(outcomes).containsExactlyInAnyOrder("old", "new");
    }

    @Test
    void crashKeepsUnsyncedWritesAndReleasesLocks() throws IOException {
        SimulatedNode node = createNodeWithFile(1, "old");
        SimulatedDisk disk = node.getDisk();
        disk.lockDirectory(DIRECTORY);
        assertThatThrownBy(() -> disk.lockDirectory(DIRECTORY)).hasMessageContaining("locked");
        disk.open(FILE, OpenMode.WRITE).write(ISO_8859_1.encode("new"), 0);
        node.crash();
        disk.lockDirectory(DIRECTORY).close();
        assertThat(readFile(disk)).isEqualTo("new");
    }

    @Test
    void injectsFullDiskErrorsCorruptionAndOldContents() throws IOException {
        SimulatedDisk disk = createNodeWithFile(1, "old").getDisk();
        SimulatedDisk.Snapshot snapshot = disk.createSnapshot();
        disk.setCapacity(DIRECTORY, 10);
        DiskFile file = disk.open(FILE, OpenMode.WRITE);
        assertThatThrownBy(() -> file.write(ByteBuffer.allocate(20), 3)).hasMessageContaining("No space");
        assertThat(file.getSize()).isEqualTo(10);
        disk.failOperations(DIRECTORY);
        assertThatThrownBy(file::sync).hasMessageContaining("Input/output error");
        disk.clearFaults();
        disk.corrupt(FILE, 1);
        assertThat(readFile(disk)).doesNotStartWith("old");
        disk.erase();
        assertThat(disk.findFiles(DIRECTORY)).isEmpty();
        disk.restore(snapshot);
        assertThat(readFile(disk)).isEqualTo("old");
    }
}
