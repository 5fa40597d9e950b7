package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.sim.SimulatedDisk;

class NodeStateStoreTest {
    @Test
    void savesStateThatAFailedSyncLeftOnlyInThePageCache() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 1);
        Path stateFile = fixture.directories.getFirst().resolve("node-state");
        fixture.store.saveNodeState(new byte[] {1});
        SimulatedDisk.Snapshot olderDisk = fixture.disk.createSnapshot();
        fixture.store.saveNodeState(new byte[] {2});
        byte[] newerContents = fixture.disk.readAllBytes(stateFile);
        fixture.node.crash();
        fixture.disk.restore(olderDisk);
        try (DiskFile file = fixture.disk.open(stateFile, Disk.OpenMode.WRITE)) {
            file.write(ByteBuffer.wrap(newerContents), 0);
        }
        fixture.disk.dropDirtyPages(stateFile);
        fixture.restartStore();
        assertThat(fixture.store.getNodeState()).containsExactly(2);

        fixture.node.losePower();
        fixture.restartStore();

        assertThat(fixture.store.getNodeState()).containsExactly(2);
    }
}
