package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** The only holder is full, and half of its reserve has room for one copy of a block. */
class FullNodeTruncateTest {
    private static final int BLOCK_BYTES = 100_000;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    @BeforeEach
    void fillNode() throws IOException {
        for (int index = 0; index < 30; index++) {
            OpenFile file = cluster.createFile("/file-" + index, 1, 0);
            cluster.finishFile(file, file.members(), BLOCK_BYTES);
        }
        SimulatedDisk disk = cluster.getStorageNode(0).getDisk();
        long usedBytes = 0;
        for (Path file : disk.findFiles(SimulatedCluster.DATA_DIRECTORY)) {
            usedBytes += disk.getSize(file);
        }
        disk.setCapacity(SimulatedCluster.DATA_DIRECTORY, usedBytes * 11 / 10);
        cluster.runSeconds(3);
    }

    @Test
    void truncatesFilesSecondsApart() {
        assertTruncatesSucceed(3);
    }

    @Test
    @ExpectedToFail(
            value = "Consecutive truncates fail on full nodes until the blocks that they replaced are deleted",
            withExceptions = AssertionError.class)
    void truncatesFilesWithoutAnInterval() {
        assertTruncatesSucceed(0);
    }

    private void assertTruncatesSucceed(int intervalSeconds) {
        for (int index = 0; index < 6; index++) {
            var request = new ClientRequest.Truncate("/file-" + index, BLOCK_BYTES - 1, ScriptedCluster.WRITER);
            assertThatCode(() -> cluster.call(request)).doesNotThrowAnyException();
            cluster.runSeconds(intervalSeconds);
        }
    }
}
