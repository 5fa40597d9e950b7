package org.keelfs.metadata.recovery;

import java.util.List;
import java.util.OptionalLong;

/** The result of {@link OpenBlockLength#decideLength}. */
public sealed interface LengthDecision {
    /** Returns the length that includes every acknowledged byte and none that a recovery can drop, if one is known. */
    default OptionalLong visibleLength() {
        return OptionalLong.empty();
    }

    /**
     * The first {@code length} bytes include every acknowledged byte.
     *
     * @param holders the nodes that have exactly {@code length} bytes; empty if that is 0
     * @param extensionTargets the members whose extension to {@code length} would make it visible, if it is not
     */
    record Length(long length, List<Integer> holders, OptionalLong visibleLength, List<Integer> extensionTargets)
            implements LengthDecision {}

    /** A member that has not answered may be the only one with every acknowledged byte. */
    record Wait() implements LengthDecision {}

    /** No further answer is due, and the longest usable replica may lack saved bytes. */
    record LossRisk(String reason) implements LengthDecision {}
}
