package org.keelfs.metadata.lease;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.lease.proto.Lease;

/** The lease of every open file. Only edit records change it. {@link #findLease} is thread-safe. */
public final class LeaseTable {
    private final Map<Integer, Lease> leasesByInode = new ConcurrentHashMap<>();
    private final Object2IntOpenHashMap<String> leaseCountsByClient = new Object2IntOpenHashMap<>();

    public @Nullable Lease findLease(int inode) {
        return leasesByInode.get(inode);
    }

    public int getLeaseCount() {
        return leasesByInode.size();
    }

    /** Returns a copy of all leases, in no particular order. */
    public List<Lease> getLeases() {
        return List.copyOf(leasesByInode.values());
    }

    public boolean isHolder(String clientName) {
        return leaseCountsByClient.containsKey(clientName);
    }

    /** Adds a lease, in place of any other on the same file. */
    public void putLease(Lease lease) {
        removeLease(lease.getInode());
        leasesByInode.put(lease.getInode(), lease);
        leaseCountsByClient.addTo(lease.getClientName(), 1);
    }

    /** Removes the lease on {@code inode}, if there is one. */
    public void removeLease(int inode) {
        Lease lease = leasesByInode.remove(inode);
        if (lease != null && leaseCountsByClient.addTo(lease.getClientName(), -1) == 1) {
            leaseCountsByClient.removeInt(lease.getClientName());
        }
    }
}
