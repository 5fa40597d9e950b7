package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;
import static org.keelfs.metadata.api.ErrorKind.IO;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.RenewLease;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.StartUploadRequest;
import org.keelfs.sim.junit.ExpectedToFail;

/** Runs every kind of change in safe mode (P2) and as a retry (I4). */
class RetriedCallsTest extends NamespaceFixture {
    private static final ExtendedAttribute ATTRIBUTE =
            new ExtendedAttribute(ExtendedAttribute.Namespace.USER, "a", ByteString.EMPTY);

    static Stream<Class<?>> streamChangeTypes() {
        return Arrays.stream(ClientRequest.class.getDeclaredClasses())
                .filter(type -> type.isRecord() && Change.class.isAssignableFrom(type));
    }

    @ParameterizedTest
    @MethodSource("streamChangeTypes")
    void refusesChangeInSafeModeAndAcceptsItsRetryAfterwards(Class<?> type) {
        Change<?> change = prepareChange(type);
        Map<String, ByteString> before = image.getContents();
        enterStartupSafeMode();
        CallContext context = createContext();

        assertFails(RETRIABLE, submit(context, change));
        assertThat(image.getContents()).isEqualTo(before);
        assertFails(RETRIABLE, submit(createRetry(context), change));

        assertThat(getBlocks("/closed")).hasSize(2);
        call(new RenewLease(WRITER));

        assertThat(image.getContents()).isEqualTo(before);
        leaveStartupSafeMode();
        call(createRetry(createRetry(context)), change);
    }

    @ParameterizedTest
    @MethodSource("streamChangeTypes")
    void manualSafeModeJournalsOnlyTheFenceOfARefusedRetry(Class<?> type) {
        Change<?> change = prepareChange(type);
        Map<String, ByteString> before = image.getContents();
        int recordCount = records.size();
        cluster.safeMode = true;
        CallContext context = createContext();

        assertFails(RETRIABLE, submit(context, change));
        assertThat(image.getContents()).isEqualTo(before);
        assertFails(RETRIABLE, submit(createRetry(context), change));

        assertThat(records).hasSize(recordCount + 1);
        assertThat(records.getLast().getNamespace().hasFenceCall()).isTrue();
        Map<String, ByteString> after = image.getContents();
        Stream.of(before, after)
                .forEach(contents -> contents.keySet().removeIf(name -> name.startsWith("retry-outcomes")));
        assertThat(after).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void journalsFenceOnlyAfterTheStartupSafeMode(boolean failsOver) {
        Delete delete = new Delete("/f", false);
        writeFile("/f", 1);
        int recordCount = records.size();
        enterStartupSafeMode();
        CallContext delayed = createContext();
        assertThat((Exception) simulation.awaitResult(submit(createRetry(delayed), delete)))
                .hasMessageStartingWith("The call may still take effect")
                .hasMessageContaining("safe mode");
        assertThat(records).hasSize(recordCount);

        leaveStartupSafeMode();
        if (failsOver) {
            simulation.runFor(Duration.ofMillis(100));
            failOver();
        }

        assertFails(RETRIABLE, submit(delayed, delete));
        assertThat(exists("/f")).isTrue();
    }

    @Test
    void startupRefusalLeavesTheOutcomeUnknownOnlyAfterAMissingAttempt() {
        enterStartupSafeMode();
        for (int retryCount : List.of(0, 1, 2, 4, 5)) {
            CallContext attempt = createAttempt(retryCount, 0, new CallOrigin(0, 0, 1));
            assertThat((Exception) simulation.awaitResult(submit(attempt, new Delete("/f", false))))
                    .hasMessageStartingWith(
                            retryCount < 3 ? "The metadata server is in safe mode" : "The call may still take effect");
        }
    }

    /** HDFS-6229. */
    @ParameterizedTest
    @MethodSource("streamChangeTypes")
    void returnsFirstResultToRetryAfterFailoverAndCheckpoint(Class<?> type) {
        Change<?> change = prepareChange(type);
        CallContext context = createRetry(createContext());
        Object firstResult = call(context, change);
        int recordCount = records.size();
        failOver(StateImage.replay(records).copyThroughCheckpoint());
        cluster.safeMode = type != GetAdditionalNodes.class;

        assertThat(call(createRetry(context), change))
                .usingRecursiveComparison()
                .ignoringFieldsOfTypes(BlockTokenSource.class)
                .ignoringFieldsMatchingRegexes(".*tokenSource")
                .isEqualTo(firstResult);
        assertThat(records).hasSize(type == GetAdditionalNodes.class ? recordCount + 1 : recordCount);
    }

    @Test
    void retriedCreateAndMkdirsDoNotUndoALaterDelete() {
        CallContext mkdirsContext = createContext();
        CallContext createContext = createContext();
        call(mkdirsContext, new Mkdirs("/d", 0755, true));
        FileStatus status = call(createContext, createRequest("/d/f", true));
        call(new Delete("/d", true));

        call(createRetry(mkdirsContext), new Mkdirs("/d", 0755, true));
        assertThat(call(createRetry(createContext), createRequest("/d/f", true)))
                .isEqualTo(status);
        assertThat(exists("/d")).isFalse();
    }

    @Test
    void delayedAttemptDoesNotRunAfterItsRetryWasAnswered() {
        CallContext delayed = createContext();
        assertThat(call(createRetry(delayed), new Delete("/f", false))).isFalse();
        writeFile("/f", 1);
        failOver();
        assertFails(IO, submit(delayed, new Delete("/f", false)));
        assertThat(exists("/f")).isTrue();
    }

    /** The attempts are a hedged one and its router's repeat, and Go attempts through two routers. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "2, 1", "-1, 0", "-1, 3"})
    void duplicateGetsTheSameAnswerButHasNoLaterEffect(int retryCount, int repeatCount) {
        Delete delete = new Delete("/f", false);
        CallContext duplicate = createAttempt(retryCount, repeatCount, CallOrigin.UNKNOWN);
        assertThat(call(createAttempt(retryCount, 0, CallOrigin.UNKNOWN), delete))
                .isFalse();
        writeFile("/f", 1);
        failOver();

        assertFails(RETRIABLE, submit(duplicate, delete));
        assertThat(exists("/f")).isTrue();

        call(delete);
        assertThat(call(duplicate, delete)).isFalse();
    }

    @Test
    void duplicateOfAnsweredRecoverLeaseDoesNotFenceALaterWriter() {
        RecoverLease recovery = new RecoverLease("/f", "other");
        writeFile("/f", 1);
        CallContext context = createContext();
        assertThat(call(context, recovery)).isTrue();
        startFile("/f");

        assertFails(RETRIABLE, submit(context, recovery));
        call(new Fsync("/f", 0, WRITER, 10));

        assertThat(call(recovery)).isFalse();
        assertThat(cluster.recoveries).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void delayedAttemptDoesNotRunAfterSafeModeRefusedItsRetries(int delayedRetryCount) {
        Delete delete = new Delete("/f", false);
        CallOrigin origin = new CallOrigin(0, 0, 1);
        writeFile("/f", 1);
        int recordCount = records.size();
        cluster.safeMode = true;
        for (int retryCount = 0; retryCount < 100; retryCount++) {
            if (retryCount != delayedRetryCount) {
                assertFails(RETRIABLE, submit(createAttempt(retryCount, 0, origin), delete));
            }
        }
        assertThat(records).hasSizeLessThanOrEqualTo(recordCount + 2);
        cluster.safeMode = false;
        failOver();

        assertThat(simulation.awaitResult(submit(createAttempt(delayedRetryCount, 1, origin), delete)))
                .isInstanceOf(ClientException.class);
        assertThat(exists("/f")).isTrue();
        assertThat(call(createAttempt(99, 1, origin), delete)).isTrue();
    }

    @Test
    void delayedGoAttemptDoesNotRunAfterSafeModeRefusedItsRedirect() {
        Delete delete = new Delete("/f", false);
        writeFile("/f", 1);
        cluster.safeMode = true;
        assertFails(RETRIABLE, submit(createAttempt(-1, 0, new CallOrigin(7, 0, 1)), delete));
        cluster.safeMode = false;

        assertFails(RETRIABLE, submit(createAttempt(-1, 0, new CallOrigin(7, 11, 2)), delete));
        assertThat(call(createAttempt(-1, 1, new CallOrigin(7, 0, 1)), delete)).isTrue();
    }

    @Test
    void runsOneOfTheCopiesThatAHedgingClientSendsUnderDifferentCallIds() {
        Rename rename = new Rename("/f", "/g");
        FileStatus status = call(createRoutedContext(7, 1), createRequest("/f", true));
        assertFails(RETRIABLE, submit(createRoutedContext(7, 2), createRequest("/f", true)));
        assertThat(call(createRoutedContext(8, 2), rename)).isTrue();
        CallContext copy = createRoutedContext(8, 1);
        assertFails(RETRIABLE, submit(copy, rename));
        assertThat(getStatus("/g").fileId()).isEqualTo(status.fileId());

        // If it was a separate call, its retry runs.
        call(new Rename("/g", "/f"));
        assertThat(call(createRetry(copy).withOrigin(copy.origin()), rename)).isTrue();
    }

    @Test
    void movesTheBindingOfARequestOnlyWithARetryCount() {
        Create create = createRequest("/f", true);
        call(createRoutedContext(7, 1), create);
        call(createRoutedContext(8, 2), new Mkdirs("/d", 0755, true));
        assertFails(RETRIABLE, submit(createRoutedContext(7, 2), create));
        CallContext refused = createRoutedContext(7, 2);
        assertFails(RETRIABLE, submit(refused, create));
        failOver(StateImage.replay(records).copyThroughCheckpoint());
        call(createRoutedContext(7, 1), create);

        call(createRetry(refused).withOrigin(refused.origin()), create);

        call(createRoutedContext(7, 2), create);
        assertFails(RETRIABLE, submit(createRoutedContext(7, 1), create));
    }

    @Test
    void answersAnEqualCallThroughAnotherRouterIfThatNeedsNoChange() {
        Mkdirs mkdirs = new Mkdirs("/d", 0755, true);
        Delete delete = new Delete("/absent", false);
        call(createRoutedContext(7, 1), mkdirs);
        call(createRoutedContext(8, 1), delete);

        assertThat(call(createRoutedContext(7, 2), mkdirs)).isTrue();
        assertThat(call(createRoutedContext(8, 2), delete)).isFalse();

        call(new Delete("/d", true));
        assertFails(RETRIABLE, submit(createRoutedContext(7, 2), mkdirs));
    }

    /** The first count evicts the outcome, and the second the client's mark too. */
    @ParameterizedTest
    @CsvSource({"1, 0, IO", "3, 0, IO", "1, 1, RETRIABLE", "3, 1, IO"})
    void refusesAnAttemptThatWaitedAtItsRouterUntilItsDuplicateWasEvicted(
            int capacityMultiple, int callIdOffset, ErrorKind expectedKind) {
        Delete delete = new Delete("/f", false);
        long arrivalPosition = image.namespace().getRetryCache().getPosition();
        call(new CallContext(user, 3, 4, 1, 0, "host-1").withOrigin(new CallOrigin(7, 0, 1, 1, NO_POSITION)), delete);
        writeFile("/f", 1);
        callAsOtherClients(capacityMultiple * RETRY_CACHE_CAPACITY);
        failOver(StateImage.replay(records).copyThroughCheckpoint());
        CallOrigin pausedRouter = new CallOrigin(7, 0, 2, 2, arrivalPosition);

        CallContext delayed = new CallContext(user, 3, 4, 1 + callIdOffset, 0, "host-1").withOrigin(pausedRouter);
        assertFails(expectedKind, submit(delayed, delete));
        assertFails(expectedKind, submit(delayed, delete));

        assertThat(call(new CallContext(user, 3, 5, 1, 0, "host-1").withOrigin(pausedRouter), delete))
                .as("the delayed call of a client of which nothing was evicted")
                .isTrue();
    }

    @Test
    void runsTheRetryOfACallThatWasRefusedForItsDelay() {
        call(createRoutedContext(8, 1), new Mkdirs("/d", 0755, true));
        callAsOtherClients(RETRY_CACHE_CAPACITY);
        CallContext delayed = createContext().withOrigin(new CallOrigin(7, 0, 1, 1, 0));
        assertFails(RETRIABLE, submit(delayed, new Delete("/d", false)));

        assertThat(call(createRetry(delayed).withOrigin(delayed.origin()), new Delete("/d", false)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void fencesEveryHedgedCopyOfARepeatedDelete(int callIdGap) {
        Delete delete = new Delete("/f", false);
        CallContext firstCopy = createRoutedContext(7, 1);
        call(createRoutedContext(7, 2), delete);
        for (int index = 0; index < callIdGap; index++) {
            createContext();
        }
        CallContext secondCopy = createRoutedContext(7, 1);
        call(createRoutedContext(7, 2), delete);
        writeFile("/f", 1);

        for (CallContext copy : List.of(firstCopy, firstCopy, secondCopy)) {
            assertFails(RETRIABLE, submit(copy, delete));
        }

        assertThat(call(createRoutedContext(7, 2), delete)).isTrue();
    }

    @Test
    void runsOneOfTheHedgedCopiesAcrossAFailover() {
        Object first = simulation.awaitResult(submit(createRoutedContext(7, 1), createRequest("/f", true)));
        failOver();
        simulation.awaitResult(submit(createRoutedContext(7, 2), createRequest("/f", true)));

        assertThat(getStatus("/f").fileId()).isEqualTo(((FileStatus) first).fileId());
    }

    @Test
    @ExpectedToFail(
            value = "Hadoop 3.3's hedging provider runs a change twice if it retries it",
            failure = "expected: 2L but was: 3L")
    void recognizesHedgedRetryUnderANewCallId() {
        Object first = simulation.awaitResult(submit(createRoutedContext(7, 1), createRequest("/f", true)));
        simulation.awaitResult(
                submit(createContext().withOrigin(new CallOrigin(7, 0, 2, 1, NO_POSITION)), createRequest("/f", true)));

        assertThat(getStatus("/f").fileId()).isEqualTo(((FileStatus) first).fileId());
    }

    @Test
    void runsOneOfTheHedgedCopiesWithDistantCallIds() {
        FileStatus first = call(createRoutedContext(7, 1), createRequest("/f", true));
        for (int index = 0; index < 100; index++) {
            createContext();
        }
        simulation.awaitResult(submit(createRoutedContext(7, 2), createRequest("/f", true)));

        assertThat(getStatus("/f").fileId()).isEqualTo(first.fileId());
    }

    @Test
    void fencesTheHedgedCopyOfACallThatSafeModeRefused() {
        Delete delete = new Delete("/f", false);
        CallContext copy = createRoutedContext(7, 1);
        cluster.safeMode = true;
        for (int index = 0; index < 100; index++) {
            assertFails(RETRIABLE, submit(createRoutedContext(7, 2), delete));
        }
        cluster.safeMode = false;
        call(createRoutedContext(7, 2), delete);
        writeFile("/f", 1);

        assertFails(RETRIABLE, submit(copy, delete));
        assertThat(exists("/f")).isTrue();
    }

    /** The provider's threads take the two call ids of an attempt in either order. */
    @Test
    void fencesTheHedgedCopyOfEveryRefusedAttempt() {
        Delete delete = new Delete("/f", false);
        List<CallContext> copies = new ArrayList<>();
        for (int index = 0; index <= 150; index++) {
            CallContext first = createContext();
            CallContext second = createContext();
            boolean copyIsFirst = index % 3 != 0;
            copies.add((copyIsFirst ? first : second).withOrigin(new CallOrigin(7, 0, 1, 1, NO_POSITION)));
            cluster.safeMode = index < 150;
            simulation.awaitResult(
                    submit((copyIsFirst ? second : first).withOrigin(new CallOrigin(7, 0, 2, 2, NO_POSITION)), delete));
        }
        writeFile("/f", 1);

        copies.forEach(copy -> assertFails(RETRIABLE, submit(copy, delete)));

        assertThat(exists("/f")).isTrue();
    }

    @Test
    void failsEveryRetryAfterItsClientsMarkWasEvicted() {
        CallContext context = createRoutedContext(7, 1);
        FileStatus status = call(context, createRequest("/f", true));
        callAsOtherClients(2 * RETRY_CACHE_CAPACITY);
        failOver(StateImage.replay(records).copyThroughCheckpoint());

        assertFails(IO, submit(createRetry(context), createRequest("/f", true)));
        assertFails(IO, submit(createRetry(createRetry(context)), createRequest("/f", true)));
        assertThat(getStatus("/f").fileId()).isEqualTo(status.fileId());
        assertThat(call(new Delete("/f", false))).isTrue();
    }

    @Test
    void retriedAppendSucceedsAfterItsLeaseWasRecoveredButCannotWrite() {
        Append append = new Append("/f", WRITER, false);
        writeFile("/f", 10);
        CallContext context = createContext();
        AppendResult first = call(context, append);
        call(new RecoverLease("/f", "other"));
        failOver();

        AppendResult second = call(createRetry(context), append);

        assertThat(second.status()).isEqualTo(first.status());
        assertThat(second.lastBlock().nodes()).isEqualTo(first.lastBlock().nodes());
        assertRefused(
                ErrorKind.LEASE_EXPIRED,
                new UpdateBlockForPipeline(WRITER, second.lastBlock().block()));
    }

    /** Such a client may name its file by path, so a stream without its block could write into the path's next file. */
    @Test
    void retriedGoAppendOfDeletedFileSaysThatItTookEffect() {
        writeFile("/f", 10);
        Append append = new Append("/f", "go-hdfs-1", false);
        CallContext context = createContext();
        call(context, append);
        call(new Delete("/f", false));

        assertThat((Exception) simulation.awaitResult(submit(createRetry(context), append)))
                .hasMessageStartingWith("The call took effect");
    }

    @ParameterizedTest
    @CsvSource({"DFSClient_1, 10", "hdfs_native_client-1, 10", "go-hdfs-1, 1024"})
    void retriedAppendOfReplacedFileReturnsItsFirstStreamWhichCannotWrite(String clientName, int length) {
        writeFile("/f", length);
        Append append = new Append("/f", clientName, false);
        CallContext context = createContext();
        FileStatus first = call(context, append).status();
        call(new Delete("/f", false));
        writeFile("/f", BLOCK_SIZE);
        call(append);
        failOver();

        AppendResult second = call(createRetry(context), append);

        assertThat(second.status().length()).isEqualTo(length);
        assertThat(second.status().fileId()).isEqualTo(first.fileId());
        assertThat(second.lastBlock()).isNull();
        assertThat(simulation.awaitResult(submit(new AddBlock("/f", first.fileId(), clientName, null, List.of()))))
                .isInstanceOf(ClientException.class);
        assertThat(getBlocks("/f")).hasSize(1);
    }

    @Test
    void retriedAppendOfEmptiedFileReturnsItsFirstLength() {
        writeFile("/f", 10);
        Append append = new Append("/f", "DFSClient_1", false);
        CallContext context = createContext();
        long streamId = call(context, append).status().fileId();
        call(new RecoverLease("/f", "other"));
        cluster.finishRecovery(10);
        call(new Truncate("/f", 0, WRITER));

        assertThat(call(createRetry(context), append).status().length()).isEqualTo(10);
        assertRefused(ErrorKind.LEASE_EXPIRED, new AddBlock("/f", streamId, "DFSClient_1", null, List.of()));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void retriedPipelineCallOfAWriterThatLostItsFileFailsLikeANewOne(boolean addsBlock, boolean deleted) {
        BlockVersion block = withLength(startFile("/f"), addsBlock ? BLOCK_SIZE : 10);
        Change<?> change = addsBlock
                ? new AddBlock("/f", getStatus("/f").fileId(), WRITER, block, List.of())
                : new UpdateBlockForPipeline(WRITER, block);
        CallContext context = createContext();
        call(context, change);
        if (deleted) {
            call(new Delete("/f", false));
        } else {
            call(new RecoverLease("/f", "other"));
            cluster.finishRecovery(addsBlock ? 0 : 10);
        }
        ClientException expected = (ClientException) simulation.awaitResult(submit(change));

        assertThat((ClientException) simulation.awaitResult(submit(createRetry(context), change)))
                .hasMessage(expected.getMessage())
                .returns(expected.getKind(), ClientException::getKind);
    }

    /** Release 0.1.0 compares the stored number with the retry count of a direct retry. */
    @Test
    void fenceHoldsTheRetryCountOfTheClient() {
        call(createAttempt(2, 1, CallOrigin.UNKNOWN), new Delete("/f", false));

        assertThat(records.getLast().getNamespace().getFenceCall().getRetryCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"7, 0, 8, 0", "7, 11, 7, 12"})
    void runsEachCallOnceIfTwoClientsHaveTheSameId(
            int firstHash, int firstConnectionId, int secondHash, int secondConnectionId) {
        CallOrigin first = new CallOrigin(firstHash, firstConnectionId, 1);
        CallOrigin second = new CallOrigin(secondHash, secondConnectionId, 2);
        FileStatus firstStatus = call(createAttempt(-1, 0, first), createRequest("/f", true));
        FileStatus secondStatus = call(createAttempt(-1, 0, second), createRequest("/f", true));
        assertThat(secondStatus.fileId()).isNotEqualTo(firstStatus.fileId());

        failOver(StateImage.replay(records).copyThroughCheckpoint());

        assertThat(call(createAttempt(-1, 1, first), createRequest("/f", true))).isEqualTo(firstStatus);
        assertThat(call(createAttempt(-1, 1, second), createRequest("/f", true)))
                .isEqualTo(secondStatus);
    }

    @Test
    void evictedCallFailsOnlyItsOwnRetries() {
        Mkdirs mkdirs = new Mkdirs("/d", 0755, true);
        call(createAttempt(-1, 0, new CallOrigin(7, 11, 1)), mkdirs);
        for (int index = 0; index < RETRY_CACHE_CAPACITY; index++) {
            makeDirectory("/" + index, 0755);
        }

        assertFails(IO, submit(createAttempt(-1, 1, new CallOrigin(7, 11, 1)), mkdirs));
        assertFails(IO, submit(createAttempt(-1, 0, new CallOrigin(7, 0, 2)), mkdirs));
        assertThat(call(createAttempt(-1, 0, new CallOrigin(7, 12, 3)), mkdirs)).isTrue();
    }

    @Test
    void failsRetryThatMayHaveBeenEvicted() {
        CallContext context = createContext();
        call(context, createRequest("/f", true));
        long fileId = getStatus("/f").fileId();
        for (int index = 0; index < RETRY_CACHE_CAPACITY; index++) {
            makeDirectory("/" + index, 0755);
        }
        assertFails(IO, submit(createRetry(context), createRequest("/f", true)));
        assertThat(getStatus("/f").fileId()).isEqualTo(fileId);
    }

    @Test
    void refusesCallIdReusedForAnotherMethod() {
        CallContext context = createContext();
        call(context, new Mkdirs("/d", 0755, true));
        assertFails(IO, submit(context, createRequest("/f", true)));
    }

    private void enterStartupSafeMode() {
        cluster.safeMode = true;
        startupCompletion = new CompletableFuture<>();
    }

    private void leaveStartupSafeMode() {
        cluster.safeMode = false;
        startupCompletion.complete(true);
    }

    private void callAsOtherClients(int clientCount) {
        for (int clientId = 1; clientId <= clientCount; clientId++) {
            call(
                    new CallContext(user, 9, clientId, 0, 0, "host-1").withOrigin(new CallOrigin(9, 0, 1)),
                    new Delete("/g", false));
        }
    }

    private CallContext createRoutedContext(int requestHash, int routerId) {
        return createContext().withOrigin(new CallOrigin(requestHash, 0, routerId, routerId, NO_POSITION));
    }

    /** Returns a routed attempt of one call, whose client id is not that of the fixture. */
    private CallContext createAttempt(int retryCount, int repeatCount, CallOrigin origin) {
        return new CallContext(user, 3, 4, 1, AttemptNumbers.createRoutedNumber(retryCount, repeatCount), "host-1")
                .withOrigin(origin);
    }

    /** Only a caller with Kerberos may issue and renew tokens. No other change depends on it. */
    @Override
    CallContext createContext() {
        return super.createContext()
                .withCredential(Credential.newBuilder()
                        .setMethod(Credential.Method.KERBEROS)
                        .build());
    }

    /** Returns a change of {@code type} that can succeed. */
    private Change<?> prepareChange(Class<?> type) {
        DelegationToken token = call(new ClientRequest.IssueToken(SUPERUSER));
        writeFile("/closed", 1500);
        writeFile("/source", 1);
        call(new SetXAttr("/closed", ATTRIBUTE, true, true));
        addBucket("/");
        for (String root : List.of("/root", "/unused-root")) {
            makeDirectory(root, 0755);
            call(new ClientRequest.AllowSnapshots(root));
        }
        call(new ClientRequest.CreateSnapshot("/root", "old"));
        makeDirectory("/directory", 0755);
        ObjectName object =
                ObjectName.newBuilder().setDirectory("/").setKey("closed").build();
        if (type == ClientRequest.CommitCompaction.class) {
            CompactionSteps steps = new CompactionSteps(this, "/");
            cluster.writableNodeCount = 3;
            steps.uploadParts("parts", List.of(1, 1));
            simulation.runFor(Duration.ofMinutes(5));
            return steps.prepareCommit();
        }
        if (type == ClientRequest.StageObject.class) {
            call(new ClientRequest.StartUpload(
                    StartUploadRequest.newBuilder().setName(object).build()));
            return ObjectCallsTest.createStage(
                    user, CommitObjectRequest.newBuilder().setName(object));
        }
        BlockVersion block = withLength(startFile("/open"), 10);
        BlockVersion renewed = call(new UpdateBlockForPipeline(WRITER, block)).block();
        return Stream.<Change<?>>of(
                        new ClientRequest.StartCompaction(),
                        createRequest("/new", false),
                        new ClientRequest.IssueToken(""),
                        new ClientRequest.RenewToken(token),
                        new ClientRequest.CancelToken(token),
                        new Append("/closed", WRITER, false),
                        new AddBlock("/open", 0, WRITER, block, List.of()),
                        new AbandonBlock("/open", 0, WRITER, block),
                        new GetAdditionalNodes("/open", 0, WRITER, block, List.of("0"), List.of(), 1),
                        new UpdateBlockForPipeline(WRITER, block),
                        new UpdatePipeline(WRITER, block, renewed, List.of("0", "1")),
                        new Fsync("/open", 0, WRITER, 10),
                        new Complete("/open", 0, WRITER, block),
                        new RecoverLease("/open", "other"),
                        new Truncate("/closed", 0, WRITER),
                        new Concat("/closed", List.of("/source")),
                        new Mkdirs("/new", 0755, true),
                        new Rename("/closed", "/new"),
                        new Rename2("/closed", "/new", false, false),
                        new Delete("/closed", false),
                        new SetPermission("/closed", 0600),
                        new SetOwner("/closed", "alice", null),
                        new SetTimes("/closed", 1, 2),
                        new SetReplication("/closed", 2),
                        new SetXAttr("/source", ATTRIBUTE, true, false),
                        new SetQuota("/", 100, 1 << 20),
                        new ChangeAcl(
                                "/closed",
                                ChangeAcl.Operation.MODIFY_ENTRIES,
                                List.of(new AclEntry(false, AclEntry.Type.USER, "bob", 4))),
                        new RemoveXAttr("/closed", ATTRIBUTE),
                        new ClientRequest.AllowSnapshots("/directory"),
                        new ClientRequest.DisallowSnapshots("/unused-root"),
                        new ClientRequest.ScheduleSnapshots("/root", List.of()),
                        new ClientRequest.CreateSnapshot("/root", ""),
                        new ClientRequest.RenameSnapshot("/root", "old", "new"),
                        new ClientRequest.DeleteSnapshot("/root", "old"),
                        new ClientRequest.StartUpload(
                                StartUploadRequest.newBuilder().setName(object).build()),
                        new ClientRequest.CommitObject(CommitObjectRequest.newBuilder()
                                .setName(object.toBuilder().setKey("new/"))
                                .setCondition(ObjectCondition.newBuilder().setIfAbsent(true))
                                .build()),
                        new ClientRequest.DeleteObject(
                                DeleteObjectRequest.newBuilder().setName(object).build()))
                .filter(type::isInstance)
                .findFirst()
                .orElseThrow();
    }
}
