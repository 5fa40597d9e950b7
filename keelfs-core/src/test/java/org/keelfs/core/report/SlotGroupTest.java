package org.keelfs.core.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.ProtocolViolationException;

class SlotGroupTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodesSlotsOfAnyCountRangeAndOrder() {
        for (int round = 0; round < 5000; round++) {
            int[] slots = random.ints(
                            random.nextInt(1, SlotGroup.CAPACITY + 1), 0, Integer.MAX_VALUE >>> random.nextInt(31))
                    .toArray();
            IntList decoded = new IntArrayList();

            SlotGroup.decodeGroups(
                    encodeSlots(slots), group -> decoded.addAll(IntArrayList.wrap(group.getSlots(), group.size())));

            assertThat(decoded.toIntArray())
                    .isEqualTo(IntStream.of(slots).sorted().toArray());
        }
    }

    @Test
    void takesLessThanTwoBytesForAReplicaAtFullScale() {
        int slotRange = 95_000_000 / 26_000 * SlotGroup.CAPACITY;

        assertThat(encodeSlots(random.ints(SlotGroup.CAPACITY, 0, slotRange).toArray())
                        .size())
                .isLessThan(465);
    }

    @Test
    void rejectsEveryTruncatedGroup() {
        ByteString encoded = encodeSlots(random.ints(100, 0, 1_000_000).toArray());
        for (int length = 1; length < encoded.size(); length++) {
            ByteString truncated = encoded.substring(0, length);
            assertThatThrownBy(() -> SlotGroup.decodeGroups(truncated, _ -> true))
                    .isInstanceOf(ProtocolViolationException.class);
        }
    }

    private static ByteString encodeSlots(int[] slots) {
        SlotGroup group = new SlotGroup();
        IntStream.of(slots).forEach(slot -> group.add(slot, 1, 1));
        ByteBuffer buffer = SlotGroup.getEmptyBuffer();
        group.encode(buffer);
        return ByteString.copyFrom(buffer.flip());
    }
}
