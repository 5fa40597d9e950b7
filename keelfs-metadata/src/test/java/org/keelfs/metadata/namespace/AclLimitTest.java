package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ErrorKind;

class AclLimitTest extends NamespaceFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesSpaceForOtherUsersWhenOneReachesItsLimit(boolean inherited) {
        makeDirectory("/shared", 0777);
        user = "alice";
        int aclCount = 0;
        do {
            aclCount++;
            makeDirectory("/shared/alice/" + aclCount, 0755);
            discardRecords();
        } while (!(simulation.awaitResult(
                        submit(createAclChange("/shared/alice" + (inherited ? "" : "/" + aclCount), aclCount)))
                instanceof ClientException));
        failOver(image.copyThroughCheckpoint());
        assertRefused(ErrorKind.IO, createAclChange("/shared/alice", -1));

        user = "bob";
        makeDirectory("/shared/bob", 0755);
        call(createAclChange("/shared/bob", -2));
        writeFile("/shared/bob/file", 0);
        assertThat(getStatus("/shared/bob/file").hasAcl()).isTrue();

        user = "alice";
        for (int index = 1; index < 20; index++) {
            call(new Delete("/shared/alice/" + index, true));
        }
        call(createAclChange("/shared/alice", -1));
    }

    private static ChangeAcl createAclChange(String path, int aclNumber) {
        List<AclEntry> entries = IntStream.range(0, 28)
                .mapToObj(index -> new AclEntry(true, AclEntry.Type.USER, aclNumber + "-" + index + "x".repeat(240), 7))
                .toList();
        return new ChangeAcl(path, ChangeAcl.Operation.REPLACE, entries);
    }
}
