package org.keelfs.bench.hdfs;

import static java.util.Map.entry;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.fleet.FleetSpec;

/** The configuration of an HDFS cluster with two NameNodes and three JournalNodes on consecutive ports. */
record HdfsSettings(int firstPort) {
    static final String NAME_SERVICE = "bench";
    static final int NAME_NODE_COUNT = 2;
    static final int JOURNAL_NODE_COUNT = 3;
    static final int PORTS_PER_DAEMON = 3;
    static final int PORT_COUNT = (NAME_NODE_COUNT + JOURNAL_NODE_COUNT) * PORTS_PER_DAEMON;

    /** The settings that differ from Hadoop's defaults. All but the last three make HDFS faster. */
    static final Map<String, String> TUNING = Map.ofEntries(
            entry("dfs.namenode.safemode.extension", "200"),
            entry("dfs.namenode.handler.count", "64"),
            entry("dfs.namenode.service.handler.count", "32"),
            entry("ipc.server.read.threadpool.size", "4"),
            entry("ipc.server.listen.queue.size", "4096"),
            entry("dfs.namenode.fslock.fair", "false"),
            entry("dfs.namenode.fs-limits.min-block-size", "512"),
            entry("dfs.namenode.accesstime.precision", "0"),
            entry("dfs.namenode.edits.asynclogging", "true"),
            entry("dfs.namenode.redundancy.considerLoad", "false"),
            entry("dfs.image.parallel.load", "true"),
            entry("dfs.image.parallel.threads", "12"),
            entry("dfs.image.parallel.target.sections", "24"),
            entry("dfs.image.parallel.inode.threshold", "100000"),
            entry("dfs.ha.tail-edits.in-progress", "true"),
            entry("dfs.ha.tail-edits.period", "0ms"),
            entry("dfs.ha.tail-edits.period.backoff-max", "100ms"),
            entry("dfs.ha.standby.checkpoints", "false"),
            entry("dfs.journalnode.edit-cache-size.bytes", "268435456"),
            entry("dfs.journalnode.enable.sync", "false"),
            entry("dfs.namenode.num.checkpoints.retained", "1"),
            entry("dfs.namenode.datanode.registration.ip-hostname-check", "false"),
            entry("hadoop.user.group.static.mapping.overrides", DatasetSpec.OWNER + "=" + DatasetSpec.OWNER),
            entry("net.topology.node.switch.mapping.impl", "org.keelfs.bench.hdfs.HostNameRackMapping"));

    int getClientPort(int nameNodeIndex) {
        return firstPort + nameNodeIndex * PORTS_PER_DAEMON;
    }

    int getServicePort(int nameNodeIndex) {
        return getClientPort(nameNodeIndex) + 1;
    }

    int getJournalPort(int journalIndex) {
        return getClientPort(NAME_NODE_COUNT + journalIndex);
    }

    Map<String, String> createNameNodeSettings(int nameNodeIndex) {
        Map<String, String> settings = new HashMap<>(TUNING);
        settings.put("fs.defaultFS", "hdfs://" + NAME_SERVICE);
        settings.put("dfs.nameservices", NAME_SERVICE);
        settings.put("dfs.ha.namenodes." + NAME_SERVICE, "nn0,nn1");
        settings.put("dfs.ha.namenode.id", "nn" + nameNodeIndex);
        List<String> addressKeys = List.of("rpc-address", "servicerpc-address", "http-address");
        for (int index = 0; index < NAME_NODE_COUNT; index++) {
            for (String key : addressKeys) {
                settings.put(
                        "dfs.namenode." + key + "." + NAME_SERVICE + ".nn" + index,
                        formatAddress(getClientPort(index) + addressKeys.indexOf(key)));
            }
        }
        settings.put(
                "dfs.namenode.shared.edits.dir",
                IntStream.range(0, JOURNAL_NODE_COUNT)
                        .mapToObj(index -> formatAddress(getJournalPort(index)))
                        .collect(Collectors.joining(";", "qjournal://", "/" + NAME_SERVICE)));
        return settings;
    }

    Map<String, String> createJournalNodeSettings(int journalIndex) {
        Map<String, String> settings = new HashMap<>(TUNING);
        settings.put("dfs.journalnode.rpc-address", formatAddress(getJournalPort(journalIndex)));
        settings.put("dfs.journalnode.http-address", formatAddress(getJournalPort(journalIndex) + 1));
        return settings;
    }

    static String formatAddress(int port) {
        return FleetSpec.HOST + ":" + port;
    }
}
