package org.keelfs.metadata.namespace.location;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.proto.ServiceState;

/** Selects the holders of a closed block that take part in an append or a truncation, by their service state. */
final class PipelineHolders {
    private PipelineHolders() {}

    /**
     * Returns those of {@code holders} that may receive new bytes, silent ones last. A decommissioned node never does,
     * because it can be stopped at any moment. A draining one does while the block lacks its target on other nodes.
     *
     * @throws ClientException if only decommissioned nodes could make up {@code minReplicaCount}, until the others return
     *     or repair has replaced them
     */
    static int[] selectHolders(
            StorageCluster cluster, long blockId, int[] holders, int replication, int minReplicaCount)
            throws ClientException {
        IntArrayList selected = new IntArrayList(holders);
        if (selected.removeIf(node -> cluster.nodes().getServiceState(node) == ServiceState.DECOMMISSIONED)
                && countResponsive(cluster, selected) < minReplicaCount) {
            throw new ClientException(
                    ErrorKind.RETRIABLE,
                    "Block " + blockId + " needs " + minReplicaCount
                            + " replicas on reachable nodes that are not decommissioned");
        }
        IntArrayList staying = selected.clone();
        staying.removeIf(node -> cluster.nodes().getServiceState(node) == ServiceState.DRAINING);
        int[] nodes = (countResponsive(cluster, staying) >= replication ? staying : selected).toIntArray();
        IntArrays.mergeSort(
                nodes,
                (first, second) -> Boolean.compare(
                        cluster.nodes().isSilent(first), cluster.nodes().isSilent(second)));
        return nodes;
    }

    private static long countResponsive(StorageCluster cluster, IntList nodes) {
        return nodes.intStream().filter(node -> !cluster.nodes().isSilent(node)).count();
    }
}
