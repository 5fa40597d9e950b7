package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.VolumeState;

class InodeExhaustionTest {
    private static final int INODE_COUNT = 64;
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 100);

    @Test
    void purgesTrashWhenNewReplicaOrCopyNeedsInode() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 1);
        fixture.disk.setInodeCount(INODE_COUNT);
        for (int blockId = 1; blockId <= 4 * INODE_COUNT; blockId++) {
            if (blockId <= 2 * INODE_COUNT) {
                fixture.writeFinalized(blockId, 1, CONTENTS);
            } else {
                fixture.writeCopy(blockId, 1, CONTENTS);
            }
            assertThat(fixture.readBlock(blockId)).isEqualTo(CONTENTS);
            fixture.store.deleteReplica(blockId, 1);
        }
        assertThat(fixture.store.listTrash()).hasSizeGreaterThan(INODE_COUNT / 2);
    }

    @Test
    void reportsVolumeAsFullUntilDeletionsFreeInodes() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 1);
        for (int blockId = 1; blockId <= INODE_COUNT; blockId++) {
            fixture.writeCopy(blockId, 1, CONTENTS);
        }
        fixture.disk.setInodeCount(INODE_COUNT);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(fixture.getVolumeStates()).containsExactly(VolumeState.FULL);

        for (int blockId = 1; blockId <= INODE_COUNT; blockId++) {
            fixture.store.deleteReplica(blockId, 1);
        }
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(fixture.getVolumeStates()).containsExactly(VolumeState.HEALTHY);
    }
}
