package org.keelfs.metadata.recovery;

import java.util.function.IntPredicate;

/**
 * What block recovery needs to know about pipeline members that cannot produce their replica.
 *
 * @param isLost whether a node's loss is journaled
 * @param isAccountedFor whether each of a node's volumes has been reported completely or its loss is journaled
 */
public record MemberStates(IntPredicate isLost, IntPredicate isAccountedFor) {}
