package org.keelfs.storage.volume;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/**
 * A replica's file name, {@code BLOCKID_STAMP_LENGTH.KIND}. The stamp and length are exact for finalized and
 * corrupt replicas; for the other kinds the file's header has the current values. A corrupt replica of unknown length has 0.
 */
record ReplicaName(long blockId, long generationStamp, long length, Kind kind) {
    private static final Pattern PATTERN = Pattern.compile(
            "(0|[1-9][0-9]{0,18})_(0|[1-9][0-9]{0,18})_(0|[1-9][0-9]{0,17})\\.(new|open|finalized|corrupt|copy)");

    enum Kind {
        /** Open, and possibly never synced, so that an invalid header is no sign of damage. */
        NEW,
        /** Open, and synced at least once. */
        OPEN,
        /** A file gets this name only after its final sync. */
        FINALIZED,
        CORRUPT,
        /** An incomplete copy, which was never listed. Its length field only makes the name unique. */
        COPY
    }

    static ReplicaName of(Replica replica) {
        Kind kind = switch (replica.state()) {
            case OPEN -> Kind.OPEN;
            case FINALIZED -> Kind.FINALIZED;
            case CORRUPT -> Kind.CORRUPT;
        };
        return new ReplicaName(replica.blockId(), replica.generationStamp(), replica.length(), kind);
    }

    /** Returns null if {@code text} is not a replica's name. */
    static @Nullable ReplicaName parse(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        long blockId = Long.parseUnsignedLong(matcher.group(1));
        long generationStamp = Long.parseUnsignedLong(matcher.group(2));
        Kind kind = Kind.valueOf(matcher.group(4).toUpperCase(Locale.ROOT));
        return blockId < 0 || generationStamp < 0
                ? null
                : new ReplicaName(blockId, generationStamp, Long.parseLong(matcher.group(3)), kind);
    }

    Replica toReplica(int volumeIndex) {
        ReplicaState state = switch (kind) {
            case NEW, OPEN, COPY -> ReplicaState.OPEN;
            case FINALIZED -> ReplicaState.FINALIZED;
            case CORRUPT -> ReplicaState.CORRUPT;
        };
        return new Replica(blockId, generationStamp, length, state, volumeIndex);
    }

    @Override
    public String toString() {
        return blockId + "_" + generationStamp + "_" + length + "."
                + kind.name().toLowerCase(Locale.ROOT);
    }
}
