package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Futures.DONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;

/**
 * The calls to a metadata server of one Java or libhdfs3 stream. It fetches a block that it lacks by path, and compares nothing. Only
 * Java's stream opens its file again when a token is refused, and then compares the two lists by index.
 */
final class StreamModel {
    private static final int MAX_REOPEN_COUNT = 3;

    /** A block's entry. {@code marker} stands for the suffix of the first block's pool id. */
    private record Entry(LocatedBlock located, long marker) {
        long getEndOffset() {
            return located.offset() + located.block().length();
        }

        boolean isSameBlock(Entry other) {
            return located.block().blockId() == other.located.block().blockId() && marker == other.marker;
        }
    }

    private final ClusterClient client;
    private final String path;
    private final long prefetchLength;
    private final StreamChecker checker;
    private final List<Entry> entries = new ArrayList<>();

    /** {@code opened} is the reply to the stream's first request. */
    StreamModel(ClusterClient client, GetBlockLocations open, LocatedBlocks opened, StreamChecker checker) {
        this.client = client;
        this.path = open.path();
        this.prefetchLength = open.length();
        this.checker = checker;
        addEntries(opened, 0);
    }

    StreamChecker getChecker() {
        return checker;
    }

    /** Reads the block at {@code position}. With {@code tokensExpired}, its first attempt is refused. A refusal ends the stream. */
    CompletableFuture<Done> readBlock(long position, boolean tokensExpired) {
        if (tokensExpired && client.getProfile().usesHadoopLibrary()) {
            return reopenAndRead(position, 0);
        }
        if (tokensExpired) {
            // libhdfs3 discards its list instead.
            entries.clear();
        }
        return readBlock(position, 0, true);
    }

    private CompletableFuture<Done> readBlock(long position, int reopenCount, boolean mayRenewToken) {
        LocatedBlock cached = findBlock(position);
        CompletableFuture<LocatedBlock> entry =
                cached == null ? fetchRange(position) : CompletableFuture.completedFuture(cached);
        return entry.thenCompose(block -> {
            byte[] token = block.issueToken().toByteArray();
            boolean placeholder = Arrays.equals(token, BlockTokens.createPlaceholderToken());
            if (token.length > 0 && !placeholder) {
                checker.checkRead(block);
                return DONE;
            }
            if (!client.getProfile().usesHadoopLibrary()) {
                return Futures.refuse("no token for " + block);
            }
            return placeholder && mayRenewToken && !block.nodes().isEmpty()
                    ? fetchRange(position).thenCompose(_ -> readBlock(position, reopenCount, false))
                    : reopenAndRead(position, reopenCount);
        });
    }

    private CompletableFuture<Done> reopenAndRead(long position, int reopenCount) {
        if (reopenCount == MAX_REOPEN_COUNT) {
            checker.checkMissingBlock(findBlock(position));
            return Futures.refuse("no readable block at " + position);
        }
        return client.call(new GetBlockLocations(path, 0, prefetchLength)).thenCompose(reopened -> {
            List<Entry> oldEntries = List.copyOf(entries);
            entries.clear();
            addEntries(reopened, 0);
            for (int index = 0; index < Math.min(oldEntries.size(), entries.size()); index++) {
                if (!oldEntries.get(index).isSameBlock(entries.get(index))) {
                    checker.checkFailure("its block list has changed at index " + index);
                    return Futures.refuse("the block list has changed");
                }
            }
            return position < reopened.fileLength()
                    ? readBlock(position, reopenCount + 1, false)
                    : Futures.refuse("the file ends before " + position);
        });
    }

    private CompletableFuture<LocatedBlock> fetchRange(long position) {
        return Futures.catchRefusal(client.call(new GetBlockLocations(path, position, prefetchLength)), refusal -> {
                    checker.checkFailure(String.valueOf(refusal.getMessage()));
                    return CompletableFuture.failedFuture(refusal);
                })
                .thenCompose(range -> {
                    addEntries(range, position);
                    return range.blocks().isEmpty()
                            ? Futures.refuse("no block at " + position)
                            : CompletableFuture.completedFuture(range.blocks().getFirst());
                });
    }

    /** Like Hadoop, it replaces entries of equal offset, but keeps those that end before {@code position}. */
    private void addEntries(LocatedBlocks located, long position) {
        int index = 0;
        while (index < entries.size() && entries.get(index).getEndOffset() <= position) {
            index++;
        }
        for (LocatedBlock block : located.blocks()) {
            if (index < entries.size() && entries.get(index).located().offset() == block.offset()) {
                entries.remove(index);
            }
            entries.add(index++, new Entry(block, block.offset() == 0 ? located.truncateMarker() : 0));
        }
    }

    private @Nullable LocatedBlock findBlock(long position) {
        return entries.stream()
                .filter(entry -> entry.located().offset() <= position && position < entry.getEndOffset())
                .map(Entry::located)
                .findFirst()
                .orElse(null);
    }
}
