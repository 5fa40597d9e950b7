package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.sim.SimulatedNode;

/** The same cases in a journal with a membership, whose process ids are ordered. */
class OrderedProcessIdTest extends DuplicateIdentityTest {
    @BeforeEach
    void recordMembership() {
        cluster.history.enableMembership();
        cluster.getServer(0).getJournal().setNamespaceId(1);
        cluster.getServer(0).getJournal().setFeatureVersion(FeatureVersion.MEMBERSHIP);
        cluster.runPastTimeouts();
        cluster.writeRecords(1);
        cluster.runPastTimeouts();
        assertThat(cluster.getServer(1).getMembers().getVersion()).isEqualTo(1);
    }

    /** No test here: the order excludes the original, so the watermarks may verify a node that has moved. */
    @Override
    void copyAtAnotherAddressCommitsNothingWithoutTheOtherNodes(boolean finalized) {}

    @Test
    void originalFormsNoMajorityAfterACopyAtAnotherAddressHasCommitted() throws IOException {
        nodes.get(0).pause();
        nodes.get(1).pause();
        startCopyOfSecondNode();
        network.addHostAlias("journal-1", copy);
        long recordId = cluster.writeRecords(1);
        List.of(copy, nodes.get(2), servers.get(0), servers.get(1)).forEach(SimulatedNode::losePower);

        resumeOriginal();

        assertThat(cluster.getServer(1).isActive()).isFalse();
        cluster.startJournalNode(2);
        assertThat(cluster.awaitActiveServer().getCommittedRecordId()).isEqualTo(recordId);
    }

    @Test
    void returningServerThatNamesAProcessOfAReplacedDiskIsElectedByTwoNodes() {
        replaceDiskWhileOnlyTheSecondServerKnowsItsProcess();
        assertSecondServerIsElectedByTwoNodes();
    }

    /** No test here: it concerns only the time before finalization. */
    @Override
    void storesNoProcessIdsThatNodesCompareBeforeFinalization() {}
}
