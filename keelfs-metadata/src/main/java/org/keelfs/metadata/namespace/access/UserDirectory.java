package org.keelfs.metadata.namespace.access;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.Ownership;

/** The configured superusers and group memberships. Immutable and thread-safe. */
public final class UserDirectory {
    private final String superuser;
    private final String supergroup;
    private final Map<String, Set<String>> groupsByUser;
    private final Set<String> completeGroups;
    private final Predicate<String> incompleteGroups;

    public UserDirectory(Configuration configuration) {
        superuser = configuration.find(NamespaceSettings.SUPERUSER).orElseGet(() -> System.getProperty("user.name"));
        supergroup = configuration.get(NamespaceSettings.SUPERGROUP);
        groupsByUser = configuration.get(NamespaceSettings.GROUP_MEMBERSHIPS).stream()
                .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toUnmodifiableSet())));
        completeGroups = Set.copyOf(configuration.get(NamespaceSettings.COMPLETE_GROUPS));
        // A name service omits the groups of an unreachable directory without an error, so it never proves that a
        // user is not a member. No mode or ACL denies a member of the supergroup anything.
        incompleteGroups = configuration.get(NamespaceSettings.GROUP_SOURCE).equals("system")
                ? group -> !group.equals(supergroup) && !completeGroups.contains(group)
                : _ -> false;
    }

    /** Returns the user with its configured groups, and those of {@code externalGroups} that are not complete groups. */
    public User getUser(String name, Set<String> externalGroups) {
        String shortName = User.getShortName(name);
        Set<String> groups = addConfiguredGroups(
                name, completeGroups.isEmpty() ? externalGroups : Sets.difference(externalGroups, completeGroups));
        if (!shortName.equals(name)) {
            groups = addConfiguredGroups(shortName, groups);
        }
        return new User(
                shortName,
                name,
                groups,
                incompleteGroups,
                name.equals(superuser) || shortName.equals(superuser) || groups.contains(supergroup));
    }

    public Ownership getRootOwnership() {
        return new Ownership(superuser, supergroup);
    }

    private Set<String> addConfiguredGroups(String name, Set<String> otherGroups) {
        Set<String> groups = groupsByUser.getOrDefault(name, otherGroups);
        if (!otherGroups.isEmpty() && groupsByUser.containsKey(name)) {
            groups = new HashSet<>(groups);
            groups.addAll(otherGroups);
        }
        return groups;
    }
}
