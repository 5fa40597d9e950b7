package org.keelfs.bench.sharing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.load.Mix;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.cli.audit.AuditSettings;
import org.keelfs.metadata.namespace.NamespaceSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures one side of a comparison. Both sides change every inode first, and authorize the load through a group. */
@Command(
        name = "sharing-cost",
        description = "Measures calls and cold restarts with an ACL on every inode, nested quotas, a group file and the"
                + " audit log. KeelFS only.")
public final class SharingCostCommand extends BenchCommand {
    private static final String GROUP = "pipelines";
    private static final int PROJECT_COUNT = 1_000;
    private static final int MAX_QUOTA_DEPTH = 3;
    private static final int RESTART_COUNT = 5;
    private static final int BACKLOG_OPERATIONS_PER_SECOND = 10_000;
    private static final Duration BACKLOG_DURATION = Duration.ofSeconds(7);

    @Option(names = "--control", description = "Uses none of these features.")
    private boolean control;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        results.put("control", control);
        try (KeelfsDeployment deployment = new KeelfsDeployment(options, runDirectory, createSettings(runDirectory))) {
            deployment.suspendCheckpoints(RESTART_COUNT);
            deployment.startAll();
            Progress.print("setting the access of every inode");
            try (var superuser = (DistributedFileSystem) deployment.getCluster().createFileSystem()) {
                TreeWalker.visitTree(
                        superuser, new org.apache.hadoop.fs.Path("/"), status -> setAccess(superuser, status));
            }
            try (Load load = Load.startLightClients(loadOptions.createSpec("light", deployment, true), runDirectory)) {
                measureCalls(deployment, load, results);
                load.pause();
                deployment.writeCheckpoint();
                load.setRate(Mix.INGEST, BACKLOG_OPERATIONS_PER_SECOND);
                LoadOptions.sleep(BACKLOG_DURATION);
                load.pause();
                List<Map<String, Double>> timelines = new ArrayList<>();
                for (int index = 0; index < RESTART_COUNT; index++) {
                    timelines.add(deployment.restartCold());
                }
                results.put("timelines", timelines);
                results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
            }
        }
    }

    private Map<String, String> createSettings(Path runDirectory) throws IOException {
        if (control) {
            return Map.of(
                    AuditSettings.MAX_SIZE.name(),
                    "0B",
                    NamespaceSettings.GROUP_MEMBERSHIPS.name(),
                    DatasetSpec.OWNER + ":" + GROUP);
        }
        Path groupFile = Files.writeString(runDirectory.resolve("groups"), GROUP + ":" + DatasetSpec.OWNER);
        return Map.of(NamespaceSettings.GROUP_SOURCE.name(), groupFile.toString());
    }

    private void setAccess(DistributedFileSystem superuser, FileStatus status) throws IOException {
        var path = status.getPath();
        if (status.isDirectory()) {
            // An owner's access does not depend on the ACL.
            superuser.setOwner(path, "steward", GROUP);
        }
        if (control) {
            superuser.setPermission(path, new FsPermission("775"));
            return;
        }
        var directory = status.isDirectory() ? path : path.getParent();
        String entries = "user::rwx,user:auditor:r-x,group::r-x,group:lab%d:r-x,group:%s:rwx,other::r-x"
                .formatted(Math.floorMod(directory.toUri().getPath().hashCode(), PROJECT_COUNT), GROUP);
        String defaults = status.isDirectory() ? ",default:" + entries.replace(",", ",default:") : "";
        superuser.setAcl(path, AclEntry.parseAclSpec(entries + defaults, true));
        if (status.isDirectory() && path.depth() <= MAX_QUOTA_DEPTH) {
            superuser.setQuota(path, Long.MAX_VALUE / 2, Long.MAX_VALUE / 2);
        }
    }

    private void measureCalls(KeelfsDeployment deployment, Load load, Results results) throws IOException {
        long epoch = deployment.getEpoch();
        List<ProcessHandle> serverProcesses = deployment.isolateActive();
        loadOptions.warmUp(load, results);
        CpuUsage cpuUsage = new CpuUsage();
        LoadOptions.sleep(loadOptions.getInterval());
        Duration serverTime = cpuUsage.getUsedTime(serverProcesses);
        LoadSummary summary = LoadOptions.takeSummary(load, "measured", results);
        results.put(
                "serverMicrosPerCall",
                serverTime.toNanos() / 1e3 / summary.callLatencies().getTotalCount());
        results.put("medianMillis", summary.getLatencyMillis(50));
        results.put("p99Millis", summary.getLatencyMillis(99));
        results.addViolations(deployment.getEpoch() - epoch, "an election without a fault");
    }
}
