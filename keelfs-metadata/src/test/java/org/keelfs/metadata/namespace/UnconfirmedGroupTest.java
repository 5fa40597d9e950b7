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
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ErrorKind;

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

    private CompletableFuture<Object> submitListing() {
        return submit(
                new CallContext("dave", 1, 3, 0, 0, "host-1").withGroups(Set.of("unconfirmed:remote")),
                new GetListing("/d", ByteString.EMPTY, false));
    }
}
