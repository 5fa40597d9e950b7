package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.hdfs.datanode.ClientDatanodeService;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.Reply;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** The length that a reader of an open block gets from the first node that the server lists. */
final class OpenBlockLocatorTest extends DataTransferTestBase {
    private Map<String, Long> originalSessionIds = Map.of();

    @Test
    void skipsOldDiskForMemberThatStayedInPipeline() throws IOException {
        writeRestartedReplica(0, 1000);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 2).sendPacket(contents, 0, 5000);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(5000);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatIOException().isThrownBy(() -> requestLength(0, 1000)).withMessageContaining("restarted");
        }
    }

    @ParameterizedTest
    @CsvSource({"1000, 5000, 5000", "9000, 5000, 5000", "9000, 5000, 3000"})
    void showsLongestReplicaOnceTwoRestartedMembersHaveIt(int first, int second, int third) throws IOException {
        writeRestartedReplica(0, first);
        writeRestartedReplica(1, second);
        writeRestartedReplica(2, third);
        int expectedLength = Math.max(first, second);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(expectedLength);
        for (int node = 1; node < 3; node++) {
            assertThat(readRange(node, 1, 0, expectedLength)).isEqualTo(Arrays.copyOf(contents, expectedLength));
        }
    }

    @Test
    void givesNoLengthFromRestartedReplicasWhileThirdMemberRefusesConnections() throws IOException {
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 1000);
        assertThat(locateBlock(1000).nodes()).isEmpty();
        assertThat(locateBlock(0).block().length())
                .as("0 would pass for an empty block")
                .isPositive();

        writeRestartedReplica(1, 5000);
        assertThat(locateBlock(1000).nodes()).isEmpty();
        assertThat(locateBlock(5000).nodes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openOfStreamWaitsUntilLengthIsKnown(boolean allUnavailable) throws IOException {
        for (int node = 0; node < 3; node++) {
            writeRestartedReplica(node, 5000);
        }
        AtomicInteger remainingFailureCount = new AtomicInteger(allUnavailable ? 3 : 1);
        replaceFirstNode(
                createProxy(ReplicaStore.class, (_, method, arguments) -> {
                    if (method.getName().equals("getVisibleLength") && remainingFailureCount.getAndDecrement() > 0) {
                        throw new IOException("the volume is out of service");
                    }
                    return method.invoke(stores.getFirst(), arguments);
                }),
                Map.of());
        if (allUnavailable) {
            Collections.fill(addresses, addresses.getFirst());
        }

        LocatedBlocks located = submitRequest(
                this::createLocator,
                new ClientRequest.GetBlockLocations(
                        "/file", 0, ClientRequest.GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH),
                createOpenFileStatus().locations());

        assertThat(located.lastBlock().nodes()).isNotEmpty();
        assertThat(requestLength(located.lastBlock())).isEqualTo(5000);
    }

    @Test
    void openOfStreamNoticesThatARecoveryHasClosedTheBlock() throws IOException {
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 5000);
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());
        LocatedBlocks open = createOpenFileStatus().locations();
        LocatedBlock recovered =
                new LocatedBlock(new BlockVersion(BLOCK_ID, 2, 5000), 0, getLocations(), BlockTokenSource.NONE);
        LocatedBlocks closed = new LocatedBlocks(1, 5000, false, List.of(recovered), recovered, true);
        AtomicInteger callCount = new AtomicInteger();
        ClientService locator = createLocator(new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                reply.succeed((R) (callCount.getAndIncrement() == 0 ? open : closed));
            }
        });

        LocatedBlocks located = submitAsync(
                        locator,
                        new ClientRequest.GetBlockLocations(
                                "/file", 0, ClientRequest.GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH))
                .join();

        assertThat(located).isSameAs(closed);
    }

    @Test
    @ExpectedToFail(
            value =
                    "An open file is unreadable while its recovery has finalized one member and cannot make a second replica",
            withExceptions = AssertionError.class)
    void readsFromTheOnlyRunningMemberDuringARecovery() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        stopAllButFirstNode();
        stores.getFirst().fenceReplica(BLOCK_ID, 2);
        stores.getFirst().finalizeRecovery(BLOCK_ID, 2, 5000);

        assertThat(locateBlock(1000).nodes()).isNotEmpty();
    }

    @Test
    void showsEmptyBlockOnlyIfEveryMemberLacksBytes() throws IOException {
        assertThat(requestLength(locateBlock(0))).isZero();

        writeRestartedReplica(2, 5000);
        assertThat(requestLength(locateBlock(0))).isEqualTo(5000);
        assertThat(readRange(0, 1, 0, 5000)).isEqualTo(Arrays.copyOf(contents, 5000));
    }

    @Test
    void givesNoShortLengthIfOnlyOneRestartedMemberHasAnAppend() throws IOException {
        writeRestartedReplica(0, 5000);
        writeFinalizedReplica(1, 1000);
        writeFinalizedReplica(2, 1000);

        assertThat(locateBlock(1000).nodes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A file is unreadable until its recovery after a power loss in the first packet of a Go or Rust append",
            withExceptions = AssertionError.class)
    void readsAfterCrashInFirstPacketOfAppend() throws IOException {
        writeRestartedReplica(0, 5000);
        writeFinalizedReplica(1, 1000);
        writeFinalizedReplica(2, 1000);

        assertThat(locateBlock(1000).nodes()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An unused Go or Rust append is unreadable while one member is down and the others have restarted",
            withExceptions = AssertionError.class)
    void readsUnusedAppendFromTwoRestartedMembers() throws IOException {
        for (int node = 0; node < 3; node++) {
            writeFinalizedReplica(node, 1000);
        }
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());

        assertThat(locateBlock(1000).nodes()).isNotEmpty();
    }

    @Test
    void skipsOldDiskThatIsFinalizedBelowTheRecordedLength() throws IOException {
        writeFinalizedReplica(0, 500);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 2).sendPacket(contents, 0, 5000);

        assertThat(requestListingEntry(createOpenFileStatus()).length()).isEqualTo(5000);
        assertThat(requestStatus(createOpenFileStatus()).length()).isEqualTo(5000);
    }

    @Test
    void givesNoShortLengthFromOldDisksOfTwoDifferentAppends() throws IOException {
        writeFinalizedReplica(0, 500);
        writeFinalizedReplica(1, 1000);
        token = tokens.issueWriteToken(BLOCK_ID, 5, 1, null);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 2).sendPacket(contents, 0, 5000);

        assertThat(requestLength(1, locateBlock(1000).block().length())).isEqualTo(5000);
    }

    @Test
    void readsFromTheOnlyRunningMemberAfterItsFence() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        stopAllButFirstNode();
        stores.getFirst().fenceReplica(BLOCK_ID, 2);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(5000);
        assertThat(readRange(0, 1, 0, 5000)).isEqualTo(Arrays.copyOf(contents, 5000));
    }

    @Test
    void readsUnusedAppendFromRestartedMembers() throws IOException {
        for (int node = 0; node < 3; node++) {
            writeFinalizedReplica(node, 1000);
        }

        assertThat(requestLength(locateBlock(1000))).isEqualTo(1000);
    }

    @Test
    void showsNoEmptyBlockWhileItsOnlyHolderIsStopped() throws IOException {
        writeRestartedReplica(2, 5000);
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());
        assertThat(locateBlock(0).nodes()).isEmpty();
    }

    @Test
    void givesNoShortLengthFromTwoEquallyOldDisks() throws IOException {
        writeRestartedReplica(0, 2000);
        writeRestartedReplica(1, 2000);
        writeRestartedReplica(2, 5000);

        LocatedBlock block = locateBlock(1000);

        assertThat(block.nodes().isEmpty() || requestLength(block) == 5000).isTrue();
    }

    @Test
    void skipsOldDiskFromBeforeAppendWithoutNewStamp() throws IOException {
        writeFinalizedReplica(0, 1000);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 2).sendPacket(contents, 0, 5000);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(5000);
    }

    @Test
    void skipsDeletedReplicaFromBeforeAppendWithoutNewStamp() throws IOException {
        writeFinalizedReplica(0, 1000);
        stores.getFirst().deleteReplica(BLOCK_ID, 1);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 2).sendPacket(contents, 0, 5000);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(5000);
    }

    @Test
    void readsUnusedAppendWhileOneMemberIsSilent() throws IOException {
        writeFinalizedReplica(0, 1000);
        writeFinalizedReplica(1, 1000);
        silenceNode(2);
        originalSessionIds = Map.of("1", SESSION_ID);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(1000);
    }

    @Test
    void readsUnusedJavaAppendFromOneMember() throws IOException {
        writeFinalizedReplica(0, 1000);
        stopAllButFirstNode();

        LocatedBlock block = locateBlock(1000, /* mayAppendWithoutNewStamp= */ false);

        assertThat(block.nodes()).isNotEmpty();
        assertThat(requestLength(block)).isEqualTo(1000);
    }

    @Test
    void readsUnusedGoAppendFromOneMember() throws IOException {
        writeFinalizedReplica(0, 1000);
        stopAllButFirstNode();
        originalSessionIds = Map.of("0", SESSION_ID);

        assertThat(requestLength(locateBlock(1000))).isEqualTo(1000);

        stores.getFirst().deleteReplica(BLOCK_ID, 1);
        assertThat(requestLength(locateBlock(1000))).isEqualTo(1000);
    }

    @Test
    void givesNoLengthOfGoAppendFromOneMemberThatHasRestartedSince() throws IOException {
        writeFinalizedReplica(0, 1000);
        stopAllButFirstNode();
        originalSessionIds = Map.of("0", SESSION_ID + 1);

        assertThat(locateBlock(1000).nodes()).isEmpty();
    }

    @Test
    void givesNoShortLengthFromTwoDisksThatPredateAnAppend() throws IOException {
        writeFinalizedReplica(0, 1000);
        writeFinalizedReplica(1, 1000);
        writeRestartedReplica(2, 5000);
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());

        assertThat(locateBlock(1000).nodes()).isEmpty();
    }

    @Test
    void showsEmptyBlockIfOneMemberHasLackedItSinceItsAllocation() throws IOException {
        stopAllButFirstNode();
        originalSessionIds = Map.of("0", SESSION_ID);

        assertThat(requestLength(locateBlock(0, /* mayAppendWithoutNewStamp= */ false)))
                .isZero();
        assertThat(locateBlock(1000, /* mayAppendWithoutNewStamp= */ false).nodes())
                .isEmpty();
    }

    @Test
    void readerThatFailsOverToOldDiskGetsAcknowledgedLength() throws IOException {
        token = tokens.issueWriteToken(BLOCK_ID, 5, 1, null);
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0).sendPacket(contents, 0, 5000);
        assertThat(requestLength(1, locateBlock(0).block().length())).isEqualTo(5000);

        writeFinalizedReplica(2, 1000);
        assertThat(requestLength(2, locateBlock(1000).block().length())).isEqualTo(5000);
    }

    @Test
    void emptyMemberRefusesReaderIfServerReachesNoMember() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        stopAllButFirstNode();
        addresses.set(0, addresses.getLast());
        long numBytes = locateBlock(0).block().length();

        assertThatIOException().isThrownBy(() -> requestLength(0, numBytes));
        assertThat(requestLength(1, numBytes)).isEqualTo(5000);
    }

    @Test
    void answersForHealthyMembersWhileQueriesToSilentNodeWait() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        silenceNode(2);
        LocatedBlock silentBlock = new LocatedBlock(
                new BlockVersion(BLOCK_ID, 1, 1000), 0, getLocations().subList(2, 3), BlockTokenSource.NONE);
        Map<String, LocatedBlocks> locationsByPath = Map.of(
                "/silent",
                new LocatedBlocks(2, 0, true, List.of(silentBlock), silentBlock, false),
                "/healthy",
                createOpenFileStatus().locations());
        ClientService locator = createLocator(new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                reply.succeed((R) locationsByPath.get(((ClientRequest.GetBlockLocations) request).path()));
            }
        });
        List<CompletableFuture<LocatedBlocks>> stalledCalls =
                Stream.generate(() -> submitOpen(locator, "/silent")).limit(600).toList();

        assertThat(submitOpen(locator, "/healthy").join().fileLength()).isEqualTo(5000);

        assertThat(stalledCalls.stream().filter(CompletableFuture::isDone).count())
                .isZero();
    }

    @Test
    void hidesBytesThatRecoveryOnSilentMemberCouldDrop() throws IOException {
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 5000);
        silenceNode(2);

        assertThat(locateBlock(1000).nodes()).isEmpty();
    }

    @Test
    void listsAnsweringMemberBeforeSilentOne() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 1000);
        silenceNode(0);

        assertThat(locateBlock(1000).nodes().getFirst().name()).isNotEqualTo("0");
    }

    @Test
    void waitsForMemberThatIsSlowerThanClientTimeout() throws IOException {
        replaceFirstNode(
                createProxy(ReplicaStore.class, (_, method, _) -> {
                    if (!method.getName().equals("getVisibleLength")) {
                        return null;
                    }
                    Thread.sleep(2000);
                    // Exactly the recorded length, without an open replica, could predate an append.
                    return OptionalLong.of(5000);
                }),
                Map.of());
        addresses.set(2, addresses.getFirst());
        silenceNode(0);
        silenceNode(1);

        assertThat(locateBlock(1000).nodes().getFirst().name()).isEqualTo("2");
    }

    /** HBase's log has a pipeline of one to each member, and records no length. */
    @Test
    void showsOnlyBytesThatEveryMemberOfFanOutWriterHas() throws IOException {

        for (int node = 0; node < 3; node++) {
            openFanOutPipeline(node).sendPacket(contents, 0, node == 0 ? 5000 : 1000);
        }

        assertThat(requestLength(locateBlock(0))).isEqualTo(1000);

        silenceNode(2);
        assertThat(locateBlock(0).nodes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An open HBase log is unreadable while one of its members does not answer",
            withExceptions = AssertionError.class)
    void readsTheBlockOfAFanOutWriterWhileOneMemberIsSilent() throws IOException {
        for (int node = 0; node < 3; node++) {
            openFanOutPipeline(node).sendPacket(contents, 0, 1000);
        }
        silenceNode(2);

        assertThat(locateBlock(0).nodes()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Go and Rust get the recorded length of an open file whose members run an earlier release",
            withExceptions = AssertionError.class)
    void givesGoAndRustNoShortLengthIfTheMembersLackTheQuery() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        for (int node = 0; node < 3; node++) {
            refuseLengthQuery(node);
        }

        assertThat(requestStatus(createOpenFileStatus()).length()).isEqualTo(5000);
    }

    @Test
    void namesThePrecedingBlockInTheStatusWhileTheOpenBlockIsEmpty() throws IOException {
        var pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        LocatedBlock closedBlock =
                new LocatedBlock(new BlockVersion(BLOCK_ID + 1, 1, 1000), 0, getLocations(), BlockTokenSource.NONE);
        LocatedBlock openBlock =
                new LocatedBlock(new BlockVersion(BLOCK_ID, 1, 0), 1000, getLocations(), BlockTokenSource.NONE);
        LocatedBlocks located = new LocatedBlocks(1, 1000, true, List.of(closedBlock, openBlock), openBlock, false);
        FileStatus recorded = new FileStatus(
                1, ByteString.EMPTY, false, 1000, 3, 1 << 20, 0, 0, 0, false, "", "", 0, located, BLOCK_ID);

        assertThat(requestStatus(recorded).lastBlockId()).isEqualTo(BLOCK_ID + 1);

        pipeline.sendPacket(contents, 0, 1);
        assertThat(requestStatus(recorded).lastBlockId()).isEqualTo(BLOCK_ID);
    }

    @Test
    void addsAcknowledgedBytesToLengthsForGoAndRust() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 5000);
        FileStatus status = createOpenFileStatus();

        LocatedBlocks located = submitRequest(
                this::createLocator,
                new ClientRequest.GetBlockLocations("/file", 0, Long.MAX_VALUE).withPurpose(Purpose.WHOLE_READ),
                status.locations());

        assertThat(located.fileLength()).isEqualTo(5000);
        assertThat(located.blocks()).extracting(block -> block.block().length()).containsExactly(5000L);
        assertThat(requestStatus(status).length()).isEqualTo(5000);
        assertThat(requestListingEntry(status).length()).isEqualTo(5000);
    }

    @Test
    void failsStatusButNotListingWhileLengthIsUnknown() throws IOException {
        addresses.set(2, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());
        writeRestartedReplica(0, 5000);
        writeRestartedReplica(1, 1000);

        assertThatThrownBy(() -> requestStatus(createOpenFileStatus())).hasMessageContaining("is unknown");
        assertThat(requestListingEntry(createOpenFileStatus()).length()).isEqualTo(1000);
    }

    private ClientService createLocator(ClientService delegate) {
        return new OpenBlockLocator(delegate, tokens);
    }

    private FileStatus createOpenFileStatus() {
        LocatedBlock block =
                new LocatedBlock(new BlockVersion(BLOCK_ID, 1, 1000), 0, getLocations(), BlockTokenSource.NONE);
        LocatedBlocks located = new LocatedBlocks(1, 0, true, List.of(block), block, false);
        return new FileStatus(1, ByteString.EMPTY, false, 1000, 3, 1 << 20, 0, 0, 0, false, "", "", 0, located, 0);
    }

    private FileStatus requestStatus(FileStatus recorded) {
        return submitRequest(
                        this::createLocator,
                        new ClientRequest.GetFileInfo("/file", false, false, true),
                        Optional.of(recorded))
                .orElseThrow();
    }

    private FileStatus requestListingEntry(FileStatus recorded) {
        return submitRequest(
                        this::createLocator,
                        new ClientRequest.GetListing("/", ByteString.EMPTY, false, true),
                        Optional.of(new DirectoryListing(List.of(recorded), 0)))
                .orElseThrow()
                .entries()
                .getFirst();
    }

    private static CompletableFuture<LocatedBlocks> submitOpen(ClientService service, String path) {
        return submitAsync(
                service, new ClientRequest.GetBlockLocations(path, 0, Long.MAX_VALUE).withPurpose(Purpose.WHOLE_READ));
    }

    private void stopAllButFirstNode() throws IOException {
        for (int node = 1; node < 3; node++) {
            addresses.set(node, (InetSocketAddress) reserveRefusingPort().getLocalSocketAddress());
        }
    }

    private Socket reserveRefusingPort() throws IOException {
        Socket socket = closeLater(new Socket());
        socket.bind(new InetSocketAddress(LOOPBACK, 0));
        return socket;
    }

    private void silenceNode(int node) throws IOException {
        addresses.set(node, (InetSocketAddress)
                closeLater(new ServerSocket(0, 50, LOOPBACK)).getLocalSocketAddress());
    }

    /** Answers one request as a storage node of an earlier release answers an unknown operation. */
    private void refuseLengthQuery(int node) throws IOException {
        ServerSocket listener = closeLater(new ServerSocket(0, 50, LOOPBACK));
        addresses.set(node, (InetSocketAddress) listener.getLocalSocketAddress());
        Thread.startVirtualThread(new FutureTask<>(() -> {
            try (Socket socket = listener.accept()) {
                BlockOpResponseProto.newBuilder()
                        .setStatus(Status.ERROR_INVALID)
                        .build()
                        .writeDelimitedTo(socket.getOutputStream());
                return socket.getInputStream().readAllBytes();
            }
        }));
    }

    /** A synced copy is in the same state as an open replica after a restart. */
    private void writeRestartedReplica(int node, int length) throws IOException {
        try (ReplicaWriter writer = writeCopy(node, length)) {
            writer.sync();
        }
    }

    private void writeFinalizedReplica(int node, int length) throws IOException {
        try (ReplicaWriter writer = writeCopy(node, length)) {
            writer.finalizeReplica();
        }
    }

    private ReplicaWriter writeCopy(int node, int length) throws IOException {
        ReplicaWriter writer = stores.get(node).createCopy(BLOCK_ID, 1, FORMAT);
        ByteBuffer data = ByteBuffer.wrap(contents, 0, length);
        writer.write(0, data, FORMAT.computeChecksums(data), FORMAT);
        return writer;
    }

    private LocatedBlock locateBlock(long recordedLength) {
        return locateBlock(recordedLength, /* mayAppendWithoutNewStamp= */ true);
    }

    private LocatedBlock locateBlock(long recordedLength, boolean mayAppendWithoutNewStamp) {
        LocatedBlock block = new LocatedBlock(
                new BlockVersion(BLOCK_ID, 1, recordedLength), 0, getLocations(), BlockTokenSource.NONE);
        return submitRequest(
                        this::createLocator,
                        new ClientRequest.GetBlockLocations("/file", 0, 1),
                        new LocatedBlocks(
                                1,
                                0,
                                true,
                                List.of(block),
                                block,
                                false,
                                null,
                                mayAppendWithoutNewStamp,
                                originalSessionIds))
                .lastBlock();
    }

    private long requestLength(LocatedBlock block) throws IOException {
        return requestLength(
                Integer.parseInt(block.nodes().getFirst().name()), block.block().length());
    }

    private long requestLength(int node, long numBytes) throws IOException {
        return ClientDatanodeService.getVisibleLength(
                new ReplicaAccess(stores.get(node), tokens, _ -> true),
                createHeader(1, numBytes).getBaseHeader().getBlock());
    }
}
