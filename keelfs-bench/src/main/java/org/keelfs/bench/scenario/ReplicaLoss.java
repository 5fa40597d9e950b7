package org.keelfs.bench.scenario;

import java.util.function.IntPredicate;
import org.keelfs.bench.dataset.Dataset;

/**
 * What the loss of some nodes does to the dataset's closed files, computed from the placement alone.
 *
 * @param copyCount the lost replicas that have a source, each of which calls for exactly one copy
 * @param sourcelessBlockCount the blocks that have a lost replica and no source
 * @param sourcelessFile a file whose first block is one of them, or -1
 */
record ReplicaLoss(long copyCount, long copyBytes, long sourcelessBlockCount, int sourcelessFile) {
    /** A source is a replica on a node that is neither {@code lost} nor {@code unavailable}. */
    static ReplicaLoss compute(Dataset dataset, IntPredicate lost, IntPredicate unavailable) {
        long copyCount = 0;
        long copyBytes = 0;
        long sourcelessBlockCount = 0;
        int sourcelessFile = -1;
        for (int file = 0; file < dataset.getSpec().getFileCount(); file++) {
            int replication = dataset.getReplication(file);
            for (int position = 0; position < dataset.getBlockCount(file); position++) {
                int lostCount = 0;
                boolean hasSource = false;
                for (int replica = 0; replica < replication; replica++) {
                    int node = dataset.getPlacement().getNode(dataset.getFirstBlock(file) + position, replica);
                    lostCount += lost.test(node) ? 1 : 0;
                    hasSource |= !lost.test(node) && !unavailable.test(node);
                }
                if (hasSource) {
                    copyCount += lostCount;
                    copyBytes += (long) lostCount * dataset.getBlockLength(file, position);
                } else if (lostCount > 0) {
                    sourcelessBlockCount++;
                    sourcelessFile = sourcelessFile < 0 && position == 0 ? file : sourcelessFile;
                }
            }
        }
        return new ReplicaLoss(copyCount, copyBytes, sourcelessBlockCount, sourcelessFile);
    }
}
