package org.keelfs.storage.report;

import org.keelfs.core.net.NodeAddress;

/**
 * How a storage node presents itself to the metadata servers.
 *
 * @param name unique in the cluster, and the same after a restart
 * @param address where clients and other nodes reach the node
 */
public record NodeIdentity(String name, String rack, NodeAddress address) {}
