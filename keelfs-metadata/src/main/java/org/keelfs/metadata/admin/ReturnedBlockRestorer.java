package org.keelfs.metadata.admin;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.write.BlockReplacer;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.RepairManager;

/**
 * Restores lost blocks from stale replicas that start with their bytes, as when the members of an append return after the block was
 * closed without them. Apply thread only.
 */
public final class ReturnedBlockRestorer implements AutoCloseable {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);

    /** A failed attempt writes two records, so the interval doubles up to this. */
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(10);

    private final ClusterView cluster;
    private final EditLog editLog;
    private final BlockReplacer replacer;
    private final RepairManager repair;
    private Duration interval = MIN_INTERVAL;
    private Cancellable timer;
    private long lastBlockId = Long.MIN_VALUE;

    public ReturnedBlockRestorer(ClusterView cluster, EditLog editLog, BlockReplacer replacer, RepairManager repair) {
        this.cluster = cluster;
        this.editLog = editLog;
        this.replacer = replacer;
        this.repair = repair;
        timer = cluster.applyLoop().schedule(interval, this::startPass);
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private void startPass() {
        if (repair.getLastScan().getUnreadableBlockCount() == 0 || !mayCopy()) {
            schedulePass(MIN_INTERVAL);
            return;
        }
        new AppendedBlockRestore(
                        cluster,
                        editLog,
                        replacer,
                        new CallbackReply<>(
                                _ -> schedulePass(MIN_INTERVAL),
                                _ -> schedulePass(Comparators.min(interval.multipliedBy(2), MAX_INTERVAL))))
                .restoreBlocks(this::selectSources);
    }

    private void schedulePass(Duration delay) {
        interval = delay;
        timer = cluster.applyLoop().schedule(delay, this::startPass);
    }

    /** An unreported node may have a current replica (I8). */
    private boolean mayCopy() {
        return !cluster.safeMode().isOn() && cluster.accounting().getPossibleHolderCount() == 0;
    }

    /** Takes only as many blocks as start at once, so that no copy starts in a later safe mode. The next pass continues after them. */
    private List<ClassifiedReplica> selectSources(List<ClassifiedReplica> replicas) {
        NavigableMap<Long, List<ClassifiedReplica>> sourcesByBlockId = replicas.stream()
                .filter(classified -> mayCopy() && isSafeSource(classified))
                .collect(groupingBy(classified -> classified.replica().blockId(), TreeMap::new, Collectors.toList()));
        List<Long> blockIds = sourcesByBlockId.tailMap(lastBlockId, false).keySet().stream()
                .limit(AppendedBlockRestore.MAX_RUNNING_COUNT)
                .toList();
        lastBlockId = blockIds.size() < AppendedBlockRestore.MAX_RUNNING_COUNT ? Long.MIN_VALUE : blockIds.getLast();
        return blockIds.stream()
                .map(sourcesByBlockId::get)
                .flatMap(List::stream)
                .toList();
    }

    /** After a restore, a replica may hold the bytes of a discarded history. Nodes of earlier releases also copy those of a failed append. */
    private boolean isSafeSource(ClassifiedReplica classified) {
        long blockId = classified.replica().blockId();
        return classified.verdict() == Verdict.STALE
                && replacer.isUnreadable(blockId)
                && StampCounter.getIncarnation(classified.replica().stamp())
                        == cluster.blocks().getStampCounter().getIncarnation()
                && cluster.liveness().supportsVersion3(classified.nodeIndex());
    }
}
