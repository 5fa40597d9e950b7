package org.keelfs.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.hdfs.rpc.RpcCall.UNKNOWN_OUTCOME;

import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.junit.jupiter.api.Test;
import org.keelfs.hdfs.rpc.ExceptionClassNames;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ErrorKind;

class RequestRetriesTest {
    private static final String MANUAL_SAFE_MODE =
            "The metadata server is in safe mode: Safe mode is on until an operator leaves it";

    private boolean inputClosed;
    private Duration requestAge = Duration.ZERO;
    private final RequestRetries retries = new RequestRetries(this::checkConnection, () -> requestAge);

    @Test
    void passesRefusalOnAfterAnAttemptOnADeadConnection() throws IOException {
        retries.checkRetry("append", new EOFException());

        assertThatThrownBy(() -> retries.checkRetry("append", createRefusal(MANUAL_SAFE_MODE)))
                .isInstanceOf(RetriableException.class)
                .hasMessage(MANUAL_SAFE_MODE);
    }

    @Test
    void keepsTheServersWarningOfAnUnknownOutcome() {
        assertThatThrownBy(() -> retries.checkRetry("delete", createRefusal(UNKNOWN_OUTCOME + MANUAL_SAFE_MODE)))
                .hasMessageStartingWith(UNKNOWN_OUTCOME);
    }

    @Test
    void doesNotAnswerWhileTheCallIsInProgress() throws IOException {
        String reason = "The metadata server is in safe mode: reports are missing";
        requestAge = Duration.ofSeconds(29);

        retries.checkRetry("delete", createRefusal(UNKNOWN_OUTCOME + "It is in progress. " + reason));

        assertThatThrownBy(() -> retries.checkRetry("delete", createRefusal(reason)))
                .hasMessage(reason);
    }

    @Test
    void retriesQueryOfHalfClosedConnectionOnlyWhileTheRequestIsRecent() throws IOException {
        inputClosed = true;
        retries.checkRetry("getBlockLocations", new ConnectException());

        requestAge = Duration.ofSeconds(10);
        assertThatIOException()
                .isThrownBy(() -> retries.checkRetry("getBlockLocations", new ConnectException()))
                .withMessage("cancelled");
    }

    @Test
    void reportsAChangeAsCancelledOnlyIfNoAttemptCanRun() {
        inputClosed = true;

        assertThatIOException()
                .isThrownBy(() -> retries.checkRetry("delete", new ConnectException()))
                .withMessage("cancelled");
        assertThatIOException()
                .isThrownBy(() -> retries.checkRetry("delete", createRefusal(UNKNOWN_OUTCOME + "It is in progress")))
                .withMessageStartingWith(UNKNOWN_OUTCOME);
    }

    @Test
    void endsTheRetriesOfNetworkFailuresAtTheTimeout() throws IOException {
        retries.setRetryTimeout(Duration.ofSeconds(30), "unavailable");
        retries.checkRetry("getObject", new ConnectException());

        requestAge = requestAge.plusSeconds(30);
        assertThatThrownBy(() -> retries.checkRetry("getObject", new ConnectException()))
                .isInstanceOf(RetriableException.class)
                .hasMessage("unavailable");
    }

    @Test
    void endsAChangeOfAFileThatKeepsChanging() throws IOException {
        List<Long> versions = new ArrayList<>();

        boolean result = ScopedValue.where(RequestRetries.CURRENT, retries)
                .call(() -> GuardedChanges.runChange(() -> {
                    versions.add(GuardedChanges.getTargetVersion());
                    if (versions.getLast() != CallOrigin.ANY_TARGET_VERSION) {
                        throw new RemoteException(
                                ExceptionClassNames.getClassName(ErrorKind.TARGET_CHANGED),
                                Integer.toString(-versions.size()));
                    }
                    return true;
                }));

        assertThat(result).isTrue();
        assertThat(versions)
                .containsExactly(CallOrigin.NO_TARGET_VERSION, -1L, -2L, -3L, CallOrigin.ANY_TARGET_VERSION);
    }

    private void checkConnection() throws IOException {
        if (inputClosed) {
            throw new IOException("cancelled");
        }
    }

    private static RemoteException createRefusal(String message) {
        return new RemoteException(RetriableException.class.getName(), message);
    }
}
