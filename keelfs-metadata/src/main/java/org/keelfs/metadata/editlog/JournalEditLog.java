package org.keelfs.metadata.editlog;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.client.Journal;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.EditRecordOrBuilder;

/** The edit log of one epoch, on the journal. */
public final class JournalEditLog implements EditLog, AutoCloseable {
    private final NodeRuntime runtime;
    private final Journal journal;
    private final long epoch;
    private final long epochId;
    private final FeatureVersion featureVersion;
    private final Consumer<EditRecord> applier;
    private final Predicate<EditRecordOrBuilder> isChange;
    private final CompletableFuture<?> startupCompletion;

    /** The last record that raised no inode version, and so can have affected any result. */
    private volatile long lastUnversionedId;

    private boolean epochIdJournaled;
    private boolean applying;
    private boolean closed;

    public JournalEditLog(
            NodeRuntime runtime,
            Journal journal,
            long epoch,
            FeatureVersion featureVersion,
            Consumer<EditRecord> applier,
            Predicate<EditRecordOrBuilder> isChange,
            CompletableFuture<?> startupCompletion) {
        this.runtime = runtime;
        this.journal = journal;
        this.epoch = epoch;
        epochId = runtime.createRandom().nextLong(1, Long.MAX_VALUE);
        this.featureVersion = featureVersion;
        this.applier = applier;
        this.isChange = isChange;
        this.startupCompletion = startupCompletion;
    }

    @Override
    public long append(EditRecord.Builder builder) {
        if (!epochIdJournaled && isChange.test(builder)) {
            epochIdJournaled = true;
            builder.setEpochId(epochId);
        }
        EditRecord record = EditRecords.buildRecord(builder, runtime.getClock().wallTimeMillis());
        if (closed || applying) {
            throw runtime.halt("record appended " + (closed ? "after its epoch" : "within another") + ": " + record);
        }
        // No query's result depends on the records of repair, which follow each other for minutes.
        if (!record.hasNamespace()
                && !record.getRoster().hasCopyTargets()
                && !record.getRoster().hasHolderDigests()
                && !record.getRoster().hasReplicaBounds()) {
            lastUnversionedId = journal.getAppliedTransactionId() + 1;
        }
        // The record is applied first, so that one that cannot be applied never reaches the other servers.
        applying = true;
        try {
            applier.accept(record);
        } catch (RuntimeException e) {
            throw runtime.halt("cannot apply " + record, e);
        }
        applying = false;
        return journal.append(record.toByteString());
    }

    @Override
    public void runWhenCommitted(Runnable action) {
        if (!closed) {
            journal.runWhenCommitted(action);
        }
    }

    /**
     * Starts a round that needs no sync, for queries that have already been computed. {@code action} gets the highest transaction
     * id on which their results may depend, and never runs if the epoch ends first. Thread-safe.
     */
    public void confirmResults(LongConsumer action) {
        long unversionedId = lastUnversionedId;
        journal.runWhenConfirmed(epoch, committedId -> action.accept(committedId >= unversionedId ? committedId : -1));
    }

    @Override
    public boolean isOpen() {
        return !closed;
    }

    @Override
    public FeatureVersion getFeatureVersion() {
        return featureVersion;
    }

    @Override
    public CompletableFuture<?> getStartupCompletion() {
        return startupCompletion;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getLastAppliedTransactionId() {
        return journal.getAppliedTransactionId();
    }

    @Override
    public long getCommittedTransactionId() {
        return journal.getCommittedTransactionId();
    }

    @Override
    public long getLastTransactionBound(long earlierEpoch) {
        return journal.getLastTransactionBound(earlierEpoch);
    }

    @Override
    public long getEpochId() {
        return epochId;
    }

    @Override
    public void requestEpochAbove(long seenEpoch) {
        journal.requestEpochAbove(seenEpoch);
    }

    @Override
    public long getUncommittedBytes() {
        return journal.getUncommittedBytes();
    }

    /** Ends the epoch. Actions that are already waiting may still run. */
    @Override
    public void close() {
        closed = true;
    }
}
