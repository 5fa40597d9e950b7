package org.keelfs.metadata.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.recovery.MemberAnswer.Kind;

class OpenBlockLengthTest {
    /** An append to 619 bytes, whose first member has restarted with 964. */
    private static final OpenBlock BLOCK = new OpenBlock(4, 10, 10, 619, 619, new int[] {2, 0}, 1, false);

    @Test
    void showsTheLongerOfTwoRestartedReplicas() {
        assertThat(findVisibleLength(Kind.STORED)).hasValue(964);
    }

    /** A running recovery has finalized the second member, and commits its length without the first one's answer. */
    @Test
    void showsNoBytesBeyondACompleteReplica() {
        assertThat(findVisibleLength(Kind.COMPLETE)).isEmpty();
    }

    private static OptionalLong findVisibleLength(Kind secondKind) {
        List<MemberAnswer> answers =
                List.of(new MemberAnswer(2, Kind.STORED, 964, true), new MemberAnswer(0, secondKind, 619, true));
        return OpenBlockLength.decideLength(BLOCK, answers, /* syncsOnFlush= */ true)
                .visibleLength();
    }
}
