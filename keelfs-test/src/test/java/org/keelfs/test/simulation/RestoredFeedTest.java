package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.feed.proto.ChangePage;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;

/** A reader's position is from a history that a restore has discarded. */
class RestoredFeedTest extends RestoreFixture {
    @Test
    void everyPositionFromBeforeARestoreIsAGap() {
        List<Long> positions = new ArrayList<>(List.of(startWatch()));
        SimulatedBackup backup = createBackup();
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            cluster.call(new ClientRequest.Mkdirs("/discarded", 0755, true));
            ChangePage page = readPage(positions.getLast());
            assertThat(page.getEventsList()).isNotEmpty();
            positions.add(page.getLastTxid());

            restoreBackup(backup);
            awaitSafeModeEnd();
            assertThat(readPage(positions.getLast()).getAfterTxid()).isNotIn(positions);
            long newPosition = startWatch();
            cluster.call(new ClientRequest.Mkdirs("/more/events/than/were/discarded", 0755, true));

            assertThat(positions)
                    .allSatisfy(position -> assertThat(readPage(position).getAfterTxid())
                            .isEqualTo(newPosition)
                            .isGreaterThan(position));
            assertThat(readPage(newPosition).getEventsList()).hasSize(5);
            positions.add(newPosition);
        }
    }

    private long startWatch() {
        return cluster.call(new ClientRequest.ReadChanges(
                        ReadChangesRequest.newBuilder().setPath("/").build()))
                .lastTxid();
    }

    private ChangePage readPage(long afterTxid) {
        return cluster.call(new ClientRequest.ReadChanges(ReadChangesRequest.newBuilder()
                        .setPath("/")
                        .setAfterTxid(afterTxid)
                        .build()))
                .decodePage();
    }
}
