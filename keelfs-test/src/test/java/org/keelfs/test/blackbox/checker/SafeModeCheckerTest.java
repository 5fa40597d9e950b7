package org.keelfs.test.blackbox.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.blackbox.checker.Findings.Promise.SAFE_MODE_REFUSES_CHANGES;
import static org.keelfs.test.blackbox.checker.Findings.Promise.SAFE_MODE_SENDS_NO_ORDERS;
import static org.keelfs.test.blackbox.checker.Findings.Promise.SAFE_MODE_SERVES_READS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

/** Every test has an empty file, and a manual safe mode from 10 s to 20 s in which reads work. */
class SafeModeCheckerTest {
    private final ScriptedRun run = new ScriptedRun();

    @BeforeEach
    void readInSafeMode() {
        run.addCall(1, Request.forFile(Kind.CREATE, "/file", 3, 0), Reply.OK);
        run.addFault(10, 20, Fault.Kind.MANUAL_SAFE_MODE);
        run.addCall(11, Request.forFile(Kind.READ, "/file"), Reply.ofFile(0, List.of()));
        run.addCall(11, new Request(Kind.LIST, "/n", "", "", 0, 0), Reply.OK);
    }

    @Test
    void acceptsChangeThatWaitsForTheLeave() {
        run.addCall(12, 21, new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0), Reply.OK);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsChange() {
        run.addCall(12, new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0), Reply.OK);
        assertThat(run.findViolatedPromises()).containsExactly(SAFE_MODE_REFUSES_CHANGES);
    }

    @Test
    void detectsErrorThatIsNotRetryable() {
        run.addCall(12, new Request(Kind.RENAME, "/n", "/d0", "/d1", 0, 0), Reply.ofText(Outcome.REJECTED, ""));
        assertThat(run.findViolatedPromises()).containsExactly(SAFE_MODE_REFUSES_CHANGES);
    }

    @Test
    void detectsSafeModeWithoutReads() {
        run.addFault(30, 40, Fault.Kind.MANUAL_SAFE_MODE);
        assertThat(run.findViolatedPromises()).containsExactly(SAFE_MODE_SERVES_READS);
    }

    @Test
    void detectsOrderUnlessAFaultMayHaveDelayedIt() {
        run.addLogLine(15, 0, "ORDER", "kind=delete epoch=1 block=1 generation=1");
        assertThat(run.findViolatedPromises()).containsExactly(SAFE_MODE_SENDS_NO_ORDERS);
        run.addFault(9, 15, Fault.Kind.PAUSE, "storage-0");
        assertThat(run.findViolatedPromises()).isEmpty();
    }
}
