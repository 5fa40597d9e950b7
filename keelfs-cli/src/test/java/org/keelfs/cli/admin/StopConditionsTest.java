package org.keelfs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;

class StopConditionsTest {
    private static final ServerStatus ACTIVE =
            createStatus("metadata-0", ServerStatus.Role.ACTIVE, "VOTING", "VOTING", "VOTING");

    @Test
    void standbyNeedsAJournalMajorityOfItsOwn() {
        ServerStatus connected =
                createStatus("metadata-1", ServerStatus.Role.STANDBY, "VOTING", "VOTING", "UNREACHABLE");
        ServerStatus isolated =
                createStatus("metadata-1", ServerStatus.Role.STANDBY, "VOTING", "UNREACHABLE", "UNREACHABLE");

        assertThat(StopConditions.checkTakeover(connected, ACTIVE)).isEmpty();
        assertThat(StopConditions.checkNodes(List.of(ACTIVE, connected), ACTIVE))
                .singleElement()
                .asString()
                .startsWith("for metadata-1, journal-2 is");
        assertThat(StopConditions.checkNodes(List.of(ACTIVE, isolated), ACTIVE))
                .singleElement()
                .asString()
                .startsWith("metadata-1 has no journal majority");
    }

    @Test
    void impairedStandbyNeedsEveryJournalNode() {
        ServerStatus.Builder standby =
                createStatus("metadata-1", ServerStatus.Role.STANDBY, "VOTING", "VOTING", "VOTING").toBuilder()
                        .setImpairment("writes to its directory fail or hang");
        assertThat(StopConditions.checkTakeover(standby.build(), ACTIVE)).isEmpty();

        standby.getJournalNodesBuilder(2).setState("UNREACHABLE");

        String reason = "metadata-1 is impaired: writes to its directory fail or hang";
        assertThat(StopConditions.checkTakeover(standby.build(), ACTIVE)).contains(reason);
        assertThat(StopConditions.checkNodes(List.of(ACTIVE, standby.build()), ACTIVE))
                .containsOnlyOnce(reason);
    }

    @Test
    void namesEachJournalNodeThatLacksTheTransaction() {
        ServerStatus.Builder status = ACTIVE.toBuilder();
        status.getJournalNodesBuilder(2).setLastTransactionId(9);

        assertThat(StopConditions.checkJournalLag(status.build(), 10))
                .singleElement()
                .asString()
                .startsWith("journal-2 is behind");
    }

    @Test
    void namesEachNodeThatHasNotAnsweredUnlessItIsDecommissioned() {
        ServerStatus active = ACTIVE.toBuilder()
                .addNodes(StorageNodeStatus.newBuilder()
                        .setName("storage-1")
                        .setState(StorageNodeStatus.State.DECOMMISSIONED))
                .build();
        FsckReport report = FsckReport.newBuilder()
                .addAwaitedNodes("storage-0")
                .addAwaitedNodes("storage-1")
                .build();

        assertThat(StopConditions.checkBlocks(report, active))
                .containsExactly("metadata-0 awaits an answer or a report of storage-0");
    }

    @Test
    void namesALiveNodeWhoseHeartbeatIsLate() {
        ServerStatus active = ACTIVE.toBuilder()
                .addNodes(StorageNodeStatus.newBuilder()
                        .setName("storage-0")
                        .setState(StorageNodeStatus.State.IN_SERVICE)
                        .setLive(true)
                        .setSuspicionCause("LATE_HEARTBEAT"))
                .build();

        assertThat(StopConditions.checkNodes(List.of(active), active))
                .singleElement()
                .asString()
                .contains("awaits storage-0");
    }

    @Test
    void namesAJournalNodeWithoutACheckpoint() {
        ServerStatus.Builder status = ACTIVE.toBuilder();
        status.getJournalNodesBuilder(2).setCheckpointMissing(true);

        assertThat(StopConditions.checkNodes(List.of(status.build()), status.build()))
                .containsExactly("journal-2 has not copied a checkpoint yet");
    }

    @Test
    void namesTheFilesOfANewScanWithEscapedControlCharacters() {
        FsckReport report = FsckReport.newBuilder()
                .setUnderReplicatedBlocks(1)
                .addUnderReplicatedFiles("/a\nb")
                .build();

        assertThat(StopConditions.checkBlocks(report, ACTIVE))
                .singleElement()
                .asString()
                .contains("under-replicated, as in /a")
                .doesNotContain("\n");
    }

    private static ServerStatus createStatus(String name, ServerStatus.Role role, String... journalStates) {
        ServerStatus.Builder status = ServerStatus.newBuilder().setServer(name).setRole(role);
        for (int index = 0; index < journalStates.length; index++) {
            status.addJournalNodesBuilder()
                    .setName("journal-" + index)
                    .setState(journalStates[index])
                    .setLastTransactionId(10);
        }
        return status.build();
    }
}
