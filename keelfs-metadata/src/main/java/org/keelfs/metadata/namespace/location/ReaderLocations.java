package org.keelfs.metadata.namespace.location;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.SharedBlockList;
import org.keelfs.metadata.namespace.InodeVersions;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Answers a reader's request for block locations. A reply lists every block of the requested range, or is an error
 * (I13): most clients take a shorter list for the end of the file. Thread-safe. journal/0400 has each client's requests.
 */
public final class ReaderLocations {
    /** A storage node answers these such that Hadoop's stream asks for the block's locations again. */
    static final BlockTokenSource PLACEHOLDER_TOKENS =
            _ -> UnsafeByteOperations.unsafeWrap(BlockTokens.createPlaceholderToken());

    /** The only entry of a file without a block. It equals no real block. */
    private static final LocatedBlock SENTINEL =
            new LocatedBlock(new BlockVersion(0, 0, 0), 0, List.of(), BlockTokenSource.NONE);

    private final NamespaceState state;
    private final InodeTable inodes;
    private final InodeVersions versions;
    private final BlockLocator locator;
    private final ReportProgress reports;
    private final BlockTokenSource readTokens;
    private final LocationCache cache;
    private final UnreportedBlockWaits waits;

    public ReaderLocations(
            NamespaceState state,
            InodeVersions versions,
            BlockLocator locator,
            ReportProgress reports,
            BlockTokenSource readTokens,
            Clock clock) {
        this.state = state;
        this.inodes = state.getInodes();
        this.versions = versions;
        this.locator = locator;
        this.reports = reports;
        this.readTokens = readTokens;
        this.cache = new LocationCache(clock);
        this.waits = new UnreportedBlockWaits(reports, clock);
    }

    /** Returns whether {@code request} is taken to come from a stream that gets every block when it opens its file. */
    boolean hasWholeFilePrefetch(GetBlockLocations request) {
        // The client configurations that release 0.1.0 generated set a block size, but no prefetch size.
        return request.hasPrefetchLength()
                || (request.purpose() == Purpose.UNKNOWN && request.tenBlocksLong() && state.isFormattedAtVersion1());
    }

    /** See {@link LocatedBlocks#historyId}. */
    int getHistoryId() {
        return locator.getHistoryId();
    }

    /** Answers a request that {@link PartialStreams} has granted, or does not track. */
    public LocatedBlocks locateBlocks(int file, GetBlockLocations request, CallContext context) throws ClientException {
        boolean fromHadoop = context.profile().usesHadoopLibrary() && request.purpose() != Purpose.WHOLE_READ;
        if (hasWholeFilePrefetch(request)) {
            if (request.offset() == 0) {
                return openWholeFile(file, request, context);
            }
            if (fromHadoop) {
                return resolvePlaceholder(file, request, context);
            }
        }
        LocatedBlocks located = locateRange(file, request, context);
        // A Java request of any length from offset 0 can be a stream's open.
        return request.offset() == 0 && (fromHadoop || request.mayHavePrefetchLength())
                ? listEmptyFirstBlock(located)
                : located;
    }

    /** Returns every block, so that the stream need not fetch any by path, which could name another file by then. */
    LocatedBlocks openWholeFile(int file, GetBlockLocations request, CallContext context) throws ClientException {
        boolean usesPlaceholders = hasWholeFilePrefetch(request);
        LocatedBlocks located = locateForStream(file, context, getWait(request, context), usesPlaceholders);
        if (!usesPlaceholders && !isFullyLocated(located)) {
            recordFirstMiss(located, context);
        }
        // A stream that opens its path again would accept an empty list as its own file, and after that any other.
        return located.blocks().isEmpty() && context.profile().usesHadoopLibrary()
                ? located.withBlocks(List.of(SENTINEL), null)
                : located;
    }

    /** Makes a stream without placeholders wait in its next open. */
    private void recordFirstMiss(LocatedBlocks located, CallContext context) {
        located.blocks().stream()
                .filter(block -> block.nodes().isEmpty() && reports.mayBeUnreported(block.block()))
                .findFirst()
                .ifPresent(block -> waits.recordMiss(context, located.fileId(), block.block()));
    }

    /** Returns every block, for a stream that opens its file by a status call, which does not show its prefetch size. */
    public LocatedBlocks locateForStream(int file, CallContext context) throws ClientException {
        return locateForStream(file, context, getWait(context), /* usesPlaceholders= */ false);
    }

    /**
     * A block that may only be unreported gets placeholder locations and a token that they refuse, which makes the stream ask for
     * that block again and wait (I8). A request for the first block would pass for an open, so without that block there are no
     * placeholders. A Java stream then waits in its next open, and libhdfs3 repeats its request for a minute.
     *
     * @param usesPlaceholders false if the stream's request for a block could pass for that of a recorded open of another version
     */
    private LocatedBlocks locateForStream(int file, CallContext context, Duration wait, boolean usesPlaceholders)
            throws ClientException {
        long fileId = inodes.getFileId(file);
        BlockVersion unlocatedFirstBlock =
                context.profile().waitsForSingleBlocks() ? null : locator.findUnlocatedBlock(file, 0, 0);
        if (unlocatedFirstBlock != null && reports.isReportImminent(unlocatedFirstBlock)) {
            waits.awaitBlock(context, fileId, unlocatedFirstBlock, wait);
        }
        LocatedBlocks located = listEmptyFirstBlock(locateWithTokens(file, 0, Long.MAX_VALUE, context));
        if (isFullyLocated(located)) {
            return located;
        }
        if (unlocatedFirstBlock != null && hasNoLocations(located)) {
            waits.awaitBlock(context, fileId, unlocatedFirstBlock, wait);
            return located;
        }
        if (context.profile().needsBlockMissingException()) {
            awaitMissedBlock(located, context);
            if (unlocatedFirstBlock != null && reports.mayBeUnreported(unlocatedFirstBlock)) {
                waits.recordMiss(context, fileId, unlocatedFirstBlock);
            }
        }
        List<NodeLocation> placeholders = usesPlaceholders
                ? located.blocks().getFirst().nodes().stream()
                        .map(NodeLocation::toPlaceholder)
                        .toList()
                : List.of();
        List<LocatedBlock> blocks = new ArrayList<>(located.blocks());
        blocks.replaceAll(block -> block.nodes().isEmpty() && reports.mayBeUnreported(block.block())
                ? new LocatedBlock(block.block(), block.offset(), placeholders, PLACEHOLDER_TOKENS)
                : block);
        return located.withBlocks(blocks, null);
    }

    /** Throws a retryable error while the first block of {@code located}, which has no location, may be unreported. */
    void awaitFirstBlock(LocatedBlocks located, CallContext context) throws ClientException {
        waits.awaitBlock(context, located.fileId(), located.blocks().getFirst().block(), getWait(context));
    }

    /** Makes an open wait for the block that an earlier reply to its client lacked, because it can be that stream's repeat. */
    private void awaitMissedBlock(LocatedBlocks located, CallContext context) throws ClientException {
        BlockVersion missed = waits.findMissedBlock(context, located.fileId());
        if (missed != null
                && located.blocks().stream()
                        .anyMatch(block ->
                                block.block().equals(missed) && block.nodes().isEmpty())
                && waits.awaitBlock(context, located.fileId(), missed, UnreportedBlockWaits.DEFAULT_WAIT)) {
            waits.recordRepeatedMiss(context, located.fileId());
        }
    }

    /**
     * Answers the later range of a Java stream that has every block. The reply has no tokens: to read the block, the stream has to
     * open its file again, which compares the blocks.
     */
    private LocatedBlocks resolvePlaceholder(int file, GetBlockLocations request, CallContext context)
            throws ClientException {
        long offset = request.offset();
        long fileId = inodes.getFileId(file);
        BlockVersion unlocated = locator.findUnlocatedBlock(file, offset, offset);
        // Only a stream asks for this length. It keeps its later entries, and compares them when it opens the file
        // again.
        boolean singleBlock = request.length() == GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH;
        Duration wait = singleBlock ? UnreportedBlockWaits.CONFIGURED_PLACEHOLDER_WAIT : getWait(context);
        if (unlocated != null && waits.awaitBlock(context, fileId, unlocated, wait)) {
            waits.recordMiss(context, fileId, unlocated);
        }
        LocatedBlocks range =
                locator.locateForScheduling(file, offset, singleBlock ? offset : request.getEndOffset(), context);
        if (singleBlock && range.blocks().isEmpty()) {
            // For an empty list the stream throws EOFException, which programs take for the end of the file.
            throw createChangedError(request);
        }
        return range;
    }

    /**
     * Returns exactly the range. Its caller may never ask again, so it waits while a missing report is imminent, or if no block
     * could be read. Otherwise an unreported block is listed without locations.
     */
    private LocatedBlocks locateRange(int file, GetBlockLocations request, CallContext context) throws ClientException {
        long fileId = inodes.getFileId(file);
        BlockVersion unlocated = reports.areFullReportsArriving()
                ? locator.findUnlocatedBlock(file, request.offset(), request.getEndOffset())
                : null;
        if (unlocated != null) {
            waits.awaitBlock(context, fileId, unlocated, getWait(request, context));
        }
        LocatedBlocks located = locateWithTokens(file, request.offset(), request.getEndOffset(), context);
        if (isFullyLocated(located)) {
            return located;
        }
        boolean unreadable = hasNoLocations(located);
        BlockVersion awaitedBlock = null;
        // Every block is visited, so that their timeouts run in parallel.
        for (LocatedBlock block : located.blocks()) {
            if (block.nodes().isEmpty()
                    && (unreadable
                            ? reports.mayBeUnreported(block.block())
                            : reports.isReportImminent(block.block()))) {
                awaitedBlock = block.block();
            }
        }
        if (awaitedBlock != null) {
            waits.awaitBlock(context, fileId, awaitedBlock, getWait(request, context));
        }
        return located;
    }

    /** Only a generated configuration, also that of an earlier release, has the whole-file prefetch size. */
    private static Duration getWait(GetBlockLocations request, CallContext context) {
        return request.length() == GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH
                ? UnreportedBlockWaits.CONFIGURED_WAIT
                : getWait(context);
    }

    private static Duration getWait(CallContext context) {
        return context.profile().retriesForMinutes()
                ? UnreportedBlockWaits.CONFIGURED_WAIT
                : UnreportedBlockWaits.DEFAULT_WAIT;
    }

    private LocatedBlocks locateWithTokens(int file, long offset, long endOffset, CallContext context) {
        if (inodes.getBlockCount(file) < LocationCache.MIN_BLOCK_COUNT
                || offset > 0
                || endOffset < inodes.getLength(file)
                || InodeTable.isView(file)
                || state.isOpenForWriting(file)) {
            return locator.locateBlocks(file, offset, endOffset, context, readTokens);
        }
        long appliedVersion = versions.getAppliedVersion();
        LocationCache.Entry entry = cache.findEntry(
                inodes.getFileId(file), versions.getVersion(file), () -> createEntry(file, appliedVersion, context));
        return entry == null
                ? locator.locateBlocks(file, 0, Long.MAX_VALUE, context, readTokens)
                : orderForClient(entry, context);
    }

    private LocationCache.@Nullable Entry createEntry(int file, long appliedVersion, CallContext context) {
        if (locator.findUnlocatedBlock(file, 0, Long.MAX_VALUE) != null) {
            return null;
        }
        LocatedBlocks located = locator.locateBlocks(file, 0, Long.MAX_VALUE, context.withClientHost(""), readTokens);
        if (!isFullyLocated(located)) {
            return null;
        }
        List<LocatedBlock> blocks = located.blocks();
        return new LocationCache.Entry(
                appliedVersion,
                located.withBlocks(blocks, new SharedBlockList(blocks)),
                locator.indexByOtherHosts(blocks));
    }

    /** Locates anew the blocks that have a replica on the client's host. */
    private LocatedBlocks orderForClient(LocationCache.Entry entry, CallContext context) {
        IntList localIndexes = entry.indexesByHost().get(context.clientHost());
        if (localIndexes == null) {
            return entry.located();
        }
        List<LocatedBlock> blocks = new ArrayList<>(entry.located().blocks());
        localIndexes.forEach(index -> {
            LocatedBlock shared = blocks.get(index);
            LocatedBlock ordered = locator.locateBlock(shared.block().blockId(), shared.offset(), context, readTokens);
            blocks.set(index, ordered.nodes().isEmpty() ? shared : ordered);
        });
        return entry.located().withBlocks(blocks, entry.located().sharedList());
    }

    /** A stream that opens its file again compares only the listed blocks, so it needs one even without a recorded length. */
    private static LocatedBlocks listEmptyFirstBlock(LocatedBlocks located) {
        LocatedBlock last = located.lastBlock();
        if (!located.blocks().isEmpty() || last == null) {
            return located;
        }
        return located.withBlocks(List.of(last), null);
    }

    public static ClientException createChangedError(GetBlockLocations request) {
        return new ClientException(
                ErrorKind.IO, "File " + request.path() + " has changed since this client opened it; open it again");
    }

    static boolean hasNoLocations(LocatedBlocks located) {
        return located.blocks().stream().allMatch(block -> block.nodes().isEmpty());
    }

    private static boolean isFullyLocated(LocatedBlocks located) {
        if (located.sharedList() != null) {
            return true;
        }
        for (LocatedBlock block : located.blocks()) {
            if (block.nodes().isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
