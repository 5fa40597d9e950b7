package org.keelfs.cli.admin;

import java.io.IOException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.metadata.admin.proto.ActionResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keelfs admin wait-healthy}. */
@Command(
        name = "wait-healthy",
        description =
                "Returns when another node may be stopped: every journal node stores new records, every standby can take over, every router answers,"
                        + " every storage node has reported, and no open or closed block is unreadable or under-replicated."
                        + " Progress goes to standard error.")
final class WaitHealthyCommand extends AdminSubcommand {
    @Mixin
    private WaitOptions waitOptions;

    @Override
    int run(AdminClient client) throws IOException {
        waitOptions.waitUntilClear("the cluster to be healthy", new ClusterProbe(client)::findUnhealthyReason);
        return printResult(
                ActionResult.newBuilder().setSummary("The cluster is healthy").build());
    }
}
