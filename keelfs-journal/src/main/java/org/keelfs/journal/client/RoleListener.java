package org.keelfs.journal.client;

import com.google.protobuf.ByteString;
import java.util.List;

/** Receives the events of a {@link RoleMachine}, on the journal's event loop. Each callback must run on that loop too. */
interface RoleListener {
    /** Applies committed records, and then runs {@code callback}. */
    void applyRecords(long firstTransactionId, List<ByteString> records, Runnable callback);

    void onCaughtUp();

    void onPromoted(QuorumWriter writer);

    void onQuorumChanged(boolean hasQuorum);

    /** Stops appending, and runs {@code callback} after the last records have been submitted. */
    void onDemoted(Runnable callback);

    /** Runs {@code callback} once the applied state ends at {@code committedId}, or closes the machine. */
    void onEpochEnded(long committedId, Runnable callback);

    void onReloadRequired(String reason);
}
