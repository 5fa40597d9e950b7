package org.keelfs.hdfs.reader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.location.ReaderLocations;

/**
 * A stream that lacks some of its file's blocks fetches them by path, and compares nothing. This grants such a later range only
 * if the client has opened no other file at that path, and that file has not been truncated. Thread-safe.
 */
final class OpenedStreams {
    private static final long SEVERAL_FILES = -1;

    /** The last block that a file had. Every truncate removes it. */
    record LastBlock(long fileId, long blockId, long offset) {}

    private record RangeKey(ReaderKey reader, long length) {}

    /**
     * The last refused range of one length.
     *
     * @param fromStream whether the refusals fit a stream better than {@code getFileBlockLocations}, which sends the same request
     */
    private record Refusal(long offset, boolean fromStream) {}

    /** The file that a client has opened at a path, or {@link #SEVERAL_FILES}. */
    private final ConcurrentMap<ReaderKey, Long> openedFileIds = ReaderKey.createTable();

    private final ConcurrentMap<ReaderKey, LastBlock> lastBlocks = ReaderKey.createTable();

    /** The file of which a Java client has been granted a later range, or an open last block. */
    private final ConcurrentMap<ReaderKey, Long> rangeFileIds = ReaderKey.createTable();

    /** The same, once that file has been truncated. */
    private final ConcurrentMap<ReaderKey, Long> truncatedFileIds = ReaderKey.createTable();

    /** The readers whose file has been truncated. None of their streams can pass a refused range by comparing a prefix. */
    private final Set<ReaderKey> truncatedReaderKeys = Collections.newSetFromMap(ReaderKey.createTable());

    private final ConcurrentMap<RangeKey, Refusal> refusals = ReaderKey.createTable();

    /** The offset of the first block of the last refused range, whatever its length. */
    private final ConcurrentMap<ReaderKey, Long> refusedBlockOffsets = ReaderKey.createTable();

    /** The requests from offset 0 that can have been a stream's open, and were answered with a block. */
    private final Set<RangeKey> openKeys = Collections.newSetFromMap(ReaderKey.createTable());

    /** Records an answer, and returns whether {@code request} can be the comparison of a stream that has a block. */
    boolean trackOpen(ReaderKey key, GetBlockLocations request, LocatedBlocks located) {
        if (request.offset() != 0 || !request.mayHavePrefetchLength()) {
            return false;
        }
        RangeKey rangeKey = new RangeKey(key, request.length());
        if (!located.blocks().isEmpty()) {
            openKeys.add(rangeKey);
        }
        return openKeys.contains(rangeKey);
    }

    /** After a stream's refusal, an open of the same length gets every block, so that it needs no later range. Such an open is not recorded, so it grants nothing to the client's other streams. */
    GetBlockLocations expandOpen(ReaderKey key, GetBlockLocations request) {
        RangeKey rangeKey = new RangeKey(key, request.length());
        Refusal refusal = request.offset() == 0 ? refusals.get(rangeKey) : null;
        if (refusal == null || !refusal.fromStream()) {
            return request;
        }
        if (!mayBeTenBlocksLong(request) && !truncatedReaderKeys.contains(key)) {
            refusals.remove(rangeKey);
        }
        return new GetBlockLocations(request.path(), 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH);
    }

    /**
     * Returns whether {@code request} is the open of a stream that could get no later range, because its client has opened another
     * file at that path. Expanding a later open would not do: after a seek, the stream's list has a gap and equals no whole list.
     */
    boolean opensReplacement(ReaderKey key, GetBlockLocations request, LocatedBlocks located) {
        return request.offset() == 0
                && request.length() < located.fileLength()
                && !located.blocks().isEmpty()
                && request.length() == 10 * located.blocks().getFirst().block().length()
                && openedFileIds.getOrDefault(key, located.fileId()) != located.fileId();
    }

    /**
     * Without a token, Hadoop's stream opens the file again and compares its blocks. {@code getFileBlockLocations} needs no tokens.
     */
    LocatedBlocks filterJavaReply(ReaderKey key, GetBlockLocations request, LocatedBlocks located) {
        if (request.offset() == 0) {
            if (request.length() < located.fileLength()) {
                recordOpen(key, located);
                if (!located.lastBlockComplete()) {
                    // The stream reads that block without a later range, and never compares it.
                    rangeFileIds.put(key, located.fileId());
                }
            }
            return located;
        }
        if (located.blocks().isEmpty()) {
            return located;
        }
        if (grantRange(key, request, located, /* grantsUnknown= */ false)) {
            rangeFileIds.put(key, located.fileId());
            return located;
        }
        // The reply overwrites the stream's entries from before the truncate, so its own must fail the comparison.
        boolean hidesBlockIds = Objects.equals(truncatedFileIds.get(key), located.fileId());
        // A positional read keeps all blocks of its range. It renews placeholder tokens without counting a failure.
        List<LocatedBlock> blocks = new ArrayList<>();
        for (LocatedBlock block : located.blocks()) {
            BlockTokenSource tokens = blocks.isEmpty() ? BlockTokenSource.NONE : ReaderLocations.PLACEHOLDER_TOKENS;
            BlockVersion version =
                    hidesBlockIds ? new BlockVersion(0, 0, block.block().length()) : block.block();
            blocks.add(new LocatedBlock(version, block.offset(), block.nodes(), tokens));
        }
        return located.withBlocks(blocks, null);
    }

    /** libhdfs3 fetches a later range after any failed read, and never opens the file again. */
    void checkLibhdfs3Read(ReaderKey key, GetBlockLocations request, LocatedBlocks located) throws ClientException {
        if (request.offset() == 0) {
            recordOpen(key, located);
        } else if (!grantRange(key, request, located, /* grantsUnknown= */ true)) {
            throw ReportedLengths.createChangedError(request);
        }
    }

    /** Returns the last block of the opened file if {@code located} has another, as after an append or a truncate. */
    @Nullable
    LastBlock findFormerLastBlock(ReaderKey key, LocatedBlocks located) {
        LastBlock former = lastBlocks.get(key);
        LocatedBlock current = located.lastBlock();
        return former != null
                        && former.fileId() == located.fileId()
                        && (current == null || current.block().blockId() != former.blockId())
                ? former
                : null;
    }

    /** Counts a truncated file as another. {@code probe} locates the offset of {@code former}, and is null if that failed. */
    void checkFormerLastBlock(ReaderKey key, LastBlock former, @Nullable LocatedBlocks probe) {
        if (probe == null
                || Stream.concat(probe.blocks().stream(), Stream.ofNullable(probe.lastBlock()))
                        .noneMatch(block -> block.block().blockId() == former.blockId())) {
            openedFileIds.put(key, SEVERAL_FILES);
            lastBlocks.remove(key);
            truncatedReaderKeys.add(key);
            if (rangeFileIds.remove(key, former.fileId())) {
                truncatedFileIds.put(key, former.fileId());
            }
        }
    }

    private void recordOpen(ReaderKey key, LocatedBlocks located) {
        LocatedBlock last = located.lastBlock();
        if (last != null) {
            lastBlocks.merge(
                    key,
                    new LastBlock(located.fileId(), last.block().blockId(), last.offset()),
                    (earlier, later) ->
                            earlier.fileId() == later.fileId() && earlier.offset() > later.offset() ? earlier : later);
        }
        openedFileIds.merge(key, located.fileId(), (earlier, later) -> earlier.equals(later) ? earlier : SEVERAL_FILES);
    }

    private boolean grantRange(ReaderKey key, GetBlockLocations request, LocatedBlocks located, boolean grantsUnknown) {
        Long openedFileId = openedFileIds.get(key);
        if (openedFileId == null ? grantsUnknown : openedFileId == located.fileId()) {
            return true;
        }
        boolean tenBlocksLong = mayBeTenBlocksLong(request);
        long offset = request.offset();
        Long refusedBlockOffset = refusedBlockOffsets.put(
                key,
                located.blocks().isEmpty()
                        ? offset
                        : located.blocks().getFirst().offset());
        if (request.mayHavePrefetchLength() || truncatedReaderKeys.contains(key)) {
            // A stream asks for a refused block again, whereas a client that locates splits continues with the next
            // one.
            boolean repeated = refusedBlockOffset != null && refusedBlockOffset == offset;
            refusals.compute(new RangeKey(key, request.length()), (_, earlier) -> {
                boolean nextSplit = earlier != null && offset == earlier.offset() + request.length();
                return new Refusal(offset, repeated || (tenBlocksLong && !nextSplit));
            });
        }
        return false;
    }

    /** A stream without a configured prefetch size asks for ten times its client's block size. */
    private static boolean mayBeTenBlocksLong(GetBlockLocations request) {
        return request.length() > 0 && request.length() % (10 * 512) == 0;
    }
}
