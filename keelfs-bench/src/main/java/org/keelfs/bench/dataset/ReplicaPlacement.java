package org.keelfs.bench.dataset;

/**
 * Places the replicas of each block on random volumes in distinct racks. A volume is identified by
 * {@code nodeIndex * VOLUMES_PER_NODE + volumeIndex}.
 */
public final class ReplicaPlacement {
    private final int nodeCount;
    private final int rackCount;
    private final SeededHash rackHash;
    private final SeededHash volumeHash;

    ReplicaPlacement(DatasetSpec spec) {
        nodeCount = spec.nodeCount();
        rackCount = spec.getRackCount();
        rackHash = new SeededHash(spec.seed(), "rack");
        volumeHash = new SeededHash(spec.seed(), "volume");
    }

    /** Returns the volume of replica {@code replicaIndex} (0, 1 or 2) of {@code block}. */
    public int getVolume(int block, int replicaIndex) {
        int rack = getRack(block, replicaIndex);
        int rackVolumeCount = Math.ceilDiv(nodeCount - rack, rackCount) * DatasetSpec.VOLUMES_PER_NODE;
        int rackVolume = volumeHash.getInt(block * 3L + replicaIndex, rackVolumeCount);
        int node = rackVolume / DatasetSpec.VOLUMES_PER_NODE * rackCount + rack;
        return node * DatasetSpec.VOLUMES_PER_NODE + rackVolume % DatasetSpec.VOLUMES_PER_NODE;
    }

    public int getNode(int block, int replicaIndex) {
        return getVolume(block, replicaIndex) / DatasetSpec.VOLUMES_PER_NODE;
    }

    private int getRack(int block, int replicaIndex) {
        int firstRack = rackHash.getInt(block * 3L, rackCount);
        if (replicaIndex == 0) {
            return firstRack;
        }
        int distance = rackHash.getInt(block * 3L + 1, rackCount - 1);
        if (replicaIndex == 2) {
            distance = (distance + 1 + rackHash.getInt(block * 3L + 2, rackCount - 2)) % (rackCount - 1);
        }
        return (firstRack + 1 + distance) % rackCount;
    }
}
