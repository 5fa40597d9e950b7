package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VerifyingGroupSourceTest {
    private boolean reachable = true;
    private boolean member = true;
    private final GroupSource source = new VerifyingGroupSource(
            _ -> reachable && member ? Set.of("local", "remote") : Set.of("local"), _ -> reachable);

    @Test
    void keepsAHiddenGroupUnconfirmedUntilTheOutageEnds() throws Exception {
        assertThat(source.readGroups("alice")).containsOnly("local", "remote");
        reachable = false;
        assertThat(source.readGroups("alice")).containsOnly("local", "unconfirmed:remote");
        source.invalidateCache();
        assertThat(source.readGroups("alice")).containsOnly("local", "unconfirmed:remote");
        reachable = true;
        assertThat(source.readGroups("alice")).containsOnly("local", "remote");
        member = false;
        assertThat(source.readGroups("alice")).containsOnly("local");
    }

    @Test
    void looksUpAGroupWithItsNameAsText() throws Exception {
        assertThat(GroupSource.isSystemGroup("root")).isTrue();
        assertThat(GroupSource.isSystemGroup("--help")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A server whose first lookup of a user is during an outage ignores the entries that deny its remote groups",
            withExceptions = AssertionError.class)
    void detectsAnOutageAtTheFirstLookup() throws Exception {
        reachable = false;
        assertThat(source.readGroups("alice")).contains("unconfirmed:remote");
    }
}
