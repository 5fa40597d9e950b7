package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.order.proto.SavedLogPosition;

/** A volume of an earlier file system with the same cluster id is added to a node. */
class VolumeNamespacesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void refusesVolumesOfTwoNamespacesWithoutChangingThem(int foreignSaveCount) throws IOException {
        StoreFixture fixture = new StoreFixture(1, 2);
        saveNamespaceId(fixture, 0, 0xa, 2);
        saveNamespaceId(fixture, 1, 0xb, foreignSaveCount);
        fixture.node.crash();
        NodeRuntime runtime = fixture.node.start();
        long changeCount = fixture.disk.getChangeCount();

        assertThatThrownBy(() -> DiskReplicaStore.open(runtime, StoreFixture.CONFIGURATION, fixture.directories))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("'/volume-0' has namespace id a", "'/volume-1' has namespace id b");
        assertThatThrownBy(() -> VolumeFormatter.format(runtime, StoreFixture.CONFIGURATION, fixture.directories))
                .hasMessageContaining("different file systems");
        assertThat(fixture.disk.getChangeCount()).isEqualTo(changeCount);
    }

    private static void saveNamespaceId(StoreFixture fixture, int volumeIndex, long namespaceId, int saveCount)
            throws IOException {
        fixture.node.crash();
        DiskReplicaStore store = DiskReplicaStore.open(
                fixture.node.start(), StoreFixture.CONFIGURATION, List.of(fixture.directories.get(volumeIndex)));
        for (int saveIndex = 0; saveIndex < saveCount; saveIndex++) {
            store.saveNodeState(SavedLogPosition.newBuilder()
                    .setNamespaceId(namespaceId)
                    .build()
                    .toByteArray());
        }
    }
}
