package org.keelfs.metadata.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.namespace.EditPrefetcher;
import org.keelfs.metadata.proto.EditRecord;

/** Applies the records that another server, or an earlier process, has committed. Used on the apply thread. */
final class RecordReplayer {
    /** Fewer records have too few misses to overlap. */
    private static final int MIN_PREFETCHED_RECORD_COUNT = 4;

    /** The rows of more records displace each other from the processor's caches. */
    private static final int PREFETCHED_RECORD_COUNT = 32;

    private RecordReplayer() {}

    /** Halts the server if a record cannot be applied. */
    static void replayRecords(
            NodeRuntime runtime, MetadataState state, long firstTransactionId, List<ByteString> encodedRecords) {
        List<EditRecord> records = new ArrayList<>(encodedRecords.size());
        LongList transactionIds = new LongArrayList(encodedRecords.size());
        long transactionId = firstTransactionId;
        try {
            for (ByteString encoded : encodedRecords) {
                if (!encoded.isEmpty()) {
                    records.add(EditRecords.parseRecord(encoded));
                    transactionIds.add(transactionId);
                }
                transactionId++;
            }
            for (int index = 0; index < records.size(); index++) {
                int endIndex = Math.min(records.size(), index + PREFETCHED_RECORD_COUNT);
                if (index % PREFETCHED_RECORD_COUNT == 0 && endIndex - index >= MIN_PREFETCHED_RECORD_COUNT) {
                    EditPrefetcher.prefetchRows(state.namespace(), records.subList(index, endIndex));
                }
                transactionId = transactionIds.getLong(index);
                state.apply(records.get(index));
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            throw runtime.halt("cannot apply transaction " + transactionId, e);
        }
    }
}
