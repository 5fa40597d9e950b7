package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/**
 * Reads and recovers an open block after every combination of faults on its three members that the fault model allows. Random seeds
 * seldom reach these, because they damage at most one replica of a block.
 */
class OpenBlockFaultCombinationsTest {
    private static final String PATH = "/file";
    private static final int FIRST_LENGTH = 400;
    private static final int SYNCED_LENGTH = 900;

    /** The first member also has a packet that was never acknowledged. */
    private static final int SENT_LENGTH = 1200;

    private static final byte[] CONTENTS = ScriptedCluster.createContents(1, SENT_LENGTH);

    /** How the block gets its bytes after {@link #FIRST_LENGTH}. Only Java records a length, and takes a new stamp for an append. */
    enum Writer {
        JAVA_CREATE("DFSClient_1", false),
        JAVA_APPEND("DFSClient_1", true),
        GO_CREATE("go-hdfs-1", false),
        GO_APPEND("go-hdfs-1", true);

        private final String clientName;
        private final boolean appends;

        Writer(String clientName, boolean appends) {
            this.clientName = clientName;
            this.appends = appends;
        }
    }

    private enum MemberFault {
        NONE,
        RESTART,
        /** It restarts on a disk that has only {@link #FIRST_LENGTH} bytes. */
        OLD_DISK,
        /** It restarts on new volumes. */
        EMPTY_DISK,
        /** It is down until the recovery has had time to finish. */
        STOP,
        /** The same, and it is declared lost. */
        LOSS
    }

    @ParameterizedTest
    @EnumSource
    void neitherAReaderNorARecoveryLosesSyncedBytes(Writer writer) {
        Lists.cartesianProduct(Collections.nCopies(3, List.of(MemberFault.values()))).parallelStream()
                // The second and the third member have the same bytes.
                .filter(faults -> faults.get(1).compareTo(faults.get(2)) <= 0)
                .filter(OpenBlockFaultCombinationsTest::isWithinFaultModel)
                .forEach(faults -> {
                    try {
                        runCase(writer, faults);
                    } catch (AssertionError | ClientException | IOException | RuntimeException e) {
                        throw new AssertionError(faults + ": " + e.getMessage(), e);
                    }
                });
    }

    private static boolean isWithinFaultModel(List<MemberFault> faults) {
        return Collections.frequency(faults, MemberFault.OLD_DISK)
                        + Collections.frequency(faults, MemberFault.EMPTY_DISK)
                <= (faults.contains(MemberFault.LOSS) ? 1 : 2);
    }

    private static void runCase(Writer writer, List<MemberFault> faults) throws ClientException, IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
        SequentialClient client = new SequentialClient(cluster.nodes);
        long fileId = client.call(new ClientRequest.Create(
                        PATH, 0644, writer.clientName, true, false, true, 3, BlockFacts.BLOCK_SIZE))
                .fileId();
        SequentialWriter stream = new SequentialWriter(cluster.nodes, client, PATH, fileId, writer.clientName);
        int _ = stream.preparePacket();
        stream.writePacket(Arrays.copyOf(CONTENTS, FIRST_LENGTH));
        if (writer.appends) {
            stream.closeFile();
            cluster.runSeconds(1);
        }
        Map<SimulatedNode, SimulatedDisk.Snapshot> oldDisks =
                Maps.toMap(cluster.nodes.storageMachines, node -> node.getDisk().createSnapshot());
        if (writer.appends) {
            stream.resumeBlock(client.call(new ClientRequest.Append(PATH, writer.clientName, false))
                    .lastBlock());
        }
        stream.writePacket(Arrays.copyOfRange(CONTENTS, FIRST_LENGTH, SYNCED_LENGTH));
        stream.writeUnacknowledgedPacket(Arrays.copyOfRange(CONTENTS, SYNCED_LENGTH, SENT_LENGTH));
        List<SimulatedNode> members = stream.getMemberNodes();
        assertThat(members).hasSize(faults.size());
        for (int index = 0; index < faults.size(); index++) {
            injectFault(
                    cluster, members.get(index), faults.get(index), requireNonNull(oldDisks.get(members.get(index))));
        }
        cluster.runSeconds(2);

        List<OptionalLong> lengths = List.of(requestLengthAsJava(cluster), requestLengthAsGo(cluster));
        if (faults.contains(MemberFault.NONE)) {
            assertThat(lengths).as("the lengths that readers get").allMatch(OptionalLong::isPresent);
        }
        long[] knownLengths =
                lengths.stream().flatMapToLong(OptionalLong::stream).toArray();
        assertThat(LongStream.of(knownLengths).min().orElse(SYNCED_LENGTH))
                .as("the shortest length that a reader gets")
                .isGreaterThanOrEqualTo(SYNCED_LENGTH);

        client.call(new ClientRequest.RecoverLease(PATH, "other"));
        cluster.runSeconds(10);
        cluster.nodes.startStoppedNodes();
        for (int seconds = 0; seconds < 60 && !client.call(new ClientRequest.IsFileClosed(PATH)); seconds++) {
            cluster.runSeconds(1);
        }
        assertThat(client.call(new ClientRequest.IsFileClosed(PATH)))
                .as("the file is closed")
                .isTrue();
        cluster.runSeconds(1);
        assertContents(cluster, LongStream.of(knownLengths).max().orElse(SYNCED_LENGTH));
    }

    private static void injectFault(
            ScriptedCluster cluster, SimulatedNode member, MemberFault fault, SimulatedDisk.Snapshot oldDisk) {
        switch (fault) {
            case NONE -> {}
            case STOP -> member.crash();
            case LOSS -> cluster.killAndDeclareLost(member);
            case RESTART, OLD_DISK, EMPTY_DISK -> {
                member.losePower();
                if (fault == MemberFault.OLD_DISK) {
                    member.getDisk().restore(oldDisk);
                } else if (fault == MemberFault.EMPTY_DISK) {
                    member.getDisk().erase();
                    cluster.nodes.formatVolumes(member);
                }
                cluster.nodes.startNode(member);
            }
        }
    }

    private static OptionalLong requestLengthAsJava(ScriptedCluster cluster) {
        CompletableFuture<LocatedBlocks> open =
                awaitReply(cluster, new GetBlockLocations(PATH, 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH));
        if (open.state() != CompletableFuture.State.SUCCESS) {
            return OptionalLong.empty();
        }
        if (open.resultNow().lastBlockComplete()) {
            return OptionalLong.of(open.resultNow().fileLength());
        }
        LocatedBlock block = requireNonNull(open.resultNow().lastBlock());
        for (NodeLocation node : block.nodes()) {
            SimulatedCluster.StorageProcess process =
                    cluster.nodes.findStorageProcess(cluster.simulation.getNode(node.name()));
            try {
                if (process != null) {
                    return OptionalLong.of(FileReader.requestVisibleLength(process, block.block()));
                }
            } catch (IOException _) {
                // The stream asks the next node.
            }
        }
        return OptionalLong.empty();
    }

    private static OptionalLong requestLengthAsGo(ScriptedCluster cluster) {
        CompletableFuture<LocatedBlocks> open = awaitReply(
                cluster,
                new GetBlockLocations(PATH, 0, Long.MAX_VALUE).withPurpose(GetBlockLocations.Purpose.WHOLE_READ));
        return open.state() == CompletableFuture.State.SUCCESS
                ? OptionalLong.of(open.resultNow().blocks().stream()
                        .mapToLong(block -> block.block().length())
                        .sum())
                : OptionalLong.empty();
    }

    private static CompletableFuture<LocatedBlocks> awaitReply(ScriptedCluster cluster, GetBlockLocations request) {
        CompletableFuture<LocatedBlocks> reply = cluster.submitCall(request);
        cluster.simulation.tryRunUntil(reply::isDone, Duration.ofSeconds(3));
        return reply;
    }

    private static void assertContents(ScriptedCluster cluster, long minLength) throws IOException {
        LocatedBlock block =
                cluster.call(new GetBlockLocations(PATH, 0, Long.MAX_VALUE)).lastBlock();
        assertThat(block).as("the recovered block").isNotNull();
        assertThat(block.block().length()).as("the recovered length").isGreaterThanOrEqualTo(minLength);
        assertThat(block.nodes()).hasSizeGreaterThanOrEqualTo(2);
        for (NodeLocation node : block.nodes()) {
            SimulatedCluster.StorageProcess process =
                    requireNonNull(cluster.nodes.findStorageProcess(cluster.simulation.getNode(node.name())));
            assertThat(FileReader.readReplica(process, block.block()))
                    .isEqualTo(Arrays.copyOf(CONTENTS, (int) block.block().length()));
        }
    }
}
