package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DistinctIntListTest {
    @Test
    void equalsALinkedSetAtEverySizeAndAfterAClear() {
        SplittableRandom random = new SplittableRandom(1);
        DistinctIntList list = new DistinctIntList();
        for (int additionCount = 100; additionCount >= 0; additionCount--) {
            Set<Integer> expected = new LinkedHashSet<>();
            list.clear();
            random.ints(additionCount, 0, 80)
                    .forEach(value -> assertThat(list.add(value)).isEqualTo(expected.add(value)));

            assertThat(list.intStream().boxed().toList()).containsExactlyElementsOf(expected);
            assertThat(list.contains(-1)).isFalse();
        }
    }
}
