package org.keelfs.metadata.namespace.access;

import com.google.common.base.CharMatcher;
import java.util.Set;

/**
 * A caller, as permission checks see it.
 *
 * @param name the short name, which owns the paths that the caller creates
 * @param statedName the name as the client stated it, which may include a host or a domain
 */
public record User(String name, String statedName, Set<String> groups, boolean superuser) {
    private static final CharMatcher QUALIFIER_START = CharMatcher.anyOf("/@");

    public User(String statedName, Set<String> groups, boolean superuser) {
        this(getShortName(statedName), statedName, groups, superuser);
    }

    /** Returns the first component of {@code NAME/HOST@REALM}, from which Hadoop's client derives the home directory. */
    public static String getShortName(String statedName) {
        int index = QUALIFIER_START.indexIn(statedName);
        return index > 0 ? statedName.substring(0, index) : statedName;
    }

    public boolean hasName(String otherName) {
        return otherName.equals(name) || otherName.equals(statedName);
    }
}
