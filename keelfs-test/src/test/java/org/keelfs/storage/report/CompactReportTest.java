package org.keelfs.storage.report;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.FullReportChunkCodec;
import org.keelfs.core.report.ReplicaBatch;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.SlotGroup;
import org.keelfs.core.report.proto.FullReportChunk;
import org.keelfs.core.report.proto.ReportAcknowledgement;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.table.NativeTableMemory;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/** A node's report writer against a server's replica map, with more replicas than the simulator has. */
class CompactReportTest {
    private static final int BLOCK_COUNT = 70_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TableMemory memory = new NativeTableMemory();
    private final BlockTable blocks = new BlockTable(memory);
    private final ReplicaLocations locations = new ReplicaLocations(blocks, volumeIndex -> volumeIndex);
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, locations);

    @AfterEach
    void releaseMemory() {
        memory.close();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "300, 1", "300, 3", "5000, 2"})
    void mapsExactlyWhatTheNodeHolds(int deviationRatio, int chunkWindow) {
        List<Replica> replicas = Stream.generate(() -> createReplica(deviationRatio))
                .limit(BLOCK_COUNT)
                .toList();
        FullReportWriter writer = new FullReportWriter(0, "volume", new ListCursor(replicas, -1));
        ReplicaDigest mappedDigest = new ReplicaDigest();
        Queue<FullReportChunk> chunks = new ArrayDeque<>();
        ReplicaBatch batch = new ReplicaBatch();

        for (int appliedCount = 0; !writer.isFinished() || !chunks.isEmpty(); ) {
            while (writer.hasChunk() && chunks.size() < chunkWindow) {
                chunks.add(writer.createChunk(appliedCount + chunks.size() + 1L, updater.getLastIssuedStamp() - 100));
            }
            FullReportChunk chunk = chunks.remove();
            FullReportChunkCodec.decode(chunk, batch);
            updater.applyBatch(0, batch, LongSet.of(), mappedDigest);
            IntList mismatchedGroups = SlotGroup.decodeGroups(
                    chunk.getSlotGroups(), group -> updater.applyGroup(0, group, batch, LongSet.of(), mappedDigest));
            writer.handleAcknowledgement(ReportAcknowledgement.newBuilder()
                    .setAppliedChunkCount(++appliedCount)
                    .addAllMismatchedGroups(mismatchedGroups)
                    .build());
        }

        assertThat(mappedDigest.matches(writer.createEnd().getDigest())).isTrue();
        for (Replica replica : replicas) {
            assertThat(locations.getReplicasAt(BlockId.getSlot(replica.blockId())).stream()
                            .map(ClassifiedReplica::replica)
                            .toList())
                    .isEqualTo(List.of(new org.keelfs.metadata.block.Replica(
                            0,
                            replica.blockId(),
                            replica.generationStamp(),
                            replica.length(),
                            ReportMessages.toStatus(replica.state()))));
        }
    }

    /** Adds a closed block. One replica in {@code deviationRatio} differs from its row in one field. */
    private Replica createReplica(int deviationRatio) {
        long blockId = blocks.allocate(1, 3, BlockTable.NO_BLOCK, new int[0]);
        long stamp = blocks.getStamp(blockId);
        blocks.close(blockId, stamp, 1000);
        int field = random.nextInt(5 * deviationRatio);
        ReplicaState state = switch (field) {
            case 3 -> ReplicaState.OPEN;
            case 4 -> ReplicaState.CORRUPT;
            default -> ReplicaState.FINALIZED;
        };
        return new Replica(
                blockId + (field == 0 ? BlockId.of(0, 1) : 0),
                stamp - (field == 1 ? 1 : 0),
                field == 2 ? 999 : 1000,
                state,
                0);
    }

    private static final class ListCursor implements InventorySnapshot {
        private final List<Replica> replicas;
        private int index;

        ListCursor(List<Replica> replicas, int index) {
            this.replicas = replicas;
            this.index = index;
        }

        @Override
        public long getChangeNumber() {
            return 0;
        }

        @Override
        public int getReplicaCount() {
            return replicas.size();
        }

        @Override
        public boolean advance() {
            return ++index < replicas.size();
        }

        @Override
        public InventorySnapshot copyCursor() {
            return new ListCursor(replicas, index);
        }

        @Override
        public long getBlockId() {
            return replicas.get(index).blockId();
        }

        @Override
        public long getGenerationStamp() {
            return replicas.get(index).generationStamp();
        }

        @Override
        public long getLength() {
            return replicas.get(index).length();
        }

        @Override
        public ReplicaState getState() {
            return replicas.get(index).state();
        }
    }
}
