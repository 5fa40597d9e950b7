package org.keelfs.storage.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelfs.core.report.proto.FullReportVerdict;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

class ReadGateVerdictTest {
    @Test
    void verdictRejectsEveryListedReplicaButThoseFinalizedSinceTheScan() {
        ReadGate gate = new ReadGate();
        Replica written = new Replica(1, 84, 10, ReplicaState.FINALIZED, 0);
        Replica stale = new Replica(2, 84, 10, ReplicaState.FINALIZED, 0);
        gate.recordFinalization(written);
        assertThat(gate.isReadable(written)).isTrue();
        assertThat(gate.isReadable(stale)).isFalse();
        assertThat(gate.isReadable(new Replica(1, 83, 10, ReplicaState.FINALIZED, 0)))
                .isFalse();

        gate.applyVerdict(
                0,
                FullReportVerdict.newBuilder()
                        .addRejectedBlockIds(1)
                        .addRejectedStamps(84)
                        .addRejectedBlockIds(2)
                        .addRejectedStamps(84)
                        .setLast(true)
                        .build());

        assertThat(gate.isReadable(written)).isTrue();
        assertThat(gate.isReadable(stale)).isFalse();
    }
}
