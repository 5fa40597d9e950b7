package org.keelfs.bench.hdfs;

import java.util.List;
import org.apache.hadoop.net.DNSToSwitchMapping;

/**
 * Tells a NameNode the rack of a simulated DataNode. All have one IP address, so the rack is part of the host name,
 * {@code 127.1.RACK.NODE}, which needs no DNS lookup.
 */
public final class HostNameRackMapping implements DNSToSwitchMapping {
    private static final String PREFIX = "127.1.";

    static String getHostName(int nodeIndex, int rackCount) {
        return PREFIX + nodeIndex % rackCount + "." + (1 + nodeIndex / rackCount);
    }

    @Override
    public List<String> resolve(List<String> names) {
        return names.stream()
                .map(name -> name.startsWith(PREFIX) ? "/rack-" + name.split("\\.")[2] : "/default-rack")
                .toList();
    }

    @Override
    public void reloadCachedMappings() {}

    @Override
    public void reloadCachedMappings(List<String> names) {}
}
