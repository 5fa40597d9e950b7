package org.keelfs.cli.admin;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.core.net.VersionProbe;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.metadata.upgrade.proto.NodeVersion;
import org.keelfs.metadata.upgrade.proto.UpgradeStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keelfs admin upgrade}. */
@Command(
        name = "upgrade",
        description = "Shows or finalizes a rolling upgrade.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
    @Command(name = "status", description = "Prints the feature version, and the nodes that still have to be upgraded.")
    static final class Status extends AdminSubcommand {
        @Override
        int run(AdminClient client) throws IOException {
            output.print(
                    client.call(UpgradeOperations.STATUS, Empty.getDefaultInstance(), ""),
                    UpgradeCommand::formatStatus);
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Enables this release's formats, once every node runs it. The cluster cannot be rolled back afterwards.")
    static final class Finalize extends AdminSubcommand {
        @Mixin
        private Confirmation confirmation;

        @Override
        int run(AdminClient client) throws IOException {
            int targetVersion = client.call(UpgradeOperations.STATUS, Empty.getDefaultInstance(), "")
                    .getTargetVersion();
            if (targetVersion < FeatureVersion.NEWEST) {
                throw new IOException(describeEarlierServer(targetVersion));
            }
            String reason = confirmation.confirm("""
                    The cluster will write the formats of feature version %d.
                    - An older release can then neither join it nor read its data or later backups.
                    - This cannot be undone.""".formatted(targetVersion));
            return printResult(client.call(UpgradeOperations.FINALIZE, Empty.getDefaultInstance(), reason));
        }
    }

    private UpgradeCommand() {}

    private static String describeEarlierServer(int supportedVersion) {
        return "the active metadata server supports only feature version " + supportedVersion
                + "; upgrade the metadata servers first";
    }

    private static String formatStatus(UpgradeStatus status) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("Feature version", status.getFeatureVersion() + "; " + describeNextStep(status)));
        status.getNodesList().stream()
                .collect(Collectors.groupingBy(
                        NodeVersion::getSupportedVersion,
                        TreeMap::new,
                        Collectors.mapping(NodeVersion::getName, Collectors.toList())))
                .forEach((version, names) -> rows.add(List.of(
                        version == VersionProbe.UNKNOWN ? "No answer" : "Support version " + version,
                        Text.abbreviateNames(names))));
        return Text.formatTable(rows);
    }

    private static String describeNextStep(UpgradeStatus status) {
        if (status.getTargetVersion() < FeatureVersion.NEWEST) {
            return describeEarlierServer(status.getTargetVersion());
        }
        if (status.getFeatureVersion() == status.getTargetVersion()) {
            return "finalized";
        }
        return "not finalized, so a rollback is possible; "
                + (status.getPendingNodesCount() == 0
                        ? "'keelfs admin upgrade finalize' sets version "
                        : status.getPendingNodesCount() + " nodes are not known to support version ")
                + status.getTargetVersion();
    }
}
