package org.keelfs.metadata.api;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.feed.proto.ChangePage;

/**
 * A page of the change feed before its events are decoded, which is left to the caller's thread. {@link ChangePage} defines the txids.
 *
 * @param filter returns what the reader may see of a stored event, null, or {@link #GAP}
 */
public record ChangeRange(
        long afterTxid,
        long lastTxid,
        long newestTxid,
        List<byte[]> storedEvents,
        Function<ChangeEvent, @Nullable ChangeEvent> filter) {

    /** The filter's result if it cannot decide whether the reader may see an event. */
    public static final ChangeEvent GAP = ChangeEvent.getDefaultInstance();

    /** The answer to a position in a path that no watch covers. Its txids equal no position, so the reader sees a gap. */
    public static final ChangeRange UNWATCHED = new ChangeRange(-1, -1, -1, List.of(), event -> event);

    public ChangePage decodePage() {
        ChangePage.Builder page = ChangePage.newBuilder()
                .setAfterTxid(afterTxid)
                .setLastTxid(lastTxid)
                .setNewestTxid(newestTxid);
        for (byte[] stored : storedEvents) {
            try {
                ChangeEvent storedEvent = ChangeEvent.parseFrom(stored);
                ChangeEvent event = filter.apply(storedEvent);
                if (GAP.equals(event)) {
                    page.clearEvents().setAfterTxid(storedEvent.getTxid());
                } else if (event != null) {
                    page.addEvents(event);
                }
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("an event after txid " + afterTxid + " is malformed", e);
            }
        }
        return page.build();
    }
}
