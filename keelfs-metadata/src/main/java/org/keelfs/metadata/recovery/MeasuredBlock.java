package org.keelfs.metadata.recovery;

import java.util.List;

/** An open block, the answers of its members in the order in which they were named, and the decision that follows from them. */
public record MeasuredBlock(OpenBlock block, List<MemberAnswer> answers, LengthDecision decision) {}
