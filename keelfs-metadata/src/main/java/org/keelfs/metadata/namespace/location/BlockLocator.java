package org.keelfs.metadata.namespace.location;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.proto.ServiceState;

/** Builds the block locations in replies. It lists only current replicas, and never calls a block missing too early. */
public final class BlockLocator {
    /** The locations that the blocks of one file share. 10,000 blocks with 512 replicas would exceed the response size of Hadoop's client. */
    private static final int MAX_FILE_LOCATION_COUNT = 100_000;

    private static final int MIN_BLOCK_LOCATION_COUNT = 10;

    private record BlockPosition(BlockVersion block, long offset) {}

    private final NamespaceState state;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final BlockTokens tokens;

    /** The read tokens of sealed blocks, whose replicas can have bytes beyond the block's length. */
    private final BlockTokenSource prefixTokens;

    private final ReportProgress reports;

    private final TruncateMarkers markers;

    public BlockLocator(NamespaceState state, StorageCluster cluster, BlockTokens tokens, ReportProgress reports) {
        this.reports = reports;
        this.state = state;
        this.inodes = state.getInodes();
        this.blocks = state.getFileBlocks();
        this.cluster = cluster;
        this.tokens = tokens;
        this.prefixTokens =
                block -> UnsafeByteOperations.unsafeWrap(tokens.issuePrefixReadToken(block.blockId(), block.length()));
        this.markers = new TruncateMarkers(state);
    }

    /** Returns the first block that {@link #locateBlocks} would list without locations, or null. It builds no reply. */
    @Nullable
    BlockVersion findUnlocatedBlock(int file, long offset, long endOffset) {
        if (InodeTable.isView(file)) {
            return selectRange(blocks.listViewBlocks(file), offset, endOffset).stream()
                    .map(BlockPosition::block)
                    .filter(block ->
                            blocks.findWrittenFile(block.blockId()) == 0 && !hasCurrentReplica(block.blockId()))
                    .findFirst()
                    .orElse(null);
        }
        long blockEndOffset = 0;
        long blockId = blocks.getFirstBlock(file);
        for (int index = inodes.getBlockCount(file); index > 0 && blockId != 0; index--) {
            blockEndOffset += blocks.getLength(blockId);
            if (blockEndOffset > offset) {
                if (!blocks.isOpen(blockId) && !hasCurrentReplica(blockId)) {
                    return blocks.getVersion(blockId);
                }
                if (blockEndOffset >= endOffset) {
                    break;
                }
            }
            blockId = blocks.getNextBlock(blockId);
        }
        return null;
    }

    private boolean hasCurrentReplica(long blockId) {
        return cluster.replicas().sampleCurrentNodes(blockId, 0, 1).length > 0;
    }

    private static int getMaxLocationCount(int blockCount) {
        return Math.max(MIN_BLOCK_LOCATION_COUNT, MAX_FILE_LOCATION_COUNT / Math.max(1, blockCount));
    }

    /**
     * Returns for each IP address the indexes of the closed blocks that have a replica there, but not their first. It omits the blocks
     * with more holders than a reply lists.
     */
    Map<String, IntList> indexByOtherHosts(List<LocatedBlock> locatedBlocks) {
        Map<String, IntList> indexesByHost = new HashMap<>();
        for (int index = 0; index < locatedBlocks.size(); index++) {
            LocatedBlock block = locatedBlocks.get(index);
            String firstHost = block.nodes().getFirst().host();
            int maxCount = getMaxLocationCount(locatedBlocks.size());
            int[] nodes = cluster.replicas().sampleCurrentNodes(block.block().blockId(), 0, maxCount + 1);
            if (nodes.length > maxCount) {
                continue;
            }
            for (int node : nodes) {
                if (!cluster.nodes().getLocation(node).host().equals(firstHost)) {
                    indexesByHost
                            .computeIfAbsent(cluster.nodes().getIpAddress(node), _ -> new IntArrayList())
                            .add(index);
                }
            }
        }
        return indexesByHost;
    }

    /** Like {@link #locateBlocks}, but grants no access: the locations are a hint for scheduling. */
    public LocatedBlocks locateForScheduling(int file, long offset, long endOffset, CallContext context) {
        return locateBlocks(file, offset, endOffset, context, BlockTokenSource.NONE);
    }

    /** Returns {@code block} with its pipeline, and a token for writing it under its generation stamp. */
    public LocatedBlock locateForWriting(Lease lease, BlockVersion block, long offset, int[] pipeline) {
        int minReplicaCount = lease.getMinReplicaCount();
        List<NodeLocation> members =
                Arrays.stream(pipeline).mapToObj(cluster.nodes()::getLocation).toList();

        // A writer that could choose the target of a transfer could read the block. A replacement is the last member.
        String lastAddress = members.isEmpty()
                ? ""
                : members.getLast().host() + ":" + members.getLast().transferPort();

        boolean earlyAcks = blocks.permitsEarlyAcks(lease.getClientName());
        BlockTokenSource writeTokens = version -> UnsafeByteOperations.unsafeWrap(
                earlyAcks
                        ? tokens.issueEarlyAckToken(
                                version.blockId(), version.generation(), minReplicaCount, lastAddress)
                        : tokens.issueWriteToken(
                                version.blockId(), version.generation(), minReplicaCount, lastAddress));
        return new LocatedBlock(block, offset, members, writeTokens);
    }

    /** Returns the indexes of the named nodes, each at its last position. Unknown names are ignored. */
    public int[] findNodes(List<String> names) {
        IntLinkedOpenHashSet nodes = new IntLinkedOpenHashSet(names.size());
        names.stream()
                .mapToInt(cluster.nodes()::findNode)
                .filter(node -> node >= 0)
                .forEach(nodes::addAndMoveToLast);
        return nodes.toIntArray();
    }

    /** Returns the holders of a closed block, silent ones last, and fails if there are too few to change it. */
    public int[] getHoldersForChange(long blockId, int minReplicaCount) throws ClientException {
        IntList deletingNodes = cluster.replicas().getDeletingNodes(blockId);
        int[] nodes = Arrays.stream(cluster.replicas().getCurrentNodes(blockId))
                .filter(node -> !deletingNodes.contains(node))
                .toArray();
        if (nodes.length >= minReplicaCount) {
            return PipelineHolders.selectHolders(
                    cluster, blockId, nodes, inodes.getReplication(blocks.findOwner(blockId)), minReplicaCount);
        }
        reports.refresh();
        if (reports.mayBeUnreported(blocks.getVersion(blockId))) {
            throw createUnreportedError(blockId);
        }
        boolean repairable = nodes.length > 0 && cluster.placement().getWritableNodeCount() >= minReplicaCount;
        throw new ClientException(
                repairable ? ErrorKind.RETRIABLE : ErrorKind.IO,
                "Block " + blockId + " has " + nodes.length + " replicas, and needs " + minReplicaCount
                        + " to be changed");
    }

    /** Has the reported nodes verify their own replicas. A client's report alone never invalidates one. */
    public Done verifyReplicas(ReportBadBlocks request) {
        for (ReportBadBlocks.BadBlock badBlock : request.blocks()) {
            long blockId = badBlock.block().blockId();
            if (blocks.findOwner(blockId) != 0) {
                for (int node : findNodes(badBlock.nodes())) {
                    cluster.replicas().verifyReplica(blocks.getStoredVersion(blockId), node);
                }
            }
        }
        return Done.INSTANCE;
    }

    /** Locates the blocks that overlap {@code [offset, endOffset)}, and at least the one at {@code offset}. */
    LocatedBlocks locateBlocks(
            int file, long offset, long endOffset, CallContext context, BlockTokenSource tokenSource) {
        if (InodeTable.isView(file)) {
            return locateViewBlocks(file, offset, endOffset, context, tokenSource);
        }
        boolean underConstruction = state.getLeases().findLease(file) != null;
        int blockCount = inodes.getBlockCount(file);
        if (blockCount == 0) {
            return new LocatedBlocks(inodes.getFileId(file), 0, underConstruction, List.of(), null, false);
        }
        long lastBlockId = blocks.getLastBlock(file);
        long lastOffset = blocks.getLastBlockOffset(file);
        int maxCount = getMaxLocationCount(blockCount);
        LocatedBlock lastBlock = locateBlock(lastBlockId, lastOffset, maxCount, context, tokenSource);
        List<LocatedBlock> locatedBlocks = new ArrayList<>(Math.min(blockCount, 16));
        long blockOffset = 0;
        long blockId = blocks.getFirstBlock(file);
        for (int index = 0;
                index < blockCount && blockId != 0 && (locatedBlocks.isEmpty() || blockOffset < endOffset);
                index++) {
            long blockEndOffset = blockOffset + blocks.getLength(blockId);
            if (blockEndOffset > offset || !locatedBlocks.isEmpty()) {
                locatedBlocks.add(
                        blockId == lastBlockId
                                ? lastBlock
                                : locateBlock(blockId, blockOffset, maxCount, context, tokenSource));
            }
            blockOffset = blockEndOffset;
            blockId = blocks.getNextBlock(blockId);
        }
        boolean lastBlockOpen = blocks.isOpen(lastBlockId);
        long fileLength = lastBlockOpen ? lastOffset : inodes.getLength(file);
        return new LocatedBlocks(
                inodes.getFileId(file),
                fileLength,
                underConstruction,
                locatedBlocks,
                lastBlock,
                !lastBlockOpen,
                null,
                markers.getMarker(file),
                getHistoryId());
    }

    /** See {@link LocatedBlocks#historyId}. Restored files are readable before the next incarnation starts. */
    int getHistoryId() {
        return 2 * blocks.getIncarnation() + (cluster.replicas().isRollbackPending() ? 1 : 0);
    }

    /** A file in a snapshot is closed, and its tokens end where it does, even if the live file has since added to its last block. */
    private LocatedBlocks locateViewBlocks(
            int view, long offset, long endOffset, CallContext context, BlockTokenSource tokenSource) {
        List<BlockVersion> allBlocks = blocks.listViewBlocks(view);
        if (allBlocks.isEmpty()) {
            return new LocatedBlocks(inodes.getFileId(view), 0, false, List.of(), null, false);
        }
        int maxCount = getMaxLocationCount(allBlocks.size());
        Function<BlockPosition, LocatedBlock> locator = position -> new LocatedBlock(
                position.block(),
                position.offset(),
                position.block().generation() == 0
                        ? List.of()
                        : locateBlock(position.block().blockId(), position.offset(), maxCount, context, tokenSource)
                                .nodes(),
                tokenSource == BlockTokenSource.NONE ? tokenSource : prefixTokens);
        long length = inodes.getLength(view);
        return new LocatedBlocks(
                inodes.getFileId(view),
                length,
                false,
                selectRange(allBlocks, offset, endOffset).stream().map(locator).toList(),
                locator.apply(new BlockPosition(
                        allBlocks.getLast(), length - allBlocks.getLast().length())),
                true,
                null,
                markers.getMarker(view),
                getHistoryId());
    }

    private static List<BlockPosition> selectRange(List<BlockVersion> allBlocks, long offset, long endOffset) {
        List<BlockPosition> range = new ArrayList<>();
        long blockOffset = 0;
        for (BlockVersion block : allBlocks) {
            if (range.isEmpty() ? blockOffset + block.length() > offset : blockOffset < endOffset) {
                range.add(new BlockPosition(block, blockOffset));
            }
            blockOffset += block.length();
        }
        return range;
    }

    /** Locates a block that {@link #indexByOtherHosts} has listed, with all its holders. */
    LocatedBlock locateBlock(long blockId, long offset, CallContext context, BlockTokenSource tokenSource) {
        return locateBlock(blockId, offset, Integer.MAX_VALUE, context, tokenSource);
    }

    /** Returns at most {@code maxCount} holders of a closed block. Silent ones are among them only if too few others exist. */
    private int[] selectHolders(long blockId, int rotation, int maxCount) {
        int[] sample = cluster.replicas().sampleCurrentNodes(blockId, rotation, maxCount);
        if (sample.length < maxCount
                || Arrays.stream(sample)
                                .filter(node -> !cluster.nodes().isSilent(node))
                                .count()
                        > sample.length / 2) {
            return sample;
        }
        int[] nodes = cluster.replicas().getCurrentNodes(blockId);
        return IntStream.concat(
                        Arrays.stream(nodes).filter(node -> !cluster.nodes().isSilent(node)),
                        Arrays.stream(nodes).filter(cluster.nodes()::isSilent))
                .distinct()
                .limit(maxCount)
                .toArray();
    }

    /** Orders the holders: those on the client's host first, silent ones last, and the rest in an order that varies from call to call. */
    private LocatedBlock locateBlock(
            long blockId, long offset, int maxCount, CallContext context, BlockTokenSource tokenSource) {
        if (blocks.isOpen(blockId)) {
            return new LocatedBlock(blocks.getVersion(blockId), offset, locateMembers(blockId), tokenSource);
        }
        int rotation = Long.hashCode(context.clientIdLow() + blockId) + context.callId();
        int[] nodes = selectHolders(blockId, rotation, maxCount);
        List<NodeLocation> locations = new ArrayList<>(nodes.length);
        int localCount = 0;
        int healthyCount = 0;
        int responsiveCount = 0;
        for (int index = 0; index < nodes.length; index++) {
            int node = nodes[Math.floorMod((long) rotation + index, nodes.length)];
            NodeLocation location = cluster.nodes().getLocation(node);
            if (cluster.nodes().isSilent(node)) {
                locations.add(location);
            } else if (cluster.nodes().isSuspected(node)
                    || cluster.nodes().getServiceState(node) == ServiceState.DECOMMISSIONED) {
                locations.add(responsiveCount++, location);
            } else {
                locations.add(
                        cluster.nodes().getIpAddress(node).equals(context.clientHost()) ? localCount++ : healthyCount,
                        location);
                healthyCount++;
                responsiveCount++;
            }
        }
        separateFirstRacks(locations, healthyCount);
        boolean limitsLength = tokenSource != BlockTokenSource.NONE && blocks.isSealed(blockId);
        return new LocatedBlock(
                blocks.getVersion(blockId), offset, locations, limitsLength ? prefixTokens : tokenSource);
    }

    /** Makes the second location one of another rack, so that a dead rack costs a reader the timeouts of only one node. */
    private static void separateFirstRacks(List<NodeLocation> locations, int healthyCount) {
        for (int index = 1; index < healthyCount; index++) {
            if (!locations.get(index).rack().equals(locations.getFirst().rack())) {
                Collections.swap(locations, 1, index);
                return;
            }
        }
    }

    /** Orders an open block's members by the start of their processes, suspected and silent ones last. */
    private List<NodeLocation> locateMembers(long blockId) {
        record Member(NodeLocation location, boolean silent, boolean suspected, long processStartNanos) {}
        return Arrays.stream(blocks.getMembers(blockId))
                .mapToObj(node -> new Member(
                        cluster.nodes().getLocation(node),
                        cluster.nodes().isSilent(node),
                        cluster.nodes().isSuspected(node),
                        cluster.nodes().getProcessStartNanos(node)))
                .sorted(Comparator.comparing(Member::silent)
                        .thenComparing(Member::suspected)
                        .thenComparingLong(Member::processStartNanos))
                .map(Member::location)
                .toList();
    }

    static ClientException createUnreportedError(long blockId) {
        return new ClientException(ErrorKind.RETRIABLE, "The replicas of block " + blockId + " are not reported yet");
    }
}
