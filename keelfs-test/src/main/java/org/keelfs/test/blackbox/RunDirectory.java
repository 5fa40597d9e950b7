package org.keelfs.test.blackbox;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.test.blackbox.checker.ClusterParameters;
import org.keelfs.test.blackbox.checker.Findings;
import org.keelfs.test.blackbox.checker.HistoryChecker;
import org.keelfs.test.blackbox.checker.StorageEvent;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;

/**
 * The evidence of one run.
 *
 * <pre>
 * history.jsonl               every call, as an {@link Operation}
 * faults.jsonl                every fault, as a {@link Fault}
 * cluster/storage-N/node.log  each storage node's log since its format
 * clients/                    the logs of the Go and Rust clients
 * violations.txt              every violation of the last check
 * </pre>
 */
record RunDirectory(Path path) {
    Path getHistoryFile() {
        return path.resolve("history.jsonl");
    }

    Path getFaultFile() {
        return path.resolve("faults.jsonl");
    }

    Path getClusterDirectory() {
        return path.resolve("cluster");
    }

    Path getDriverDirectory() {
        return path.resolve("clients");
    }

    Findings checkRun(ClusterParameters parameters) throws IOException {
        List<StorageEvent> events = new ArrayList<>();
        try (DirectoryStream<Path> nodes = Files.newDirectoryStream(getClusterDirectory(), "storage-*")) {
            for (Path node : nodes) {
                events.addAll(StorageEvent.readLog(node.getFileName().toString(), node.resolve("node.log")));
            }
        }
        if (events.stream().noneMatch(event -> event.type() == StorageEvent.Type.REPLICA)) {
            throw new IOException("no storage node log under " + getClusterDirectory()
                    + " has a REPLICA line; the nodes need storage.log-replica-changes = true");
        }
        Findings findings = HistoryChecker.checkRun(
                JsonLines.readAll(getHistoryFile(), Operation.class),
                JsonLines.readAll(getFaultFile(), Fault.class),
                events,
                parameters);
        Files.write(
                path.resolve("violations.txt"),
                findings.getViolations().entrySet().stream()
                        .flatMap(entry -> entry.getValue().stream().map(evidence -> entry.getKey() + " " + evidence))
                        .toList());
        return findings;
    }
}
