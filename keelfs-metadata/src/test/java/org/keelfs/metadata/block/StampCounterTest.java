package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StampCounterTest {
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, StampCounter.MAX_INCARNATION + 1, Integer.MAX_VALUE})
    void rejectsIncarnationOutOfRange(int incarnation) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new StampCounter().startIncarnation(incarnation))
                .withMessageContaining("got " + incarnation);
    }
}
