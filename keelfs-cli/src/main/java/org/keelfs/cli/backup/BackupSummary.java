package org.keelfs.cli.backup;

import java.time.Instant;
import org.keelfs.journal.proto.BackupManifest;

/** What the commands print about a backup. */
record BackupSummary(String clusterId, String createdAt, long transactionId, long checkpointTransactionId) {
    static BackupSummary of(BackupManifest manifest) {
        return new BackupSummary(
                manifest.getClusterId(),
                Instant.ofEpochMilli(manifest.getCreatedMillis()).toString(),
                manifest.getLogEnd().getTransactionId(),
                manifest.getCheckpointTransactionId());
    }

    String describe() {
        return "backup of " + createdAt + ", which ends at transaction " + transactionId;
    }
}
