package org.keelfs.metadata.restore;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.order.proto.RestoreTrashOrder;
import org.keelfs.core.order.proto.TrashPage;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.Verdict;

/** Selects the trash entries that the blocks of a restored backup lack. It does no I/O. Apply thread only. */
final class TrashSelector {
    private static final Comparator<ReplicaVersion> LENGTH_ORDER =
            Comparator.comparingLong(ReplicaVersion::getLength).thenComparingLong(ReplicaVersion::getGenerationStamp);

    private final RestoredBlocks restored;
    private final BlockTable blocks;

    /** The nodes whose entry has been selected and not released. Each counts as a replica. */
    private final SetMultimap<Long, Integer> restoringNodesByBlockId = HashMultimap.create();

    TrashSelector(RestoredBlocks restored) {
        this.restored = restored;
        blocks = restored.cluster().blocks();
    }

    /** Returns at most one of the entries in the node's {@code page} for each block. The caller passes the result to {@link #releaseItems}. */
    List<RestoreTrashOrder.Item> selectItems(int nodeIndex, TrashPage page) {
        List<RestoreTrashOrder.Item> items = new ArrayList<>();
        page.getReplicasList().stream()
                .filter(entry ->
                        blocks.exists(entry.getBlockId()) && restored.isOfThisHistory(entry.getGenerationStamp()))
                .collect(Collectors.groupingBy(ReplicaVersion::getBlockId, LinkedHashMap::new, Collectors.toList()))
                .forEach((blockId, blockEntries) -> {
                    ClassifiedReplica existing = restored.findReplica(blockId, nodeIndex);
                    ReplicaVersion selected = blocks.isOpen(blockId)
                            ? selectForOpenBlock(blockEntries, existing)
                            : selectForClosedBlock(blockEntries, existing);
                    if (selected != null) {
                        restoringNodesByBlockId.put(blockId, nodeIndex);
                        items.add(RestoreTrashOrder.Item.newBuilder()
                                .setReplica(selected)
                                .setReplacedStamp(
                                        existing == null
                                                ? 0
                                                : existing.replica().stamp())
                                .build());
                    }
                });
        Set<Long> selectedBlockIds = items.stream()
                .map(item -> item.getReplica().getBlockId())
                .collect(Collectors.toCollection(HashSet::new));
        for (ReplicaVersion entry : page.getCorruptReplicasList()) {
            if (mayBeSalvaged(nodeIndex, entry) && selectedBlockIds.add(entry.getBlockId())) {
                items.add(RestoreTrashOrder.Item.newBuilder().setReplica(entry).build());
            }
        }
        return items;
    }

    /** Returns whether the corrupt {@code entry} may start with bytes that no intact replica has. It never counts as a replica. */
    private boolean mayBeSalvaged(int nodeIndex, ReplicaVersion entry) {
        long blockId = entry.getBlockId();
        if (!blocks.exists(blockId)
                || !restored.isOfThisHistory(entry.getGenerationStamp())
                || restoringNodesByBlockId.containsKey(blockId)
                || restored.findReplica(blockId, nodeIndex) != null) {
            return false;
        }
        return blocks.isOpen(blockId)
                ? restored.findSealRule(blockId) != null
                        && entry.getGenerationStamp() >= blocks.getStamp(blockId)
                        && restored.getReplicas(blockId).stream()
                                .noneMatch(classified -> restored.isUsable(classified.replica()))
                : restored.cluster().locations().getCurrentNodes(blockId).length == 0
                        && restored.cluster()
                                .locations()
                                .wouldBeCurrent(blockId, entry.getGenerationStamp(), entry.getLength() - 1);
    }

    /** Stops counting {@code items}, which have been reported or have failed. */
    void releaseItems(int nodeIndex, List<RestoreTrashOrder.Item> items) {
        items.forEach(item -> restoringNodesByBlockId.remove(item.getReplica().getBlockId(), nodeIndex));
    }

    /**
     * A replica that another backup may need gives way only to the block's first current one. Once the restore has finished, further
     * replicas are left to repair.
     */
    private @Nullable ReplicaVersion selectForClosedBlock(
            List<ReplicaVersion> entries, @Nullable ClassifiedReplica existing) {
        long blockId = entries.getFirst().getBlockId();
        Set<Integer> holders = new HashSet<>(restoringNodesByBlockId.get(blockId));
        for (int nodeIndex : restored.cluster().locations().getCurrentNodes(blockId)) {
            holders.add(nodeIndex);
        }
        Verdict verdict = existing == null ? null : existing.verdict();
        if (verdict == Verdict.CURRENT
                || holders.size()
                        >= (verdict == Verdict.UNKNOWN || !restored.isRestoring()
                                ? 1
                                : blocks.getReplication(blockId))) {
            return null;
        }
        return entries.stream()
                .filter(entry -> restored.cluster()
                        .locations()
                        .wouldBeCurrent(blockId, entry.getGenerationStamp(), entry.getLength()))
                .findFirst()
                .orElse(null);
    }

    /**
     * The block's length is unknown, so each node gets its longest replica: a later stamp can belong to the copy of a truncated block.
     * Only the node knows the length of an unfinalized replica, which is no such copy.
     */
    private @Nullable ReplicaVersion selectForOpenBlock(
            List<ReplicaVersion> entries, @Nullable ClassifiedReplica existing) {
        SealRule rule = restored.findSealRule(entries.getFirst().getBlockId());
        if (rule == null) {
            return null;
        }
        ReplicaVersion best = entries.stream()
                .filter(entry -> entry.getGenerationStamp() >= rule.committedStamp())
                .max(LENGTH_ORDER)
                .orElse(null);
        if (best == null
                || existing == null
                || !restored.isUsable(existing.replica())
                || existing.replica().stamp() < rule.committedStamp()) {
            return best;
        }
        Replica replica = existing.replica();
        if (!replica.isFinalized() && replica.stamp() != best.getGenerationStamp()) {
            return best.getGenerationStamp() > replica.stamp()
                            && best.getLength() >= Math.max(replica.length(), rule.recordedLength())
                    ? best
                    : null;
        }
        return LENGTH_ORDER.compare(
                                best, OrderProtocol.createVersion(replica.blockId(), replica.stamp(), replica.length()))
                        > 0
                ? best
                : null;
    }
}
