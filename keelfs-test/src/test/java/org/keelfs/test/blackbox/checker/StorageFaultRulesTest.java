package org.keelfs.test.blackbox.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.blackbox.checker.Findings.Promise.CALLS_FAIL_ONLY_IN_FAULTS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.WholeFile;

class StorageFaultRulesTest {
    private static final String PATH = "/file";
    private static final WholeFile FILE = new WholeFile("/0", 2500, 1024);
    private static final Reply FAILURE = Reply.ofText(Outcome.UNKNOWN, "");

    private final ScriptedRun run = new ScriptedRun();

    @ParameterizedTest
    @CsvSource({
        "reader-1, GET, 3, KILL, storage-0, false",
        "reader-1, GET, 2, KILL, storage-0, true",
        "reader-1, GET, 3, KILL, storage-0 storage-1, true",
        "reader-1, GET, 3, PARTITION, storage-0, false",
        "defaults-1, PUT, 3, PAUSE, storage-0, false",
        "writer-1, PUT, 3, PARTITION, storage-0, true",
        "go-1, GET, 3, KILL, storage-0, false",
        "go-1, PUT, 3, KILL, storage-0, true",
        "go-1, GET_LENGTH, 3, KILL, storage-0 storage-1, false",
        "go-1, MOVE, 3, KILL, storage-0 storage-1, false",
        "go-1, MOVE, 3, KILL, storage-0 storage-1 metadata-0, true",
        "rust-1, GET, 3, KILL, storage-0, true",
        "rust-1, GET, 3, CORRUPTION, storage-0, false"
    })
    void permitsOnlyDocumentedFailures(
            String client, Kind kind, int replication, Fault.Kind faultKind, String nodes, boolean mayFail) {
        Request put = FILE.createRequest(Kind.PUT, WholeFile.STAGING_NAME, replication, FILE.length());
        run.addFault(10, 12, faultKind, nodes.split(" "));
        if (kind == Kind.PUT) {
            run.addCall(client, 11, 12, put, FAILURE);
        } else {
            run.addCall(1, put, Reply.OK);
            run.addCall(client, 11, 12, FILE.createRequest(kind, WholeFile.STAGING_NAME, 0, FILE.length()), FAILURE);
        }

        assertThat(run.findViolatedPromises().contains(CALLS_FAIL_ONLY_IN_FAULTS))
                .isNotEqualTo(mayFail);
    }

    @ParameterizedTest
    @CsvSource({
        "3, storage-0 storage-1, false",
        "3, storage-0 storage-1 storage-2, true",
        "2, storage-0, false",
        "1, storage-1, false",
        "1, storage-0, true"
    })
    void permitsAJavaReadOfAClosedFileToFailOnlyIfFaultsAffectEveryReplicaOfABlock(
            int replication, String nodes, boolean mayFail) {
        run.addCall(1, Request.forFile(Kind.CREATE, PATH, replication, 0), Reply.OK);
        for (int nodeIndex = 0; nodeIndex < replication; nodeIndex++) {
            run.addLogLine(2, nodeIndex, "REPLICA", "block=1 generation=5 length=9 state=finalized");
        }
        run.addCall(2, Request.forFile(Kind.CLOSE, PATH), Reply.OK);
        run.addCall(3, Request.forFile(Kind.LOCATE, PATH), Reply.ofBlocks(List.of(new Reply.Block(1, 5, 9))));
        run.addFault(10, 12, Fault.Kind.KILL, nodes.split(" "));
        run.addCall(11, Request.forFile(Kind.READ, PATH), FAILURE);

        assertThat(run.findViolatedPromises().contains(CALLS_FAIL_ONLY_IN_FAULTS))
                .isNotEqualTo(mayFail);
    }

    @Test
    void countsAnEarlierRestartOnlyWhileTheFileIsOpen() {
        run.addCall(1, Request.forFile(Kind.CREATE, PATH, 3, 0), Reply.OK);
        run.addFault(2, 3, Fault.Kind.ROLLING_RESTART, "storage-1");
        run.addFault(30, 60, Fault.Kind.KILL, "storage-0");
        run.addCall(31, Request.forFile(Kind.READ, PATH), FAILURE);
        assertThat(run.findViolatedPromises()).isEmpty();

        run.addCall(32, Request.forFile(Kind.CLOSE, PATH), Reply.OK);
        run.addCall(33, Request.forFile(Kind.READ, PATH), FAILURE);
        assertThat(run.findViolatedPromises()).contains(CALLS_FAIL_ONLY_IN_FAULTS);
    }
}
