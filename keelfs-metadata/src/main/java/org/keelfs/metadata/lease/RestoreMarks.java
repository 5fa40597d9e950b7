package org.keelfs.metadata.lease;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.keelfs.metadata.lease.proto.Lease;

/**
 * The files that were open at a restore, and whose stored lease does not say so yet. Rewriting a million leases would take the
 * restore's record seconds. Unlike a {@link BitSet}, it can be read while one thread clears marks.
 */
final class RestoreMarks {
    static final RestoreMarks NONE = new RestoreMarks(new long[0]);

    private final long[] words;

    RestoreMarks(BitSet inodes) {
        this(inodes.toLongArray());
    }

    private RestoreMarks(long[] words) {
        this.words = words;
    }

    RestoreMarks createCopy() {
        return new RestoreMarks(words.clone());
    }

    boolean isMarked(int inode) {
        return inode / Long.SIZE < words.length && (words[inode / Long.SIZE] & 1L << inode) != 0;
    }

    /** Returns {@code stored} as the restore has left it. */
    Lease applyMark(Lease stored) {
        return isMarked(stored.getInode()) ? markRestored(stored) : stored;
    }

    void clearMark(int inode) {
        if (isMarked(inode)) {
            words[inode / Long.SIZE] &= ~(1L << inode);
        }
    }

    IntStream streamInodes() {
        return BitSet.valueOf(words).stream();
    }

    static Lease markRestored(Lease lease) {
        return lease.toBuilder().setRecovering(true).setRestored(true).build();
    }
}
