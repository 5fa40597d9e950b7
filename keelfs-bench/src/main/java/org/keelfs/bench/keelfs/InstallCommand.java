package org.keelfs.bench.keelfs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "install",
        description = "Gives the dataset to a new cluster on separate machines, one step for each call.")
public final class InstallCommand implements Callable<Integer> {
    private static final String FIRST_STEP = "first-transaction";

    @Mixin
    private BenchOptions options;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(
            paramLabel = "STEP",
            description =
                    "'" + FIRST_STEP
                            + "' once, while only the newly formatted journal nodes run. Then the name of each journal node and metadata server, on its machine, while it is stopped.")
    private String step;

    @Override
    public Integer call() throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        if (step.equals(FIRST_STEP)) {
            Path stateDirectory = Files.createTempDirectory(FIRST_STEP);
            try {
                FirstTransaction.commit(configuration, stateDirectory);
            } finally {
                PathUtils.deleteDirectory(stateDirectory);
            }
            return 0;
        }
        Path dataDirectory = NodeSettings.getDirectory(configuration, step);
        switch (NodeKind.ofName(step)) {
            case JOURNAL_NODE ->
                KeelfsDataset.installOnJournalNode(KeelfsDeployment.prepareDataset(options), dataDirectory);
            case METADATA_SERVER ->
                KeelfsDataset.installOnServer(KeelfsDeployment.prepareDataset(options), dataDirectory, configuration);
            default ->
                throw new ConfigurationException(
                        "STEP must be " + FIRST_STEP + ", a journal node or a metadata server, got " + step);
        }
        return 0;
    }
}
