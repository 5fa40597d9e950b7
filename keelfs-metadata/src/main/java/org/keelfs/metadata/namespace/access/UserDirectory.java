package org.keelfs.metadata.namespace.access;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.Ownership;

/** The configured superusers and group memberships. Immutable and thread-safe. */
public final class UserDirectory {
    private final String superuser;
    private final String supergroup;
    private final Map<String, Set<String>> groupsByUser;

    public UserDirectory(Configuration configuration) {
        superuser = configuration.find(NamespaceSettings.SUPERUSER).orElseGet(() -> System.getProperty("user.name"));
        supergroup = configuration.get(NamespaceSettings.SUPERGROUP);
        groupsByUser = configuration.get(NamespaceSettings.GROUP_MEMBERSHIPS).stream()
                .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toUnmodifiableSet())));
    }

    /** Returns the user with its configured groups and {@code externalGroups}. */
    public User getUser(String name, Set<String> externalGroups) {
        String shortName = User.getShortName(name);
        Set<String> groups = addConfiguredGroups(name, externalGroups);
        if (!shortName.equals(name)) {
            groups = addConfiguredGroups(shortName, groups);
        }
        return new User(
                shortName,
                name,
                groups,
                name.equals(superuser) || shortName.equals(superuser) || groups.contains(supergroup));
    }

    public boolean isConfiguredGroup(String group) {
        return group.equals(supergroup) || groupsByUser.values().stream().anyMatch(groups -> groups.contains(group));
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
