package org.keelfs.cli.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.core.config.ClusterKey;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ReloadingValue;
import org.keelfs.core.config.SecretFile;
import org.keelfs.metadata.admin.S3Operations;
import org.keelfs.metadata.admin.proto.ActionResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs admin secret}. */
@Command(
        name = "secret",
        description = "Changes the cluster secret without a restart.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {SecretCommand.Rotate.class, SecretCommand.Retire.class})
final class SecretCommand {
    /** Changes this machine's secret file in steps, each only after every node has read the one before. */
    abstract static class FileChange extends AdminSubcommand {
        @Mixin
        private WaitOptions wait;

        @Option(
                names = "--skip",
                paramLabel = "NODE",
                split = ",",
                description = "Do not wait for this stopped node. It needs the new file before it starts.")
        private List<String> skippedNodes = new ArrayList<>();

        final Path getFile() {
            return cluster.loadConfiguration().get(ClusterSettings.SECRET_FILE);
        }

        final void publishFile(AdminClient client, SecretFile contents) throws IOException {
            contents.replaceFile(getFile());
            waitForNodes(client, contents);
        }

        final void waitForNodes(AdminClient client, SecretFile contents) throws IOException {
            List<Integer> keyIds =
                    contents.createKeys().stream().map(ClusterKey::getId).toList();
            try (NodeKeys nodes = new NodeKeys(cluster.loadConfiguration(), client, skippedNodes)) {
                wait.waitUntilClear(
                        "all nodes to read " + getFile(),
                        ReloadingValue.POLL_INTERVAL,
                        () -> nodes.findWaitReason(keyIds));
            }
            // Routers answer no query. Each reads the file of its metadata server.
            Uninterruptibles.sleepUninterruptibly(ReloadingValue.POLL_INTERVAL.multipliedBy(2));
        }

        final int printSummary(String summary) {
            return printResult(ActionResult.newBuilder().setSummary(summary).build());
        }
    }

    @Command(
            name = "rotate",
            description =
                    "Adds a new key to the secret file, waits until every node has read it, and then makes it the signing key."
                            + " Tokens of earlier keys stay valid. Run it again to resume an interrupted rotation.")
    static final class Rotate extends FileChange {
        @Override
        int run(AdminClient client) throws IOException {
            SecretFile contents = SecretFile.read(getFile());
            if (!contents.hasNextKey() && contents.createKeys().size() == SecretFile.MAX_KEY_COUNT) {
                throw new IOException("the secret has " + SecretFile.MAX_KEY_COUNT
                        + " keys, which is the limit; run 'keelfs admin secret retire' first");
            }
            waitForNodes(client, contents);
            if (!contents.hasNextKey()) {
                contents = contents.addNextKey();
                publishFile(client, contents);
            }
            contents = contents.activateNextKey();
            publishFile(client, contents);
            return printSummary("The nodes sign with the new key "
                    + contents.createKeys().getFirst().getId()
                    + ". Earlier keys are accepted until 'keelfs admin secret retire'.");
        }
    }

    @Command(
            name = "retire",
            description = "Removes the keys that rotations have replaced, and so invalidates what they have signed.")
    static final class Retire extends FileChange {
        @Option(
                names = {"-y", "--yes"},
                description = "Do not ask for confirmation.")
        private boolean confirmed;

        @Override
        int run(AdminClient client) throws IOException {
            SecretFile contents = SecretFile.read(getFile());
            if (contents.getPreviousKeyCount() > 0) {
                Confirmation.askOperator(spec, confirmed, """
                        Block tokens, delegation tokens and data encryption keys from before the last rotation will be refused.
                        - Jobs that hold such a delegation token fail.
                        - Go and Rust clients that started before it can fail, until they are restarted.""");
                waitForNodes(client, contents);
                var _ = client.call(S3Operations.REENCRYPT_KEYS, Empty.getDefaultInstance(), "secret retire");
            }
            publishFile(client, contents.removePreviousKeys());
            return printSummary("The nodes accept no replaced key.");
        }
    }

    private SecretCommand() {}
}
