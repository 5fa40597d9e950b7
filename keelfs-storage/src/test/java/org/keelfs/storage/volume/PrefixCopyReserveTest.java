package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.keelfs.storage.volume.StoreFixture.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.VolumeState;

final class PrefixCopyReserveTest {
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 9_100_000);

    private StoreFixture fixture;

    /** Leaves about 800 kB of the volume's reserve of 1 MB free. */
    @BeforeEach
    void fillVolume() throws IOException {
        fixture = new StoreFixture(1, 1);
        fixture.writeFinalized(1, 1, CONTENTS);
        Path directory = fixture.directories.getFirst();
        fixture.disk.setCapacity(directory, 10_000_000);
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().contains(VolumeState.FULL));
    }

    @Test
    void copiesPrefixesIntoTheReserveOfAFullVolume() throws IOException {
        for (long blockId = 2; blockId < 6; blockId++) {
            long targetBlockId = blockId;
            assertThatCode(() -> fixture.store.copyPrefix(1, 1, 100_000, targetBlockId, 1))
                    .doesNotThrowAnyException();
            assertThat(fixture.readBlock(blockId)).isEqualTo(Arrays.copyOf(CONTENTS, 100_000));
            fixture.store.deleteReplica(blockId, 1);
            fixture.simulation.runFor(Duration.ofSeconds(2));
        }
        assertRefused(Reason.NO_SPACE, () -> fixture.writeCopy(6, 1, new byte[1]));
    }

    @Test
    void copiesPrefixIntoTheSpaceOfAReplicaThatWasJustDeleted() throws IOException {
        fixture.store.copyPrefix(1, 1, 200_000, 2, 1);
        fixture.store.deleteReplica(2, 1);

        assertThatCode(() -> fixture.store.copyPrefix(1, 1, 200_000, 3, 1)).doesNotThrowAnyException();
    }

    @Test
    void becomesFullBeforeThePeriodicCheckOnceWritesReachTheReserve() throws IOException {
        fixture.disk.setCapacity(fixture.directories.getFirst(), 11_000_000);
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().contains(VolumeState.HEALTHY));

        fixture.writeFinalized(2, 1, Arrays.copyOf(CONTENTS, 900_000));
        fixture.simulation.runFor(Duration.ofMillis(100));

        assertThat(fixture.getVolumeStates()).containsExactly(VolumeState.FULL);
    }

    @Test
    void refusesPrefixCopyThatWouldLeaveLessThanHalfOfTheReserve() throws IOException {
        assertRefused(Reason.NO_SPACE, () -> fixture.store.copyPrefix(1, 1, 500_000, 2, 1));

        assertThat(fixture.findFiles(2)).isEmpty();
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }
}
