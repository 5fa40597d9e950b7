package org.keelfs.test.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** The only holder is full. */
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
    void truncatesFilesWithoutAnInterval() {
        for (int index = 0; index < 6; index++) {
            cluster.call(new ClientRequest.Truncate("/file-" + index, BLOCK_BYTES - 1, ScriptedCluster.WRITER));
            cluster.assertClosedWithLength("/file-" + index, BLOCK_BYTES - 1);
        }
    }
}
