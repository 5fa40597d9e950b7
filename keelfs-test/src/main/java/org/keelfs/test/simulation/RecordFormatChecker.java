package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import org.keelfs.core.version.FeatureVersion;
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
        return record.getFeatureVersion() >= FeatureVersion.V5;
    }
}
