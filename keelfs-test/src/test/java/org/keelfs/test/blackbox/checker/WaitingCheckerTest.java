package org.keelfs.test.blackbox.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.blackbox.checker.Findings.Promise.LINEARIZABLE_NAMESPACE;
import static org.keelfs.test.blackbox.checker.Findings.Promise.WAITS_ARE_BOUNDED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

class WaitingCheckerTest {
    private static final Request CHANGE = new Request(Kind.MAKE_DIRECTORY, "/n", "/d0", "", 7, 0);
    private static final Reply REFUSAL = Reply.ofText(Outcome.REFUSED, Reply.RETRYABLE_ERROR);

    private final ScriptedRun run = new ScriptedRun();

    @Test
    void detectsWaitAboveThirtySecondsUnlessTheRouterIsPaused() {
        run.addCall("waiting-1", 10, 40, CHANGE, REFUSAL);
        assertThat(run.findViolatedPromises()).isEmpty();
        run.addCall("waiting-1", 10, 42, CHANGE, REFUSAL);
        assertThat(run.findViolatedPromises()).containsExactly(WAITS_ARE_BOUNDED);
        run.addFault(38, 42, Fault.Kind.PAUSE, "router-0");
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"MANUAL_SAFE_MODE", "STALLED_REPORTS"})
    void detectsRefusalAfterMoreThanOneSecond(Fault.Kind kind) {
        run.addFault(10, 20, kind);
        run.addCall("waiting-1", 11, 12, CHANGE, REFUSAL);
        assertThat(run.findViolatedPromises()).doesNotContain(WAITS_ARE_BOUNDED);
        run.addCall("waiting-1", 12, 14, CHANGE, REFUSAL);
        assertThat(run.findViolatedPromises()).contains(WAITS_ARE_BOUNDED);
    }

    @Test
    void detectsReadThatWaitsBehindChange() {
        Request read = new Request(Kind.RENEW_LEASE, "/n", "", "", 0, 0);
        run.addCall("waiting-host:1-1", 10, 20, CHANGE, REFUSAL);
        run.addCall("waiting-host:1-1", 11, 20, read, Reply.OK);
        assertThat(run.findViolatedPromises()).isEmpty();
        run.addCall("pinned-host:1-2", 12, 13, read, Reply.OK);
        assertThat(run.findViolatedPromises()).containsExactly(WAITS_ARE_BOUNDED);
    }

    @Test
    void detectsBlockedReadThatStartsWithItsChangeAfterAFaultOfTheRouter() {
        Request read = new Request(Kind.RENEW_LEASE, "/n", "", "", 0, 0);
        run.addFault(5, 9, Fault.Kind.KILL, "router-0");
        run.addCall("waiting-host:1-1", 10, 15, CHANGE, REFUSAL);
        run.addCall("waiting-host:1-1", 10, 15, read, Reply.OK);
        run.addCall("pinned-host:1-2", 12, 13, read, Reply.OK);
        assertThat(run.findViolatedPromises()).containsExactly(WAITS_ARE_BOUNDED);
    }

    @Test
    void acceptsSlowReadWhileServerEvaluatesChanges() {
        Request read = new Request(Kind.RENEW_LEASE, "/n", "", "", 0, 0);
        run.addCall("waiting-host:1-1", 10, 20, CHANGE, Reply.OK);
        run.addCall("waiting-host:1-1", 11, 20, read, Reply.OK);
        run.addCall("pinned-host:1-2", 12, 13, read, Reply.OK);
        assertThat(run.findViolatedPromises()).containsExactly(WAITS_ARE_BOUNDED);
        run.addCall(12, CHANGE, Reply.OK);
        assertThat(run.findViolatedPromises()).isEmpty();
    }

    @Test
    void acceptsSlowListingWhileCommitsStall() {
        Request listing = new Request(Kind.LIST, "/n", "", "", 0, 0);
        run.addCall("waiting-host:1-1", 10, 20, CHANGE, Reply.OK);
        run.addCall("waiting-host:1-1", 11, 20, listing, Reply.ofText(Outcome.OK, "d0=7"));
        run.addCall("pinned-host:1-2", 12, 13, new Request(Kind.LIST, "/other", "", "", 0, 0), Reply.OK);
        assertThat(run.findViolatedPromises()).isEmpty();
        run.addCall("pinned-host:1-2", 14, 15, new Request(Kind.RENEW_LEASE, "/n", "", "", 0, 0), Reply.OK);
        assertThat(run.findViolatedPromises()).containsExactly(WAITS_ARE_BOUNDED);
    }

    @Test
    void detectsHeldChangeThatOutlivesItsConnection() {
        run.addCall("pinned-1", 11, 12, CHANGE, Reply.ofText(Outcome.UNKNOWN, ""));
        run.addCall(25, new Request(Request.Kind.LIST, "/n", "", "", 0, 0), Reply.ofText(Outcome.OK, "d0=7"));
        assertThat(run.findViolatedPromises()).isEmpty();
        run.addFault(10, 20, Fault.Kind.NO_SERVER);
        assertThat(run.findViolatedPromises()).containsExactly(LINEARIZABLE_NAMESPACE);
    }
}
