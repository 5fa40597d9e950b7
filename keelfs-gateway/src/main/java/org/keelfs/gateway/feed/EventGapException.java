package org.keelfs.gateway.feed;

import java.io.IOException;
import org.keelfs.metadata.api.ChangeRange;

/** The feed cannot continue from a reader's position. */
public final class EventGapException extends IOException {
    private static final long serialVersionUID = 1;

    EventGapException(String path, long requestedTxid, long availableTxid) {
        super(formatMessage(path, requestedTxid, availableTxid));
    }

    private static String formatMessage(String path, long requestedTxid, long availableTxid) {
        if (availableTxid == ChangeRange.UNWATCHED.afterTxid()) {
            return ("events of %s after txid %d are missing: the path was never watched, its watch has expired or was"
                            + " stopped, or the cluster was restored. Start a new watch")
                    .formatted(path, requestedTxid);
        }
        return requestedTxid < availableTxid
                ? ("events of %s after txid %d are missing: they were evicted, the path was not watched, or the"
                                + " cluster was restored. The feed is complete after txid %d")
                        .formatted(path, requestedTxid, availableTxid)
                : "txid %d is beyond the last one, %d: it is of another cluster, or the cluster was restored"
                        .formatted(requestedTxid, availableTxid);
    }
}
