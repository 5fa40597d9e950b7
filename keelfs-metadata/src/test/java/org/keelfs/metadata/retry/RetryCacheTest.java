package org.keelfs.metadata.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.sim.junit.ExpectedToFail;

class RetryCacheTest {
    private static final CallOutcome OUTCOME = new CallOutcome(1, 2, 3, 4);

    private final RetryCache cache = new RetryCache(new HeapTableMemory(1 << 16));

    @Test
    void tellsEvictedCallsFromCallsThatNeverRan() {
        cache.setCapacity(10);
        for (int callId = 0; callId < 100; callId++) {
            cache.putOutcome(createIdentity(1, callId % 2, callId), new CallOutcome(1, callId, 0, 0));
        }
        for (int callId = 0; callId < 110; callId++) {
            boolean cached = callId >= 90 && callId < 100;
            assertThat(cache.findOutcome(createIdentity(1, callId % 2, callId)))
                    .isEqualTo(cached ? new CallOutcome(1, callId, 0, 0) : null);
            assertThat(cache.mayBeEvicted(createIdentity(1, callId % 2, callId)))
                    .isEqualTo(callId < 90);
        }
        assertThat(cache.mayBeEvicted(createIdentity(7, 7, 0))).isFalse();
    }

    @Test
    void acceptsCallIdsThatWrapAround() {
        cache.setCapacity(1);
        cache.putOutcome(createIdentity(1, 1, Integer.MAX_VALUE), OUTCOME);
        cache.putOutcome(createIdentity(1, 1, 0), OUTCOME);
        assertThat(cache.mayBeEvicted(createIdentity(1, 1, 1))).isFalse();
        cache.putOutcome(createIdentity(1, 1, 1), OUTCOME);
        assertThat(cache.mayBeEvicted(createIdentity(1, 1, 0))).isTrue();
        assertThat(cache.mayBeEvicted(createIdentity(1, 1, Integer.MAX_VALUE))).isTrue();
    }

    @Test
    void acceptsAChangeLongAfterTheLastEvictedOne() {
        cache.setCapacity(1);
        cache.putOutcome(createIdentity(1, 1, 5), OUTCOME);
        cache.putOutcome(createIdentity(2, 2, 0), OUTCOME);

        assertThat(cache.mayBeEvicted(createIdentity(1, 1, 5))).isTrue();
        assertThat(cache.mayBeEvicted(createIdentity(1, 1, (1 << 30) + 6))).isFalse();
    }

    @Test
    void doesNotAnswerANewCallWithTheOutcomeOfTheSameIdBeforeAWrap() {
        cache.setCapacity(10);
        for (int callId : new int[] {5, 1 << 30, Integer.MAX_VALUE}) {
            cache.putOutcome(createIdentity(1, 1, callId), OUTCOME);
        }

        assertThat(cache.findOutcome(createIdentity(1, 1, 5))).isNull();
        assertThat(cache.findOutcome(createIdentity(1, 1, Integer.MAX_VALUE))).isEqualTo(OUTCOME);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 50})
    void runsEachCallOnceOverManyWraps(int capacity) {
        cache.setCapacity(capacity);
        SplittableRandom random = new SplittableRandom(capacity);
        List<Long> sequenceNumbers = new ArrayList<>(List.of(0L));
        cache.putOutcome(createIdentity(1, 1, 0), new CallOutcome(1, 0, 0, 0));
        for (int index = 0; index < 5_000; index++) {
            // Steps are multiples of 2^24, so call ids repeat.
            long newest = sequenceNumbers.getLast() + (random.nextLong(1, random.nextBoolean() ? 4 : 110) << 24);
            assertThat(cache.findOutcome(createIdentity(1, 1, toCallId(newest))))
                    .isNull();
            assertThat(cache.mayBeEvicted(createIdentity(1, 1, toCallId(newest))))
                    .isFalse();
            cache.putOutcome(createIdentity(1, 1, toCallId(newest)), new CallOutcome(1, newest, 0, 0));
            sequenceNumbers.add(newest);

            for (long retried : sequenceNumbers.reversed()) {
                if (retried < newest - RetryCache.MAX_CALL_AGE) {
                    break;
                }
                CallOutcome outcome = cache.findOutcome(createIdentity(1, 1, toCallId(retried)));
                assertThat(
                                outcome == null
                                        ? cache.mayBeEvicted(createIdentity(1, 1, toCallId(retried)))
                                        : outcome.id() == retried)
                        .as("the retry of call %d after call %d does not run", retried, newest)
                        .isTrue();
            }
        }
    }

    @Test
    void tellsVeryLateRetryFromAnotherRequestAfterAWrap() {
        cache.setCapacity(10);
        CallIdentity call =
                createIdentity(1, 1, 5).toBuilder().setRequestHash(7).build();
        cache.putOutcome(call, OUTCOME);
        cache.putOutcome(createIdentity(1, 1, 1 << 30), OUTCOME);

        assertThat(cache.hasOutcomeBeforeWrap(call)).isTrue();
        assertThat(cache.hasOutcomeBeforeWrap(call.toBuilder().setRequestHash(8).build()))
                .isFalse();
    }

    @Test
    void recognizesRetryAfterItsClientsMarkWasEvicted() {
        cache.setCapacity(500);
        IntStream.range(0, 30_000).forEach(clientId -> cache.putOutcome(createHashedIdentity(clientId, 0), OUTCOME));

        assertThat(IntStream.range(21_500, 29_000))
                .allMatch(clientId -> cache.mayHaveEvictedMark(createHashedIdentity(clientId, 0)));
        assertThat(IntStream.range(100_000, 200_000)
                        .filter(clientId -> cache.mayHaveEvictedMark(createHashedIdentity(clientId, 0))))
                .as("false positives with every segment in use")
                .hasSizeLessThan(10);
    }

    @Test
    @ExpectedToFail(
            value = "A retry runs again if 68 million other clients have made changes since its first attempt",
            failure = "recognizes retry after any number of other clients")
    void recognizesRetryAfterAnyNumberOfOtherClients() {
        cache.setCapacity(10);
        IntStream.range(0, 200).forEach(clientId -> cache.putOutcome(createHashedIdentity(clientId, 0), OUTCOME));

        assertThat(cache.mayHaveEvictedMark(createHashedIdentity(0, 0)))
                .as("recognizes retry after any number of other clients")
                .isTrue();
    }

    @Test
    void keepsTheMarkOfAClientThatKeepsMakingChanges() {
        cache.setCapacity(10);
        for (int callId = 0; callId < 100; callId++) {
            cache.putOutcome(createHashedIdentity(0, callId), OUTCOME);
            cache.putOutcome(createHashedIdentity(callId + 1, 0), OUTCOME);

            assertThat(cache.mayBeEvicted(createHashedIdentity(0, 0))).isEqualTo(callId >= 5);
        }
    }

    private static CallIdentity createHashedIdentity(int clientId, int callId) {
        return createIdentity(1, clientId, callId).toBuilder().setRequestHash(7).build();
    }

    private static CallIdentity createIdentity(long clientIdHigh, long clientIdLow, int callId) {
        return CallIdentity.newBuilder()
                .setClientIdHigh(clientIdHigh)
                .setClientIdLow(clientIdLow)
                .setCallId(callId)
                .build();
    }

    private static int toCallId(long sequenceNumber) {
        return (int) (sequenceNumber & Integer.MAX_VALUE);
    }
}
