package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.GroupLookupRequiredException;

class UnconfirmedGroupTest extends NamespaceFixture {
    @Test
    void deniesAccessAndGrantsNone() {
        makeDirectory("/d", 0755);
        call(new SetOwner("/d", null, "remote"));
        assertThat(simulation.awaitResult(submitListing())).isNotInstanceOf(ClientException.class);
        for (int mode : List.of(0705, 0750)) {
            call(new SetPermission("/d", mode));
            assertFails(ErrorKind.ACCESS_DENIED, submitListing());
        }
    }

    @Test
    void appliesADenyingAclEntry() {
        makeDirectory("/d", 0755);
        call(new ChangeAcl(
                "/d",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(new AclEntry(false, AclEntry.Type.GROUP, "remote", 0))));
        assertFails(ErrorKind.ACCESS_DENIED, submitListing());
    }

    @Test
    void requiresALookupOfEachDenyingGroupWithoutFencingTheCall() {
        makeDirectory("/d", 0707);
        call(new SetOwner("/d", null, "first"));
        makeDirectory("/d/e", 0777);
        call(new ChangeAcl(
                "/d/e",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(
                        new AclEntry(false, AclEntry.Type.GROUP, "granting", 7),
                        new AclEntry(false, AclEntry.Type.GROUP, "second", 5))));

        assertLookupRequired("first", submitMkdirs("incomplete:"));
        assertLookupRequired("second", submitMkdirs("incomplete:", "excluded:first"));
        assertThat(simulation.awaitResult(submitMkdirs("incomplete:", "excluded:first", "excluded:second")))
                .isEqualTo(true);
    }

    @Test
    void requiresNoLookupIfOtherUsersAreDeniedToo() {
        makeDirectory("/d", 0700);

        assertFails(ErrorKind.ACCESS_DENIED, submitMkdirs("incomplete:"));
    }

    private void assertLookupRequired(String expectedGroup, CompletableFuture<Object> answer) {
        assertThat(simulation.awaitResult(answer))
                .isInstanceOfSatisfying(
                        GroupLookupRequiredException.class,
                        error -> assertThat(error.getGroup()).isEqualTo(expectedGroup));
    }

    private CompletableFuture<Object> submitMkdirs(String... groups) {
        return submit(
                new CallContext("dave", 1, 3, 0, 0, "host-1").withGroups(Set.of(groups)),
                new Mkdirs("/d/e/f", 0755, true));
    }

    private CompletableFuture<Object> submitListing() {
        return submit(
                new CallContext("dave", 1, 3, 0, 0, "host-1").withGroups(Set.of("unconfirmed:remote")),
                new GetListing("/d", ByteString.EMPTY, false));
    }
}
