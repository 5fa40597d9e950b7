package org.keelfs.hdfs.reader;

import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.location.ReaderKey;
import org.keelfs.metadata.namespace.location.ReaderLocations;

/**
 * Go and Rust take a file's length from its status, and fetch its locations later by path. This refuses the locations of a file
 * that the client would read with another file's length. Thread-safe.
 */
final class ReportedLengths {
    private static final int MAX_END_COUNT = 8;

    /** The block that held a file's last byte, or 0 if it had none. */
    private record FileEnd(long blockId, long truncateMarker) {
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

    private record GoStatus(ReaderKey key, long fileId, long length) {}

    /**
     * What a Rust client has been told about a path since it last fetched locations.
     *
     * @param ends the newest distinct ends
     * @param minEarlierLength the shortest length among the files before {@code fileId}
     */
    private record RustStatus(long fileId, long length, List<FileEnd> ends, long minEarlierLength) {
        RustStatus mergeLater(RustStatus later) {
            long minLength = Math.min(minEarlierLength, later.minEarlierLength);
            return later.fileId == fileId
                    ? new RustStatus(
                            fileId,
                            Math.min(length, later.length),
                            Stream.concat(later.ends.stream(), ends.stream())
                                    .distinct()
                                    .limit(MAX_END_COUNT)
                                    .toList(),
                            minLength)
                    : new RustStatus(later.fileId, later.length, later.ends, Math.min(length, minLength));
        }
    }

    private final ConcurrentMap<GoStatus, FileEnd> goStatuses = createTable();

    private final ConcurrentMap<ReaderKey, RustStatus> rustStatuses = createTable();

    void recordStatus(ClientProfile profile, ReaderKey key, FileStatus status) {
        if (profile == ClientProfile.GO) {
            goStatuses.put(new GoStatus(key, status.fileId(), status.length()), FileEnd.of(status));
        } else {
            rustStatuses.merge(
                    key,
                    new RustStatus(status.fileId(), status.length(), List.of(FileEnd.of(status)), Long.MAX_VALUE),
                    RustStatus::mergeLater);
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
        rustStatuses.remove(key);
    }

    /** Fails if the client would read {@code located} with the length of another file. */
    void checkRead(ClientProfile profile, ReaderKey key, GetBlockLocations request, LocatedBlocks located)
            throws ClientException {
        if (profile == ClientProfile.GO) {
            checkGoRead(key, request, located);
        } else {
            checkRustRead(key, request, located);
        }
    }

    /** Go asks for exactly the length that it will read, so a missing entry can only cause a refusal. */
    private void checkGoRead(ReaderKey key, GetBlockLocations request, LocatedBlocks located) throws ClientException {
        FileEnd end = goStatuses.get(new GoStatus(key, located.fileId(), request.length()));
        boolean appended = request.length() < located.fileLength() && end != null && end.isKeptIn(located);
        if (request.length() != located.fileLength() && !appended) {
            throw ReaderLocations.createChangedError(request);
        }
    }

    /** Rust's request has no length. deltalake gets a status at the open and another at each read, but uses the first. */
    private void checkRustRead(ReaderKey key, GetBlockLocations request, LocatedBlocks located) throws ClientException {
        RustStatus status = rustStatuses.remove(key);
        if (status != null
                && (status.minEarlierLength() < located.fileLength()
                        || (status.length() < located.fileLength()
                                && !status.ends().stream().allMatch(end -> end.isKeptIn(located)))
                        || (status.fileId() != located.fileId() && status.length() != located.fileLength()))) {
            throw ReaderLocations.createChangedError(request);
        }
    }

    /** Returns a map that evicts its least recently used entries. */
    static <K, V> ConcurrentMap<K, V> createTable() {
        return CacheBuilder.newBuilder()
                .maximumSize(ReaderKey.MAX_ENTRY_COUNT)
                .<K, V>build()
                .asMap();
    }
}
