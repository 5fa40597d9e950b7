package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import org.keelfs.metadata.admin.proto.AuditEntry;
import org.keelfs.metadata.admin.proto.AuditLog;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.OperatorAction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The most recent operator actions. It is durable state, so every server has the same. Apply thread only. */
public final class AuditTrail implements DurableState {
    static final int MAX_ENTRIES = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);

    private final Deque<AuditEntry> entries = new ArrayDeque<>();
    private long totalCount;

    /** Applies any edit record; one without an operator action changes nothing. */
    public void apply(EditRecord record) {
        if (!record.hasOperatorAction()) {
            return;
        }
        OperatorAction action = record.getOperatorAction();
        AuditEntry entry = AuditEntry.newBuilder()
                .setTimeMillis(record.getTimeMillis())
                .setUser(action.getUser())
                .setAction(action.getDescription())
                .setReason(action.getReason())
                .setCoverage(action.getCoverage())
                .build();
        entries.addLast(entry);
        if (entries.size() > MAX_ENTRIES) {
            entries.removeFirst();
        }
        totalCount++;
        // The text format quotes and escapes the operator's text, so that it stays on one line.
        LOG.info(
                "Operator action {}: {}",
                totalCount,
                TextFormat.printer()
                        .escapingNonAscii(false)
                        .emittingSingleLine(true)
                        .printToString(entry));
    }

    public AuditLog getLog() {
        return AuditLog.newBuilder()
                .addAllEntries(entries)
                .setTotalCount(totalCount)
                .build();
    }

    @Override
    public String getName() {
        return "audit";
    }

    @Override
    public ByteString saveSection() {
        return getLog().toByteString();
    }

    @Override
    public void loadSection(ByteString section) throws InvalidProtocolBufferException {
        AuditLog log = AuditLog.parseFrom(section);
        entries.addAll(log.getEntriesList());
        totalCount = log.getTotalCount();
    }
}
