package org.keelfs.bench.keelfs;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import org.keelfs.bench.dataset.BlockCatalog;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.BlockImporter;
import org.keelfs.metadata.block.BlockTable;

/** Gives the closed files the blocks that they would get after the deletion of temporary files, whose slots are reused first. */
final class BlockWriter {
    static final int RECOVERED_BLOCK_PERCENT = 2;

    private final Dataset dataset;
    private final int[] deletionOrder;
    private final int temporaryFileBlockCount;
    private final int reusedSlotCount;

    /** {@code deletionOrder} has the indexes of the temporary files. */
    BlockWriter(Dataset dataset, int[] deletionOrder) {
        this.dataset = dataset;
        this.deletionOrder = deletionOrder;
        temporaryFileBlockCount =
                dataset.getSpec().blockCount() / dataset.getSpec().getFileCount();
        reusedSlotCount = deletionOrder.length * temporaryFileBlockCount;
    }

    int getSlot(int block) {
        return block < reusedSlotCount
                ? 1
                        + deletionOrder[block / temporaryFileBlockCount] * temporaryFileBlockCount
                        + block % temporaryFileBlockCount
                : 1 + block;
    }

    void writeBlocks(BlockTable table, BlockCatalog catalog, int[] inodesByFile, SplittableRandom random) {
        BlockImporter importer = new BlockImporter(table);
        IntList holders = new IntArrayList();
        long stamp = reusedSlotCount;
        for (int file = 0; file < inodesByFile.length; file++) {
            int replication = dataset.getReplication(file);
            int blockCount = dataset.getBlockCount(file);
            for (int position = 0; position < blockCount; position++) {
                int block = dataset.getFirstBlock(file) + position;
                long blockId = BlockId.of(getSlot(block), block < reusedSlotCount ? 1 : 0);
                boolean recovered = random.nextInt(100) < RECOVERED_BLOCK_PERCENT;
                stamp += recovered ? 2 : 1;
                holders.clear();
                for (int replica = 0; replica < replication; replica++) {
                    holders.add(dataset.getPlacement().getNode(block, replica));
                }
                importer.addBlock(
                        blockId,
                        stamp,
                        dataset.getBlockLength(file, position),
                        holders,
                        inodesByFile[file],
                        position + 1 < blockCount ? getSlot(block + 1) : 0);
                catalog.setBlock(block, blockId, stamp);
            }
        }
        importer.finish(stamp);
    }
}
