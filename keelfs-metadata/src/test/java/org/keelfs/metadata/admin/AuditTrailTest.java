package org.keelfs.metadata.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.proto.AuditEntry;
import org.keelfs.metadata.proto.EditRecord;

class AuditTrailTest {
    @Test
    void keepsMostRecentActionsThroughCheckpoint() throws InvalidProtocolBufferException {
        AuditTrail trail = new AuditTrail();
        trail.apply(EditRecord.getDefaultInstance());
        for (int index = 0; index <= AuditTrail.MAX_ENTRIES; index++) {
            trail.apply(EditRecord.newBuilder()
                    .setTimeMillis(index)
                    .setOperatorAction(new Operator("ana", "reason " + index).createAction("failover", 0.5))
                    .build());
        }

        AuditTrail restored = new AuditTrail();
        restored.loadSection(trail.saveSection());

        assertThat(restored.getLog().getTotalCount()).isEqualTo(AuditTrail.MAX_ENTRIES + 1);
        assertThat(restored.getLog().getEntriesList())
                .hasSize(AuditTrail.MAX_ENTRIES)
                .first()
                .isEqualTo(AuditEntry.newBuilder()
                        .setTimeMillis(1)
                        .setUser("ana")
                        .setAction("failover")
                        .setReason("reason 1")
                        .setCoverage(0.5)
                        .build());
    }
}
