package org.keelfs.bench.repair;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;

/** The orders that the storage nodes have received, according to their logs. */
record OrderTotals(long copyCount, long deleteCount) {
    static OrderTotals readLogs(LocalCluster cluster) throws IOException {
        List<String> orderLines = new ArrayList<>();
        for (String name : cluster.getNodeNames(NodeKind.STORAGE_NODE)) {
            try (Stream<String> lines = Files.lines(cluster.getNode(name).getLogFile())) {
                lines.filter(line -> line.contains("ORDER at=")).forEach(orderLines::add);
            }
        }
        return new OrderTotals(countKind(orderLines, "copy"), countKind(orderLines, "delete"));
    }

    private static long countKind(List<String> orderLines, String kind) {
        return orderLines.stream()
                .filter(line -> line.contains(" kind=" + kind + " "))
                .count();
    }
}
