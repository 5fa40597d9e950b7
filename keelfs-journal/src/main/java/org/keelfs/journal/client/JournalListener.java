package org.keelfs.journal.client;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Receives records and role changes on the client's event loop. A server starts as a standby. Each {@link #onPromoted}
 * is followed by {@link #onDemoted}, and then by {@link #onStandby} or {@link #onReloadRequired}.
 */
public interface JournalListener {
    /**
     * Applies consecutive committed records that this client did not append, a few hundred per task. An empty record
     * marks the start of an epoch, and changes nothing.
     */
    void applyRecords(long firstTransactionId, List<ByteString> records);

    /**
     * Called once, when this client has first applied everything that a majority of journal nodes report as committed,
     * and before any {@link #onPromoted}.
     */
    void onCaughtUp();

    /** This server is active: all earlier records are applied, and a record of {@code epoch} is committed. */
    void onPromoted(long epoch);

    /**
     * The active lost its majority for two election timeouts, or regained it. It keeps its epoch, and pending actions
     * run if the majority returns. It should close its client connections and refuse calls in between.
     */
    void onQuorumChanged(boolean hasQuorum);

    /** Appending is no longer allowed. Pending actions may still run. */
    void onDemoted();

    /**
     * The epoch has ended, and the records after {@code committedId} up to {@code lastId} are not known to be committed. Reverts
     * all of them, or returns false to get {@link #onReloadRequired}. The successor may still commit any prefix of them.
     */
    default boolean tryUndoRecords(long committedId, long lastId) {
        return false;
    }

    /** Every applied record is committed and tailing resumes. Actions that have not run never will. */
    void onStandby();

    /**
     * The applied state cannot be continued, because it holds records that did not commit or the log was trimmed past
     * it. The client has closed itself. Load the newest checkpoint and start a new client.
     */
    void onReloadRequired(String reason);
}
