package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.FILE_NOT_FOUND;
import static org.keelfs.metadata.api.ErrorKind.INVALID_ARGUMENT;
import static org.keelfs.metadata.api.ErrorKind.IO;
import static org.keelfs.metadata.api.ErrorKind.LEASE_EXPIRED;
import static org.keelfs.metadata.api.ErrorKind.RETRIABLE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;

class WriteCallsTest extends NamespaceFixture {
    @Test
    void holdsCompleteUntilEveryBlockHasTheMinimumReports() {
        cluster.defaultNodes = new int[] {0};
        BlockVersion first = withLength(startFile("/f"), BLOCK_SIZE);
        BlockVersion last = withLength(addBlock("/f", first), 10);
        CompletableFuture<Object> completion = submit(new Complete("/f", 0, WRITER, last));
        cluster.nodesByBlock.put(last.blockId(), new int[] {0, 1});
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(completion).isNotDone();

        cluster.nodesByBlock.put(first.blockId(), new int[] {0, 1});
        service.onIncrementalReport(first.blockId());

        assertThat(completion).isCompletedWithValue(true);
        assertThat(getBlocks("/f")).containsExactly(first, last);
    }

    @Test
    void failsCompleteWithoutReportsAndLeavesTheFileOpen() {
        cluster.defaultNodes = new int[] {0};
        Complete request = new Complete("/f", 0, WRITER, withLength(startFile("/f"), 10));
        cluster.unaccountedVolume = true;
        assertRefused(RETRIABLE, request);
        cluster.unaccountedVolume = false;
        assertRefused(IO, request);
    }

    @Test
    void closesFileWhoseReplicationWasRaisedWhileOpen() {
        cluster.defaultNodes = new int[] {0};
        call(new Create("/f", 0644, WRITER, true, false, true, 1, BLOCK_SIZE));
        BlockVersion block = withLength(addBlock("/f", null), 10);
        call(new SetReplication("/f", 3));
        assertThat(call(new Complete("/f", 0, WRITER, block))).isTrue();
        assertThat(image.blocks().getReplication(block.blockId())).isEqualTo(3);
    }

    @Test
    void raisesTheMinimumForBlocksAddedAfterReplicationWasRaised() {
        cluster.defaultNodes = new int[] {0};
        call(new Create("/f", 0644, WRITER, true, false, true, 1, BLOCK_SIZE));
        BlockVersion first = withLength(addBlock("/f", null), BLOCK_SIZE);
        call(new SetReplication("/f", 3));
        assertRefused(IO, new AddBlock("/f", 0, WRITER, first, List.of("0", "1", "2", "3", "4")));
        BlockVersion second = withLength(addBlock("/f", first), 10);
        assertRefused(IO, new Complete("/f", 0, WRITER, second));
        cluster.nodesByBlock.put(second.blockId(), new int[] {0, 1});
        assertThat(call(new Complete("/f", 0, WRITER, second))).isTrue();
    }

    @Test
    void recognizesRepeatsFromTheirArguments() {
        BlockVersion first = startFile("/f");
        assertThat(addBlock("/f", null)).isEqualTo(first);
        BlockVersion second = addBlock("/f", withLength(first, BLOCK_SIZE));
        assertThat(addBlock("/f", withLength(first, BLOCK_SIZE))).isEqualTo(second);
        assertRefused(IO, new AddBlock("/f", 0, WRITER, null, List.of()));
        for (int attempt = 0; attempt < 2; attempt++) {
            call(new AbandonBlock("/f", 0, WRITER, second));
        }
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(call(new Complete("/f", 0, WRITER, withLength(first, BLOCK_SIZE))))
                    .isTrue();
        }
        assertThat(getStatus("/f").length()).isEqualTo(BLOCK_SIZE);
    }

    @Test
    void limitsTheReplacementsOfAPipelineWhoseSetupKeepsFailing() {
        call(createRequest("/f", false));
        BlockVersion block = addBlock("/f", null);
        List<String> members = List.of("0", "2");
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(call(new GetAdditionalNodes("/f", 0, WRITER, block, members, List.of("1"), 1))
                            .nodes())
                    .hasSize(attempt < 16 ? 3 : 2);
        }

        BlockVersion renewed = call(new UpdateBlockForPipeline(WRITER, block)).block();
        call(new UpdatePipeline(WRITER, block, renewed, members));

        assertThat(call(new GetAdditionalNodes("/f", 0, WRITER, renewed, members, List.of("1"), 1))
                        .nodes())
                .hasSize(3);
    }

    @Test
    void refusesPipelinesBelowTheMinimumAndStampsNotIssued() {
        call(createRequest("/f", false));
        assertRefused(IO, new AddBlock("/f", 0, WRITER, null, List.of("0", "1", "2", "3", "4")));
        BlockVersion block = withLength(addBlock("/f", null), 700);
        assertThat(call(new GetAdditionalNodes("/f", 0, WRITER, block, List.of("0", "2"), List.of("1"), 1))
                        .nodes())
                .extracting(NodeLocation::name)
                .containsExactly("0", "2", "3");
        BlockVersion renewed = call(new UpdateBlockForPipeline(WRITER, block)).block();
        BlockVersion notIssued = new BlockVersion(block.blockId(), renewed.generation() + 1, 700);
        assertRefused(IO, new UpdatePipeline(WRITER, block, notIssued, List.of("0", "2")));
        assertRefused(IO, new UpdatePipeline(WRITER, block, renewed, List.of("0")));
        assertRefused(IO, new UpdatePipeline(WRITER, block, renewed, List.of("0", "0")));
        assertRefused(LEASE_EXPIRED, new UpdatePipeline("other", block, renewed, List.of("0", "2")));

        call(new UpdatePipeline(WRITER, block, renewed, List.of("0", "2")));

        LocatedBlocks located = call(new GetBlockLocations("/f", 0, 1));
        assertThat(located.fileLength()).isZero();
        assertThat(located.lastBlock().block()).isEqualTo(renewed);
        assertThat(located.lastBlock().nodes()).extracting(NodeLocation::name).containsExactlyInAnyOrder("0", "2");
        assertRefused(IO, new Complete("/f", 0, WRITER, block));
    }

    @Test
    void waitsForReconnectingNodesInsteadOfFailingOrWritingShort() {
        call(createRequest("/f", false));
        AddBlock leavingTwoNodes = new AddBlock("/f", 0, WRITER, null, List.of("0", "1", "2", "3"));
        cluster.reconnectingNodeCount = 3;
        assertRefused(RETRIABLE, leavingTwoNodes);
        cluster.reconnectingNodeCount = 1;
        assertRefused(RETRIABLE, new AddBlock("/f", 0, WRITER, null, List.of("0", "1", "2", "3", "4")));
        assertThat(call(leavingTwoNodes).nodes()).hasSize(2);
    }

    @Test
    void neverCutsSavedBytesOffAReopenedBlock() {
        BlockVersion block = writeFile("/f", 700);
        assertThat(call(new Append("/f", WRITER, false)).lastBlock().block()).isEqualTo(block);
        assertRefused(IO, new AbandonBlock("/f", 0, WRITER, block));
        assertRefused(IO, new Complete("/f", 0, WRITER, withLength(block, 699)));
        assertRefused(IO, new Complete("/f", 0, WRITER, null));
    }

    @Test
    void pipelineRecoveryOfADeletedFileReportsThatItIsNotFound() {
        BlockVersion block = startFile("/f");
        call(new Delete("/f", false));

        assertRefused(FILE_NOT_FOUND, new UpdateBlockForPipeline(WRITER, block));
    }

    /** HDFS-5590. */
    @Test
    void neverIssuesBlockIdOrStampTwiceAcrossRestarts() {
        List<BlockVersion> issued = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            issued.add(startFile("/f"));
            issued.add(
                    call(new UpdateBlockForPipeline(WRITER, issued.getLast())).block());
            failOver(round % 2 == 0 ? StateImage.replay(records) : image.copyThroughCheckpoint());
        }
        assertThat(issued).extracting(BlockVersion::generation).doesNotHaveDuplicates();
        assertThat(issued.stream().map(BlockVersion::blockId).distinct()).hasSize(6);
    }

    /** HDFS-7587. */
    @Test
    void appendRefusedByItsLastCheckLeavesNoLease() {
        writeFile("/f", 700);
        Map<String, ByteString> before = image.getContents();
        cluster.defaultNodes = new int[] {0};
        cluster.unaccountedVolume = true;
        assertRefused(RETRIABLE, new Append("/f", WRITER, false));
        assertThat(image.getContents())
                .isEqualTo(before)
                .isEqualTo(StateImage.replay(records).getContents());
    }

    @Test
    void concatenatesUpToTheBlockLimit() {
        BlockVersion first = writeFile("/a", 5);
        BlockVersion second = writeFile("/b", 6);
        writeFile("/long", 20 * BLOCK_SIZE);
        assertRefused(IO, new Concat("/a", List.of("/long")));
        assertRefused(INVALID_ARGUMENT, new Concat("/a", List.of("/b", "/b")));
        call(new Concat("/a", List.of("/b")));
        assertThat(getBlocks("/a")).containsExactly(first, second);
        assertThat(exists("/b")).isFalse();
        assertThat(call(new Append("/long", WRITER, false)).lastBlock()).isNull();
        assertRefused(IO, new AddBlock("/long", 0, WRITER, null, List.of()));
    }

    /** HBase's log has one block, which grows until the log can be rolled. */
    @Test
    void closesBlockThatExceedsTheBlockSize() {
        BlockVersion block = startFile("/f");
        assertRefused(IO, new Complete("/f", 0, WRITER, withLength(block, (16L << 30) + 1)));

        call(new Complete("/f", 0, WRITER, withLength(block, 3 * BLOCK_SIZE)));

        assertThat(getBlocks("/f")).containsExactly(withLength(block, 3 * BLOCK_SIZE));
    }
}
