package org.keelfs.metadata.namespace.access;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.Set;

/**
 * A caller, as permission checks see it.
 *
 * @param name the short name, which owns the paths that the caller creates
 * @param statedName the name as the client stated it, which may include a host or a domain
 */
public record User(String name, String statedName, Set<String> groups, boolean superuser) {
    private static final CharMatcher QUALIFIER_START = CharMatcher.anyOf("/@");

    private static final int MAX_ACCOUNTING_KEY_CHARACTERS = 64;

    /** Precedes the name of a group to which the user may belong. Such a group can deny access, and grants none. */
    public static final String UNCONFIRMED_GROUP_PREFIX = "unconfirmed:";

    /** Among {@code groups}, it states that the user may belong to any group that is not excluded. */
    public static final String INCOMPLETE_GROUPS_MARKER = "incomplete:";

    /** Precedes the name of a group to which the user does not belong. */
    public static final String EXCLUDED_GROUP_PREFIX = "excluded:";

    public User(String statedName, Set<String> groups, boolean superuser) {
        this(getShortName(statedName), statedName, groups, superuser);
    }

    /** Returns the first component of {@code NAME/HOST@REALM}, from which Hadoop's client derives the home directory. */
    public static String getShortName(String statedName) {
        int index = QUALIFIER_START.indexIn(statedName);
        return index > 0 ? statedName.substring(0, index) : statedName;
    }

    /** Returns the name, or the hash of a long one, which bounds the size of the lease that stores it. */
    public String getAccountingKey() {
        return name.length() <= MAX_ACCOUNTING_KEY_CHARACTERS
                ? name
                : Hashing.sha256().hashUnencodedChars(name).toString();
    }

    boolean hasUnconfirmedGroup(String group) {
        return groups.contains(UNCONFIRMED_GROUP_PREFIX + group);
    }

    boolean mayHaveHiddenGroup(String group) {
        return hasUnconfirmedGroup(group)
                || (groups.contains(INCOMPLETE_GROUPS_MARKER) && !groups.contains(EXCLUDED_GROUP_PREFIX + group));
    }

    public boolean hasName(String otherName) {
        return otherName.equals(name) || otherName.equals(statedName);
    }
}
