package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ErrorKind;

class QualifiedUserTest extends NamespaceFixture {
    @ParameterizedTest
    @ValueSource(strings = {"alice@example.org", "alice/node1@REALM"})
    void ownsNewPathsAndTrashUnderItsShortName(String statedName) {
        user = statedName;

        makeDirectory("/user/alice/.Trash/Current", 0700);

        assertThat(getStatus("/user/alice").owner()).isEqualTo("alice");
    }

    @Test
    void storedOwnersAndAclEntriesWithTheFullNameStillApply() {
        makeDirectory("/own", 0700);
        call(new SetOwner("/own", "alice@example.org", null));
        makeDirectory("/denied", 0777);
        call(new ChangeAcl(
                "/denied",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(
                        new AclEntry(false, AclEntry.Type.USER, "alice", 7),
                        new AclEntry(false, AclEntry.Type.USER, "alice@example.org", 0))));
        user = "alice@example.org";

        makeDirectory("/own/child", 0700);

        assertRefused(ErrorKind.ACCESS_DENIED, new CheckAccess("/denied", 4));
    }
}
