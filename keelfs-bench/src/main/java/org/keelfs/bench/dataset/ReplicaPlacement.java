package org.keelfs.bench.dataset;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

    /** Returns the volume of replica {@code replicaIndex} of {@code block}. */
    public int getVolume(int block, int replicaIndex) {
        return getVolumeInRack(block, replicaIndex, getRack(block, replicaIndex));
    }

    /** Returns the volumes of {@link ExtraReplicas#RACK_COPIES} for a block that has {@code replication} replicas. */
    IntStream streamCopyVolumes(int block, int replication) {
        IntPredicate isInCopiedRack = replicaIndex -> getRack(block, replicaIndex) < ExtraReplicas.COPIED_RACK_COUNT;
        return IntStream.range(replication, rackCount)
                .filter(isInCopiedRack.negate())
                .limit(IntStream.range(0, replication).filter(isInCopiedRack).count())
                .map(replicaIndex -> getVolume(block, replicaIndex));
    }

    private int getVolumeInRack(int block, int replicaIndex, int rack) {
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
        if (replicaIndex > 2) {
            int rack = replicaIndex == 3 ? rackHash.getInt(-1L - block, rackCount) : getRack(block, replicaIndex - 1);
            do {
                rack = (rack + 1) % rackCount;
            } while (rack == firstRack || rack == getRack(block, 1) || rack == getRack(block, 2));
            return rack;
        }
        int distance = rackHash.getInt(block * 3L + 1, rackCount - 1);
        if (replicaIndex == 2) {
            distance = (distance + 1 + rackHash.getInt(block * 3L + 2, rackCount - 2)) % (rackCount - 1);
        }
        return (firstRack + 1 + distance) % rackCount;
    }
}
