package org.keelfs.journal.log;

import org.keelfs.journal.proto.Position;

/** The unreadable batches after {@code previous}, up to and including {@code end}. */
public record DamagedRange(Position previous, Position end) {
    public long getFirstTransactionId() {
        return previous.getTransactionId() + 1;
    }
}
