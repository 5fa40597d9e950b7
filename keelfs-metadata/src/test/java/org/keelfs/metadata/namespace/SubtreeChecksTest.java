package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

class SubtreeChecksTest extends NamespaceFixture {
    /** More slices than one task of the apply thread runs. */
    private static final int CALL_COUNT = 300;

    private static final GetContentSummary SUMMARY = new GetContentSummary("/runs");
    private static final Delete DELETE = new Delete("/runs", true);

    @BeforeEach
    void createTree() {
        call(new SetPermission("/", 0777));
        user = "alice";
        for (int index = 0; index < 10_000; index++) {
            makeDirectory("/runs/large-0/" + index, 0755);
        }
        makeDirectory("/outside", 0755);
        user = "bob";
    }

    @Test
    void finishesDuringRepeatedModeChanges() {
        assertThat(summarizeDuring(_ -> submit(new SetPermission("/runs", 0755))))
                .isInstanceOf(ContentSummary.class);
    }

    @Test
    void finishesDuringRepeatedRenames() {
        assertThat(summarizeDuring(index -> submit(new Rename("/runs/large-" + index, "/runs/large-" + (index + 1)))))
                .isInstanceOf(ContentSummary.class);
    }

    @Test
    void failsRetryablyIfALargeDirectoryEntersRepeatedly() {
        assertThat(summarizeDuring(_ -> {
                    var _ = submit(new Rename("/runs/large-0", "/outside/large"));
                    return submit(new Rename("/outside/large", "/runs/large-0"));
                }))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getKind()).isEqualTo(ErrorKind.RETRIABLE));
    }

    @Test
    void seesAModeThatChangedWhileARenamedDirectoryWasOutside() {
        CompletableFuture<Object> summary = submit(SUMMARY);
        user = "alice";
        var _ = submit(new Rename("/runs/large-0", "/runs/large-1"));
        var _ = submit(new Rename("/runs/large-1", "/outside/large"));
        var _ = submit(new SetPermission("/outside/large/0", 0700));
        var _ = submit(new Rename("/outside/large", "/runs/large-1"));
        assertFails(ErrorKind.ACCESS_DENIED, summary);
    }

    @Test
    void checksForADeleteOnceARenameWouldEnterATrash() {
        makeDirectory("/user", 0777);
        CompletableFuture<Object> rename = submit(new Rename("/runs", "/user/bob"));
        user = "alice";
        var _ = submit(new Rename("/outside", "/runs/.Trash"));
        assertFails(ErrorKind.ACCESS_DENIED, rename);
    }

    @Test
    void sharesSlicesBetweenUsers() {
        List<CompletableFuture<Object>> earlierSummaries =
                IntStream.range(0, CALL_COUNT).mapToObj(_ -> submit(SUMMARY)).toList();
        user = "alice";
        CompletableFuture<Long> finishedCount = submit(SUMMARY)
                .thenApply(_ -> earlierSummaries.stream()
                        .filter(CompletableFuture::isDone)
                        .count());
        assertThat(simulation.awaitResult(finishedCount)).isZero();
    }

    @Test
    void stopsWhenTheCallerHasLeft() {
        abandonSummary(createContext());
    }

    @Test
    void discardsASuspendedCheckAfterItsTimeout() {
        int fullSliceCount = countSlices(createContext());
        CallContext resumedContext = createContext();
        CallContext expiredContext = createContext();
        abandonSummary(resumedContext);
        abandonSummary(expiredContext);

        assertThat(countSlices(resumedContext)).isLessThan(fullSliceCount);
        simulation.runFor(Duration.ofSeconds(31));
        assertThat(countSlices(expiredContext)).isEqualTo(fullSliceCount);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "64, false"})
    void discardsSuspendedChecksThatMultiplyTheCostOfChanges(int suspendedCount, boolean expectedResumed) {
        List<CallContext> contexts = IntStream.range(0, suspendedCount)
                .mapToObj(_ -> createContext())
                .toList();
        contexts.forEach(this::abandonSummary);
        user = "alice";
        for (int index = 0; index < 3000; index++) {
            call(new SetPermission("/runs/large-0/0", 0755));
        }
        user = "bob";

        assertThat(countSlices(contexts.getFirst()) < countSlices(createContext()))
                .isEqualTo(expectedResumed);
    }

    @ParameterizedTest
    @CsvSource({"alice, 01777", "bob, 01777", "bob, 0777"})
    void deletesAStickyDirectoryDuringRepeatedModeChanges(String owner, int alternateMode) {
        makeLargeDirectorySticky(owner);

        assertThat(callDuring(
                        DELETE,
                        SUPERUSER,
                        index -> submit(new SetPermission("/runs/large-0", index % 2 == 0 ? alternateMode : 01777))))
                .isEqualTo(true);
    }

    @Test
    void seesAnOwnerThatChangedWhileTheStickyBitWasClear() {
        makeLargeDirectorySticky("bob");
        CompletableFuture<Object> deletion = submit(DELETE);
        user = SUPERUSER;
        var _ = submit(new SetPermission("/runs/large-0", 0777));
        var _ = submit(new SetOwner("/runs/large-0/0", "bob", null));
        var _ = submit(new SetPermission("/runs/large-0", 01777));

        assertFails(ErrorKind.ACCESS_DENIED, deletion);
    }

    private void makeLargeDirectorySticky(String owner) {
        user = SUPERUSER;
        call(new SetOwner("/runs/large-0", owner, null));
        call(new SetPermission("/runs/large-0", 01777));
        user = "alice";
    }

    /** Returns how many retries of the call with {@code context}, of one slice each, finish the summary. */
    private int countSlices(CallContext context) {
        CallContext retry = createRetry(context);
        return submit(retry, SUMMARY).isDone() ? 1 : 1 + countSlices(retry);
    }

    private void abandonSummary(CallContext context) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        service.handle(context, SUMMARY, new Reply<>() {
            @Override
            public void succeed(ContentSummary result) {
                answer.complete(result);
            }

            @Override
            public void fail(ClientException error) {
                answer.complete(error);
            }

            @Override
            public boolean isAbandoned() {
                return true;
            }
        });
        assertFails(ErrorKind.STANDBY, answer);
    }

    private Object summarizeDuring(IntFunction<CompletableFuture<Object>> change) {
        return callDuring(SUMMARY, "alice", change);
    }

    /** Runs {@code change} between all slices of {@code request}, each of which is started by a retry, and returns its answer. */
    private Object callDuring(
            ClientRequest<?> request, String changingUser, IntFunction<CompletableFuture<Object>> change) {
        CallContext context = createContext();
        CompletableFuture<Object> answer = submit(context, request);
        user = changingUser;
        for (int index = 0; index < 500 && !answer.isDone(); index++) {
            assertThat(change.apply(index).resultNow()).isNotEqualTo(false).isNotInstanceOf(ClientException.class);
            context = createRetry(context);
            answer = submit(context, request);
        }
        return answer.getNow("no answer");
    }
}
