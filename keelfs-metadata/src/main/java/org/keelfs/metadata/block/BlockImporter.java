package org.keelfs.metadata.block;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntList;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.proto.BlockTableSection;

/**
 * Fills an empty block table with closed blocks, ten times faster than edit records. It is for generated states that no server
 * uses yet. The slots must be dense when {@link #finish} is called.
 */
public final class BlockImporter {
    private final BlockTable table;
    private final BlockRows rows;
    private int blockCount;

    public BlockImporter(BlockTable table) {
        this.table = table;
        rows = table.getRows();
    }

    /** Adds a closed block whose replication is the number of {@code holders}. {@code nextSlot} is 0 for a file's last block. */
    public void addBlock(long blockId, long stamp, long length, IntList holders, int owner, int nextSlot) {
        int slot = BlockId.getSlot(blockId);
        rows.setReuseCount(slot, BlockId.getReuseCount(blockId));
        rows.setVersion(slot, BlockRows.CLOSED, stamp, length);
        rows.setReplication(slot, holders.size());
        rows.setHolderDigest(slot, HolderDigest.computeDigest(holders));
        rows.setOwner(slot, owner);
        rows.setNextSlot(slot, nextSlot);
        blockCount++;
    }

    /** Updates the table's counters, after which records can be applied. */
    public void finish(long lastStamp) {
        try {
            table.loadSection(BlockTableSection.parseFrom(table.saveSection()).toBuilder()
                    .setSlotCount(blockCount + 1)
                    .setBlockCount(blockCount)
                    .setExpectedBlockCount(blockCount)
                    .clearLastStamps()
                    .addLastStamps(lastStamp)
                    .build()
                    .toByteString());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the block table cannot parse its own section", e);
        }
    }
}
