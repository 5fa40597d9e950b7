package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/** The journal returns to an earlier state, in which the ids of later files were free. */
class RestoredFileIdTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());

    @Test
    void restoredNamespaceIssuesNoFileIdOfADiscardedHistory() throws IOException {
        List<SimulatedDisk.Snapshot> journalDisks = cluster.nodes.journalMachines.stream()
                .map(machine -> machine.getDisk().createSnapshot())
                .toList();
        List<Long> fileIds = new ArrayList<>(List.of(writeFile("/first"), writeFile("/second")));

        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            restoreJournal(journalDisks);
            fileIds.add(writeFile("/first"));
            cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
            cluster.restartServers();
            cluster.runSeconds(10);
            fileIds.add(writeFile("/second"));
        }

        assertThat(fileIds).doesNotHaveDuplicates();
    }

    private long writeFile(String path) throws IOException {
        ScriptedCluster.OpenFile file = cluster.createFile(path, 3);
        cluster.finishFile(file, file.members(), ScriptedCluster.BLOCK_LENGTH);
        return file.fileId();
    }

    private void restoreJournal(List<SimulatedDisk.Snapshot> journalDisks) {
        cluster.nodes.machines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        for (int index = 0; index < journalDisks.size(); index++) {
            cluster.nodes.journalMachines.get(index).getDisk().restore(journalDisks.get(index));
        }
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(10);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.runSeconds(5);
    }
}
