package org.keelfs.metadata.restore;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RollbackDetected;
import org.keelfs.metadata.proto.SafeModeEdit;

/** The records with which a restored log ends. */
public final class RestoreRecords {
    private RestoreRecords() {}

    /**
     * Returns the same records on every journal node. The first raises an older backup to the version of sealed blocks. The second
     * holds safe mode even if no storage node has evidence of the rollback yet.
     */
    public static List<ByteString> createRecords(String backupDescription) {
        RollbackDetected.Builder rollback =
                RollbackDetected.newBuilder().setEvidence("the journal was restored from the " + backupDescription);
        return Stream.of(
                        EditRecord.newBuilder().setFeatureVersion(FeatureVersion.OLDEST_RUNNING),
                        EditRecord.newBuilder()
                                .setSafeMode(SafeModeEdit.newBuilder().setRollbackDetected(rollback)))
                .map(record -> EditRecords.buildRecord(record, 0).toByteString())
                .toList();
    }
}
