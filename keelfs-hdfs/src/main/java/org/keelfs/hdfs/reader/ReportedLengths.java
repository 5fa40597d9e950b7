package org.keelfs.hdfs.reader;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.location.ReaderKey;
import org.keelfs.metadata.namespace.location.ReaderLocations;

/**
 * Go and Rust take a file's length from its status, and fetch its locations later by path. This refuses the locations of a file
 * that the client would read with another file's length. Thread-safe.
 */
final class ReportedLengths {
    /** The statuses that are kept for each of the two libraries. Together they take at most about 175 MB (I14). */
    static final int MAX_STATUS_COUNT = 1 << 20;

    private static final int MAX_END_COUNT = 8;

    /** The block that held a file's last byte, or 0 if it had none. */
    private record FileEnd(long blockId, long truncateMarker) {
        static final int WORD_COUNT = 2;

        static FileEnd of(FileStatus status) {
            return new FileEnd(status.lastBlockId(), status.truncateMarker());
        }

        /** Returns whether the file has at most grown since. A truncate changes the marker or replaces that block. */
        boolean isKeptIn(LocatedBlocks located) {
            return blockId == 0
                    || (located.truncateMarker() == truncateMarker
                            && located.blocks().stream()
                                    .anyMatch(block -> block.block().blockId() == blockId));
        }
    }

    /**
     * What a Rust client has been told about a path since it last fetched locations.
     *
     * @param ends the newest distinct ends
     * @param minEarlierLength the shortest length among the files before {@code fileId}
     * @param number the {@link #getStatusCount} that includes the last of these statuses
     */
    private record RustStatus(long fileId, long length, List<FileEnd> ends, long minEarlierLength, long number) {
        static final int HEADER_WORD_COUNT = 4;

        static RustStatus decodeWords(long[] words) {
            List<FileEnd> ends = new ArrayList<>(1);
            for (int index = HEADER_WORD_COUNT; index < words.length; index += FileEnd.WORD_COUNT) {
                ends.add(new FileEnd(words[index], words[index + 1]));
            }
            return new RustStatus(words[0], words[1], ends, words[2], words[3]);
        }

        long[] encodeWords() {
            LongArrayList words = LongArrayList.of(fileId, length, minEarlierLength, number);
            for (FileEnd end : ends) {
                words.add(end.blockId);
                words.add(end.truncateMarker);
            }
            return words.toLongArray();
        }

        RustStatus mergeLater(RustStatus later) {
            long minLength = Math.min(minEarlierLength, later.minEarlierLength);
            long maxNumber = Math.max(number, later.number);
            return later.fileId == fileId
                    ? new RustStatus(
                            fileId,
                            Math.min(length, later.length),
                            Stream.concat(later.ends.stream(), ends.stream())
                                    .distinct()
                                    .limit(MAX_END_COUNT)
                                    .toList(),
                            minLength,
                            maxNumber)
                    : new RustStatus(later.fileId, later.length, later.ends, Math.min(length, minLength), maxNumber);
        }
    }

    private final RecordTable goStatuses = new RecordTable(MAX_STATUS_COUNT, FileEnd.WORD_COUNT);

    private final EvictedStatuses evictedRustStatuses = new EvictedStatuses(4 * MAX_STATUS_COUNT);

    private final RecordTable rustStatuses =
            new RecordTable(MAX_STATUS_COUNT, RustStatus.HEADER_WORD_COUNT + FileEnd.WORD_COUNT, evictedRustStatuses);

    /** The status against which each recent read of Rust was checked, for a router's repeat of that call. */
    private final RecordTable usedRustStatuses =
            new RecordTable(ReaderKey.MAX_ENTRY_COUNT, RustStatus.HEADER_WORD_COUNT + FileEnd.WORD_COUNT);

    private final AtomicLong statusCount = new AtomicLong();

    /** Returns the number of statuses that Rust clients have been sent. */
    long getStatusCount() {
        return statusCount.get();
    }

    void recordStatus(ClientProfile profile, ReaderKey key, FileStatus status) {
        if (profile == ClientProfile.GO) {
            goStatuses.putRecord(
                    createGoKey(key, status.fileId(), status.length()), status.lastBlockId(), status.truncateMarker());
        } else {
            rustStatuses.mergeRecord(
                    key,
                    new RustStatus(
                                    status.fileId(),
                                    status.length(),
                                    List.of(FileEnd.of(status)),
                                    Long.MAX_VALUE,
                                    statusCount.incrementAndGet())
                            .encodeWords(),
                    (earlier, later) -> RustStatus.decodeWords(earlier)
                            .mergeLater(RustStatus.decodeWords(later))
                            .encodeWords());
        }
    }

    /**
     * Returns whether {@code path} is the hint to a Delta table's newest checkpoint. deltalake reads it with the length of its last
     * status, also after a commit, when an error would fail a write that has taken effect. Without the hint it lists the log.
     */
    static boolean isDeltaCheckpointHint(String path) {
        return path.endsWith("/_delta_log/_last_checkpoint");
    }

    /** A client that replaces a file itself expects the new one. */
    void removeRustStatus(ReaderKey key) {
        rustStatuses.removeRecord(key);
        evictedRustStatuses.clearEviction(key);
    }

    /**
     * Fails if the client would read {@code located} with the length of another file.
     *
     * @param earlierStatusCount the {@link #getStatusCount} when {@code request} arrived
     */
    void checkRead(CallContext context, GetBlockLocations request, LocatedBlocks located, long earlierStatusCount)
            throws ClientException {
        ReaderKey key = ReaderKey.of(context, request.path());
        if (context.profile() == ClientProfile.GO) {
            checkGoRead(key, request, located);
        } else {
            checkRustRead(key, takeRustStatus(key, context.callId(), earlierStatusCount), request, located);
        }
    }

    /** Go asks for exactly the length that it will read, so a missing entry can only cause a refusal. */
    private void checkGoRead(ReaderKey key, GetBlockLocations request, LocatedBlocks located) throws ClientException {
        long[] end = goStatuses.findRecord(createGoKey(key, located.fileId(), request.length()));
        boolean appended =
                request.length() < located.fileLength() && end != null && new FileEnd(end[0], end[1]).isKeptIn(located);
        if (request.length() != located.fileLength() && !appended) {
            throw ReaderLocations.createChangedError(request);
        }
    }

    /** Rust's request has no length. deltalake gets a status at the open and another at each read, but uses the first. */
    private void checkRustRead(
            ReaderKey key, @Nullable RustStatus status, GetBlockLocations request, LocatedBlocks located)
            throws ClientException {
        if (evictedRustStatuses.clearEviction(key)) {
            throw new ClientException(
                    ErrorKind.IO,
                    "File " + request.path() + " may have changed since this client fetched its status, "
                            + "of which the server has no record any more; open it again");
        }
        if (status != null
                && (status.minEarlierLength() < located.fileLength()
                        || (status.length() < located.fileLength()
                                && !status.ends().stream().allMatch(end -> end.isKeptIn(located)))
                        || (status.fileId() != located.fileId() && status.length() != located.fileLength()))) {
            throw ReaderLocations.createChangedError(request);
        }
    }

    /** Returns what a call must be checked against. A status that was sent after the call's arrival stays, for its own reader. */
    private @Nullable RustStatus takeRustStatus(ReaderKey key, int callId, long earlierStatusCount) {
        ReaderKey callKey = new ReaderKey(key.client(), HashCommon.murmurHash3(key.path()) + callId);
        long[] words = usedRustStatuses.findRecord(callKey);
        if (words == null) {
            words = rustStatuses.findAndRemoveIf(
                    key, stored -> RustStatus.decodeWords(stored).number() <= earlierStatusCount);
            if (words == null) {
                return null;
            }
            usedRustStatuses.putRecord(callKey, words);
        }
        return RustStatus.decodeWords(words);
    }

    /** A Go client can have several readers of one path, each with its own file and length. */
    private static ReaderKey createGoKey(ReaderKey key, long fileId, long length) {
        return new ReaderKey(
                key.client(), HashCommon.murmurHash3(HashCommon.murmurHash3(key.path() + fileId) + length));
    }
}
