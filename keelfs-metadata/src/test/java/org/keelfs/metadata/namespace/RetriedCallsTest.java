package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.IO;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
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
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.FileStatus;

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
        cluster.safeMode = true;
        CallContext context = createContext();

        assertFails(RETRIABLE, submit(context, change));
        assertFails(RETRIABLE, submit(createRetry(context), change));

        assertThat(getBlocks("/closed")).hasSize(2);
        call(new RenewLease(WRITER));
        assertThat(image.getContents()).isEqualTo(before);
        cluster.safeMode = false;
        call(createRetry(createRetry(context)), change);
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

    /** Returns a change of {@code type} that can succeed. */
    private Change<?> prepareChange(Class<?> type) {
        writeFile("/closed", 1500);
        writeFile("/source", 1);
        call(new SetXAttr("/closed", ATTRIBUTE, true, true));
        BlockVersion block = withLength(startFile("/open"), 10);
        BlockVersion renewed = call(new UpdateBlockForPipeline(WRITER, block)).block();
        return Stream.<Change<?>>of(
                        createRequest("/new", false),
                        new Append("/closed", WRITER, false),
                        new AddBlock("/open", 0, WRITER, block, List.of()),
                        new AbandonBlock("/open", 0, WRITER, block),
                        new GetAdditionalNodes("/open", 0, WRITER, block, List.of("0"), List.of(), 1),
                        new UpdateBlockForPipeline(WRITER, block),
                        new UpdatePipeline(WRITER, block, renewed, List.of("0", "1")),
                        new Fsync("/open", 0, WRITER, 10),
                        new Complete("/open", 0, WRITER, block),
                        new RecoverLease("/open", "other"),
                        new Truncate("/closed", BLOCK_SIZE, WRITER),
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
                        new RemoveXAttr("/closed", ATTRIBUTE))
                .filter(type::isInstance)
                .findFirst()
                .orElseThrow();
    }
}
