package org.keelfs.test.blackbox.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.blackbox.checker.Findings.Promise.CLOSED_BLOCKS_HAVE_MINIMUM_REPLICAS;
import static org.keelfs.test.blackbox.checker.Findings.Promise.COPIES_ARE_JUSTIFIED;
import static org.keelfs.test.blackbox.checker.Findings.Promise.DECOMMISSIONED_NODES_ARE_REDUNDANT;
import static org.keelfs.test.blackbox.checker.Findings.Promise.DELETES_ARE_JUSTIFIED;
import static org.keelfs.test.blackbox.checker.Findings.Promise.REPAIR_IS_ON_TIME;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

/** Every test starts with block 1 at generation 5 on storage nodes 0 to 2, and ends at 200 s. */
class OrderCheckerTest {
    private static final String PATH = "/file";
    private static final int GENERATION = 5;

    private final ScriptedRun run = new ScriptedRun();

    @BeforeEach
    void writeBlock() {
        run.addCall(1, Request.forFile(Kind.CREATE, PATH, 3, 0), Reply.OK);
        for (int node = 0; node < 3; node++) {
            addReplicaLine(2, node, GENERATION, "finalized");
        }
        run.addCall(2, Request.forFile(Kind.CLOSE, PATH), Reply.OK);
        run.addCall(3, Request.forFile(Kind.LOCATE, PATH), Reply.ofBlocks(List.of(new Reply.Block(1, GENERATION, 9))));
        run.addCall(200, Request.forFile(Kind.CREATE, "/other", 3, 0), Reply.OK);
    }

    @Test
    void acceptsRepairOfLostNodeAndTrimAfterItsReturn() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(31, 3);
        addDelete(105, 0, GENERATION);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsCopyAfterMetadataRestart() {
        run.addFault(10, 11, Fault.Kind.KILL, "metadata-0", "metadata-1");
        addCopy(14, 3);
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void detectsCopyBeforeAbsenceTimeout() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(28, 3);
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @ParameterizedTest
    @CsvSource({"KILL, 13, true", "KILL, 26, true", "KILL, 30, false", "PAUSE, 30, true"})
    void countsAbsenceUntilRestartedNodeHasLoggedItsInventory(Fault.Kind kind, int inventoryTime, boolean isNeedless) {
        run.addFault(10, 11, kind, "storage-0");
        run.addLogLine(inventoryTime, 0, "INVENTORY", "");
        addReplicaLine(inventoryTime, 0, GENERATION, "finalized");
        addCopy(31, 3);
        assertThat(run.findViolatedPromises().contains(COPIES_ARE_JUSTIFIED)).isEqualTo(isNeedless);
    }

    @Test
    void detectsCopyOfGenerationThatWasNeverCurrent() {
        run.addLogLine(9, 3, "ORDER", "kind=copy epoch=1 block=1 generation=" + (GENERATION - 1));
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void classifiesDelayedCopyByItsOwnGeneration() {
        appendToBlock(10, 3);
        run.addLogLine(13, 3, "ORDER", "kind=copy epoch=1 block=1 generation=" + GENERATION);
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
        run.addCall(5, Request.forFile(Kind.SET_REPLICATION, PATH, 4, 0), Reply.OK);
        run.addCall(6, Request.forFile(Kind.LOCATE, PATH), Reply.ofBlocks(List.of(new Reply.Block(1, GENERATION, 9))));
        addReplicaLine(11, 4, GENERATION + 1, "finalized");
        assertThat(run.findViolatedPromises()).isEmpty();
        run.addLogLine(40, 3, "ORDER", "kind=copy epoch=1 block=1 generation=" + GENERATION);
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void detectsCloseBelowMinimumReplicaCount() {
        appendToBlock(190, 1);
        assertThat(run.findViolatedPromises()).containsExactly(CLOSED_BLOCKS_HAVE_MINIMUM_REPLICAS);
    }

    @Test
    void detectsLateRepair() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(41, 3);
        assertThat(run.findViolatedPromises()).containsExactly(REPAIR_IS_ON_TIME);
    }

    /** Sixteen small replicas count as 4 MiB, which the one remaining node of the rack copies in 1.25 × 4 s. */
    @ParameterizedTest
    @CsvSource({"45, false", "46, true"})
    void countsEachMissingReplicaAsAtLeast256KiB(int copyTime, boolean isLate) {
        List<Reply.Block> blocks = LongStream.rangeClosed(2, 16)
                .mapToObj(id -> new Reply.Block(id, 1, 9))
                .toList();
        run.addCall(1, Request.forFile(Kind.CREATE, "/small", 3, 0), Reply.OK);
        run.addCall(2, Request.forFile(Kind.CLOSE, "/small"), Reply.OK);
        run.addCall(3, Request.forFile(Kind.LOCATE, "/small"), Reply.ofBlocks(blocks));
        for (Reply.Block block : blocks) {
            for (int node = 0; node < 4; node++) {
                run.addLogLine(
                        node < 3 ? 2 : 31,
                        node,
                        "REPLICA",
                        "block=" + block.id() + " generation=1 length=9 state=finalized");
            }
        }
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(copyTime, 3);
        assertThat(run.findViolatedPromises().contains(REPAIR_IS_ON_TIME)).isEqualTo(isLate);
    }

    @ParameterizedTest
    @CsvSource({"15, 0,", "15, 1, DELETES_ARE_JUSTIFIED", "25, 0, COPIES_ARE_JUSTIFIED"})
    void acceptsOnlyMovesThatKeepTheRacksWhileTheBalancerRuns(
            int copyTime, int sourceNode, @Nullable Promise expected) {
        run.addFault(10, 20, Fault.Kind.BALANCING);
        addCopy(copyTime, 3);
        addDelete(copyTime + 1, sourceNode, GENERATION);
        assertThat(run.findViolatedPromises())
                .containsExactlyElementsOf(Stream.ofNullable(expected).toList());
    }

    @ParameterizedTest
    @CsvSource({"49, false", "50, true"})
    void timesRepairOfCorruptReplicaFromItsDetection(int copyTime, boolean isLate) {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(31, 3);
        addReplicaLine(39, 1, GENERATION, "corrupt");
        addCopy(copyTime, 4);
        assertThat(run.findViolatedPromises().contains(REPAIR_IS_ON_TIME)).isEqualTo(isLate);
    }

    @Test
    void detectsLateRepairOfRack() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0", "storage-3");
        addCopy(41, 4);
        assertThat(run.findViolatedPromises()).containsExactly(REPAIR_IS_ON_TIME);
    }

    @ParameterizedTest
    @CsvSource({"11, COPIES_ARE_JUSTIFIED", "13,", "23, REPAIR_IS_ON_TIME"})
    void startsRepairPeriodWhenNodeIsDeclaredLost(int copyTime, @Nullable Promise expected) {
        run.addFault(10, 28, Fault.Kind.KILL, "storage-0");
        run.addFault(12, 28, Fault.Kind.DECLARED_LOST, "storage-0");
        addCopy(copyTime, 3);
        assertThat(run.findViolatedPromises())
                .containsExactlyElementsOf(Stream.ofNullable(expected).toList());
    }

    @Test
    void detectsReplacedDiskThatIsNeverRepaired() {
        run.addFault(10, 12, Fault.Kind.REPLACE, "storage-0");
        run.addLogLine(13, 0, "INVENTORY", "");
        assertThat(run.findViolatedPromises()).containsExactly(REPAIR_IS_ON_TIME);
    }

    @Test
    void detectsTwoTrimsOfOneExcessReplica() {
        addReplicaLine(4, 3, GENERATION, "finalized");
        addDelete(50, 0, GENERATION);
        assertThat(run.findViolatedPromises()).isEmpty();
        addDelete(50, 3, GENERATION);
        assertThat(run.findViolatedPromises()).containsExactly(DELETES_ARE_JUSTIFIED);
    }

    @Test
    void detectsTrimThatCountsStaleReplica() {
        addReplicaLine(1, 3, GENERATION - 1, "finalized");
        addDelete(50, 0, GENERATION);
        assertThat(run.findViolatedPromises()).containsExactly(DELETES_ARE_JUSTIFIED);
    }

    @Test
    void acceptsDeletionOfStaleReplicaAndOfDeletedFile() {
        addReplicaLine(1, 3, GENERATION - 1, "finalized");
        addDelete(20, 3, GENERATION - 1);
        run.addCall(30, Request.forFile(Kind.DELETE, PATH), Reply.OK);
        addDelete(31, 0, GENERATION);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsReplicaThatVanishesInRestart() {
        run.addLogLine(50, 0, "INVENTORY", "");
        assertThat(run.findViolatedPromises()).containsExactly(DELETES_ARE_JUSTIFIED);
        addReplicaLine(50, 0, GENERATION, "finalized");
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void acceptsCloseOnOneNodeAtReplicationTwo() {
        run.addCall(189, Request.forFile(Kind.SET_REPLICATION, PATH, 2, 0), Reply.OK);
        appendToBlock(190, 1);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"MAINTENANCE", "FULL_DISK"})
    void detectsCopyForNodeWhoseReplicasStillCount(Fault.Kind kind) {
        run.addFault(10, 100, kind, "storage-0");
        assertThat(run.findViolatedPromises()).isEmpty();
        addCopy(50, 3);
        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void detectsDecommissionedNodeWhoseReplicaIsNotCopied() {
        run.addFault(10, 25, Fault.Kind.DRAINING, "storage-0");
        run.addFault(15, 20, Fault.Kind.DECOMMISSIONED, "storage-0");
        assertThat(run.findViolatedPromises()).containsExactly(DECOMMISSIONED_NODES_ARE_REDUNDANT);
        addCopy(11, 3);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsSecondCopyForOneDeficit() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        addCopy(31, 3);
        addCopy(40, 4);

        assertThat(run.findViolatedPromises()).contains(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void detectsCopyOfBlockUnderConstruction() {
        run.addCall(10, Request.forFile(Kind.APPEND, PATH), Reply.OK);
        addCopy(50, 3);

        assertThat(run.findViolatedPromises()).contains(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void detectsChangeBeforeAnyReplicaIsReported() {
        run.addFault(9, 25, Fault.Kind.KILL, "storage-0", "storage-1", "storage-2");
        run.addFault(10, 11, Fault.Kind.KILL, "metadata-0", "metadata-1");
        run.addCall(15, new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0), Reply.OK);

        assertThat(run.findViolatedPromises()).contains(Promise.SAFE_MODE_REFUSES_CHANGES);
    }

    @Test
    void acceptsRepairOfVolumeRemovedWithoutRestart() {
        run.addFault(10, 12, Fault.Kind.REPLACE, "storage-0");
        addCopy(14, 3);

        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void acceptsDelayedCopyToTargetThatWasDeclaredLost() {
        run.addFault(10, 100, Fault.Kind.KILL, "storage-0");
        run.addFault(30, 55, Fault.Kind.PAUSE, "storage-6");
        addCopy(52, 3);
        addCopy(55, 6);

        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsCopyOfNewBlockThatNoNodeHasFinalized() {
        run.addLogLine(50, 3, "ORDER", "kind=copy epoch=1 block=2 generation=9");

        assertThat(run.findViolatedPromises()).containsExactly(COPIES_ARE_JUSTIFIED);
    }

    @Test
    void acceptsChangeAfterRestartWhileOneHolderRuns() {
        run.addFault(9, 25, Fault.Kind.KILL, "storage-0", "storage-1");
        run.addFault(10, 11, Fault.Kind.KILL, "metadata-0", "metadata-1");
        run.addCall(15, new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0), Reply.OK);

        assertThat(run.findViolatedPromises()).isEmpty();
    }

    private void appendToBlock(int time, int nodeCount) {
        run.addCall(time, Request.forFile(Kind.APPEND, PATH), Reply.OK);
        for (int node = 0; node < nodeCount; node++) {
            addReplicaLine(time + 1, node, GENERATION + 1, "finalized");
        }
        run.addCall(time + 1, Request.forFile(Kind.CLOSE, PATH), Reply.OK);
        run.addCall(
                time + 2,
                Request.forFile(Kind.LOCATE, PATH),
                Reply.ofBlocks(List.of(new Reply.Block(1, GENERATION + 1, 9))));
    }

    private void addCopy(int time, int node) {
        run.addLogLine(time, node, "ORDER", "kind=copy epoch=1 block=1 generation=" + GENERATION);
        addReplicaLine(time, node, GENERATION, "finalized");
    }

    private void addDelete(int time, int node, int generation) {
        run.addLogLine(time, node, "ORDER", "kind=delete epoch=1 block=1 generation=" + generation);
        addReplicaLine(time, node, generation, "removed");
    }

    private void addReplicaLine(int time, int node, int generation, String state) {
        run.addLogLine(time, node, "REPLICA", "block=1 generation=" + generation + " length=9 state=" + state);
    }
}
