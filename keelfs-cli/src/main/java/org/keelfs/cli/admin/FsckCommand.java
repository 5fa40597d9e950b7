package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.BlockReport;
import org.keelfs.metadata.admin.proto.BlockReportRequest;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code keelfs admin fsck}. */
@Command(
        name = "fsck",
        description =
                "Checks every block, and tells those that wait for a node from those that are lost. Exits with 1 if"
                        + " any is unreadable.")
final class FsckCommand extends AdminSubcommand {
    @Option(
            names = "--block",
            paramLabel = "ID",
            converter = BlockIdConverter.class,
            description = "Show this block's replicas, and why it is or is not being copied or deleted.")
    private @Nullable Long blockId;

    @Parameters(arity = "0..1", paramLabel = "PATH", description = "Check only this file or directory. Default: /.")
    private String path = "/";

    @Option(names = "--limit", paramLabel = "N", description = "List at most N unreadable blocks. Default: 100.")
    private int maxListedBlockCount = 100;

    @Override
    int run(AdminClient client) throws IOException {
        if (blockId != null && !path.equals("/")) {
            throw new ParameterException(spec.commandLine(), "give PATH or --block, not both");
        }
        if (blockId != null) {
            BlockReportRequest request =
                    BlockReportRequest.newBuilder().setBlockId(blockId).build();
            output.print(client.call(RepairOperations.EXPLAIN_BLOCK, request, ""), FsckCommand::formatBlock);
            return ExitCode.SUCCESS;
        }
        FsckRequest request = FsckRequest.newBuilder()
                .setMaxListedBlockCount(maxListedBlockCount)
                .setPath(path)
                .build();
        FsckReport report =
                client.call(path.equals("/") ? RepairOperations.FSCK : RepairOperations.FSCK_PATH, request, "");
        output.print(report, FsckCommand::formatReport);
        return report.getWaitingBlocks() + report.getLostBlocks() == 0 ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }

    private static String formatReport(FsckReport report) {
        String summary = Text.formatTable(List.of(
                List.of("Closed blocks", Text.formatCount(report.getBlockCount())),
                List.of("Open blocks", Text.formatCount(report.getOpenBlocks())),
                List.of("Open, missing a member", Text.formatCount(report.getDegradedOpenBlocks())),
                List.of("Due for copying", formatAmount(report.getUnderReplicatedBlocks(), report.getMissingBytes())),
                List.of("Held for awaited nodes", formatAmount(report.getHeldBlocks(), report.getHeldBytes())),
                List.of("Due for cleanup", Text.formatCount(report.getCleanupBlocks())),
                List.of("Unreadable, waiting", Text.formatCount(report.getWaitingBlocks())),
                List.of("Lost", Text.formatCount(report.getLostBlocks())),
                List.of(
                        "Awaited nodes",
                        report.getAwaitedNodesCount() == 0
                                ? "none"
                                : Text.abbreviateNames(report.getAwaitedNodesList()))));
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("BLOCK", "STATE", "FILE"));
        report.getUnreadableBlocksList()
                .forEach(block -> rows.add(List.of(
                        Long.toString(block.getBlockId()),
                        (block.getOpen() ? "open, " : "") + (block.getLost() ? "lost" : "waiting"),
                        block.getPath())));
        report.getDegradedOpenFilesList().stream()
                .filter(path -> report.getUnreadableBlocksList().stream()
                        .noneMatch(block -> block.getOpen() && block.getPath().equals(path)))
                .forEach(path -> rows.add(List.of("last", "open, missing a member", path)));
        return rows.size() == 1 ? summary : summary + "\n\n" + Text.formatTable(rows);
    }

    private static String formatAmount(long blockCount, long byteCount) {
        return Text.formatCount(blockCount) + " (" + Text.formatBytes(byteCount) + ")";
    }

    private static String formatBlock(BlockReport block) {
        List<String> paragraphs = new ArrayList<>();
        if (!block.getPath().isEmpty()) {
            paragraphs.add(Text.escape("Block " + block.getBlockId() + " of " + block.getPath() + ": generation "
                    + block.getGenerationStamp() + ", " + block.getLength() + " bytes, replication "
                    + block.getReplication()));
        }
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NODE", "RACK", "REACHABLE", "GENERATION", "LENGTH", "VERDICT"));
        block.getReplicasList()
                .forEach(replica -> rows.add(List.of(
                        replica.getNode(),
                        replica.getRack(),
                        replica.getReachable() ? "yes" : "no",
                        Long.toString(replica.getGenerationStamp()),
                        Long.toString(replica.getLength()),
                        replica.getVerdict())));
        paragraphs.add(rows.size() == 1 ? "No replica is reported." : Text.formatTable(rows));
        paragraphs.add(block.getExplanationList().stream().map(Text::escape).collect(Collectors.joining("\n")));
        return String.join("\n\n", paragraphs);
    }
}
