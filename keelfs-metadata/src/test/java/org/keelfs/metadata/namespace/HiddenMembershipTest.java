package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.access.UserDirectory;
import org.keelfs.metadata.namespace.tree.DirectoryTree;

/** A name service proves that a user is a member of a group, and never that it is not. */
class HiddenMembershipTest extends NamespaceFixture {
    private static final List<String> GROUPS = List.of("remote", "other", "listed", "complete", "supergroup");
    private static final List<String> USERS = List.of("ana", "ben", "eve");
    private static final Configuration CONFIGURATION = Configuration.of(Map.of(
            "security.superuser", SUPERUSER,
            "security.group-memberships", "ana:listed, ana:complete",
            "security.complete-groups", "complete"));

    private final UserDirectory exactUsers = new UserDirectory(CONFIGURATION);
    private final UserDirectory systemUsers =
            new UserDirectory(CONFIGURATION.with(NamespaceSettings.GROUP_SOURCE, "system"));

    @Test
    void hidingAnyMembershipsNeverWidensAccess() {
        Random random = new Random(1);
        Set<Set<String>> groupSets = Sets.powerSet(Set.copyOf(GROUPS));
        for (int round = 0; round < 300; round++) {
            String inode = setRandomPermissions(random);
            for (String name : USERS) {
                Map<Set<String>, Integer> grantsByGroups = groupSets.stream()
                        .collect(Collectors.toMap(
                                Function.identity(), groups -> getGrants(systemUsers.getUser(name, groups))));
                for (Set<String> groups : groupSets) {
                    int posixGrants = getGrants(exactUsers.getUser(name, groups));
                    int grants = grantsByGroups.get(groups);
                    int grantsDuringOutages = Sets.powerSet(groups).stream()
                            .mapToInt(grantsByGroups::get)
                            .reduce(0, (first, second) -> first | second);
                    assertThat(grantsDuringOutages)
                            .as("%s in %s on %s", name, groups, inode)
                            .isEqualTo(grants);
                    assertThat(grants | posixGrants)
                            .as("%s in %s on %s", name, groups, inode)
                            .isEqualTo(posixGrants);
                    if (groups.containsAll(List.of("remote", "other", "listed"))) {
                        assertThat(grants)
                                .as("%s in %s on %s", name, groups, inode)
                                .isEqualTo(posixGrants);
                    }
                }
            }
        }
    }

    @Test
    void groupWithLessAccessLimitsOtherUsersOnlyInThatAccess() {
        call(new SetOwner("/", null, "remote"));
        call(new SetPermission("/", 0757));
        User user = systemUsers.getUser("ben", Set.of());

        assertThat(findDenial(user, Permissions.READ)).isEmpty();
        assertThat(findDenial(user, Permissions.WRITE))
                .contains("may belong to group remote", "security.complete-groups");
        assertThat(findDenial(exactUsers.getUser("ben", Set.of()), Permissions.WRITE))
                .isEmpty();
    }

    @Test
    void completeGroupDeniesOnlyItsConfiguredMembers() {
        call(new SetOwner("/", null, "complete"));
        call(new SetPermission("/", 0705));

        assertThat(findDenial(systemUsers.getUser("ana", Set.of()), Permissions.READ))
                .contains("Permission denied");
        assertThat(findDenial(systemUsers.getUser("ben", Set.of()), Permissions.READ))
                .isEmpty();
    }

    /** Changes the root directory, and returns a description of it. */
    private String setRandomPermissions(Random random) {
        List<AclEntry> entries = new ArrayList<>();
        if (random.nextInt(4) > 0) {
            GROUPS.stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .forEach(name -> entries.add(new AclEntry(false, AclEntry.Type.GROUP, name, random.nextInt(8))));
            entries.add(new AclEntry(false, AclEntry.Type.GROUP, "", random.nextInt(8)));
            entries.add(new AclEntry(false, AclEntry.Type.USER, USERS.get(random.nextInt(3)), random.nextInt(8)));
        }
        call(new ChangeAcl("/", ChangeAcl.Operation.REMOVE_ALL, List.of()));
        if (!entries.isEmpty()) {
            call(new ChangeAcl("/", ChangeAcl.Operation.MODIFY_ENTRIES, entries));
        }
        SetOwner ownership =
                new SetOwner("/", random.nextInt(4) == 0 ? "ana" : "owner", GROUPS.get(random.nextInt(GROUPS.size())));
        call(ownership);
        int mode = random.nextInt(01000);
        call(new SetPermission("/", mode));
        return ownership + ", mode " + Integer.toOctalString(mode) + ", " + entries;
    }

    /** Returns one bit for each combination of read, write and execute access that the root directory grants. */
    private int getGrants(User user) {
        int grants = 0;
        for (int access = 1; access < 8; access++) {
            grants |= findDenial(user, access).isEmpty() ? 1 << access : 0;
        }
        return grants;
    }

    /** Returns the error message, or an empty string if the root directory grants {@code access}. */
    private String findDenial(User user, int access) {
        try {
            new Permissions(image.namespace()).checkAccess(user, DirectoryTree.ROOT, access);
            return "";
        } catch (ClientException e) {
            return e.getMessage();
        }
    }
}
