package org.keelfs.bench.sharing;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivilegedAction;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.Trash;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.DirectoryTree;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.MeasurementCommand;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.support.Polling;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.namespace.NamespaceSettings;
import picocli.CommandLine.Command;

/** Times the calls that concern a whole tree, while another user makes changes. */
@Command(
        name = "sharing",
        description = "Times quotas, ACLs, fsck and the trash on a tree of ten files and on the dataset. KeelFS only.")
public final class SharingCommand extends MeasurementCommand {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int SMALL_TREE_FILE_COUNT = 10;
    private static final long QUOTA = Long.MAX_VALUE / 2;
    private static final List<AclEntry> ACL = AclEntry.parseAclSpec("group:oncology:r-x", true);

    /** The duration of a step, and of the other user's longest change during it. */
    record Timing(double millis, double longestOtherChangeMillis) {}

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        try (KeelfsDeployment deployment =
                new KeelfsDeployment(options, runDirectory, Map.of(NamespaceSettings.TRASH_RETENTION.name(), "3s"))) {
            deployment.startAll();
            LocalCluster cluster = deployment.getCluster();
            long epoch = deployment.getEpoch();
            try (var superuser = (DistributedFileSystem) cluster.createFileSystem();
                    DistributedFileSystem owner = createFileSystem(cluster, DatasetSpec.OWNER);
                    DistributedFileSystem otherUser = createFileSystem(cluster, "other")) {
                superuser.getClient().setPermission("/", FsPermission.getDirDefault());
                otherUser.getClient().mkdirs("/other", null, false);
                Steps steps = new Steps(cluster, superuser, owner, otherUser.getClient(), results);
                for (String name : List.of("warmUp", "small")) {
                    for (int index = 0; index < SMALL_TREE_FILE_COUNT; index++) {
                        try (var output = owner.getClient().create("/" + name + "/a/tree/" + index, false)) {
                            output.write(index);
                        }
                    }
                    results.put(name, steps.timeAll("/" + name));
                }
                owner.getClient().mkdirs("/large/a/tree", null, true);
                DirectoryTree directories = new DirectoryTree(options.getDatasetSpec());
                for (int child = 1; child <= directories.getChildCount(DirectoryTree.ROOT); child++) {
                    owner.rename(toPath(directories.getPath(child)), toPath("/large/a/tree"));
                }
                results.put("large", steps.timeAll("/large"));
            }
            results.addViolations(deployment.getEpoch() - epoch, "an election without a fault");
        }
    }

    private static DistributedFileSystem createFileSystem(LocalCluster cluster, String user) {
        PrivilegedAction<DistributedFileSystem> factory =
                () -> (DistributedFileSystem) Uncheck.get(cluster::createFileSystem);
        return UserGroupInformation.createRemoteUser(user).doAs(factory);
    }

    private static org.apache.hadoop.fs.Path toPath(String text) {
        return new org.apache.hadoop.fs.Path(text);
    }

    private record Steps(
            LocalCluster cluster,
            DistributedFileSystem superuser,
            DistributedFileSystem owner,
            DFSClient otherUser,
            Results results) {
        /** Runs every step on the tree {@code ROOT/a/tree}, which the last one deletes. */
        Map<String, Object> timeAll(String root) throws IOException {
            var tree = toPath(root + "/b/deeper/tree");
            owner.mkdirs(tree.getParent());
            superuser.setQuota(toPath(root + "/b"), QUOTA, QUOTA);
            long entryCount = superuser.getQuotaUsage(toPath(root + "/a/tree")).getFileAndDirectoryCount();
            long inodeCount = getInodeCount();
            var trash = toPath("/user/" + DatasetSpec.OWNER + "/.Trash");

            owner.getConf()
                    .setLong("fs.trash.interval", owner.getServerDefaults().getTrashInterval());

            Map<String, IORunnable> steps = new LinkedHashMap<>();
            steps.put("idle", () -> LoadOptions.sleep(Duration.ofSeconds(2)));
            steps.put("setQuota", () -> superuser.setQuota(toPath(root + "/a"), QUOTA, QUOTA));
            steps.put("renameBetweenQuotas", () -> owner.rename(toPath(root + "/a/tree"), tree));
            steps.put(
                    "count",
                    () -> results.addViolations(
                            Math.abs(owner.getContentSummary(tree).getFileAndDirectoryCount() - entryCount),
                            "the renamed tree has a wrong entry count"));
            steps.put(
                    "recursiveAcl",
                    () -> TreeWalker.visitTree(owner, tree, status -> owner.modifyAclEntries(status.getPath(), ACL)));
            FsckRequest fsck = FsckRequest.newBuilder().setPath(tree.toString()).build();
            steps.put("fsck", () -> cluster.getAdminClient().call(RepairOperations.FSCK_PATH, fsck, ""));
            steps.put("moveToTrash", () -> new Trash(owner, owner.getConf()).moveToTrash(tree));
            steps.put(
                    "retention",
                    () -> Polling.waitUntil(
                            TIMEOUT, POLL_INTERVAL, "the trash to expire", () -> owner.listStatus(trash).length == 0));
            // The first removal creates /user, the home directory and its trash.
            steps.put(
                    "reclamation",
                    () -> Polling.waitUntil(
                            TIMEOUT,
                            POLL_INTERVAL,
                            "the expired inodes to be freed",
                            () -> getInodeCount() <= inodeCount - entryCount + 3));

            Map<String, Object> timings = new LinkedHashMap<>(Map.of("entries", entryCount));
            for (Map.Entry<String, IORunnable> step : steps.entrySet()) {
                timings.put(step.getKey(), timeStep(step.getValue()));
                Progress.print(root + ", " + step.getKey() + ": " + timings.get(step.getKey()));
            }
            return timings;
        }

        private long getInodeCount() throws IOException {
            return cluster.getAdminClient().getActiveStatus().getInodeCount();
        }

        private Timing timeStep(IORunnable step) throws IOException {
            CompletableFuture<Double> stepMillis = CompletableFuture.supplyAsync(() -> measureMillis(step));
            double longestMillis = 0;
            do {
                longestMillis = Math.max(
                        longestMillis, measureMillis(() -> otherUser.setTimes("/other", System.nanoTime() >>> 20, -1)));
                LoadOptions.sleep(PROBE_INTERVAL);
            } while (!stepMillis.isDone());
            return new Timing(stepMillis.join(), longestMillis);
        }

        private static double measureMillis(IORunnable action) {
            long startNanos = System.nanoTime();
            Uncheck.run(action);
            return Results.round((System.nanoTime() - startNanos) / 1e6);
        }
    }
}
