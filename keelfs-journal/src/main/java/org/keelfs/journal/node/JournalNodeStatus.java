package org.keelfs.journal.node;

import java.util.List;
import org.keelfs.journal.log.DamagedRange;

/**
 * A journal node's state, at most one tick old.
 *
 * @param voting false while the node catches up from an empty, old or damaged disk, and until it has saved that it has
 * @param admitted whether a writer has verified, since the node started, that it has all that it acknowledged
 * @param hasWriter whether it hears from the server to which it has promised its epoch
 * @param checkpointTransactionId that of the newest stored checkpoint, or 0
 */
public record JournalNodeStatus(
        boolean voting,
        boolean admitted,
        boolean hasWriter,
        boolean diskStalled,
        long promisedEpoch,
        long firstTransactionId,
        long lastTransactionId,
        long committedTransactionId,
        long checkpointTransactionId,
        List<DamagedRange> damagedRanges) {}
