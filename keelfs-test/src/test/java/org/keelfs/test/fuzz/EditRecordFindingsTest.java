package org.keelfs.test.fuzz;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.keelfs.metadata.namespace.proto.ConcatEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.ServiceStateChange;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.test.simulation.FuzzedCluster;

/** Records that the fuzzer found, and that need more inputs than CI runs. */
class EditRecordFindingsTest {
    private final MetadataState state = new FuzzedCluster().createEmptyState();

    @Test
    void refusesUnknownServiceState() {
        EditRecord record = EditRecord.newBuilder()
                .setRoster(RosterEdit.newBuilder()
                        .setServiceState(ServiceStateChange.newBuilder().setStateValue(99)))
                .build();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> state.apply(record))
                .withMessageContaining("99");
    }

    @Test
    void refusesConcatOfFileWithItself() {
        EditRecord record = EditRecord.newBuilder()
                .setNamespace(NamespaceEdit.newBuilder()
                        .setConcat(ConcatEdit.newBuilder().setInode(2).addSources(2)))
                .build();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> state.apply(record))
                .withMessageContaining("concat");
    }
}
