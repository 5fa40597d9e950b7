package org.keelfs.metadata.namespace.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ListOpenFiles;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.OpenFileListing;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.tree.DirectoryTree;

/** Lists open files a slice at a time. A client takes an empty page for the end, so a call without a match is held. */
public final class OpenFileLister {
    /** The path components that one slice visits. */
    private static final int SLICE_COMPONENT_COUNT = 16_384;

    private final DirectoryTree tree;
    private final LeaseTable leases;
    private final PathResolver resolver;
    private final SliceScheduler scheduler;
    private final int pageSize;
    private final Map<Call, Integer> lastInodesByCall = new HashMap<>();

    public OpenFileLister(CallSupport support, SliceScheduler scheduler) {
        this.tree = support.state().getTree();
        this.leases = support.state().getLeases();
        this.resolver = support.resolver();
        this.scheduler = scheduler;
        this.pageSize = support.configuration().get(NamespaceSettings.LISTING_PAGE_SIZE);
    }

    /** Returns null while the call is held. */
    public @Nullable OpenFileListing listOpenFiles(Call call, ListOpenFiles request) throws ClientException {
        User user = call.getUser();
        if (!user.superuser()) {
            throw new ClientException(ErrorKind.ACCESS_DENIED, "User " + user.name() + " is not a superuser");
        }
        int ancestor = resolver.walkPath(user, request.pathPrefix()).getInode();
        List<OpenFileListing.Entry> entries = new ArrayList<>();
        int file = lastInodesByCall.getOrDefault(call, (int) request.previousFileId());
        Lease lease = leases.findNextLease(file);
        int componentCount = 0;
        while (lease != null && entries.size() < pageSize && componentCount < SLICE_COMPONENT_COUNT) {
            file = lease.getInode();
            componentCount += 1 + tree.getDepth(file);
            if (tree.isWithin(file, ancestor)) {
                entries.add(new OpenFileListing.Entry(
                        tree.getInodes().getFileId(file),
                        tree.getPath(file),
                        lease.getClientName(),
                        lease.getClientHost()));
            }
            lease = leases.findNextLease(file);
        }
        if (lease == null || !entries.isEmpty()) {
            return new OpenFileListing(entries, lease != null);
        }
        int lastInode = file;
        lastInodesByCall.put(call, lastInode);
        // The entry keeps this value only if the next slice does not hold the call again.
        scheduler.scheduleSlice(call, () -> lastInodesByCall.remove(call, lastInode));
        return null;
    }
}
