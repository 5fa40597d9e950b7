package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;

/** The fixture's retention is 12 minutes, so a checkpoint is made each minute. */
class TrashEmptierTest extends NamespaceFixture {
    @Test
    void keepsARemovedFileForTheRetentionAcrossFailoversAndThenDeletesIt() {
        for (int index = 0; index < 100; index++) {
            writeFile("/user/u" + index + "/.Trash/Current/f", 1);
        }
        writeFile("/user/u0/.Trash/notes", 1);
        writeFile("/user/u0/.Trash/999999999999", 1);
        writeFile("/user/u0/200101000000/f", 1);

        for (int step = 0; step < 6; step++) {
            simulation.runFor(Duration.ofMinutes(2));
            failOver();
        }
        assertThat(image.blocks().getBlockCount()).isEqualTo(103);

        cluster.safeMode = true;
        simulation.runFor(Duration.ofMinutes(5));
        assertThat(image.blocks().getBlockCount()).isEqualTo(103);

        cluster.safeMode = false;
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(image.blocks().getBlockCount()).isEqualTo(103);

        // The checkpoint was made after a minute, each failover can lose a pass of 10 s, and a later pass deletes it.
        simulation.runFor(Duration.ofSeconds(110));
        assertThat(image.blocks().getBlockCount()).isEqualTo(3);
        assertThat(listDirectory("/user/u99/.Trash")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, -10})
    void keepsTheRetentionOnAServerThatStartsWithAWrongClock(int offsetDays) {
        writeFile("/user/alice/.Trash/Current/f", 1);
        simulation.runFor(Duration.ofMinutes(2));

        simulation.getNode("metadata-0").jumpWallClock(Duration.ofDays(offsetDays));
        failOver(image.copyThroughCheckpoint());

        simulation.runFor(Duration.ofMinutes(10));
        assertThat(image.blocks().getBlockCount()).isEqualTo(1);
        simulation.runFor(Duration.ofMinutes(4));
        assertThat(image.blocks().getBlockCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void doesNotAgeDuringAnOutage(boolean safeMode) {
        writeFile("/user/alice/.Trash/Current/f", 1);
        simulation.runFor(Duration.ofMinutes(2));

        cluster.safeMode = safeMode;
        service.setQuorumReached(safeMode);
        simulation.runFor(Duration.ofMinutes(30));
        cluster.safeMode = false;
        service.setQuorumReached(true);

        assertExpiresAfterTenToFourteenMinutes();
    }

    @Test
    void restartsTheAgeOfACheckpointThatWasRenamedBackToCurrent() {
        String trash = "/user/alice/.Trash";
        makeDirectory(trash + "/Current", 0700);
        simulation.runFor(Duration.ofMinutes(10));
        call(new Rename(trash + "/" + listDirectory(trash).getFirst().name().toStringUtf8(), trash + "/Current"));
        writeFile(trash + "/Current/f", 1);

        call(new Rename2(trash + "/Current", trash + "/270101000000", false, false));

        assertExpiresAfterTenToFourteenMinutes();
    }

    @Test
    void namesACheckpointSoThatAPlainExpungeKeepsIt() {
        writeFile("/user/alice/.Trash/Current/f", 1);
        simulation.runFor(Duration.ofMinutes(2));

        assertPlainExpungeKeepsCheckpoints(1);
        assertExpiresAfterTenToFourteenMinutes();
    }

    @Test
    void protectsTheCheckpointOfAnExpungeInTheRecordOfItsCall() {
        Rename2 rename = new Rename2("/user/alice/.Trash/Current", "/user/alice/.Trash/200101000000", false, false);
        makeDirectory(rename.sourcePath(), 0700);
        call(rename);
        writeFile(rename.sourcePath() + "/f", 1);
        int recordCount = records.size();
        CallContext context = createContext();

        call(context, rename);

        assertThat(records).hasSize(recordCount + 1);
        failOver();
        call(createRetry(context), rename);
        assertPlainExpungeKeepsCheckpoints(2);
    }

    @Test
    void protectsTheCheckpointsOfAnEarlierReleaseAfterItsStart() {
        makeDirectory("/user/alice/.Trash/200101000000", 0700);
        writeFile("/user/alice/.Trash/200101000000-1/f", 1);

        failOver();
        simulation.runFor(Duration.ofSeconds(2));

        assertPlainExpungeKeepsCheckpoints(2);
        assertExpiresAfterTenToFourteenMinutes();
    }

    @Test
    void doesNotTakeAnAccessTimeOfAClientForAnAge() {
        writeFile("/user/alice/.Trash/200101000000/f", 1);
        call(new SetTimes(
                "/user/alice/.Trash/200101000000", -1, Duration.ofDays(3650).toMillis()));

        assertExpiresAfterTenToFourteenMinutes();
    }

    @Test
    void agesEveryCheckpointOfALargeTrash() {
        for (int index = 0; index < 200; index++) {
            makeDirectory("/user/alice/.Trash/200101000000-" + index, 0700);
        }
        writeFile("/user/alice/.Trash/200101000001/f", 1);

        assertExpiresAfterTenToFourteenMinutes();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/user/alice/.Trash/Current/d",
                "/user/alice/.Trash/200101000000",
                "/user/bob/.Trash",
                "/user/new"
            })
    void refusesToMoveIntoATrashWhatTheUserMayNotDelete(String targetPath) {
        for (String path :
                List.of("/user", "/user/bob", "/user/alice/.Trash", "/user/alice/.Trash/Current", "/shared")) {
            makeDirectory(path, 0777);
        }
        makeDirectory("/shared/d/.Trash/Current", 0755);
        writeFile("/shared/d/.Trash/Current/f", 1);
        user = "alice";

        assertRefused(ErrorKind.ACCESS_DENIED, new Rename("/shared/d", targetPath));
        assertRefused(ErrorKind.ACCESS_DENIED, new Rename2("/shared/d", targetPath, false, false));
        assertThat(call(new Rename("/shared/d", "/user/bob/d"))).isTrue();
    }

    @Test
    void letsAUserCreateOnlyItsOwnHomeAndOnlyForTheTrash() {
        user = "alice";
        assertRefused(ErrorKind.ACCESS_DENIED, new Mkdirs("/user/bob/.Trash/Current", 0700, true));
        assertRefused(ErrorKind.ACCESS_DENIED, new Mkdirs("/user/alice/data", 0700, true));

        makeDirectory("/user/alice/.Trash/Current", 0700);
        user = "bob";
        makeDirectory("/user/bob/.Trash/Current/data", 0700);

        assertThat(getStatus("/user")).returns(SUPERUSER, FileStatus::owner).returns(0755, FileStatus::permission);
        assertThat(getStatus("/user/alice")).returns("alice", FileStatus::owner).returns(0700, FileStatus::permission);
    }

    @Test
    void createsAPrivateHomeWhateverModeIsRequested() {
        user = "alice";

        makeDirectory("/user/alice/.Trash/Current", 0755);

        assertThat(getStatus("/user/alice").permission()).isEqualTo(0700);
    }

    @Test
    void createsAPrivateTrashInAnExistingHome() {
        makeDirectory("/user/ana", 0755);
        makeDirectory("/user/ben", 0755);

        makeDirectory("/user/ana/.Trash/Current/runs", 0755);
        makeDirectory("/user/ben/.Trash", 0755);
        makeDirectory("/user/ben/.Trash2", 0755);

        assertThat(getStatus("/user/ana/.Trash").permission()).isEqualTo(0700);
        assertThat(getStatus("/user/ben/.Trash").permission()).isEqualTo(0700);
        assertThat(getStatus("/user/ben/.Trash2").permission()).isEqualTo(0755);
        assertThat(getStatus("/user/ana").permission()).isEqualTo(0755);
    }

    /** Hadoop's shell parses a name in this way, and deletes the checkpoint if that time has passed. */
    @SuppressWarnings("JavaUtilDate")
    private void assertPlainExpungeKeepsCheckpoints(int expectedCount) {
        assertThat(listDirectory("/user/alice/.Trash"))
                .hasSize(expectedCount)
                .allSatisfy(status -> assertThat(new SimpleDateFormat("yyMMddHHmmss", Locale.ROOT)
                                .parse(status.name().toStringUtf8(), new ParsePosition(0))
                                .getTime())
                        .isGreaterThan(status.modificationTime()
                                + Duration.ofDays(60 * 365).toMillis()));
    }

    private void assertExpiresAfterTenToFourteenMinutes() {
        simulation.runFor(Duration.ofMinutes(10));
        assertThat(image.blocks().getBlockCount()).isEqualTo(1);
        simulation.runFor(Duration.ofMinutes(4));
        assertThat(image.blocks().getBlockCount()).isZero();
    }
}
