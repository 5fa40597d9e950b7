package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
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
        // Printing the message by reflection would take 100 ms the first time, in the middle of a planned failover.
        LOG.info(
                "Operator action {}: time_millis: {} user: {} action: {} reason: {} coverage: {}",
                totalCount,
                entry.getTimeMillis(),
                quoteText(entry.getUser()),
                quoteText(entry.getAction()),
                quoteText(entry.getReason()),
                entry.getCoverage());
    }

    public long getTotalCount() {
        return totalCount;
    }

    public AuditLog getLog() {
        return getLog(totalCount);
    }

    /** Returns the log without the entries that follow the first {@code actionCount} actions. */
    public AuditLog getLog(long actionCount) {
        return AuditLog.newBuilder()
                .addAllEntries(entries.stream()
                        .limit(Math.max(0, entries.size() - (totalCount - actionCount)))
                        .toList())
                .setTotalCount(actionCount)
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

    private static String quoteText(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
    }
}
