package org.keelfs.metadata.editlog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.keelfs.metadata.proto.EditRecord;

/** The format version of edit records. */
public final class EditRecords {
    public static final int FORMAT_VERSION = 1;

    private EditRecords() {}

    /** Parses a journaled record, and refuses one that this release cannot apply exactly. */
    public static EditRecord parseRecord(ByteString bytes) throws InvalidProtocolBufferException {
        EditRecord record = EditRecord.parseFrom(bytes);
        if (record.getFormatVersion() != FORMAT_VERSION) {
            throw new InvalidProtocolBufferException(
                    "edit record has format version " + record.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        return record;
    }
}
