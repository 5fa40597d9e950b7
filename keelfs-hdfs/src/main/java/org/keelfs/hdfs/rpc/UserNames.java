package org.keelfs.hdfs.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The user names that a client may state. */
public final class UserNames {
    private static final int MAX_BYTES = 255;

    public static final String RULE =
            "the user name must be 1 to " + MAX_BYTES + " bytes of UTF-8 without control characters";

    private UserNames() {}

    public static boolean isValid(String user) {
        return !user.isEmpty()
                && user.getBytes(UTF_8).length <= MAX_BYTES
                && user.chars().noneMatch(Character::isISOControl);
    }
}
