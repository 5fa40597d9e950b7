package org.keelfs.metadata.namespace.read;

import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AclStatus;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.GetPreferredBlockSize;
import org.keelfs.metadata.api.ClientRequest.IsFileClosed;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.StagingGuard;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ReadPathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.call.SubtreeCheck;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.location.CompactionPostponements;
import org.keelfs.metadata.namespace.location.PartialStreams;
import org.keelfs.metadata.namespace.location.ReaderLocations;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshot;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.Usage;

/** The calls that only read. None of them updates an access time. {@link ConcurrentQueries} runs some on other threads. */
public final class QueryCalls {
    /** In the page of a listing, a block counts once for each this many of its replicas. */
    private static final int LOCATIONS_PER_BLOCK = 32;

    private final NamespaceState state;
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final TruncateMarkers markers;
    private final PathResolver resolver;
    private final ReadPathResolver paths;
    private final SnapshotListings snapshotListings;
    private final Permissions permissions;
    private final BlockLocator locator;
    private final ReaderLocations readerLocations;
    private final PartialStreams partialStreams;
    private final CompactionPostponements postponements;
    private final ReportProgress reports;
    private final SubtreeChecks subtreeChecks;
    private final SliceScheduler scheduler;
    private final int pageSize;

    public QueryCalls(
            CallSupport support,
            SubtreeChecks subtreeChecks,
            SliceScheduler scheduler,
            ReaderLocations readerLocations,
            PartialStreams partialStreams,
            CompactionPostponements postponements,
            ReportProgress reports) {
        this.postponements = postponements;
        this.partialStreams = partialStreams;
        this.readerLocations = readerLocations;
        this.reports = reports;
        this.state = support.state();
        this.tree = state.getTree();
        this.inodes = state.getInodes();
        this.markers = new TruncateMarkers(state);
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.locator = support.locator();
        this.subtreeChecks = subtreeChecks;
        this.scheduler = scheduler;
        this.pageSize = support.configuration().get(NamespaceSettings.LISTING_PAGE_SIZE);
        this.paths = new ReadPathResolver(state, resolver, permissions);
        this.snapshotListings = new SnapshotListings(state, permissions, scheduler, pageSize);
    }

    public LocatedBlocks getBlockLocations(User user, CallContext context, GetBlockLocations request)
            throws ClientException {
        checkRange(request);
        reports.refresh();
        int file = requireReadableFile(user, paths.walkPath(user, request.path()));
        postponements.postponeCompaction(file);
        return partialStreams.isTracked(file, request, context.profile())
                ? partialStreams.locateBlocks(file, request, context)
                : readerLocations.locateBlocks(file, request, context);
    }

    /** Returns null if only the apply thread can answer {@code request}. */
    @Nullable
    LocatedBlocks tryGetBlockLocations(User user, CallContext context, GetBlockLocations request, ResolvedPath path)
            throws ClientException {
        checkRange(request);
        int file = requireReadableFile(user, path);
        return partialStreams.isTracked(file, request, context.profile()) || postponements.needsPostponement(file)
                ? null
                : readerLocations.locateBlocks(file, request, context);
    }

    public Optional<FileStatus> getFileInfo(User user, CallContext context, GetFileInfo request)
            throws ClientException {
        if (request.needTokens()) {
            reports.refresh();
        }
        return getFileInfo(user, context, request, paths.walkPath(user, request.path()));
    }

    public Optional<FileStatus> getFileInfo(User user, CallContext context, GetFileInfo request, ResolvedPath path)
            throws ClientException {
        if (!user.superuser()) {
            resolver.checkTraversable(user, path);
        }
        int inode = path.getInode();
        if (inode == 0) {
            return Optional.empty();
        }
        DirectorySnapshot snapshot = path.snapshot();
        if (snapshot != null && inodes.getLiveInode(inode) == snapshot.root()) {
            return Optional.of(SnapshotListings.createRootStatus(state, snapshot, ByteString.EMPTY));
        }
        if (request.needLocations() && request.needTokens() && !inodes.isDirectory(inode)) {
            permissions.checkAccess(user, inode, READ);
            postponements.postponeCompaction(inode);
            LocatedBlocks locations = readerLocations.locateForStream(inode, context);
            return Optional.of(createStatus(state, inode, ByteString.EMPTY, locations));
        }
        return Optional.of(
                createEntry(context, inode, ByteString.EMPTY, request.needLocations(), request.needOpenBlock()));
    }

    /** Returns null while the call is held. */
    @SuppressWarnings("NullableOptional") // An empty result means that the path does not exist.
    public @Nullable Optional<DirectoryListing> getListing(Call call, GetListing request) throws ClientException {
        ResolvedPath path = paths.walkPath(call.getUser(), request.path());
        Optional<DirectoryListing> listing = getListing(call.getUser(), call.getContext(), request, path, call);
        boolean held = listing.filter(QueryCalls::lacksRemainingCount).isPresent();
        if (held && !path.isInSnapshots()) {
            scheduler.scheduleSlice(call, () -> {});
        }
        return held ? null : listing;
    }

    static int getBlockWeight(int replication) {
        return Math.ceilDiv(replication, LOCATIONS_PER_BLOCK);
    }

    static boolean lacksRemainingCount(DirectoryListing listing) {
        return listing.remainingCount() < 0;
    }

    /** The result must not be sent if it {@link #lacksRemainingCount}. {@code call} is null on any but the apply thread. */
    Optional<DirectoryListing> getListing(
            User user, CallContext context, GetListing request, ResolvedPath path, @Nullable Call call)
            throws ClientException {
        resolver.checkTraversable(user, path);
        int inode = path.getInode();
        if (inode == 0) {
            resolver.checkSnapshotsAllowed(path);
            return Optional.empty();
        }
        if (!inodes.isDirectory(inode)) {
            FileStatus entry =
                    createEntry(context, inode, ByteString.EMPTY, request.needLocations(), request.needOpenBlock());
            return Optional.of(new DirectoryListing(List.of(entry), 0));
        }
        permissions.checkAccess(user, inode, READ | EXECUTE);
        if (path.isInSnapshots()) {
            return Optional.of(snapshotListings.listDirectory(
                    call,
                    path,
                    request.startAfter().toByteArray(),
                    (view, name) ->
                            createEntry(context, view, name, request.needLocations(), request.needOpenBlock())));
        }
        byte[] startAfter = request.startAfter().toByteArray();
        int stagingRoot = StagingGuard.findStagingRoot(tree, inode, startAfter);
        int hiddenCount = stagingRoot == 0 ? 0 : 1;
        IntList children = tree.listChildren(inode, startAfter, pageSize + 1 + hiddenCount);
        int followingCount = children.size() <= pageSize + hiddenCount
                ? children.size()
                : tree.countChildrenAfter(inode, startAfter, call != null);
        if (followingCount == DirectoryTree.UNKNOWN_COUNT) {
            return Optional.of(new DirectoryListing(List.of(), followingCount));
        }
        if (stagingRoot != 0) {
            children.rem(stagingRoot);
        }
        List<FileStatus> entries = new ArrayList<>(children.size());
        int blockBudget = pageSize;
        while (entries.size() < Math.min(children.size(), pageSize) && blockBudget > 0) {
            int child = children.getInt(entries.size());
            entries.add(createEntry(
                    context,
                    child,
                    UnsafeByteOperations.unsafeWrap(inodes.getName(child)),
                    request.needLocations(),
                    request.needOpenBlock()));
            if (request.needLocations() && !inodes.isDirectory(child)) {
                blockBudget -= inodes.getBlockCount(child) * getBlockWeight(inodes.getReplication(child));
            }
        }
        return Optional.of(new DirectoryListing(entries, followingCount - hiddenCount - entries.size()));
    }

    /** Returns null while the call is held. */
    @Nullable
    public ContentSummary getContentSummary(Call call, GetContentSummary request) throws ClientException {
        ResolvedPath path = paths.resolveExistingPath(call.getUser(), request.path(), 0);
        // A .snapshot directory has the summary of its root, which includes the retained bytes.
        int inode = path.snapshot() == null ? inodes.getLiveInode(path.getInode()) : path.getInode();
        if (path.snapshot() != null
                ? !snapshotListings.checkSubtree(call, path)
                : !subtreeChecks.checkSubtree(call, SubtreeCheck.Purpose.SUMMARIZE, inode)) {
            return null;
        }
        long retainedBytes = state.getSnapshots().getCatalog().getRetainedBytes(inode);
        Usage usage = state.getFileBlocks().getUsage(inode);
        return new ContentSummary(
                usage.length(),
                usage.fileCount(),
                usage.directoryCount(),
                usage.replicatedBytes() + retainedBytes,
                state.getQuotas().getQuota(inode),
                retainedBytes);
    }

    public AclStatus getAclStatus(User user, GetAclStatus request) throws ClientException {
        int inode = paths.resolveInode(user, request.path(), 0);
        Ownership ownership = state.getOwnership(inode);
        return new AclStatus(
                ownership.owner(),
                ownership.group(),
                inodes.getPermission(inode),
                state.getAcls().getAcl(inode));
    }

    public long getPreferredBlockSize(User user, GetPreferredBlockSize request) throws ClientException {
        return inodes.getBlockSize(paths.resolveFile(user, request.path()));
    }

    public boolean isFileClosed(User user, IsFileClosed request) throws ClientException {
        return !state.isOpenForWriting(paths.resolveFile(user, request.path()));
    }

    public Done checkAccess(User user, CheckAccess request) throws ClientException {
        paths.resolveInode(user, request.path(), request.access());
        return Done.INSTANCE;
    }

    public static FileStatus createStatus(
            NamespaceState state, int inode, ByteString name, @Nullable LocatedBlocks locations) {
        InodeTable inodes = state.getInodes();
        boolean directory = inodes.isDirectory(inode);
        Ownership ownership = state.getOwnership(inode);
        return new FileStatus(
                inodes.getFileId(inode),
                name,
                directory,
                directory ? 0 : inodes.getLength(inode),
                directory ? 0 : inodes.getReplication(inode),
                directory ? 0 : inodes.getBlockSize(inode),
                inodes.getModificationTime(inode),
                // A trash checkpoint stores its negated age there.
                Math.max(0, inodes.getAccessTime(inode)),
                inodes.getPermission(inode),
                inodes.hasAcl(inode),
                ownership.owner(),
                ownership.group(),
                directory ? inodes.getChildCount(inode) : 0,
                locations,
                0,
                0,
                inodes.isSnapshotRoot(inode));
    }

    private FileStatus createEntry(
            CallContext context, int inode, ByteString name, boolean needLocations, boolean needOpenBlock) {
        boolean located = !inodes.isDirectory(inode)
                && (needLocations || (needOpenBlock && state.getFileBlocks().findOpenBlock(inode) != 0));
        LocatedBlocks locations = null;
        if (located) {
            // While the open block is empty, the block before it holds the last byte.
            long offset = needLocations ? 0 : Math.max(0, state.getFileBlocks().getLastBlockOffset(inode) - 1);
            locations = locator.locateForScheduling(inode, offset, Long.MAX_VALUE, context);
        }
        FileStatus status = createStatus(state, inode, name, locations);
        return needOpenBlock && !status.directory()
                ? status.withLastBlock(state.getFileBlocks().getLastBlock(inode), markers.getMarker(inode))
                : status;
    }

    private static void checkRange(GetBlockLocations request) throws ClientException {
        Limits.checkRange(ErrorKind.ILLEGAL_ARGUMENT, "The offset", request.offset(), 0, Long.MAX_VALUE);
        Limits.checkRange(ErrorKind.ILLEGAL_ARGUMENT, "The length", request.length(), 0, Long.MAX_VALUE);
    }

    private int requireReadableFile(User user, ResolvedPath path) throws ClientException {
        resolver.checkTraversable(user, path);
        int file = resolver.requireFile(path);
        permissions.checkAccess(user, file, READ);
        return file;
    }
}
