package org.keelfs.journal.client;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.journal.proto.ServerHealth;

/**
 * A metadata server's view of the replicated log. {@link JournalClient#start} creates one.
 *
 * <p>A method must be called on the server's event loop, unless it says otherwise.
 * No method calls the {@link JournalListener}, or an action,
 * before it returns. Transaction ids start at 1 and ascend; the first id of each epoch carries no record.
 */
public interface Journal extends AutoCloseable {
    /** The largest record that {@link #append} accepts. */
    int MAX_RECORD_BYTES = 16 << 20;

    /**
     * Starts reading the records after {@code appliedTransactionId}, which is 0 or that of a checkpoint that may still
     * be loading. Call it once. Until then the client only watches the journal nodes.
     */
    void startFetching(long appliedTransactionId);

    /** Starts passing those records to the listener, which gets no call before. Call it once the state is loaded. */
    void startApplying();

    /** Sets this server's rank in elections. It starts as {@link Readiness#NOT_ELIGIBLE}. */
    void setReadiness(Readiness readiness);

    /** Sets the committed feature version, which later heartbeats pass to the journal nodes. */
    void setFeatureVersion(int version);

    /** Sets the committed namespace id, by which the journal tells its own directories from those of another file system. */
    void setNamespaceId(long namespaceId);

    /**
     * Appends a non-empty record, which the caller applies itself, and returns its transaction id. The records of one
     * event loop iteration are sent as one batch. Allowed from {@link JournalListener#onPromoted} until {@link
     * JournalListener#onDemoted}.
     */
    long append(ByteString record);

    /**
     * Runs {@code action} once every record appended so far is committed, and a majority has confirmed this server's
     * epoch in a round that began after this call (invariant I1). Actions run in order. Allowed when {@link #append}
     * is. If the epoch ends first, {@code action} never runs.
     */
    void runWhenCommitted(Runnable action);

    /**
     * Runs {@code action} once a majority has confirmed this server's epoch in a round that began after this call. The
     * round has no records, so it waits for no sync. Each call sends a round, so the caller must batch its actions. The action runs
     * on the journal's thread, and gets the last committed transaction id. It never runs if {@code epoch} ends first. Thread-safe.
     */
    void runWhenConfirmed(long epoch, LongConsumer action);

    /** Returns the id of the last transaction that is both applied and known to be committed. */
    long getCommittedTransactionId();

    /**
     * Returns the size of the records that are appended and not committed. The journal does not bound it, so the caller
     * must stop taking requests while it is large.
     */
    long getUncommittedBytes();

    /** Returns the id of the last transaction that was appended or passed to the listener. */
    long getAppliedTransactionId();

    /**
     * Hands the active role to metadata server {@code successorIndex}: calls {@link JournalListener#onDemoted}, commits
     * what is pending, and releases the epoch. If the successor does not take over, any eligible server does. Does
     * nothing unless this server is active.
     */
    void resign(int successorIndex);

    /** Makes every later election of this server exceed {@code epoch}, and starts one if it is active. */
    void requestEpochAbove(long epoch);

    /**
     * Returns the server that a majority of journal nodes hear from as the writer. Empty means that an election is due
     * or running, or that no majority is reachable.
     */
    OptionalInt getActiveServerIndex();

    /**
     * Returns an upper bound on the last transaction of {@code epoch} and all earlier epochs, or {@link Long#MAX_VALUE} if this
     * server has read no later epoch. It is exact for the recent epochs that have ended since the loaded checkpoint.
     */
    long getLastTransactionBound(long epoch);

    /**
     * Returns the newest feature version that the standby {@code peerIndex} supports, as the journal nodes relay it. It is 0
     * unless that server can be elected and its release states the version.
     */
    int getPeerVersion(int peerIndex);

    /** Returns whether a journal node hears from a standby that has caught up with the log. */
    boolean hasStandby();

    /** Returns the restore epoch of the journal that supplies the records, which a later restore does not change. */
    long getRestoreEpoch();

    /**
     * Tells the other servers how well this one can serve. While another does clearly better, this one hands the active role over
     * (invariant I15). Thread-safe.
     */
    void setHealth(ServerHealth health);

    /** Describes what keeps this server from serving normally, in any role. Thread-safe. */
    Optional<String> findImpairment();

    JournalStatus getStatus();

    /** Returns the members as of the last report or change. Thread-safe. */
    MemberStatus getMemberStatus();

    /**
     * Makes {@code next} the membership once the record that was just appended is committed. It must come from {@link
     * MemberChanges}, and no other change may be uncommitted. Allowed when {@link #append} is.
     */
    void changeMembership(Membership next);

    /** Closes all connections. The listener receives no further call. */
    @Override
    void close();
}
