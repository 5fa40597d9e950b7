package org.keelfs.metadata.namespace.location;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntList;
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
    public static final BlockTokenSource PLACEHOLDER_TOKENS =
            _ -> UnsafeByteOperations.unsafeWrap(BlockTokens.createPlaceholderToken());

    private final NamespaceState state;
    private final InodeTable inodes;
    private final InodeVersions versions;
    private final BlockLocator locator;
    private final ReportProgress reports;
    private final BlockTokenSource readTokens;
    private final LocationCache cache;
    private final PartialOpens partialOpens;
    private final PlaceholderStreams placeholderStreams;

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
        this.partialOpens = new PartialOpens(clock);
        this.placeholderStreams = new PlaceholderStreams(state.getFileBlocks());
    }

    /**
     * A stream fetches blocks that it lacks by path, and would continue in a file that has replaced the one it opened. So
     * it gets all of them when it opens the file. For a later range, Hadoop's Java client gets no tokens: to read that, it
     * has to open the file again, which compares the blocks. libhdfs3, which sends no retry count, never opens a file
     * again, so it needs the tokens.
     */
    public LocatedBlocks locateBlocks(int file, GetBlockLocations request, CallContext context) throws ClientException {
        long offset = request.offset();
        long endOffset = offset + Math.min(request.length(), Long.MAX_VALUE - offset);
        // The client configurations that release 0.1.0 generated set a block size, but no prefetch size.
        boolean fromStream = request.hasPrefetchLength()
                || (request.purpose() == Purpose.UNKNOWN && request.tenBlocksLong() && state.isFormattedAtVersion1());
        if (fromStream && offset == 0) {
            return locateForStream(file, context);
        }
        if (fromStream && context.retryCount() >= 0) {
            if (placeholderStreams.hasLostLastBlock(FileReaderKey.of(context, inodes.getFileId(file)))) {
                throw createChangedError(request);
            }
            checkReported(locator.findUnlocatedBlock(file, offset, offset));
            // Only a stream asks for this length. It keeps its later entries, and compares them when it opens the file
            // again.
            boolean singleBlock = request.length() == GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH;
            LocatedBlocks range = locator.locateForScheduling(file, offset, singleBlock ? offset : endOffset, context);
            if (singleBlock && range.blocks().isEmpty()) {
                // For an empty list the stream throws EOFException, which programs take for the end of the file.
                throw createChangedError(request);
            }
            return range;
        }
        LocatedBlocks located = locateRange(file, offset, endOffset, context);
        return offset == 0 && request.mayHavePrefetchLength() ? listEmptyFirstBlock(located) : located;
    }

    /**
     * Returns every block. One whose replicas may only be unreported gets placeholder locations and a token that they
     * refuse, which makes the stream ask for that block again and receive a retryable error (I8). A request for the
     * first block would pass for an open, so the open itself waits for that block, unless {@link PartialOpens} grants it.
     */
    public LocatedBlocks locateForStream(int file, CallContext context) throws ClientException {
        BlockVersion unlocatedFirstBlock = locator.findUnlocatedBlock(file, 0, 0);
        // libhdfs3, which sends no retry count, never opens a file again.
        if (unlocatedFirstBlock != null
                && (context.retryCount() < 0 || reports.isReportImminent(unlocatedFirstBlock))) {
            checkReported(unlocatedFirstBlock);
        }
        LocatedBlocks located = listEmptyFirstBlock(locateWithTokens(file, 0, Long.MAX_VALUE, context));
        if (isFullyLocated(located)) {
            return located;
        }
        if (unlocatedFirstBlock != null
                && reports.mayBeUnreported(unlocatedFirstBlock)
                && (hasNoLocations(located) || !partialOpens.tryGrantOpen(context, located.fileId()))) {
            throw BlockLocator.createUnreportedError(unlocatedFirstBlock.blockId());
        }
        // Without a located first block there are no placeholders, and the stream opens the file again instead.
        List<NodeLocation> placeholders = located.blocks().getFirst().nodes().stream()
                .map(NodeLocation::toPlaceholder)
                .toList();
        List<LocatedBlock> blocks = new ArrayList<>(located.blocks());
        blocks.replaceAll(block -> block.nodes().isEmpty() && reports.mayBeUnreported(block.block())
                ? new LocatedBlock(block.block(), block.offset(), placeholders, PLACEHOLDER_TOKENS)
                : block);
        if (placeholders.isEmpty()
                || blocks.equals(located.blocks())
                || context.retryCount() < 0
                || placeholderStreams.tryRecordOpen(
                        FileReaderKey.of(context, located.fileId()),
                        blocks.getLast().block().blockId())) {
            return located.withBlocks(blocks, null);
        }
        // This client's later ranges are refused, so its stream waits for a block by opening the file again.
        if (!partialOpens.tryGrantOpen(context, located.fileId())) {
            checkReported(locator.findUnlocatedBlock(file, 0, Long.MAX_VALUE));
        }
        return located;
    }

    /**
     * Returns exactly the range. Its caller never asks again, so the reply is retryable while a missing report is
     * imminent, or if no block could be read. Otherwise an unreported block is listed without locations.
     */
    private LocatedBlocks locateRange(int file, long offset, long endOffset, CallContext context)
            throws ClientException {
        if (reports.areFullReportsArriving()) {
            checkReported(locator.findUnlocatedBlock(file, offset, endOffset));
        }
        LocatedBlocks located = locateWithTokens(file, offset, endOffset, context);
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
            throw BlockLocator.createUnreportedError(awaitedBlock.blockId());
        }
        return located;
    }

    private LocatedBlocks locateWithTokens(int file, long offset, long endOffset, CallContext context) {
        if (inodes.getBlockCount(file) < LocationCache.MIN_BLOCK_COUNT
                || offset > 0
                || endOffset < inodes.getLength(file)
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
    public static LocatedBlocks listEmptyFirstBlock(LocatedBlocks located) {
        LocatedBlock last = located.lastBlock();
        if (!located.blocks().isEmpty() || last == null) {
            return located;
        }
        // The length of last can be a negative value that only a stream understands.
        BlockVersion empty =
                new BlockVersion(last.block().blockId(), last.block().generation(), 0);
        return located.withBlocks(
                List.of(new LocatedBlock(empty, last.offset(), last.nodes(), last.tokenSource())), null);
    }

    private void checkReported(@Nullable BlockVersion unlocatedBlock) throws ClientException {
        if (unlocatedBlock != null && reports.mayBeUnreported(unlocatedBlock)) {
            throw BlockLocator.createUnreportedError(unlocatedBlock.blockId());
        }
    }

    private static ClientException createChangedError(GetBlockLocations request) {
        return new ClientException(ErrorKind.IO, "File " + request.path() + " has changed since this client opened it");
    }

    private static boolean hasNoLocations(LocatedBlocks located) {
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
