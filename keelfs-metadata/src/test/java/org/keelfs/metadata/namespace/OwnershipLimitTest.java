package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ErrorKind;

class OwnershipLimitTest extends NamespaceFixture {
    private static final SetOwner NEW_PAIR = new SetOwner("/d", "new-user", null);

    @Test
    void freesThePairsOfNoInodeAndNoCachedOutcome() {
        makeDirectory("/shared", 0777);
        user = "alice";
        makeDirectory("/shared/alice", 0755);
        user = "bob";
        makeDirectory("/shared/bob", 0755);
        user = SUPERUSER;
        fillTable();
        user = "bob";
        CallContext context = createContext();
        var expectedStatus = call(context, createRequest("/shared/bob/file", false));
        call(new Delete("/shared/bob", true));
        user = SUPERUSER;
        assertRefused(ErrorKind.IO, NEW_PAIR);

        simulation.runFor(Duration.ofMinutes(2));
        failOver(image.copyThroughCheckpoint());

        call(NEW_PAIR);
        assertThat(StateImage.replay(records).getContents()).isEqualTo(image.getContents());
        assertThat(image.copyThroughCheckpoint().getContents()).isEqualTo(image.getContents());
        assertThat(getStatus("/d").owner()).isEqualTo("new-user");
        assertThat(getStatus("/shared/alice").owner()).isEqualTo("alice");
        assertThat(call(createRetry(context), createRequest("/shared/bob/file", false)))
                .isEqualTo(expectedStatus);
    }

    @Test
    void undoesTheReleaseAndReuseOfPairs() {
        fillTable();
        ByteString expectedSection = image.namespace().saveSection();
        int committedCount = records.size();
        recordsUndo = true;
        simulation.runFor(Duration.ofMinutes(2));
        call(NEW_PAIR);

        assertThat(image.blocks().getUndoLog().tryUndoRecords(committedCount, records.size()))
                .isTrue();
        assertThat(image.namespace().saveSection()).isEqualTo(expectedSection);
    }

    @Test
    void freesNoPairBeforeVersion3() {
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(FeatureVersion.V2);
        fillTable();
        simulation.runFor(Duration.ofMinutes(2));
        assertRefused(ErrorKind.IO, NEW_PAIR);
    }

    private void fillTable() {
        makeDirectory("/d", 0755);
        for (int index = image.namespace().getOwnerships().getOwnerships().size();
                index < Limits.MAX_OWNERSHIP_COUNT;
                index++) {
            call(new SetOwner("/d", "user-" + index, null));
        }
    }
}
