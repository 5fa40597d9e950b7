package org.keelfs.hdfs.namenode;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.metadata.namespace.access.User;

/**
 * A name service omits the groups of an unreachable directory without an error. So a membership ends only if its group
 * can still be looked up. Until then it is unconfirmed: it denies access, and grants none. Thread-safe.
 */
final class VerifyingGroupSource implements GroupSource {
    @FunctionalInterface
    interface GroupLookup {
        boolean isKnownGroup(String group) throws IOException, InterruptedException;
    }

    private final GroupSource source;
    private final GroupLookup lookup;
    private final Map<String, Set<String>> possibleGroupsByUser = new ConcurrentHashMap<>();

    VerifyingGroupSource(GroupSource source, GroupLookup lookup) {
        this.source = source;
        this.lookup = lookup;
    }

    @Override
    public Set<String> readGroups(String user) throws IOException, InterruptedException {
        Set<String> groups = source.readGroups(user);
        Set<String> endedGroups = new HashSet<>();
        for (String group : Sets.difference(possibleGroupsByUser.getOrDefault(user, Set.of()), groups)) {
            if (lookup.isKnownGroup(group)) {
                endedGroups.add(group);
            }
        }
        if (!endedGroups.isEmpty()) {
            // An outage may have ended between the two lookups.
            groups = source.readGroups(user);
        }
        Set<String> possibleGroups = possibleGroupsByUser.computeIfAbsent(user, _ -> ConcurrentHashMap.newKeySet());
        possibleGroups.removeAll(Sets.difference(endedGroups, groups));
        possibleGroups.addAll(groups);
        Set<String> result = new HashSet<>(groups);
        Sets.difference(possibleGroups, groups).forEach(group -> result.add(User.UNCONFIRMED_GROUP_PREFIX + group));
        return Set.copyOf(result);
    }

    /** Returns {@code group} if the user has it, and otherwise its name as an excluded or unconfirmed group. */
    String readMembership(String user, String group) throws IOException, InterruptedException {
        if (!lookup.isKnownGroup(group)) {
            return User.UNCONFIRMED_GROUP_PREFIX + group;
        }
        if (source.readGroups(user).contains(group)) {
            return group;
        }
        // An outage may have begun between the two lookups.
        return (lookup.isKnownGroup(group) ? User.EXCLUDED_GROUP_PREFIX : User.UNCONFIRMED_GROUP_PREFIX) + group;
    }
}
