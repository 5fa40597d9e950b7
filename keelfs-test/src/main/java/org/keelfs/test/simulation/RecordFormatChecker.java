package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.EditRecord;

/** Checks that a cluster which can still be rolled back commits no field that its feature version lacks. */
final class RecordFormatChecker {
    private RecordFormatChecker() {}

    /** {@code version} is the feature version after {@code record} was applied. */
    static void checkRecord(EditRecord record, FeatureVersion version) {
        check(
                version.isAtLeast(FeatureVersion.V5) || !hasVersion5Field(record),
                "a record below feature version 5 has a field of version 5: %s",
                record);
    }

    private static boolean hasVersion5Field(EditRecord record) {
        NamespaceEdit edit = record.getNamespace();
        return record.getFeatureVersion() >= FeatureVersion.V5
                || record.getRoster().hasHolderDigests()
                || record.getRoster().hasReturnedUncounted()
                || record.getRoster().getCopyTargets().getOrderedList().stream()
                        .anyMatch(target -> target.getHolderDigest() != 0)
                || edit.getCommitObject().getInheritsAccess()
                || edit.getFinishRecovery().getLossAccepted()
                || edit.getCommitObject().hasInvocation()
                || edit.hasInvocation()
                || edit.getAbandonBlock().getKeptLength() > 0
                || edit.getIssueGeneration().getReopenedMembersCount() > 0
                || edit.getMarkDirectory().getHashesValues()
                || edit.getUpdateWatches().getWatchesList().stream().anyMatch(watch -> watch.getIdleMillis() != 0)
                || edit.getSetSchedule().getRulesList().stream().anyMatch(rule -> rule.getDoneRangesCount() > 0);
    }
}
