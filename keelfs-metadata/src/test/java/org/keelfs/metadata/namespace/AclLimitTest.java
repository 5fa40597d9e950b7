package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.checkpoint.FieldCodec;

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

    @Test
    void encodesACapturedSectionWithoutLaterChanges() {
        makeDirectory("/shared", 0777);
        call(createAclChange("/shared", 1));
        call(new SetQuota("/shared", 10, SetQuota.UNCHANGED));
        makeDirectory("/deleted", 0777);
        call(createAclChange("/deleted", 2));
        writeFile("/shared/first", 0);
        ByteString expected = image.namespace().saveSection();
        Supplier<ByteSource> captured = image.namespace().captureSectionSource();

        call(new Delete("/deleted", true));
        call(new SetQuota("/shared", 20, SetQuota.UNCHANGED));
        user = "alice";
        writeFile("/shared/second", 0);
        makeDirectory("/shared/alice", 0755);

        assertThat(FieldCodec.readBytes(captured.get())).isEqualTo(expected);
    }

    @Test
    void leavesSpaceForOtherUsersWhenSeveralReachTheirLimits() {
        makeDirectory("/shared", 0777);
        int aclCount = 0;
        for (int userIndex = 0; userIndex < 10; userIndex++) {
            user = "user-" + userIndex;
            while (!(createDirectoryWithAcl(aclCount++) instanceof ClientException)) {
                discardRecords();
            }
        }
        user = "bob";

        assertThat(createDirectoryWithAcl(aclCount) instanceof ClientException refusal ? refusal.getMessage() : null)
                .isNull();
    }

    /** Returns the result or the exception of the ACL change. */
    private Object createDirectoryWithAcl(int aclNumber) {
        makeDirectory("/shared/" + aclNumber, 0755);
        return simulation.awaitResult(submit(createAclChange("/shared/" + aclNumber, aclNumber)));
    }

    private static ChangeAcl createAclChange(String path, int aclNumber) {
        List<AclEntry> entries = IntStream.range(0, 28)
                .mapToObj(index -> new AclEntry(true, AclEntry.Type.USER, aclNumber + "-" + index + "x".repeat(240), 7))
                .toList();
        return new ChangeAcl(path, ChangeAcl.Operation.REPLACE, entries);
    }
}
