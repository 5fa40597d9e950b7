package org.keelfs.metadata.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.restore.SealRule.Candidate;
import org.keelfs.metadata.restore.SealRule.Decision;

class SealRuleTest {
    private static final String LOST_VOLUME = "a volume is lost";

    private final SealRule newBlock = new SealRule(10, 0, 100, 3, /* prefixesAreMarked= */ true);
    private final SealRule appendedBlock = new SealRule(10, 500, 500, 3, /* prefixesAreMarked= */ true);

    @Test
    void takesTheLongestReplicaOfTheHighestStamp() {
        List<Candidate> candidates = List.of(
                createMember(0, 10, 900), createMember(1, 12, 700), createMember(2, 12, 600), createOther(3, 12, 700));

        assertThat(newBlock.decideVersion(candidates, LOST_VOLUME))
                .isEqualTo(new Decision(12, 700, List.of(1, 3), null));
    }

    @Test
    void passesOverATruncatedCopyThatLacksTheRecordedLength() {
        List<Candidate> candidates = List.of(createMember(0, 10, 700), createOther(3, 12, 50));

        assertThat(newBlock.decideVersion(candidates, null)).isEqualTo(new Decision(10, 700, List.of(0), null));
    }

    @Test
    void trustsASingleUnfinalizedMemberOnlyIfNoOtherReplicaCanExist() {
        List<Candidate> candidates = List.of(createMember(0, 10, 700));

        assertThat(newBlock.decideVersion(candidates, null).lossRisk()).isNull();
        assertThat(newBlock.decideVersion(candidates, LOST_VOLUME).lossRisk()).contains("700", LOST_VOLUME);
    }

    @Test
    void trustsTwoMembers() {
        List<Candidate> candidates = List.of(createMember(0, 10, 300), createMember(1, 10, 700));

        assertThat(newBlock.decideVersion(candidates, LOST_VOLUME)).isEqualTo(new Decision(10, 700, List.of(1), null));
    }

    @Test
    void trustsAFinalizedReplicaUnlessItMayPredateTheAppend() {
        assertThat(appendedBlock
                        .decideVersion(List.of(createOther(3, 10, 501)), LOST_VOLUME)
                        .lossRisk())
                .isNull();
        assertThat(appendedBlock
                        .decideVersion(List.of(createOther(3, 10, 500), createOther(4, 10, 500)), LOST_VOLUME)
                        .lossRisk())
                .contains(LOST_VOLUME);
    }

    @Test
    void keepsTheSavedLengthOfAnAppendWithoutAUsableReplica() {
        Decision decision =
                appendedBlock.decideVersion(List.of(createMember(0, 9, 800), createOther(3, 12, 499)), null);

        assertThat(decision.length()).isEqualTo(500);
        assertThat(decision.holders()).isEmpty();
        assertThat(decision.lossRisk()).contains("records 500 bytes");
    }

    @Test
    void offersAnOlderStampOfANewBlockToTheOperator() {
        Decision decision = newBlock.decideVersion(List.of(createMember(0, 9, 800), createMember(1, 9, 800)), null);

        assertThat(decision.stamp()).isEqualTo(9);
        assertThat(decision.length()).isEqualTo(800);
        assertThat(decision.lossRisk()).contains("stamp 10");
    }

    @Test
    void dropsAnUnwrittenBlockOnlyIfAMemberShowsThatItIsEmpty() {
        SealRule rule = new SealRule(10, 0, 0, 3, /* prefixesAreMarked= */ true);
        List<Candidate> candidates = List.of(createMember(0, 10, 0));

        assertThat(rule.decideVersion(candidates, null)).isEqualTo(new Decision(10, 0, List.of(), null));
        assertThat(rule.decideVersion(candidates, LOST_VOLUME).lossRisk()).contains(LOST_VOLUME);
        assertThat(rule.decideVersion(List.of(), null).lossRisk()).contains("no pipeline member");
        assertThat(rule.decideVersion(List.of(), LOST_VOLUME).lossRisk()).contains(LOST_VOLUME);
    }

    @Test
    void trustsNoReplicaFromBeforeAnAppendWithoutAMember() {
        Decision decision = appendedBlock.decideVersion(List.of(createOther(3, 10, 500)), null);

        assertThat(decision.length()).isEqualTo(500);
        assertThat(decision.lossRisk()).contains("no pipeline member");
    }

    @Test
    void trustsNoPrefixCopyWhateverItsStampAndNode() {
        List<Candidate> candidates = List.of(createPrefixOnMember(0, 12, 700), createPrefixOnMember(1, 10, 700));

        assertThat(newBlock.decideVersion(candidates, null).lossRisk()).contains("700", "may have shortened");
    }

    @Test
    void takesAPrefixCopyOnlyIfItHasEveryByteOfTheBestOtherReplica() {
        Candidate whole = createOther(3, 10, 900);

        assertThat(newBlock.decideVersion(List.of(whole, createPrefixOnMember(0, 12, 700)), LOST_VOLUME))
                .isEqualTo(new Decision(10, 900, List.of(3), null));
        assertThat(newBlock.decideVersion(List.of(whole, createPrefixOnMember(0, 12, 950)), LOST_VOLUME))
                .isEqualTo(new Decision(12, 950, List.of(0), null));
    }

    @Test
    void trustsNoShortReplicaBesideAPrefixCopyWithTheRecordedLength() {
        List<Candidate> candidates = List.of(createMember(0, 10, 50), createPrefixOnMember(1, 10, 700));

        assertThat(newBlock.decideVersion(candidates, null).lossRisk()).contains("700");
    }

    @Test
    void trustsNoUnmarkedCopyOfAnEarlierReleaseBesideALostVolume() {
        SealRule rule = new SealRule(10, 0, 100, 3, /* prefixesAreMarked= */ false);
        List<Candidate> candidates = List.of(createOther(3, 10, 700));

        assertThat(rule.decideVersion(candidates, LOST_VOLUME).lossRisk()).contains(LOST_VOLUME);
        assertThat(rule.decideVersion(candidates, null).lossRisk()).isNull();
    }

    private static Candidate createMember(int nodeIndex, long stamp, long length) {
        return new Candidate(
                nodeIndex, stamp, length, /* finalized= */ false, /* member= */ true, /* possiblyPrefix= */ false);
    }

    private static Candidate createOther(int nodeIndex, long stamp, long length) {
        return new Candidate(
                nodeIndex, stamp, length, /* finalized= */ true, /* member= */ false, /* possiblyPrefix= */ false);
    }

    private static Candidate createPrefixOnMember(int nodeIndex, long stamp, long length) {
        return new Candidate(
                nodeIndex, stamp, length, /* finalized= */ true, /* member= */ true, /* possiblyPrefix= */ true);
    }
}
