package org.keelfs.core.member;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.net.NodeAddress;

/**
 * The metadata servers to which a storage node or a router connects, as the servers announce them. No safety property depends on
 * it. Until a server confirms the stored membership, the configured servers count too, because the journal may have been restored
 * on them. Afterwards those count that the membership does not have yet. Thread-safe.
 */
public final class ServerDirectory {
    /** Where a router keeps {@link #getMembershipToStore}. Its {@code node.directory} can be that of another node on its machine. */
    public static final String FILE_NAME = "servers";

    private final MemberRegistry registry;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile SortedMap<Integer, NodeAddress> servers;

    /** {@code stored} is the last result of {@link #getMembershipToStore}, or empty. */
    public ServerDirectory(Configuration configuration, Membership stored) {
        registry = new MemberRegistry(configuration);
        registry.offerMembership(stored);
        SortedMap<Integer, NodeAddress> union =
                new TreeMap<>(registry.getMembers().servers().addresses());
        registry.getConfiguredMembers().servers().addresses().forEach((index, address) -> {
            if (!union.containsValue(address)) {
                union.putIfAbsent(index, address);
            }
        });
        servers = Collections.unmodifiableSortedMap(union);
    }

    /** Returns the servers' addresses by index. */
    public SortedMap<Integer, NodeAddress> getServers() {
        return servers;
    }

    /** Returns what the next process needs, which is empty while the configuration lists the same servers. */
    public Membership getMembershipToStore() {
        Members members = registry.getMembers();
        return members.servers().equals(registry.getConfiguredMembers().servers())
                ? Membership.getDefaultInstance()
                : members.membership().toBuilder().clearJournalNodes().build();
    }

    /** Adds a listener that runs after each change, on the thread that has caused it. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Records what a server has announced. Only an active one decides which journal is the current one. */
    public void recordAnnouncement(Membership membership, boolean fromActiveServer) {
        if (membership.getVersion() > 0 && updateServers(membership, fromActiveServer)) {
            listeners.forEach(Runnable::run);
        }
    }

    private synchronized boolean updateServers(Membership membership, boolean fromActiveServer) {
        registry.offerMembership(membership);
        if (fromActiveServer) {
            registry.setJournal(membership.getNamespaceId(), membership.getRestoreEpoch());
        }
        Members members = registry.getMembers();
        boolean confirmed = members.getVersion() == membership.getVersion()
                && members.membership().getRestoreEpoch() == membership.getRestoreEpoch();
        SortedMap<Integer, NodeAddress> newServers = addLaterServers(members.servers());
        if (!confirmed || newServers.equals(servers)) {
            return false;
        }
        servers = newServers;
        return true;
    }

    /** The announcing server may have missed the changes that added the configured servers beyond {@code announced}. */
    private SortedMap<Integer, NodeAddress> addLaterServers(MemberList announced) {
        SortedMap<Integer, NodeAddress> laterServers =
                registry.getConfiguredMembers().servers().addresses().tailMap(announced.slotCount());
        SortedMap<Integer, NodeAddress> union = new TreeMap<>(announced.addresses());
        union.values().removeAll(laterServers.values());
        union.putAll(laterServers);
        return Collections.unmodifiableSortedMap(union);
    }
}
