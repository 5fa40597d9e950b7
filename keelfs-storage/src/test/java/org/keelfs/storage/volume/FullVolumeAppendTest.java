package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.ReplicaWriter;

class FullVolumeAppendTest {
    private static final int OLD_LENGTH = 100_001;
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 300_000);

    @Test
    void movesTheReplicaToAVolumeWithSpace() throws IOException {
        StoreFixture fixture = createStoreWithFullVolume(1);

        appendToReplica(fixture);

        assertThat(fixture.store.findReplica(1).volumeIndex()).isEqualTo(1);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
        assertThat(fixture.findFiles(1)).hasSize(1);
    }

    @Test
    void keepsTheSavedBytesThroughPowerLossAtAnyStep() throws IOException {
        for (int operationCount = 0; ; operationCount++) {
            StoreFixture fixture = createStoreWithFullVolume(operationCount);
            fixture.node.losePowerAfterDiskOperations(operationCount);
            Throwable failure = catchThrowable(() -> appendToReplica(fixture));
            if (failure == null) {
                return;
            }
            assertThat(fixture.node.isRunning()).as("running after %s", failure).isFalse();

            fixture.restartStore();

            assertThat(fixture.readBlock(1)).startsWith(Arrays.copyOf(CONTENTS, OLD_LENGTH));
        }
    }

    @Test
    void reportsProgressWhileItMovesTheReplica() throws IOException {
        StoreFixture fixture = createStoreWithFullVolume(1);
        List<Integer> volumeIndexes = new ArrayList<>();

        fixture.store.resumeReplica(
                1,
                1,
                2,
                OLD_LENGTH,
                OLD_LENGTH,
                () -> volumeIndexes.add(fixture.store.findReplica(1).volumeIndex()));

        assertThat(volumeIndexes).hasSizeGreaterThan(1).containsOnly(0);
    }

    private static StoreFixture createStoreWithFullVolume(long seed) throws IOException {
        StoreFixture fixture = new StoreFixture(seed, 2);
        assertThat(fixture.writeFinalized(1, 1, Arrays.copyOf(CONTENTS, OLD_LENGTH))
                        .volumeIndex())
                .isZero();
        fixture.disk.setCapacity(fixture.directories.getFirst(), 0);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        return fixture;
    }

    private static void appendToReplica(StoreFixture fixture) throws IOException {
        try (ReplicaWriter writer = fixture.store.resumeReplica(1, 1, 2, OLD_LENGTH, OLD_LENGTH)) {
            StoreFixture.writeAll(writer, CONTENTS);
            writer.finalizeReplica();
        }
    }
}
