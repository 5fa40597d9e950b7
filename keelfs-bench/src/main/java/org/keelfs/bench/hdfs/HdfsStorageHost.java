package org.keelfs.bench.hdfs;

import org.keelfs.bench.fleet.StorageHost;

/** A host of simulated DataNodes. */
public interface HdfsStorageHost extends StorageHost {
    /** The key, in the fleet's settings, of the NameNodes' service ports, which commas separate. */
    String SERVICE_PORTS_KEY = "service-ports";

    /** Returns whether every node has sent a NameNode its full report after {@code startNanos}. */
    boolean haveAllReported(int nameNodeIndex, long startNanos);
}
