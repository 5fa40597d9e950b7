package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.AclStatus;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;

class AclRemovalTest extends NamespaceFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfAbsentEntryKeepsTheMask(boolean defaultScope) {
        makeDirectory("/runs", 0700);
        call(new ChangeAcl(
                "/runs",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(
                        new AclEntry(defaultScope, AclEntry.Type.USER, "bob", 7),
                        new AclEntry(defaultScope, AclEntry.Type.MASK, "", 0))));
        AclStatus expected = call(new GetAclStatus("/runs"));

        call(new ChangeAcl(
                "/runs",
                ChangeAcl.Operation.REMOVE_ENTRIES,
                List.of(new AclEntry(defaultScope, AclEntry.Type.USER, "carol", 0))));

        assertThat(call(new GetAclStatus("/runs"))).isEqualTo(expected);
    }
}
