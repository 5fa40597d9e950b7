package org.keelfs.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Output;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.Members;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.journal.node.NodeRestorer;
import org.keelfs.metadata.restore.RestoreRecords;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelfs backup restore}. */
@Command(
        name = "restore",
        description = {
            "Fills the empty directories of stopped journal nodes from a backup. It never overwrites data.",
            "A backup of feature version 1 to 3 is raised to version 4.",
            "The cluster then holds safe mode until 'keelfs admin safemode override-rollback' starts a new incarnation."
        })
final class RestoreCommand implements Callable<Integer> {
    /** The options for a cluster whose journal nodes are on separate machines. */
    static final class SingleNode {
        @Option(
                names = "--name",
                paramLabel = "NODE",
                required = true,
                description = "Restore only this journal node. Default: all of them, on this machine.")
        private String name;

        @Option(
                names = "--epoch",
                paramLabel = "N",
                required = true,
                description = "Run 'date +%%s' once, and pass its result for every journal node.")
        private long epoch;
    }

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @ArgGroup(exclusive = false)
    private @Nullable SingleNode singleNode;

    @Parameters(paramLabel = "BACKUP", description = "The directory that 'keelfs backup create' wrote.")
    private Path backupPath;

    @Override
    public Integer call() throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        try (ProcessRuntime runtime = new ProcessRuntime(configuration)) {
            restoreNodes(runtime, configuration);
        }
        return ExitCode.SUCCESS;
    }

    private void restoreNodes(ProcessRuntime runtime, Configuration configuration) throws IOException {
        List<Integer> nodeIndexes = singleNode != null
                ? List.of(NodeKind.JOURNAL_NODE.parseIndex(singleNode.name.strip(), configuration))
                : Members.ofConfiguration(configuration).journalNodes().getVoterIndexes();
        long epoch = singleNode != null ? singleNode.epoch : Instant.now().getEpochSecond();
        NodeRestorer restorer = new NodeRestorer(runtime, configuration, backupPath, epoch);
        BackupSummary summary = BackupSummary.of(restorer.getManifest());
        for (int nodeIndex : nodeIndexes) {
            restorer.checkTarget(nodeIndex, getDirectory(configuration, nodeIndex));
        }
        for (int nodeIndex : nodeIndexes) {
            restorer.restore(
                    nodeIndex,
                    getDirectory(configuration, nodeIndex),
                    RestoreRecords.createRecords(summary.describe()));
        }
        output.print(summary, _ -> """
                Restored %s from the %s.
                When all journal nodes are restored, start the cluster, wait for the storage nodes to report, and run
                'keelfs admin safemode override-rollback'.""".formatted(
                nodeIndexes.stream().map(NodeKind.JOURNAL_NODE::getNodeName).toList(), summary.describe()));
    }

    private static Path getDirectory(Configuration configuration, int nodeIndex) {
        return NodeSettings.getDirectory(configuration, NodeKind.JOURNAL_NODE.getNodeName(nodeIndex));
    }
}
