package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/** Calls that wait for a prefix copy while their client leaves or their file changes. */
class HeldCopyCallsTest extends NamespaceFixture {
    private static final Truncate TRUNCATE = new Truncate("/f", 500, WRITER);

    @BeforeEach
    void writeOneBlock() {
        writeFile("/f", 1000);
    }

    @Test
    void dropsATruncateWhoseClientHasDisconnected() {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        service.handle(createContext(), TRUNCATE, new Reply<>() {
            @Override
            public void succeed(Boolean result) {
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
        finishCopy();

        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(1000L);
        assertFails(ErrorKind.STANDBY, answer);
    }

    /** A caller can give up without closing its connection, and a router repeats a call after a retryable error or a lost answer. */
    @Test
    void keepsAReplacementFromTheHeldAttemptAndItsRepeat() {
        CallContext context = createContext();
        CompletableFuture<Object> answer = submit(context, TRUNCATE);
        BlockVersion replacement = writeFile("/f", 900);
        finishCopy();
        assertFails(ErrorKind.IO, answer);

        failOver();
        CallContext repeated =
                new CallContext(user, 1, 2, context.callId(), AttemptNumbers.createRoutedNumber(0, 1), "host-1");
        assertFails(ErrorKind.RETRIABLE, submit(repeated, TRUNCATE));
        assertThat(cluster.prefixCopies).as("copies of the replacement").isEmpty();
        assertThat(getBlocks("/f")).containsExactly(replacement);

        CompletableFuture<Object> newCall = submit(TRUNCATE);
        finishCopy();
        assertThat(newCall).isCompletedWithValue(true);
    }

    @Test
    void keepsBytesThatWereAddedWhileATruncateWaited() {
        CompletableFuture<Object> answer = submit(TRUNCATE);
        writeFile("/tail", 1);
        call(new Concat("/f", List.of("/tail")));
        finishCopy();

        assertThat(getBlocks("/f")).extracting(BlockVersion::length).containsExactly(1000L, 1L);
        assertFails(ErrorKind.IO, answer);
    }

    @Test
    void answersEveryTruncateThatSharesACopy() {
        List<CompletableFuture<Object>> answers = List.of(submit(TRUNCATE), submit(TRUNCATE));
        finishCopy();

        assertThat(answers).allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
    }

    @Test
    @ExpectedToFail(
            value = "A truncate fails if another truncate shortens its file while it waits",
            withExceptions = AssertionError.class)
    void completesTwoOverlappingTruncatesToDifferentLengths() {
        CompletableFuture<Object> first = submit(TRUNCATE);
        CompletableFuture<Object> second = submit(new Truncate("/f", 100, WRITER));
        while (!cluster.prefixCopies.isEmpty()) {
            finishCopy();
        }

        assertThat(List.of(first, second))
                .allSatisfy(answer -> assertThat(answer).isCompletedWithValue(true));
    }

    private void finishCopy() {
        cluster.prefixCopies.remove().accept(new int[] {0, 1, 2});
    }
}
