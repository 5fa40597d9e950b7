package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.storage.replica.VolumeState;

/** A volume's path comes to name another directory, as it does after a mount or an unmount. */
class ReplacedVolumeTest {
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 1000);
    private static final Path COVERED = Path.of("/covered");
    private static final Path OTHER_DISK = Path.of("/other-disk");

    @Test
    void writesNoReplicaToADirectoryThatHasReplacedItsBlockDirectories() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 1);
        Path blocksDirectory = fixture.directories.getFirst().resolve(VolumeLayout.BLOCKS_NAME);
        VolumeFormatter.format(fixture.node.getRuntime(), StoreFixture.CONFIGURATION, List.of(OTHER_DISK));
        fixture.disk.rename(blocksDirectory, COVERED);
        fixture.disk.rename(OTHER_DISK.resolve(VolumeLayout.BLOCKS_NAME), blocksDirectory);

        fixture.writeFinalized(1, 1, CONTENTS);

        assertThat(fixture.disk.findFiles(blocksDirectory)).isEmpty();
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().contains(VolumeState.FAILED));
    }

    @Test
    void changesNothingOnAForeignDiskAndKeepsItsOtherVolume() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 2);
        Path path = fixture.directories.getFirst();
        VolumeFormatter.format(
                fixture.node.getRuntime(),
                StoreFixture.CONFIGURATION.with(ClusterSettings.CLUSTER_ID, "other"),
                List.of(OTHER_DISK));
        fixture.disk.rename(path, COVERED);
        fixture.disk.rename(OTHER_DISK, path);
        List<Path> changedPaths = new ArrayList<>();
        fixture.disk.setChangeListener(changedPaths::add);

        fixture.store.saveNodeState(new byte[0]);
        for (long blockId = 1; blockId <= 4; blockId++) {
            fixture.writeFinalized(blockId, 1, CONTENTS);
        }
        fixture.simulation.runFor(Duration.ofSeconds(5));

        assertThat(changedPaths).isNotEmpty().noneMatch(changed -> changed.startsWith(path));
        assertThat(fixture.getVolumeStates()).containsExactly(VolumeState.FAILED, VolumeState.HEALTHY);

        fixture.disk.rename(path, OTHER_DISK);
        fixture.disk.rename(COVERED, path);
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().getFirst() == VolumeState.HEALTHY);
        for (long blockId = 1; blockId <= 4; blockId++) {
            assertThat(fixture.readBlock(blockId)).isEqualTo(CONTENTS);
        }
    }

    @Test
    void scansACopyWithTheSameIdentityBeforeItServesIt() throws IOException {
        StoreFixture fixture = new StoreFixture(1, 1);
        Path path = fixture.directories.getFirst();
        VolumeFormatter.format(fixture.node.getRuntime(), StoreFixture.CONFIGURATION, List.of(OTHER_DISK));
        fixture.disk.replaceFile(OTHER_DISK.resolve("identity"), fixture.disk.readAllBytes(path.resolve("identity")));
        fixture.writeFinalized(1, 1, CONTENTS);

        fixture.disk.rename(path, COVERED);
        fixture.disk.rename(OTHER_DISK, path);
        fixture.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.getVolumeStates()).containsExactly(VolumeState.HEALTHY);
        assertThat(fixture.store.findReplica(1)).isNull();
    }
}
