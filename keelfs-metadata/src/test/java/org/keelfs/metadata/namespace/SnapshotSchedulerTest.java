package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ClientRequest.DisallowSnapshots;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.RenameSnapshot;
import org.keelfs.metadata.api.ClientRequest.ScheduleSnapshots;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.namespace.schedule.ScheduleRules;
import org.keelfs.metadata.proto.EditRecord;

class SnapshotSchedulerTest extends NamespaceFixture {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    @BeforeEach
    void allowSnapshotsJustAfterMidnight() {
        makeDirectory("/runs", 0755);
        call(new AllowSnapshots("/runs"));
        jumpClock(Duration.ofMillis(100 - records.getLast().getTimeMillis()));
    }

    @Test
    void eachRuleTakesOneSnapshotAPeriodAndKeepsItsNewest() {
        call(createSchedule("1m:3m", "5m:10m"));
        runPeriods(11);

        assertThat(listSnapshots("/runs"))
                .containsExactly(
                        "auto-1m-19700101T000900Z",
                        "auto-1m-19700101T001000Z",
                        "auto-1m-19700101T001100Z",
                        "auto-5m-19700101T000500Z",
                        "auto-5m-19700101T001000Z");
        assertThat(listCreatedNames()).hasSize(12 + 3).doesNotHaveDuplicates();
    }

    @Test
    void takesNoSnapshotInTheTrashSoThatItExpires() {
        makeDirectory("/user/root/.Trash/Current", 0700);
        call(createSchedule("1m:1m"));
        call(new ClientRequest.Rename2("/runs", "/user/root/.Trash/Current/runs", false, true));
        assertRefused(ErrorKind.SNAPSHOT, new CreateSnapshot("/user/root/.Trash/Current/runs", "s"));

        runPeriods(20);

        assertThat(listCreatedNames()).isEmpty();
        assertThat(listDirectory("/user/root/.Trash")).isEmpty();
    }

    @Test
    void continuesAfterAReturnFromTheTrash() {
        makeDirectory("/user/root/.Trash/kept", 0700);
        call(createSchedule("1m:1m"));
        call(new ClientRequest.Rename2("/runs", "/user/root/.Trash/kept/runs", false, true));
        runPeriods(2);
        call(new ClientRequest.Rename2("/user/root/.Trash/kept/runs", "/runs", false, false));

        runPeriods(0);

        assertThat(listSnapshots("/runs")).containsExactly("auto-1m-19700101T000200Z");
    }

    @Test
    void neverExpiresAManualOrRenamedSnapshot() {
        call(new CreateSnapshot("/runs", "auto-1m-19700101T000100Z"));
        call(createSchedule("1m:1m"));
        runPeriods(0);
        call(new RenameSnapshot("/runs", "auto-1m-19700101T000000Z", "auto-1m-kept"));
        runPeriods(4);

        assertThat(listSnapshots("/runs"))
                .containsExactly("auto-1m-19700101T000100Z", "auto-1m-19700101T000400Z", "auto-1m-kept");
    }

    @Test
    void doesNotRetakeADeletedSnapshotAfterAFailoverOrARepeatedCall() {
        call(createSchedule("1m:3m"));
        runPeriods(0);
        call(new DeleteSnapshot("/runs", "auto-1m-19700101T000000Z"));
        failOver(image.copyThroughCheckpoint());
        call(createSchedule("1m:3m"));
        runPeriods(0);

        assertThat(listSnapshots("/runs")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void finishesAPeriodWhoseLastRecordsAFailoverHasLost(int lostRecordCount) {
        call(createSchedule("1m:2m"));
        runPeriods(2);
        int endIndex = records.size();
        while (!records.get(endIndex - 1).getNamespace().hasSetSchedule()) {
            endIndex--;
        }
        records.subList(endIndex - lostRecordCount, records.size()).clear();
        failOver();
        runPeriods(0);

        assertThat(listSnapshots("/runs")).containsExactly("auto-1m-19700101T000100Z", "auto-1m-19700101T000200Z");
        assertThat(listCreatedNames()).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aClockJumpDisplacesNoSnapshotAndTheScheduleGoesOn() {
        call(createSchedule("1m:5m"));
        runPeriods(4);
        jumpClock(Duration.ofDays(365));
        runPeriods(0);
        jumpClock(Duration.ofDays(-365).minus(MINUTE));
        runPeriods(2);

        assertThat(listSnapshots("/runs"))
                .containsExactly(
                        "auto-1m-19700101T000100Z",
                        "auto-1m-19700101T000200Z",
                        "auto-1m-19700101T000300Z",
                        "auto-1m-19700101T000400Z",
                        "auto-1m-19700101T000500Z",
                        "auto-1m-19710101T000400Z");
        assertThat(listCreatedNames()).doesNotHaveDuplicates();
    }

    @Test
    void keepsTheOnlySnapshotThroughClockJumpsAndExpiresTheMisdatedOnesLater() {
        call(createSchedule("1m:1m"));
        runPeriods(0);
        for (int dayCount : List.of(5, 5, -10)) {
            jumpClock(Duration.ofDays(dayCount));
            runPeriods(0);
        }
        assertThat(listSnapshots("/runs")).contains("auto-1m-19700101T000000Z");
        assertThat(listCreatedNames()).doesNotHaveDuplicates();

        runPeriods(2);
        assertThat(listSnapshots("/runs")).containsExactly("auto-1m-19700101T000200Z");
    }

    @Test
    void doesNotRetakeAnExpiredSnapshotWhenTheClockReturns() {
        call(createSchedule("1m:2m"));
        runPeriods(5);
        failOver(image.copyThroughCheckpoint());
        jumpClock(MINUTE.multipliedBy(-4));
        runPeriods(2);

        assertThat(listSnapshots("/runs")).containsExactly("auto-1m-19700101T000400Z", "auto-1m-19700101T000500Z");
        assertThat(listCreatedNames()).doesNotHaveDuplicates();
    }

    @Test
    void waitsForSafeModeAndDoesNotCatchUp() {
        call(createSchedule("1m:2m"));
        runPeriods(0);
        cluster.safeMode = true;
        runPeriods(10);
        cluster.safeMode = false;
        runPeriods(0);

        assertThat(listSnapshots("/runs")).containsExactly("auto-1m-19700101T000000Z", "auto-1m-19700101T001000Z");
    }

    @Test
    void aShorterRetentionAppliesAtOnceAndFreesBlocks() {
        writeFile("/runs/a", 10);
        call(createSchedule("1s:100s"));
        runPeriods(1);
        call(new Delete("/runs/a", false));
        runPeriods(0);
        assertThat(image.blocks().getBlockCount()).isEqualTo(1);

        call(createSchedule("1s:1s"));
        runPeriods(0);

        assertThat(listSnapshots("/runs")).hasSize(1);
        simulation.runUntil(() -> image.blocks().getBlockCount() == 0);
    }

    @Test
    void followsARenameAndEndsWithItsRemoval() {
        call(createSchedule("1m:1m"));
        call(new Rename("/runs", "/moved"));
        runPeriods(1);
        call(new ScheduleSnapshots("/moved", List.of()));
        runPeriods(3);

        assertThat(listSnapshots("/moved")).containsExactly("auto-1m-19700101T000100Z");
    }

    @Test
    void endsWhenSnapshotsAreDisallowed() {
        long fileId = getStatus("/runs").fileId();
        call(createSchedule("1m:1m"));
        call(new DisallowSnapshots("/runs"));
        runPeriods(0);

        assertThat(image.namespace().getSchedules().findSchedule(fileId)).isNull();
    }

    @Test
    void undoRestoresTheSchedule() {
        call(createSchedule("1m:1m"));
        runPeriods(0);
        Map<String, ByteString> contents = image.getTrimmedContents();
        int committedCount = records.size();
        recordsUndo = true;
        runPeriods(2);
        call(new ScheduleSnapshots("/runs", List.of()));

        assertThat(image.blocks().getUndoLog().tryUndoRecords(committedCount, records.size()))
                .isTrue();
        assertThat(image.getTrimmedContents()).isEqualTo(contents);
    }

    @Test
    void refusesInvalidRules() {
        assertRefused(ErrorKind.INVALID_ARGUMENT, createSchedule("1h:1d", "60m:2d"));
        assertRefused(ErrorKind.INVALID_ARGUMENT, createSchedule("1s:1d"));
        for (String text : List.of("", "1h", "1h:", "hourly:1d", "0s:1d", "500ms:1d", "1d:1h", "1h:1d:2d", "-1h:1d")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> ScheduleRules.parseRule(text))
                    .withMessageEndingWith("got '" + text + "'");
        }
        assertThat(ScheduleRules.formatRule(ScheduleRules.parseRule("168h:30d")))
                .isEqualTo("7d:35d");
        user = "alice";
        assertRefused(ErrorKind.ACCESS_DENIED, createSchedule("1h:1d"));
    }

    private static ScheduleSnapshots createSchedule(String... rules) {
        return new ScheduleSnapshots(
                "/runs", Arrays.stream(rules).map(ScheduleRules::parseRule).toList());
    }

    /** Runs for that many minutes, and then long enough for one pass of the scheduler. */
    private void runPeriods(int minuteCount) {
        simulation.runFor(MINUTE.multipliedBy(minuteCount).plusSeconds(2));
    }

    private void jumpClock(Duration offset) {
        simulation.getNode("metadata-0").jumpWallClock(offset);
    }

    private List<String> listSnapshots(String path) {
        return listDirectory(path + "/.snapshot").stream()
                .map(entry -> entry.name().toStringUtf8())
                .toList();
    }

    private List<String> listCreatedNames() {
        return records.stream()
                .map(EditRecord::getNamespace)
                .filter(edit -> edit.getSnapshot().getKind() == DirectorySnapshotEdit.Kind.CREATE)
                .map(edit -> edit.getSnapshot().getName())
                .toList();
    }
}
