package org.keelfs.bench.outage;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.OperatorActions;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;

/** Kills every process of a cluster, and starts them in random order. */
final class SitePowerLoss {
    /** The seconds from the start of the last process to the end of a new client's first write. */
    static final String WRITABLE_SECONDS_KEY = "writableSeconds";

    private static final Duration BOOT_INTERVAL = Duration.ofSeconds(1);

    private SitePowerLoss() {}

    /** Fails if a block from before the power loss ends on other nodes. Those written during the boot may need copies. */
    static void measureRecovery(LocalCluster cluster, Map<String, Object> details) throws IOException {
        Map<Long, Set<String>> nodesBefore = readNodesOfClosedBlocks(cluster);
        List<String> names = new ArrayList<>(
                cluster.getNodes().stream().map(NodeProcess::getName).toList());
        Collections.shuffle(names);
        details.put("bootOrder", names);
        cluster.kill(names.toArray(String[]::new));
        for (String name : names) {
            LoadOptions.sleep(BOOT_INTERVAL);
            cluster.restart(name);
        }
        long startNanos = System.nanoTime();
        cluster.waitUntilWritable();
        try (FileSystem fileSystem = cluster.createFileSystem();
                var output = fileSystem.create(new Path("/after-power-loss"))) {
            output.write(1);
        }
        details.put(WRITABLE_SECONDS_KEY, Results.round((System.nanoTime() - startNanos) / 1e9));

        OperatorActions.waitUntilHealthy(cluster);
        details.put("copyOrderCount", cluster.getAdminClient().getActiveStatus().getCopyOrderCount());
        details.put("comparedBlockCount", nodesBefore.size());
        Map<Long, Set<String>> nodesAfter = readNodesOfClosedBlocks(cluster);
        nodesBefore.forEach((blockId, nodes) -> {
            if (!nodes.equals(nodesAfter.get(blockId))) {
                throw new IllegalStateException(
                        "block " + blockId + " was on " + nodes + ", and is now on " + nodesAfter.get(blockId));
            }
        });
    }

    private static Map<Long, Set<String>> readNodesOfClosedBlocks(LocalCluster cluster) throws IOException {
        Map<Long, Set<String>> nodesByBlockId = new HashMap<>();
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            for (RemoteIterator<LocatedFileStatus> files = fileSystem.listFiles(new Path("/"), true);
                    files.hasNext(); ) {
                LocatedBlocks blocks = ((HdfsLocatedFileStatus) files.next()).getLocatedBlocks();
                if (!blocks.isUnderConstruction()) {
                    for (LocatedBlock block : blocks.getLocatedBlocks()) {
                        nodesByBlockId.put(
                                block.getBlock().getBlockId(),
                                Stream.of(block.getLocations())
                                        .map(DatanodeInfo::getXferAddr)
                                        .collect(Collectors.toSet()));
                    }
                }
            }
        }
        return nodesByBlockId;
    }
}
