package org.keelfs.metadata.namespace.access;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A caller, as permission checks see it.
 *
 * @param name the short name, which owns the paths that the caller creates
 * @param statedName the name as the client stated it, which may include a host or a domain
 * @param groups the groups to which the caller is known to belong
 * @param incompleteGroups matches the groups to which the caller may belong even if {@code groups} lacks them
 */
public record User(
        String name, String statedName, Set<String> groups, Predicate<String> incompleteGroups, boolean superuser) {
    private static final CharMatcher QUALIFIER_START = CharMatcher.anyOf("/@");

    private static final int MAX_ACCOUNTING_KEY_CHARACTERS = 64;

    public User(String statedName, Set<String> groups, boolean superuser) {
        this(getShortName(statedName), statedName, groups, _ -> false, superuser);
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

    public boolean hasName(String otherName) {
        return otherName.equals(name) || otherName.equals(statedName);
    }
}
