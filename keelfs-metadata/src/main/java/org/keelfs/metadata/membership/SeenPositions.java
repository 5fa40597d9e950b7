package org.keelfs.metadata.membership;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.ChangePosition;
import org.keelfs.core.report.proto.LogPosition;

/**
 * What the storage nodes of one namespace have seen, in the highest incarnation that any has. Immutable.
 *
 * @param overall the highest incarnation, epoch and transaction
 * @param epochIds the ids under which the nodes know the epoch of {@code overall}
 * @param changesByEpochId the last change that a node holds of each epoch; replaced only when it changes
 * @param transactionIdsByEpoch the highest transaction seen with each of the latest epochs by nodes that know no epoch id
 *     and no change, as feature versions 1 to 3 leave them; replaced only when it changes
 */
public record SeenPositions(
        LogPosition overall,
        Set<Long> epochIds,
        Map<Long, ChangePosition> changesByEpochId,
        Map<Long, Long> transactionIdsByEpoch) {
    static final SeenPositions NONE = new SeenPositions(LogPosition.getDefaultInstance(), Set.of(), Map.of(), Map.of());

    /** An evicted change returns with its node's next heartbeat. */
    private static final int MAX_EPOCH_COUNT = 256;

    /** Returns the result of adding one node's {@code position}. */
    SeenPositions addPosition(LogPosition position) {
        if (position.getIncarnation() < overall.getIncarnation()) {
            return this;
        }
        SeenPositions known = position.getIncarnation() > overall.getIncarnation() ? NONE : this;
        return new SeenPositions(
                ReportProtocols.mergePositions(overall, position),
                known.addEpochId(position),
                known.addChange(position.getLastChange()),
                known.addTransactionId(position));
    }

    private Map<Long, Long> addTransactionId(LogPosition position) {
        if (position.getEpochId() != 0
                || position.getLastChange().getNumber() != 0
                || position.getCommittedTransactionId()
                        <= transactionIdsByEpoch.getOrDefault(position.getEpoch(), 0L)) {
            return transactionIdsByEpoch;
        }
        NavigableMap<Long, Long> merged = new TreeMap<>(transactionIdsByEpoch);
        merged.put(position.getEpoch(), position.getCommittedTransactionId());
        if (merged.size() > MAX_EPOCH_COUNT) {
            merged.pollFirstEntry();
        }
        return Collections.unmodifiableMap(merged);
    }

    private Set<Long> addEpochId(LogPosition position) {
        Set<Long> knownIds = position.getEpoch() > overall.getEpoch() ? Set.of() : epochIds;
        if (position.getEpoch() < overall.getEpoch()
                || position.getEpochId() == 0
                || knownIds.contains(position.getEpochId())
                || knownIds.size() == MAX_EPOCH_COUNT) {
            return knownIds;
        }
        Set<Long> mergedIds = new HashSet<>(knownIds);
        mergedIds.add(position.getEpochId());
        return Collections.unmodifiableSet(mergedIds);
    }

    private Map<Long, ChangePosition> addChange(ChangePosition change) {
        ChangePosition known = changesByEpochId.getOrDefault(change.getEpochId(), ChangePosition.getDefaultInstance());
        if (change.getNumber() <= known.getNumber()) {
            return changesByEpochId;
        }
        SequencedMap<Long, ChangePosition> merged = new LinkedHashMap<>(changesByEpochId);
        merged.putLast(change.getEpochId(), change);
        if (merged.size() > MAX_EPOCH_COUNT) {
            merged.pollFirstEntry();
        }
        return Collections.unmodifiableMap(merged);
    }
}
