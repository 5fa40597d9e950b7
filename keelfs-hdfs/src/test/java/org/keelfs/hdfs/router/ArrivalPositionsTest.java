package org.keelfs.hdfs.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.hdfs.router.ArrivalPositions.LAG_CHECK_COUNT;
import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import org.junit.jupiter.api.Test;

class ArrivalPositionsTest {
    private final ArrivalPositions positions = new ArrivalPositions();
    private final ArrivalPositions.SocketPosition socket = positions.new SocketPosition();

    @Test
    void usesAPositionOnlyAfterTheSocketsHaveBeenPolled() {
        recordChecks(10, LAG_CHECK_COUNT - 1);
        assertThat(socket.getPosition()).isEqualTo(NO_POSITION);
        recordChecks(10, 1);

        recordChecks(5000, LAG_CHECK_COUNT - 1);
        assertThat(socket.getPosition()).isEqualTo(10);
        recordChecks(5000, 1);
        assertThat(socket.getPosition()).isEqualTo(5000);
    }

    @Test
    void keepsTheLastPositionWhileNoServerIsActive() {
        recordChecks(10, 1);

        recordChecks(NO_POSITION, 2 * LAG_CHECK_COUNT);

        assertThat(socket.getPosition()).isEqualTo(10);
    }

    @Test
    void keepsThePositionOfASocketThatIsNotRead() {
        recordChecks(10, LAG_CHECK_COUNT);
        for (int index = 0; index < 3 * LAG_CHECK_COUNT; index++) {
            recordChecks(5000, 1);
            socket.freezePosition();
        }

        recordChecks(5000, LAG_CHECK_COUNT - 1);
        assertThat(socket.getPosition()).isEqualTo(10);
        assertThat(positions.new SocketPosition().getPosition()).isEqualTo(5000);
        recordChecks(5000, 1);
        assertThat(socket.getPosition()).isEqualTo(5000);
    }

    private void recordChecks(long position, int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            positions.recordCheck(position);
        }
    }
}
