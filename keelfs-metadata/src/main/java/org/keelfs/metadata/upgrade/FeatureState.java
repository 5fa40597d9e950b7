package org.keelfs.metadata.upgrade;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UInt32Value;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.proto.EditRecord;

/** The feature version as of the last applied record. */
public final class FeatureState implements DurableState {
    private final FeatureVersion version = new FeatureVersion();

    /** Returns the record that raises the version to {@code newVersion}. */
    public static EditRecord.Builder createUpgradeRecord(int newVersion) {
        return EditRecord.newBuilder().setFeatureVersion(newVersion);
    }

    public FeatureVersion getVersion() {
        return version;
    }

    public void apply(int newVersion) {
        if (newVersion < FeatureVersion.V1 || newVersion > FeatureVersion.NEWEST) {
            throw new IllegalArgumentException(
                    "feature version must be from 1 to " + FeatureVersion.NEWEST + ", got " + newVersion);
        }
        version.raiseTo(newVersion);
    }

    @Override
    public String getName() {
        return "features";
    }

    @Override
    public int getFormatVersion() {
        return version.getNumber();
    }

    @Override
    public ByteString saveSection() {
        return UInt32Value.of(version.getNumber()).toByteString();
    }

    @Override
    public void loadSection(ByteString section) throws InvalidProtocolBufferException {
        apply(UInt32Value.parseFrom(section).getValue());
    }
}
