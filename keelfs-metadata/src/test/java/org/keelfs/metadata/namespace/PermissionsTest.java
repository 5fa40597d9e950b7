package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.ACCESS_DENIED;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.Quota;

class PermissionsTest extends NamespaceFixture {
    @Test
    void appliesOwnerGroupAndOtherBits() {
        writeFile("/f", 1);
        call(new SetOwner("/f", "alice", "lab"));
        call(new SetPermission("/f", 0240));
        user = "alice";
        assertRefused(ACCESS_DENIED, new GetBlockLocations("/f", 0, 1));
        assertRefused(ACCESS_DENIED, new GetFileInfo("/f", true, true));
        call(new SetTimes("/f", 5, -1));
        assertRefused(ACCESS_DENIED, new SetOwner("/f", "bob", null));
        assertRefused(ACCESS_DENIED, new SetOwner("/f", null, "supergroup"));
        assertRefused(ACCESS_DENIED, new Delete("/f", false));
        user = "bob";
        assertThat(getBlocks("/f")).hasSize(1);
        assertRefused(ACCESS_DENIED, new Append("/f", WRITER, false));
        assertRefused(ACCESS_DENIED, new Truncate("/f", 0, WRITER));
        assertRefused(ACCESS_DENIED, new SetPermission("/f", 0777));
        user = "eve";
        assertRefused(ACCESS_DENIED, new CheckAccess("/f", 4));
        assertThat(call(new GetFileInfo("/f", true, false))
                        .orElseThrow()
                        .locations()
                        .lastBlock()
                        .issueToken())
                .isEmpty();
        user = "carol";
        assertThat(call(new Delete("/f", false))).isTrue();
    }

    @Test
    void refusesTheCallsOfAWriterFromEveryOtherUser() {
        makeDirectory("/tmp", 01777);
        user = "alice";
        BlockVersion block = startFile("/tmp/f");
        long fileId = getStatus("/tmp/f").fileId();
        BlockVersion laterBlock =
                call(new UpdateBlockForPipeline(WRITER, block)).block();

        user = "bob";
        assertRefused(ACCESS_DENIED, new AddBlock("/tmp/f", fileId, WRITER, withLength(block, 1), List.of()));
        assertRefused(ACCESS_DENIED, new AbandonBlock("/tmp/f", fileId, WRITER, block));
        assertRefused(ACCESS_DENIED, new GetAdditionalNodes("/tmp/f", fileId, WRITER, block, List.of(), List.of(), 1));
        assertRefused(ACCESS_DENIED, new UpdateBlockForPipeline(WRITER, block));
        assertRefused(ACCESS_DENIED, new UpdatePipeline(WRITER, block, laterBlock, List.of()));
        assertRefused(ACCESS_DENIED, new Fsync("/tmp/f", fileId, WRITER, 1));
        assertRefused(ACCESS_DENIED, new Complete("/tmp/f", fileId, WRITER, withLength(block, 1)));

        user = "alice";
        assertThat(call(new Complete("/tmp/f", fileId, WRITER, withLength(block, 1))))
                .isTrue();
    }

    @Test
    void errorsRevealNothingBelowADirectoryThatTheUserCannotSearch() {
        startFile("/private/secret/file");
        long fileId = getStatus("/private/secret/file").fileId();
        call(new SetPermission("/private", 0700));
        user = "alice";

        for (String path : List.of("/private/secret", "/private/absent", "/.reserved/.inodes/" + fileId + "/x")) {
            assertThat(simulation.awaitResult(submit(new GetBlockLocations(path, 0, 1))))
                    .asString()
                    .endsWith("needs --x access to /private (owner " + SUPERUSER + ", group supergroup, mode 700)");
        }
        assertThat(simulation.awaitResult(submit(new Fsync("/", fileId, "probe", 0))))
                .asString()
                .endsWith("probe does not hold the lease on file " + fileId);
    }

    @Test
    void needsSearchAccessToEveryAncestor() {
        writeFile("/private/d/f", 1);
        call(new SetPermission("/private", 0744));
        user = "alice";
        assertRefused(ACCESS_DENIED, new GetFileInfo("/private/d/f", false, false));
        assertRefused(ACCESS_DENIED, new GetBlockLocations("/private/d/f", 0, 1));
        assertRefused(ACCESS_DENIED, new GetListing("/private", ByteString.EMPTY, false));
        assertRefused(ACCESS_DENIED, new GetContentSummary("/"));
    }

    @Test
    void stickyBitProtectsFilesOfOtherUsers() {
        makeDirectory("/shared", 0777);
        makeDirectory("/shared/tmp", 01777);
        user = "alice";
        writeFile("/shared/tmp/a", 1);
        call(new SetPermission("/shared/tmp/a", 0666));
        user = "bob";
        writeFile("/shared/tmp/b", 1);
        assertRefused(ACCESS_DENIED, new Delete("/shared/tmp/a", false));
        assertRefused(ACCESS_DENIED, new Delete("/shared/tmp", true));
        assertRefused(ACCESS_DENIED, new Rename("/shared/tmp/a", "/shared/tmp/c"));
        assertRefused(ACCESS_DENIED, new Rename2("/shared/tmp/b", "/shared/tmp/a", true, false));
        assertRefused(ACCESS_DENIED, createRequest("/shared/tmp/a", true));
        assertRefused(ACCESS_DENIED, new Concat("/shared/tmp/b", List.of("/shared/tmp/a")));
        assertThat(call(new Delete("/shared/tmp/b", false))).isTrue();
    }

    @Test
    void summaryFinishesAlthoughEveryAttemptTimesOutAfterOneSlice() {
        for (int index = 0; index < 10_000; index++) {
            makeDirectory("/big/" + index, 0755);
        }
        user = "alice";
        CallContext context = createContext();
        CompletableFuture<Object> first = submit(context, new GetContentSummary("/big"));
        CompletableFuture<Object> latest = first;
        while (!latest.isDone() && context.retryCount() < 10) {
            context = createRetry(context);
            latest = submit(context, new GetContentSummary("/big"));
        }
        assertThat(latest).isCompletedWithValue(new ContentSummary(0, 0, 10_001, 0, Quota.NONE));
        assertFails(RETRIABLE, first);
    }

    @Test
    void slicedDeleteSeesDirectoryMovedBehindItsCursor() {
        makeDirectory("/shared", 0777);
        writeFile("/protected/f", 1);
        user = "alice";
        for (int index = 0; index < 5000; index++) {
            makeDirectory("/shared/big/" + index, 0755);
        }
        assertThat(call(new GetContentSummary("/shared/big")).directoryCount()).isEqualTo(5001);
        CompletableFuture<Object> deletion = submit(new Delete("/shared/big", true));
        assertThat(deletion).isNotDone();

        user = SUPERUSER;
        call(new Rename("/protected", "/shared/big/0"));

        assertFails(ACCESS_DENIED, deletion);
        call(new Delete("/shared/big/0/protected", true));
        user = "alice";
        assertThat(call(new Delete("/shared/big", true))).isTrue();
    }
}
