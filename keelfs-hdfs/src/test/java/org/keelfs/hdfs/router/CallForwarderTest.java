package org.keelfs.hdfs.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.hdfs.router.RoutedCall.Kind;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.OpenSession;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.Role;
import org.keelfs.metadata.api.proto.ServiceState.SafeModePhase;

class CallForwarderTest {
    private record SentCall(int serverIndex, int callId, int attemptNumber) {}

    private record Refusal(int callId, ErrorKind kind, String message) {}

    private final List<SentCall> sentCalls = new ArrayList<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private final List<byte[]> storedResponses = new ArrayList<>();
    private final List<String> sessionEvents = new ArrayList<>();
    private final RequestBudget budget = new RequestBudget(64 << 20);
    private final ServerSelector selector = new ServerSelector(2);
    private final Recorder recorder = new Recorder();
    private long nowNanos;
    private CallForwarder forwarder = new CallForwarder(() -> nowNanos, recorder, selector, 0);
    private final Session session =
            new Session(1, OpenSession.getDefaultInstance(), recorder, budget.openAccount("ana"));

    @BeforeEach
    void connect() {
        announceActive(0, 1, SafeModePhase.OFF);
        announceRole(1, Role.STANDBY);
        forwarder.addSession(session);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 3})
    void repeatsAtNewEpochAndIgnoresLateAnswerOfHungServer(int retryCount) {
        RoutedCall call = addCall(7, retryCount, Kind.CHANGE);

        announceActive(1, 2, SafeModePhase.OFF);

        assertThat(sentCalls).extracting(SentCall::serverIndex).containsExactly(0, 1);
        int first = sentCalls.get(0).attemptNumber();
        int second = sentCalls.get(1).attemptNumber();
        assertThat(AttemptNumbers.isLater(second, first)).isTrue();
        assertThat(AttemptNumbers.mayHaveDuplicate(second)).isTrue();
        assertThat(second < 0).isEqualTo(retryCount < 0);
        assertThat(forwarder.findAnsweredCall(0, session, 7, first)).isNull();
        assertThat(forwarder.findAnsweredCall(1, session, 7, second)).isSameAs(call);
    }

    @Test
    void ranksEveryRepeatBelowTheClientsNextRetry() {
        int lastRepeat = AttemptNumbers.createRoutedNumber(0, AttemptNumbers.MAX_REPEAT_COUNT);

        assertThat(AttemptNumbers.isLater(1, lastRepeat)).isTrue();
        assertThat(AttemptNumbers.isLater(AttemptNumbers.createRoutedNumber(1, 0), lastRepeat))
                .isTrue();
        assertThat(AttemptNumbers.isLater(2, AttemptNumbers.createRoutedNumber(1, 9)))
                .isTrue();
    }

    @Test
    void holdsThroughColdRestartWithoutBlockingReads() {
        RoutedCall change = addCall(1, -1, Kind.CHANGE);
        forwarder.updateServer(0, null);
        forwarder.updateServer(1, null);
        advanceTime(Duration.ofSeconds(10));
        announceActive(0, 2, SafeModePhase.REPORTING);
        forwarder.handleRefusal(change, ErrorKind.RETRIABLE, "safe mode");
        addCall(2, -1, Kind.QUERY);
        announceActive(0, 2, SafeModePhase.OFF);

        assertThat(sentCalls).extracting(SentCall::callId).containsExactly(1, 1, 2, 1);
        assertThat(refusals).isEmpty();
    }

    @Test
    void givesTheChangesBehindAHeldOneAnAgeThatRunsOut() {
        assertThat(holdChange(Duration.ofSeconds(3)).ageMillis).isEqualTo(3000);

        List<Integer> ages = IntStream.range(2, 30)
                .mapToObj(callId -> addCall(callId, 0, Kind.CHANGE).ageMillis)
                .toList();

        assertThat(ages).startsWith(2990, 2970, 2940).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(ages.getLast()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesTheAgeFromAHeldQueryUnlessAChangeWasHeldToo(boolean holdsChange) {
        forwarder.updateServer(0, null);
        addCall(1, 0, Kind.QUERY);
        advanceTime(Duration.ofSeconds(2));
        if (holdsChange) {
            addCall(2, 0, Kind.CHANGE);
        }
        advanceTime(Duration.ofSeconds(1));
        announceActive(0, 2, SafeModePhase.OFF);

        assertThat(addCall(3, 0, Kind.CHANGE).ageMillis).isEqualTo(holdsChange ? 990 : 2990);
    }

    @Test
    void givesNoAgeOnceAsMuchTimeHasPassedAsTheChangeWasHeld() {
        holdChange(Duration.ofSeconds(3));
        advanceTime(Duration.ofSeconds(2));
        assertThat(addCall(2, 0, Kind.CHANGE).ageMillis).isEqualTo(4990);

        advanceTime(Duration.ofSeconds(1));
        assertThat(addCall(3, 0, Kind.CHANGE).ageMillis).isZero();
    }

    @Test
    void passesRefusalOnWhenSafeModeIsNotAboutToEnd() {
        announceActive(0, 1, SafeModePhase.INDEFINITE);

        forwarder.handleRefusal(addCall(1, 0, Kind.CHANGE), ErrorKind.RETRIABLE, "safe mode");

        assertThat(refusals).containsExactly(new Refusal(1, ErrorKind.RETRIABLE, "safe mode"));
        assertThat(budget.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"OFF", "REPORTING", "INDEFINITE"})
    void repeatsAWaitingReadUntilTheServerAnswersOrNoneIsActive(SafeModePhase phase) {
        announceActive(0, 1, phase);
        RoutedCall read = addCall(1, 0, Kind.QUERY);

        while (nowNanos < Duration.ofSeconds(55).toNanos()) {
            assertThat(read.isInFlight()).isTrue();
            forwarder.handleRefusal(read, ErrorKind.RETRIABLE, AttemptNumbers.BOUNDED_WAIT_MESSAGE_PREFIX);
            advanceTime(CallForwarder.CHECK_INTERVAL);
        }
        announceRole(1, Role.CANDIDATE);
        forwarder.updateServer(0, null);
        advanceTime(Duration.ofSeconds(1));
        assertThat(refusals).isEmpty();

        advanceTime(CallForwarder.MAX_HOLD);
        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.STANDBY);
    }

    @Test
    void passesOnTheCauseOfARefusalThatLeavesTheOutcomeUnknown() {
        announceActive(0, 1, SafeModePhase.INDEFINITE);

        forwarder.handleRefusal(addCall(1, 1, Kind.CHANGE), ErrorKind.RETRIABLE, RpcCall.UNKNOWN_OUTCOME + "groups");

        assertThat(refusals).containsExactly(new Refusal(1, ErrorKind.RETRIABLE, RpcCall.UNKNOWN_OUTCOME + "groups"));
    }

    @Test
    void refusesWithinMaxHoldAndNeverRedirectsChangeOfUnknownOutcome() {
        addCall(1, 0, Kind.CHANGE);
        forwarder.updateServer(0, null);
        forwarder.updateServer(1, null);
        addCall(2, 0, Kind.CHANGE);

        advanceTime(CallForwarder.MAX_HOLD.minusSeconds(1));
        assertThat(refusals).isEmpty();
        advanceTime(Duration.ofSeconds(1));

        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.RETRIABLE, ErrorKind.STANDBY);
        assertThat(refusals.getFirst().message()).startsWith(RpcCall.UNKNOWN_OUTCOME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void redirectsRustChangeOnlyIfTheResigningServerHasNotRunIt(boolean hasRun) {
        forwarder.handleRefusal(
                addCall(1, 0, Kind.CHANGE),
                hasRun ? ErrorKind.RETRIABLE : ErrorKind.STANDBY,
                hasRun ? RpcCall.DEPOSED_MESSAGE : "standby");
        announceRole(0, Role.STANDBY);
        forwarder.updateServer(1, null);

        advanceTime(CallForwarder.MAX_HOLD);

        assertThat(refusals)
                .extracting(Refusal::kind)
                .containsExactly(hasRun ? ErrorKind.RETRIABLE : ErrorKind.STANDBY);
    }

    @Test
    void redirectsWhileActiveServerIsOutOfReach() {
        forwarder.updateServer(0, null);
        addCall(1, 1, Kind.CHANGE);

        advanceTime(RedirectPolicy.REDIRECT_DELAY);

        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.STANDBY);
    }

    @Test
    void holdsGoAndRustCallsWhileNoServerHasJournalMajority() {
        isolateOwnServer();
        addGoCall(1, Kind.QUERY);
        addCall(2, 0, Kind.CHANGE);
        advanceTime(Duration.ofSeconds(3));
        addCall(3, 0, Kind.QUERY);
        advanceTime(Duration.ofSeconds(2));

        announceActive(0, 2, SafeModePhase.OFF);

        assertThat(refusals).isEmpty();
        assertThat(sentCalls).extracting(SentCall::callId).containsExactly(1, 2, 3);
    }

    @Test
    void redirectsEachGoCallOnlyAfterItsOtherAddressIsUsableAgain() {
        isolateOwnServer();
        for (int callId = 0; callId < 10; callId++) {
            addGoCall(callId, Kind.CHANGE);
            advanceTime(Duration.ofMillis(5100));
            assertThat(refusals).hasSize(callId);
            advanceTime(Duration.ofMillis(500));
            assertThat(refusals).hasSize(callId + 1);
        }
        assertThat(refusals).extracting(Refusal::kind).containsOnly(ErrorKind.STANDBY);
    }

    @ParameterizedTest
    @CsvSource({"1, STANDBY, 2, 1", "1, ISOLATED, 2, 0", "1, ISOLATED, 30, 1", "2, STANDBY, 30, 0"})
    void letsGoClientReachItsThirdAddress(int ownServerIndex, Role role, int cutOffSeconds, int expectedRefusalCount) {
        ServerSelector threeServers = new ServerSelector(3);
        forwarder = new CallForwarder(() -> nowNanos, recorder, threeServers, ownServerIndex);
        forwarder.addSession(session);
        announceRole(ownServerIndex, role);
        threeServers.setSilent(0, true);
        advanceTime(Duration.ofSeconds(cutOffSeconds));

        addGoCall(1, Kind.QUERY);
        advanceTime(Duration.ofSeconds(1));

        assertThat(refusals).hasSize(expectedRefusalCount);
    }

    @Test
    void delaysRustClientOncePerPartitionOnMinoritySide() {
        for (int epoch = 2; epoch < 4; epoch++) {
            refusals.clear();
            isolateOwnServer();
            addCall(1, 0, Kind.QUERY);
            advanceTime(Duration.ofSeconds(14));
            assertThat(refusals).isEmpty();
            advanceTime(Duration.ofSeconds(1));
            addCall(2, 0, Kind.QUERY);
            advanceTime(CallForwarder.CHECK_INTERVAL);

            assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.STANDBY, ErrorKind.STANDBY);
            announceActive(0, epoch, SafeModePhase.OFF);
            advanceTime(CallForwarder.CHECK_INTERVAL);
        }
    }

    @Test
    void redirectsOnlyRetryingJavaClientFromClientMachine() {
        forwarder = new CallForwarder(() -> nowNanos, recorder, selector, ServerSelector.NONE);
        forwarder.addSession(session);
        isolateOwnServer();
        addGoCall(1, Kind.QUERY);
        addCall(2, 0, Kind.QUERY);
        addCall(3, 1, Kind.QUERY);

        advanceTime(CallForwarder.MAX_HOLD.minusSeconds(1));

        assertThat(refusals).extracting(Refusal::callId).containsExactly(3);
    }

    @ParameterizedTest
    @CsvSource({"RUST, 0, false", "JAVA, 0, false", "JAVA, 1, true", "GO, -1, false", "OTHER, -1, false"})
    void holdsUnansweredChangeInPartitionUnlessItsClientRepeatsItSafely(
            ClientProfile profile, int retryCount, boolean redirected) {
        session.profile = profile;
        addCall(3, retryCount, Kind.CHANGE);
        forwarder.updateServer(0, null);

        advanceTime(Duration.ofSeconds(20));
        announceActive(1, 2, SafeModePhase.OFF);

        assertThat(refusals).extracting(Refusal::kind).isEqualTo(redirected ? List.of(ErrorKind.STANDBY) : List.of());
        assertThat(sentCalls).hasSize(redirected ? 1 : 2);
    }

    @Test
    void failsUnansweredGoChangeAfterMaxHoldWithoutRedirectingIt() {
        addGoCall(3, Kind.CHANGE);
        forwarder.updateServer(0, null);
        forwarder.startDraining();

        advanceTime(CallForwarder.MAX_HOLD);

        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.RETRIABLE);
        assertThat(refusals.getFirst().message()).startsWith(RpcCall.UNKNOWN_OUTCOME);
    }

    @ParameterizedTest
    @CsvSource({"JAVA, false, STANDBY", "JAVA, true, RETRIABLE", "RUST, false, RETRIABLE"})
    void redirectsAFencedCallOnlyIfItsClientCountsNoRetries(
            ClientProfile profile, boolean countsRetries, ErrorKind expectedKind) {
        session.profile = profile;
        forwarder.handleRefusal(addCall(1, 0, Kind.CHANGE), ErrorKind.RETRIABLE, AttemptNumbers.FENCED_MESSAGE_PREFIX);
        forwarder.handleRefusal(addCall(2, 0, Kind.CHANGE), ErrorKind.RETRIABLE, AttemptNumbers.FENCED_MESSAGE_PREFIX);
        if (countsRetries) {
            addCall(1, 1, Kind.CHANGE);
        }
        advanceTime(RedirectPolicy.RETRY_TIMEOUT);

        forwarder.handleRefusal(addCall(3, 0, Kind.CHANGE), ErrorKind.RETRIABLE, AttemptNumbers.FENCED_MESSAGE_PREFIX);

        assertThat(refusals)
                .extracting(Refusal::kind)
                .containsExactly(ErrorKind.RETRIABLE, ErrorKind.RETRIABLE, expectedKind);
    }

    @ParameterizedTest
    @CsvSource({"JAVA, true", "RUST, false"})
    void sendsAChangeWithoutAnArrivalPositionAsARepeat(ClientProfile profile, boolean expectedRepeat) {
        session.profile = profile;
        selector.setPosition(0, 5);

        assertThat(AttemptNumbers.mayHaveDuplicate(addCall(1, 0, Kind.CHANGE).attemptNumber))
                .isEqualTo(expectedRepeat);
    }

    @Test
    void expiresGoCallOnClientMachineWithoutStandbyException() {
        forwarder = new CallForwarder(() -> nowNanos, recorder, selector, ServerSelector.NONE);
        forwarder.addSession(session);
        isolateOwnServer();
        addGoCall(1, Kind.QUERY);
        addCall(2, 0, Kind.QUERY);

        advanceTime(CallForwarder.MAX_HOLD);

        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.RETRIABLE, ErrorKind.STANDBY);
    }

    @Test
    void dropsCallsOfClientThatLeft() {
        addCall(1, 0, Kind.CHANGE);
        announceRole(0, Role.CANDIDATE);
        addCall(2, 0, Kind.CHANGE);

        forwarder.removeSession(session);
        announceActive(1, 2, SafeModePhase.OFF);

        assertThat(sentCalls).hasSize(1);
        assertThat(sessionEvents).containsExactly("open 0", "open 1", "close 0", "close 1");
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(forwarder.getCallCount()).isZero();
    }

    @Test
    void answersPingWithoutRepeatingSlowCall() {
        RoutedCall call = addCall(1, 0, Kind.QUERY);
        forwarder.handlePing(session);
        addCall(1, 1, Kind.QUERY);
        forwarder.handlePing(session);
        byte[] response = {4, 2};

        assertThat(forwarder.acceptResponse(call, response.length, () -> response))
                .isFalse();
        addCall(1, 2, Kind.QUERY);

        assertThat(refusals).extracting(Refusal::kind).containsExactly(ErrorKind.RETRIABLE, ErrorKind.RETRIABLE);
        assertThat(sentCalls).hasSize(1);
        assertThat(storedResponses).containsExactly(response);
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void sendsNewAttemptIfClientHasRetriedElsewhereSincePing() {
        addCall(1, 0, Kind.CHANGE);
        forwarder.handlePing(session);

        addCall(1, 2, Kind.CHANGE);

        assertThat(sentCalls).hasSize(2);
        assertThat(AttemptNumbers.isLater(sentCalls.getLast().attemptNumber(), 1))
                .isTrue();
    }

    @Test
    void closesDrainedConnectionOnlyTogetherWithItsLastRefusal() {
        RoutedCall running = addCall(1, 0, Kind.CHANGE);
        forwarder.startDraining();
        addCall(2, 0, Kind.QUERY);
        advanceTime(Duration.ofMillis(100));
        assertThat(forwarder.acceptResponse(running, 0, () -> new byte[0])).isTrue();
        advanceTime(Duration.ofMillis(100));
        assertThat(sessionEvents).doesNotContain("disconnect");

        addCall(3, 0, Kind.QUERY);
        advanceTime(Duration.ofMillis(100));

        assertThat(refusals).extracting(Refusal::callId).containsExactly(2, 3);
        assertThat(sentCalls).hasSize(1);
        assertThat(sessionEvents).endsWith("disconnect");
    }

    @Test
    void closesRustConnectionWhileItIsIdleAndRefusesItsNextCallInAdvance() {
        session.nextRustCallId = 2;
        forwarder.startDraining();
        addCall(1, 0, Kind.QUERY);
        assertThat(refusals).extracting(Refusal::callId).containsExactly(1);
        assertThat(sessionEvents).doesNotContain("disconnect");

        advanceTime(Duration.ofMillis(100));

        assertThat(refusals).extracting(Refusal::callId).contains(33).endsWith(3, 2);
        assertThat(sessionEvents).endsWith("disconnect");
    }

    @Test
    void ignoresPingOfAdminTool() {
        addCall(1, 0, Kind.ofMethod("saveNamespace"));

        forwarder.handlePing(session);

        assertThat(refusals).isEmpty();
    }

    @Test
    void endsPaddedResponseBeforeAnotherCallOfItsConnection() {
        addCall(1, 0, Kind.ADMIN);
        forwarder.handlePing(session);
        assertThat(sessionEvents).endsWith("padding");

        addCall(2, 0, Kind.QUERY);

        assertThat(refusals)
                .containsExactly(new Refusal(1, ErrorKind.RETRIABLE, RpcCall.UNKNOWN_OUTCOME + "It is in progress"));
    }

    @Test
    void sendsStatusCallToOwnServer() {
        announceRole(0, Role.STANDBY);
        announceActive(1, 2, SafeModePhase.OFF);

        addCall(1, 0, Kind.ofMethod("getServiceStatus"));

        assertThat(sentCalls).extracting(SentCall::serverIndex).containsExactly(0);
    }

    @Test
    void leavesMemoryForOtherUsersAndForSmallCalls() {
        while (budget.openAccount("greedy").tryReserve(1 << 20)) {
            assertThat(budget.getUsedBytes()).isLessThan(34 << 20);
        }

        assertThat(budget.openAccount("greedy").tryReserve(200)).isTrue();
        assertThat(session.account.tryReserve(1 << 20)).isTrue();
    }

    /** Returns a change that has waited for a restart of {@code duration}, and has been sent again. */
    private RoutedCall holdChange(Duration duration) {
        RoutedCall change = addCall(1, 0, Kind.CHANGE);
        assertThat(change.ageMillis).isZero();
        forwarder.updateServer(0, null);
        advanceTime(duration);
        announceActive(0, 2, SafeModePhase.OFF);
        return change;
    }

    /** Adds a call on a connection of its own. */
    private void addGoCall(int callId, Kind kind) {
        Session goSession = new Session(100 + callId, session.identity, recorder, budget.openAccount("ana"));
        goSession.profile = ClientProfile.GO;
        forwarder.addSession(goSession);
        addCall(goSession, callId, -1, kind);
    }

    private RoutedCall addCall(int callId, int retryCount, Kind kind) {
        return addCall(session, callId, retryCount, kind);
    }

    private RoutedCall addCall(Session session, int callId, int retryCount, Kind kind) {
        RoutedCall call = new RoutedCall(session, callId, retryCount, kind, new byte[100]);
        assertThat(session.account.tryReserve(call.request.length)).isTrue();
        forwarder.addCall(call);
        return call;
    }

    private void announceActive(int serverIndex, long epoch, SafeModePhase phase) {
        forwarder.updateServer(
                serverIndex,
                ServiceState.newBuilder()
                        .setRole(Role.ACTIVE)
                        .setEpoch(epoch)
                        .setSafeMode(phase)
                        .build());
    }

    private void isolateOwnServer() {
        announceRole(0, Role.ISOLATED);
        forwarder.updateServer(1, null);
        selector.setSilent(1, true);
    }

    private void announceRole(int serverIndex, Role role) {
        forwarder.updateServer(
                serverIndex, ServiceState.newBuilder().setRole(role).build());
    }

    private void advanceTime(Duration duration) {
        for (long count = duration.dividedBy(CallForwarder.CHECK_INTERVAL); count > 0; count--) {
            nowNanos += CallForwarder.CHECK_INTERVAL.toNanos();
            forwarder.checkCalls();
        }
    }

    private final class Recorder implements CallForwarder.Servers, Session.Client {
        @Override
        public void openSession(int serverIndex, Session opened) {
            sessionEvents.add("open " + serverIndex);
        }

        @Override
        public void closeSession(int serverIndex, Session closed) {
            sessionEvents.add("close " + serverIndex);
        }

        @Override
        public void sendCall(int serverIndex, RoutedCall call) {
            sentCalls.add(new SentCall(serverIndex, call.callId, call.attemptNumber));
        }

        @Override
        public void sendError(RoutedCall call, ErrorKind kind, String message) {
            refusals.add(new Refusal(call.callId, kind, message));
        }

        @Override
        public void sendStoredResponse(byte[] frame) {
            storedResponses.add(frame);
        }

        @Override
        public void sendPadding() {
            sessionEvents.add("padding");
        }

        @Override
        public void closeWhenWritten() {
            sessionEvents.add("disconnect");
        }
    }
}
