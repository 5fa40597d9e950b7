package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ErrorKind;

class OwnershipLimitTest extends NamespaceFixture {
    private static final SetOwner NEW_PAIR = new SetOwner("/d", "new-user", "new-group");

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
    void acceptsANewUserWhileOtherUsersHoldEveryPair() {
        makeDirectory("/shared", 0777);
        failOver(StateImage.replay(records, 16 << 20));
        int freePairCount = Limits.MAX_OWNERSHIP_COUNT
                - image.namespace().getOwnerships().getOwnerships().size();
        for (int index = 0; index < freePairCount; index++) {
            user = "user-" + index;
            makeDirectory("/shared/" + index, 0755);
            discardRecords();
        }
        simulation.runFor(Duration.ofMinutes(2));
        user = "bob";

        assertThat(simulation.awaitResult(submit(createRequest("/shared/file", false))))
                .isNotInstanceOf(ClientException.class);
    }

    @Test
    void boundsTheReservedPairsForEachOwnerAndInTotal() {
        fillTable();
        for (int index = 0; index < Limits.MIN_OWNERSHIP_SHARE; index++) {
            call(new SetOwner("/d", "bob", "group-" + index));
        }
        failOver(image.copyThroughCheckpoint());
        assertRefused(ErrorKind.IO, new SetOwner("/d", "bob", "new-group"));
        for (int index = Limits.MIN_OWNERSHIP_SHARE; index < Limits.RESERVED_OWNERSHIP_COUNT - 1; index++) {
            call(new SetOwner("/d", "user-" + index, null));
            discardRecords();
        }
        makeDirectory("/shared", 0777);
        user = "alice";
        assertThat(call(createRequest("/shared/first", false)).owner()).isEqualTo("alice");
        user = "dave";
        assertRefused(ErrorKind.IO, createRequest("/shared/second", false));
    }

    /** The pass starts after a minute, and then runs a slice every 4 ms. */
    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "10, false", "10, true"})
    void keepsPairsThatAreAssignedDuringAPass(int elapsedMillis, boolean failsOver) {
        makeDirectory("/other", 0755);
        fillTable();
        simulation.runFor(Duration.ofMinutes(1).plusMillis(elapsedMillis));
        call(new SetOwner("/d", "new-user", "group-90000"));
        call(new SetOwner("/other", "bob", "lab"));
        if (failsOver) {
            failOver(image.copyThroughCheckpoint());
        }
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(getStatus("/d").group()).isEqualTo("group-90000");
        assertThat(getStatus("/other").owner()).isEqualTo("bob");
        assertThat(image.namespace().getOwnerships().isHalfFull()).isFalse();
        assertThat(StateImage.replay(records).getContents()).isEqualTo(image.getContents());
    }

    private void fillTable() {
        makeDirectory("/d", 0755);
        for (int index = image.namespace().getOwnerships().getOwnerships().size();
                index < Limits.MAX_OWNERSHIP_COUNT;
                index++) {
            call(new SetOwner("/d", "new-user", "group-" + index));
        }
    }
}
