package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.FILE_NOT_FOUND;
import static org.keelfs.metadata.api.ErrorKind.IO;
import static org.keelfs.metadata.api.ErrorKind.LEASE_EXPIRED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.sim.junit.ExpectedToFail;

/** A stream that has lost its lease, and whose client has reopened the file. */
class FencedStreamTest extends NamespaceFixture {
    @Test
    void cannotRecoverThePipelineOfItsSuccessor() {
        BlockVersion block = withLength(startFile("/f"), 300);
        call(new RecoverLease("/f", WRITER));
        cluster.finishRecovery(300);
        BlockVersion reopened =
                call(new Append("/f", WRITER, false)).lastBlock().block();

        assertRefused(LEASE_EXPIRED, new UpdateBlockForPipeline(WRITER, block));
        assertRefused(LEASE_EXPIRED, new GetAdditionalNodes("/f", 0, WRITER, block, List.of("0", "1"), List.of(), 1));
        call(new UpdateBlockForPipeline(WRITER, reopened));
    }

    /** A Java stream that waits for a restarting node repeats this call after every error, and checks its deadline only after a reply. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsAReplyWithoutATokenIfItRepeatsARefusedPipelineRecovery(boolean deletesFile) {
        BlockVersion block = withLength(startFile("/f"), 300);
        call(deletesFile ? new Delete("/f", false) : new RecoverLease("/f", "other"));
        UpdateBlockForPipeline update = new UpdateBlockForPipeline("DFSClient_1", block);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertRefused(deletesFile ? FILE_NOT_FOUND : LEASE_EXPIRED, update);
        }

        LocatedBlock reply = call(update);

        assertThat(reply.block()).isEqualTo(block);
        assertThat(reply.tokenSource()).isSameAs(BlockTokenSource.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesNothingWithoutABlockOfItsOwn(boolean openedByAppend) {
        long fencedId = call(createRequest("/f", false)).fileId();
        if (openedByAppend) {
            fencedId = reopenFile(WRITER);
        }
        long successorId = reopenFile(WRITER);
        failOver(image.copyThroughCheckpoint());

        assertRefused(LEASE_EXPIRED, new Complete("/f", fencedId, WRITER, null));
        assertRefused(LEASE_EXPIRED, new AddBlock("/f", fencedId, WRITER, null, List.of()));
        AddBlock addition = new AddBlock("/f", successorId, WRITER, null, List.of());
        BlockVersion block = call(addition).block();
        assertRefused(LEASE_EXPIRED, new AddBlock("/f", fencedId, WRITER, null, List.of()));
        assertRefused(LEASE_EXPIRED, new AbandonBlock("/f", fencedId, WRITER, block));
        assertRefused(LEASE_EXPIRED, new Fsync("/f", fencedId, WRITER, 200));
        assertRefused(LEASE_EXPIRED, new Complete("/f", fencedId, WRITER, block));

        assertThat(call(addition).block()).isEqualTo(block);
        assertThat(call(new Complete("/f", successorId, WRITER, withLength(block, 300))))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DFSClient_1", "go-hdfs-1"})
    void doesNotGetTheBlockOfItsSuccessorWithoutAStreamId(String clientName) {
        call(new Create("/f", 0644, clientName, true, false, true, 3, BLOCK_SIZE));
        reopenFile(clientName);
        AddBlock addition = new AddBlock("/f", 0, clientName, null, List.of());
        call(addition);

        assertRefused(IO, addition);
    }

    @Test
    void doesNotGetTheIdOfItsSuccessorFromALateRetryOfItsAppend() {
        writeFile("/f", 0);
        CallContext context = createContext();
        call(context, new Append("/f", WRITER, false));
        reopenFile(WRITER);

        long fencedId = call(createRetry(context), new Append("/f", WRITER, false))
                .status()
                .fileId();

        assertRefused(LEASE_EXPIRED, new AddBlock("/f", fencedId, WRITER, null, List.of()));
    }

    /** Go sends this call after the one for its second block was refused. */
    @Test
    void goDoesNotGetItsFirstBlockAgain() {
        long fileId = call(new Create("/f", 0644, "go-hdfs-1", true, false, true, 3, BLOCK_SIZE))
                .fileId();
        AddBlock addition = new AddBlock("/f", fileId, "go-hdfs-1", null, List.of());
        call(addition);

        assertRefused(IO, addition);
        assertRefused(IO, new Complete("/f", fileId, "go-hdfs-1", null));
    }

    @Test
    @ExpectedToFail(
            value =
                    "A fenced Go stream that has no block can take the lease of its client's next stream, whose write then fails",
            failure = "Expecting actual: LocatedBlock")
    void isRefusedWithNeitherABlockNorAFileId() {
        call(new Create("/f", 0644, "go-hdfs-1", true, false, true, 3, BLOCK_SIZE));
        reopenFile("go-hdfs-1");

        assertRefused(LEASE_EXPIRED, new AddBlock("/f", 0, "go-hdfs-1", null, List.of()));
    }

    @Test
    void streamIdFollowsARenameAndEndsWithItsFile() {
        writeFile("/f", 0);
        long streamId = reopenFile(WRITER);
        call(new Rename2("/f", "/g", false, false));
        call(new AddBlock("/f", streamId, WRITER, null, List.of()));

        call(new Delete("/g", false));
        startFile("/f");

        assertRefused(FILE_NOT_FOUND, new Fsync("/f", streamId, WRITER, 200));
    }

    /** Recovers the lease on a file without an open block, appends, and returns the id that the new stream sends. */
    private long reopenFile(String clientName) {
        call(new RecoverLease("/f", clientName));
        return call(new Append("/f", clientName, false)).status().fileId();
    }
}
