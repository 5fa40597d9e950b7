package org.keelfs.metadata.block;

/**
 * The chunks of a {@link GroupBuffer} once they have been claimed, by the tags of their groups. A {@link RangeSweep} asks about
 * every group, and the arrays spare it a cache miss for the chunk's object. Immutable.
 */
final class ClaimedChunks {
    private final BufferedChunk[] chunks;
    private final int[] volumeIndexes;
    private final boolean[] hasChanges;

    ClaimedChunks(GroupBuffer buffer) {
        chunks = buffer.getChunks();
        volumeIndexes = new int[chunks.length];
        hasChanges = new boolean[chunks.length];
        for (int index = 0; index < chunks.length; index++) {
            volumeIndexes[index] = chunks[index].getVolumeIndex();
            hasChanges[index] = chunks[index].hasChangeBetween(Integer.MIN_VALUE, Integer.MAX_VALUE);
        }
    }

    BufferedChunk getChunk(int tag) {
        return chunks[GroupBuffer.getChunkIndex(tag)];
    }

    /** Returns {@link BufferedChunk#UNCLAIMED} if the sweep must skip the group. */
    int getVolumeIndex(int tag) {
        return volumeIndexes[GroupBuffer.getChunkIndex(tag)];
    }

    /** See {@link BufferedChunk#hasChangeBetween}. */
    boolean hasChangeBetween(int tag, int firstSlot, int lastSlot) {
        return hasChanges[GroupBuffer.getChunkIndex(tag)] && getChunk(tag).hasChangeBetween(firstSlot, lastSlot);
    }
}
