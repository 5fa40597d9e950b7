package org.keelfs.test.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.metadata.admin.S3Operations;
import org.keelfs.metadata.s3.proto.Bucket;
import org.keelfs.metadata.s3.proto.S3RegistryEdit;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSettings;
import org.keelfs.test.blackbox.checker.ClusterParameters;
import org.keelfs.test.blackbox.checker.Findings;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.workload.LoadParameters;
import org.keelfs.test.blackbox.workload.Workload;

/** The black-box test on one machine. */
final class LocalRun {
    private static final ClusterParameters PARAMETERS =
            new ClusterParameters(ClusterSpec.DEFAULT.rackCount(), Duration.ofSeconds(8), 100_000_000);

    private static final Map<String, String> SETTINGS = Map.of(
            "storage.log-replica-changes",
            "true",
            // A read that is blocked behind a held change shows only if the hold is well above the time for delivery.
            "safemode.grace-period",
            "4s",
            "membership.silence-timeout",
            "3s",
            "membership.absence-timeout",
            PARAMETERS.absenceTimeout().toSeconds() + "s",
            "membership.correlated-absence-timeout",
            PARAMETERS.absenceTimeout().toSeconds() + "s");

    private LocalRun() {}

    /** Runs {@code roundCount} rounds of {@link FaultInjector} on a new cluster, and checks the record. */
    static Findings runAndCheck(
            RunDirectory directory,
            int roundCount,
            LoadParameters load,
            boolean hasS3Clients,
            boolean checksRefusalTimes)
            throws IOException, InterruptedException {
        Files.createDirectories(directory.path());
        try (JsonLines<Fault> faultLog = new JsonLines<>(directory.getFaultFile());
                LocalCluster cluster = LocalCluster.start(
                        directory.getClusterDirectory(), ClusterSpec.DEFAULT.withSettings(SETTINGS));
                Workload workload = new Workload(
                        cluster.createClientConfiguration(), "/blackbox", directory.getHistoryFile(), load.seed())) {
            if (hasS3Clients) {
                workload.startS3Clients(load, addS3Gateway(cluster), directory.getDriverDirectory());
            }
            workload.startClients(load.maxThinkTime(), load.replications());
            workload.startMixedClients(
                    load,
                    ClientSettings.readSiteFiles(cluster.getDirectory().resolve("client-conf")),
                    directory.getDriverDirectory());
            workload.startDuplicatingClients(load.maxThinkTime());
            FaultInjector injector = new FaultInjector(
                    cluster, faultLog, load.seed(), Collections.min(load.replications()) >= 3, checksRefusalTimes);
            for (int round = 0; round < roundCount; round++) {
                injector.runRound(PARAMETERS);
            }
            workload.finishRun();
        }
        return directory.checkRun(PARAMETERS);
    }

    /** Returns the environment of its clients. */
    private static Map<String, String> addS3Gateway(LocalCluster cluster) throws IOException {
        cluster.addS3Gateway(0);
        S3RegistryEdit addition = S3RegistryEdit.newBuilder()
                .setBucket(Bucket.newBuilder().setName(ClientKind.S3_BUCKET).setDirectory("/"))
                .build();
        cluster.getAdminClient().call(S3Operations.CHANGE, addition, "");
        Map<String, String> environment = new HashMap<>(cluster.getS3Gateway().readEnvironment());
        environment.put("AWS_ALLOW_HTTP", "true");
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        return environment;
    }
}
