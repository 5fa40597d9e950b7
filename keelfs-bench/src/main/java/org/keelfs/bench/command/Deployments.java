package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.RunOptions.SystemKind;
import org.keelfs.bench.hdfs.HdfsDeployment;
import org.keelfs.bench.keelfs.KeelfsDeployment;

/** Starts the system that the options name. */
final class Deployments {
    private Deployments() {}

    /** Returns a deployment with an active server and a ready standby. */
    static Deployment start(BenchOptions options, Path runDirectory, boolean growsBacklog) throws IOException {
        if (options.getSystem() == SystemKind.HDFS) {
            return new HdfsDeployment(options, runDirectory);
        }
        KeelfsDeployment deployment = new KeelfsDeployment(options, runDirectory, Map.of());
        if (growsBacklog) {
            deployment.suspendCheckpoints();
        }
        deployment.startAll();
        return deployment;
    }

    static Path prepareDataset(BenchOptions options) throws IOException {
        return options.getSystem() == SystemKind.HDFS
                ? HdfsDeployment.prepareDataset(options)
                : KeelfsDeployment.prepareDataset(options);
    }
}
