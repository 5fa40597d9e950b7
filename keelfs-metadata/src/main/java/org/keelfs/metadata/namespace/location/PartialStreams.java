package org.keelfs.metadata.namespace.location;

import static org.keelfs.metadata.namespace.PartialOpenTable.NO_VERSION;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Keeps a stream that asks for later blocks by path from continuing in another file. Java's stream does so if its prefetch size
 * is below the file's length, and libhdfs3's after any failed read. Neither compares the reply with what it has opened.
 *
 * <p>No request identifies a stream. So each such open is recorded for its client, and a later range gets tokens only if that client
 * has opened no other version at the path. A Java open that would break this condition gets every block instead, and is not
 * recorded. Apply thread only, apart from {@link #isTracked}.
 */
public final class PartialStreams {
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final TruncateMarkers markers;
    private final ReaderLocations locations;
    private final PartialOpenLog opens;
    private final PrefetchOverrides overrides = new PrefetchOverrides();

    public PartialStreams(NamespaceState state, ReaderLocations locations, PartialOpenLog opens) {
        this.inodes = state.getInodes();
        this.blocks = state.getFileBlocks();
        this.markers = new TruncateMarkers(state);
        this.locations = locations;
        this.opens = opens;
    }

    /** Returns whether {@code request} can come from such a stream, and so must go to {@link #locateBlocks}. Thread-safe. */
    public boolean isTracked(int file, GetBlockLocations request, ClientProfile profile) {
        if (request.purpose() == Purpose.WHOLE_READ || !profile.mayFetchLaterRanges()) {
            return false;
        }
        if (!profile.usesHadoopLibrary()) {
            return true;
        }
        if (request.length() == Long.MAX_VALUE && request.offset() == 0) {
            return false;
        }
        return !locations.hasWholeFilePrefetch(request)
                && (request.offset() != 0
                        || (request.length() > 0 && inodes.getBlockCount(file) == 0)
                        || (inodes.getBlockCount(file) > 1 && request.length() <= blocks.getLastBlockOffset(file)));
    }

    public LocatedBlocks locateBlocks(int file, GetBlockLocations request, CallContext context) throws ClientException {
        ReaderKey key = ReaderKey.of(context, request.path());
        if (request.offset() != 0) {
            return locateLaterRange(key, file, request, context);
        }
        return context.profile().usesHadoopLibrary()
                ? locatePrefix(key, file, request, context)
                : locateUncomparedPrefix(key, file, request, context);
    }

    /**
     * A libhdfs3 stream that lacks the location of its first block asks for it with the request of an open, and compares nothing. So
     * the client of such a stream gets no other version at that path.
     */
    private LocatedBlocks locateUncomparedPrefix(
            ReaderKey key, int file, GetBlockLocations request, CallContext context) throws ClientException {
        ReaderKey firstBlockKey = key.toFirstBlockKey();
        long version = computeVersion(file);
        long requiredVersion = opens.findVersion(firstBlockKey);
        if (requiredVersion != NO_VERSION && requiredVersion != version) {
            throw ReaderLocations.createChangedError(request);
        }
        LocatedBlocks located = locatePrefix(key, file, request, context);
        if (ReaderLocations.hasNoLocations(located)
                || !located.blocks().getFirst().nodes().isEmpty()) {
            return located;
        }
        if (blocks.isAtLeast(FeatureVersion.FIRST_BLOCK_OPENS) && !opens.isForgotten(firstBlockKey)) {
            opens.recordOpen(firstBlockKey, version);
        } else {
            locations.awaitFirstBlock(located, context);
        }
        return located;
    }

    private LocatedBlocks locatePrefix(ReaderKey key, int file, GetBlockLocations request, CallContext context)
            throws ClientException {
        long openedVersion = opens.findVersion(key);
        boolean mayExceedRange = context.profile().usesHadoopLibrary()
                && (request.purpose() != Purpose.RANGE || overrides.recordPrefix(key, request));
        if (inodes.getBlockCount(file) == 0) {
            return mayExceedRange && (openedVersion != NO_VERSION || request.mayHavePrefetchLength())
                    ? locations.openWholeFile(file, request, context)
                    : locations.locateBlocks(file, request, context);
        }
        long version = computeVersion(file);
        boolean recordable = openedVersion == NO_VERSION ? !opens.isForgotten(key) : openedVersion == version;
        if (mayExceedRange && !recordable) {
            return locations.openWholeFile(file, request, context);
        }
        LocatedBlocks located = locations.locateBlocks(file, request, context);
        opens.recordOpen(key, version);
        return located;
    }

    private LocatedBlocks locateLaterRange(ReaderKey key, int file, GetBlockLocations request, CallContext context)
            throws ClientException {
        long openedVersion = opens.findVersion(key);
        if (openedVersion == computeVersion(file)) {
            return locations.locateBlocks(file, request, context);
        }
        if (!context.profile().usesHadoopLibrary()) {
            // libhdfs3 never opens a file again, so it would repeat a request for which it got no tokens.
            if (openedVersion != NO_VERSION) {
                throw ReaderLocations.createChangedError(request);
            }
            if (!opens.isForgotten(key)) {
                return locations.locateBlocks(file, request, context);
            }
        }
        overrides.recordRefusal(key, request);
        return withholdTokens(locations.locateBlocks(file, request, context));
    }

    /**
     * Without a valid token, Hadoop's stream opens its file again and compares the blocks. {@code getFileBlockLocations} needs no
     * tokens. A positional read renews a placeholder token without counting a failure, by a request from the block's offset. For the
     * first block that request would pass for an open.
     */
    private static LocatedBlocks withholdTokens(LocatedBlocks located) {
        return located.withBlocks(
                located.blocks().stream()
                        .map(block -> new LocatedBlock(
                                block.block(),
                                block.offset(),
                                block.nodes(),
                                block.offset() == 0 ? BlockTokenSource.NONE : ReaderLocations.PLACEHOLDER_TOKENS))
                        .toList(),
                null);
    }

    /** Returns a positive hash of what a stream's comparison sees. A truncate or a restore changes it, and an append keeps it. */
    private long computeVersion(int file) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(inodes.getFileId(file))
                .putLong(inodes.getBlockCount(file) == 0 ? 0 : blocks.getFirstBlock(file))
                .putLong(markers.getMarker(file) + HashCommon.murmurHash3((long) locations.getHistoryId()))
                .hash()
                .asLong();
        return hash >>> 1 | 1;
    }
}
