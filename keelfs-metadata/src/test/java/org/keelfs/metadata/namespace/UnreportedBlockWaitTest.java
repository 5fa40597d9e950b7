package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ClientRequest.GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ErrorKind;

/** A Java reader of an unreported block gets no error that a router passes on, and finally a block without locations. */
class UnreportedBlockWaitTest extends NamespaceFixture {
    private static final long DEFAULT_PREFETCH_LENGTH = 10 * (128L << 20);

    @ParameterizedTest
    @CsvSource({
        "JAVA, " + DEFAULT_PREFETCH_LENGTH + ", false, 50",
        "JAVA, " + DEFAULT_PREFETCH_LENGTH + ", true, 50",
        "JAVA, 5120, false, 50",
        "JAVA, 5120, true, 50",
        "JAVA, " + WHOLE_FILE_PREFETCH_LENGTH + ", false, 600",
        "CONFIGURED_JAVA, " + WHOLE_FILE_PREFETCH_LENGTH + ", true, 600"
    })
    void endsTheWaitOfEveryOpenWithoutAnError(
            ClientProfile profile, long length, boolean starting, int expectedSeconds) {
        prepareFile(1, 0);
        cluster.safeMode = starting;
        cluster.safeModeEndingSoon = starting;

        for (int openCount = 0; openCount < 2; openCount++) {
            CallContext context = createContext().withProfile(profile);
            GetBlockLocations open = new GetBlockLocations("/f", 0, length);
            assertThat(countWaitSeconds(context, open)).isEqualTo(expectedSeconds);
            assertThat(call(context, open).blocks())
                    .singleElement()
                    .matches(block -> block.nodes().isEmpty());
        }
    }

    @Test
    void endsTheWaitOfAnOpenByHandle() {
        prepareFile(1, 0);

        assertThat(countWaitSeconds(createContext(), new GetFileInfo("/f", true, true)))
                .isEqualTo(50);
    }

    @Test
    void makesAStreamWaitAtItsPlaceholderAndInItsThreeRepeatedOpens() {
        prepareFile(3, 1);
        GetBlockLocations open = new GetBlockLocations("/f", 0, DEFAULT_PREFETCH_LENGTH);
        assertThat(countWaitSeconds(createContext(), open)).isZero();
        assertThat(countWaitSeconds(createContext(), open))
                .as("another stream's open")
                .isZero();

        assertThat(countWaitSeconds(createContext(), new GetBlockLocations("/f", BLOCK_SIZE, DEFAULT_PREFETCH_LENGTH)))
                .isEqualTo(50);

        for (int expectedSeconds : new int[] {50, 50, 50, 0}) {
            assertThat(countWaitSeconds(createContext(), open)).isEqualTo(expectedSeconds);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 6300", "11499, 6300", "11500, 0"})
    void waitsAtAPlaceholderUntilAGeneratedConfigurationNearsItsRetryLimit(int retryCount, int expectedSeconds) {
        prepareFile(3, 1);
        CallContext context =
                new CallContext(user, 1, 2, 1000, AttemptNumbers.createRoutedNumber(retryCount, 0), "host-1");
        GetBlockLocations renewal = new GetBlockLocations("/f", BLOCK_SIZE, WHOLE_FILE_PREFETCH_LENGTH);

        assertThat(countWaitSeconds(context, renewal)).isEqualTo(expectedSeconds);
        assertThat(call(context, renewal).blocks())
                .singleElement()
                .matches(block -> block.nodes().isEmpty());
    }

    @Test
    void countsTheRoutersRepeatsAtTheFormerServer() {
        prepareFile(1, 0);
        CallContext repeated = new CallContext(user, 1, 2, 1000, AttemptNumbers.createRoutedNumber(0, 2000), "host-1");

        assertThat(countWaitSeconds(repeated, new GetBlockLocations("/f", 0, DEFAULT_PREFETCH_LENGTH)))
                .isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"GO", "RUST", "JAVA_OR_RUST", "GATEWAY", "OTHER"})
    void keepsTheRetryableErrorForOtherClients(ClientProfile profile) {
        prepareFile(1, 0);
        CallContext context = createContext().withProfile(profile);
        GetBlockLocations read = new GetBlockLocations("/f", 0, Long.MAX_VALUE);
        assertFails(ErrorKind.RETRIABLE, submit(context, read));

        simulation.runFor(Duration.ofHours(1));

        assertThat(simulation.awaitResult(submit(context, read)))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error).hasMessageStartingWith("The replicas of block"));
    }

    private void prepareFile(int blockCount, int unreportedIndex) {
        writeFile("/f", blockCount * BLOCK_SIZE);
        cluster.nodesByBlock.put(getBlocks("/f").get(unreportedIndex).blockId(), new int[0]);
        cluster.unaccountedVolume = true;
        simulation.runFor(Duration.ofSeconds(10));
    }

    /** Repeats the call once a second, and returns when it was answered. */
    private int countWaitSeconds(CallContext context, ClientRequest<?> request) {
        int seconds = 0;
        while (simulation.awaitResult(submit(context, request)) instanceof ClientException error) {
            assertThat(error).hasMessageStartingWith(AttemptNumbers.BOUNDED_WAIT_MESSAGE_PREFIX);
            assertThat(++seconds).isLessThan(7200);
            simulation.runFor(Duration.ofSeconds(1));
        }
        return seconds;
    }
}
