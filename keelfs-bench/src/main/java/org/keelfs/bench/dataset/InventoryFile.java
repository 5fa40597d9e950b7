package org.keelfs.bench.dataset;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The inventories of all volumes in one file: {@code volumeCount + 1} 8-byte offsets, then each volume's
 * {@link VolumeInventory} rows.
 */
public final class InventoryFile {
    private static final String FILE_NAME = "replica-inventory";
    private static final int SHARD_COUNT = 64;

    private interface ReplicaVisitor {
        void visit(int volume, int block, int length, boolean open);
    }

    private final MemorySegment contents;

    private InventoryFile(MemorySegment contents) {
        this.contents = contents;
    }

    public static InventoryFile open(Path datasetDirectory) throws IOException {
        return new InventoryFile(MappedFiles.open(datasetDirectory.resolve(FILE_NAME)));
    }

    /** Writes the file with a parallel counting sort by volume, followed by a sort of each volume. */
    public static void write(Path datasetDirectory, Dataset dataset, BlockCatalog catalog) throws IOException {
        int volumeCount = dataset.getSpec().getVolumeCount();
        long[][] offsetsByShard = new long[SHARD_COUNT][volumeCount];
        IntStream.range(0, SHARD_COUNT)
                .parallel()
                .forEach(shard -> visitReplicas(
                        dataset,
                        shard,
                        (volume, _, _, _) -> offsetsByShard[shard][volume] += VolumeInventory.ROW_BYTES));
        long[] volumeOffsets = new long[volumeCount + 1];
        long offset = (long) volumeOffsets.length * Long.BYTES;
        for (int volume = 0; volume < volumeCount; volume++) {
            volumeOffsets[volume] = offset;
            for (long[] offsets : offsetsByShard) {
                long byteCount = offsets[volume];
                offsets[volume] = offset;
                offset += byteCount;
            }
        }
        volumeOffsets[volumeCount] = offset;
        MemorySegment contents = MappedFiles.create(datasetDirectory.resolve(FILE_NAME), offset);
        contents.copyFrom(MemorySegment.ofArray(volumeOffsets));
        IntStream.range(0, SHARD_COUNT)
                .parallel()
                .forEach(shard -> visitReplicas(dataset, shard, (volume, block, length, open) -> {
                    long rowOffset = offsetsByShard[shard][volume];
                    offsetsByShard[shard][volume] += VolumeInventory.ROW_BYTES;
                    contents.set(JAVA_LONG, rowOffset, catalog.getBlockId(block));
                    contents.set(
                            JAVA_LONG,
                            rowOffset + Long.BYTES,
                            VolumeInventory.encodeAttributes(catalog.getGenerationStamp(block), length, open));
                }));
        InventoryFile file = new InventoryFile(contents);
        IntStream.range(0, volumeCount).parallel().forEach(volume -> sortRows(file.getRows(volume)));
    }

    public VolumeInventory getVolume(int nodeIndex, int volumeIndex) {
        return new VolumeInventory(getRows(nodeIndex * DatasetSpec.VOLUMES_PER_NODE + volumeIndex));
    }

    private MemorySegment getRows(int volume) {
        long offset = contents.getAtIndex(JAVA_LONG, volume);
        return contents.asSlice(offset, contents.getAtIndex(JAVA_LONG, volume + 1L) - offset);
    }

    private static void visitReplicas(Dataset dataset, int shard, ReplicaVisitor visitor) {
        DatasetSpec spec = dataset.getSpec();
        ReplicaPlacement placement = dataset.getPlacement();
        int shardFileCount = Math.ceilDiv(spec.getFileCount(), SHARD_COUNT);
        int endFile = Math.min(spec.getFileCount(), (shard + 1) * shardFileCount);
        for (int file = shard * shardFileCount; file < endFile; file++) {
            int replication = dataset.getReplication(file);
            for (int position = 0; position < dataset.getBlockCount(file); position++) {
                int block = dataset.getFirstBlock(file) + position;
                int length = dataset.getBlockLength(file, position);
                for (int replica = 0; replica < replication; replica++) {
                    visitor.visit(placement.getVolume(block, replica), block, length, false);
                }
                if (spec.extraReplicas() == ExtraReplicas.RACK_COPIES) {
                    placement
                            .streamCopyVolumes(block, replication)
                            .forEach(volume -> visitor.visit(volume, block, length, false));
                }
            }
        }
        for (int openFile = shard; openFile < spec.getOpenFileCount(); openFile += SHARD_COUNT) {
            int block = spec.blockCount() + openFile;
            for (int replica = 0; replica < DatasetSpec.MAX_REPLICATION; replica++) {
                visitor.visit(placement.getVolume(block, replica), block, Dataset.OPEN_FILE_LENGTH, true);
            }
        }
    }

    private static void sortRows(MemorySegment rows) {
        int rowCount = (int) (rows.byteSize() / VolumeInventory.ROW_BYTES);
        long[][] columns = new long[2][rowCount];
        for (int word = 0; word < 2 * rowCount; word++) {
            columns[word % 2][word / 2] = rows.getAtIndex(JAVA_LONG, word);
        }
        Arrays.setAll(columns[0], row -> VolumeInventory.getSortKey(columns[0][row]));
        LongArrays.radixSort(columns[0], columns[1]);
        Arrays.setAll(columns[0], row -> VolumeInventory.getSortKey(columns[0][row]));
        for (int word = 0; word < 2 * rowCount; word++) {
            rows.setAtIndex(JAVA_LONG, word, columns[word % 2][word / 2]);
        }
    }
}
