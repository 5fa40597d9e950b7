package org.keelfs.core.member;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.proto.Membership;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner of one process's {@link Members}. It starts with the configured lists, and takes each newer committed membership of
 * its journal. Thread-safe.
 */
public final class MemberRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRegistry.class);

    private record JournalKey(long namespaceId, long restoreEpoch) {}

    private final Members configured;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** A membership can arrive before the process knows which journal is its own. */
    private final Map<JournalKey, Membership> newestByJournal = new LinkedHashMap<>();

    private JournalKey journal = new JournalKey(0, 0);
    private volatile Members current;

    public MemberRegistry(Configuration configuration) {
        configured = Members.ofConfiguration(configuration);
        current = configured;
    }

    /** Returns the same object until the members change. */
    public Members getMembers() {
        return current;
    }

    public Members getConfiguredMembers() {
        return configured;
    }

    /** Adds a listener that runs after each change, on the thread that has caused it. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Takes {@code committed} if it is newer than the known one. An empty membership changes nothing. */
    public void offerMembership(Membership committed) {
        if (committed.getVersion() > 0 && recordMembership(committed)) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Selects the journal whose memberships count. While {@code namespaceId} is 0, the newest of any journal does. */
    public void setJournal(long namespaceId, long restoreEpoch) {
        if (recordJournal(new JournalKey(namespaceId, restoreEpoch))) {
            listeners.forEach(Runnable::run);
        }
    }

    private synchronized boolean recordMembership(Membership committed) {
        JournalKey key = new JournalKey(committed.getNamespaceId(), committed.getRestoreEpoch());
        Membership known = newestByJournal.getOrDefault(key, Membership.getDefaultInstance());
        if (committed.getVersion() <= known.getVersion()) {
            return false;
        }
        newestByJournal.put(key, committed);
        return selectMembers();
    }

    private synchronized boolean recordJournal(JournalKey key) {
        journal = key;
        return selectMembers();
    }

    private boolean selectMembers() {
        Membership selected = journal.namespaceId() != 0
                ? newestByJournal.getOrDefault(journal, Membership.getDefaultInstance())
                : newestByJournal.values().stream()
                        .max(Comparator.comparingLong(Membership::getRestoreEpoch)
                                .thenComparingInt(Membership::getVersion))
                        .orElse(Membership.getDefaultInstance());
        if (selected.equals(current.membership())) {
            return false;
        }
        Members previous = current;
        current = configured.resolveMembership(selected);
        for (MemberKind kind : MemberKind.values()) {
            if (current.getList(kind).hasAddressConflict(configured.getList(kind))) {
                LOG.warn(
                        "Ignoring the addresses in {}, whose positions do not match membership {}: {}",
                        kind.getKey().name(),
                        selected.getVersion(),
                        current.getList(kind).formatSetting());
            }
            if (!current.getList(kind).equals(previous.getList(kind))
                    && previous.getList(kind).slotCount() > 0
                    && current.getList(kind).slotCount() > 0) {
                LOG.info(
                        "Membership {} has {} = {}",
                        selected.getVersion(),
                        kind.getKey().name(),
                        current.getList(kind).formatSetting());
            }
        }
        return true;
    }
}
