package org.keelfs.test.blackbox.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.blackbox.checker.Findings.Promise.LINEARIZABLE_NAMESPACE;

import org.junit.jupiter.api.Test;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

class LinearizabilityCheckerTest {
    private static final Request MAKE_DIRECTORY = new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0);
    private static final Request RENAME = new Request(Kind.RENAME, "/n", "/d0", "/d1", 0, 0);

    private final ScriptedRun run = new ScriptedRun();

    @Test
    void acceptsEitherOrderOfConcurrentCalls() {
        run.addCall(1, 10, MAKE_DIRECTORY, Reply.OK);
        addListing(2, "");
        addListing(3, "d0=7");
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsStaleListing() {
        run.addCall(1, MAKE_DIRECTORY, Reply.OK);
        addListing(2, "");
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }

    @Test
    void detectsReadOfChangeThatIsLaterRolledBack() {
        run.addFault(1, 2, Fault.Kind.KILL, "metadata-0", "storage-0");
        run.addCall("pinned-0-0", 1, 1, MAKE_DIRECTORY, Reply.ofText(Outcome.UNKNOWN, ""));
        addListing(2, "d0=7");
        addListing(3, "");
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }

    @Test
    void acceptsLateEffectOfUnknownOutcome() {
        run.addFault(1, 2, Fault.Kind.KILL, "metadata-0", "storage-0");
        run.addCall("pinned-0-0", 1, 1, MAKE_DIRECTORY, Reply.ofText(Outcome.UNKNOWN, ""));
        addListing(2, "");
        addListing(3, "d0=7");
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void detectsTraceOfRefusedChange() {
        run.addCall(1, MAKE_DIRECTORY, Reply.ofText(Outcome.REFUSED, ""));
        addListing(2, "d0=7");
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }

    @Test
    void detectsRetryThatLosesItsFirstResult() {
        run.addCall(1, MAKE_DIRECTORY, Reply.OK);
        run.addCall(2, 5, RENAME, Reply.ofText(Outcome.REJECTED, ""));
        addListing(6, "d1=7");
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }

    @Test
    void detectsChangeThatTakesEffectTwice() {
        run.addCall(1, 5, MAKE_DIRECTORY, Reply.OK);
        run.addCall(2, RENAME, Reply.OK);
        addListing(6, "d0=7,d1=7");
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }

    private void addListing(int time, String entries) {
        run.addCall(time, new Request(Kind.LIST, "/n", "", "", 0, 0), Reply.ofText(Outcome.OK, entries));
    }
}
