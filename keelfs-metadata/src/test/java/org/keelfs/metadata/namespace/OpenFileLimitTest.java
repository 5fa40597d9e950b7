package org.keelfs.metadata.namespace;

import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.lease.proto.Lease;

class OpenFileLimitTest extends NamespaceFixture {
    @Test
    void oneUsersMillionOpenFilesBlockNoOtherUser() {
        makeDirectory("/d", 0777);
        Lease.Builder lease = Lease.newBuilder().setClientName("pipeline").setUser("alice");
        for (int index = 0; index < 999_999; index++) {
            image.namespace().getLeases().putLease(lease.setInode(100 + index).build());
        }

        user = "alice";
        call(createRequest("/d/millionth", false));
        assertRefused(ErrorKind.IO, createRequest("/d/excess", false));

        user = "bob";
        writeFile("/d/other", 1);
        user = "alice";
        call(new Complete("/d/millionth", 0, WRITER, null));
        call(createRequest("/d/excess", false));
    }
}
