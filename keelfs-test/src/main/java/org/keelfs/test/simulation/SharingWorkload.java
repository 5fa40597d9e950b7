package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.Quota;

/**
 * The ACL, quota and trash calls of one client, on directories that no other client changes. So it must read back exactly
 * what it has set. The comparison of server states (I3) covers these tables after restarts, failovers and undos.
 */
final class SharingWorkload {
    static final Duration TRASH_RETENTION = Duration.ofSeconds(3);

    private static final String TRASH_PATH = "/user/" + SimulatedCluster.SUPERUSER + "/.Trash/Current";
    private static final int DIRECTORY_COUNT = 3;
    private static final List<String> USERS = List.of("alice", "bob");

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final RandomGenerator random;
    private final Map<Long, Long> removalNanosByFileId = new LinkedHashMap<>();
    private int nameCount;

    SharingWorkload(SimulatedCluster cluster, ReferenceState reference, RandomGenerator random) {
        this.cluster = cluster;
        this.reference = reference;
        this.random = random;
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        String path = "/shared/" + random.nextInt(DIRECTORY_COUNT);
        return client.call(new Mkdirs(path, 0755, true)).thenCompose(_ -> changeDirectory(client, path));
    }

    /** Checks that nothing has left the trash before its retention, and returns whether everything has left it. */
    boolean checkTrash() {
        removalNanosByFileId.entrySet().removeIf(removal -> {
            boolean expired = reference.state.namespace().getTree().findLinkedInode(removal.getKey()) == 0;
            long ageNanos = cluster.simulation.nowNanos() - removal.getValue();
            check(
                    !expired || ageNanos >= TRASH_RETENTION.toNanos(),
                    "trash: file id %d expired after %d ns",
                    removal.getKey(),
                    ageNanos);
            return expired;
        });
        return removalNanosByFileId.isEmpty();
    }

    private CompletableFuture<?> changeDirectory(ClusterClient client, String path) {
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> addAclEntry(client, path);
            case 3 -> client.call(new ChangeAcl(path, ChangeAcl.Operation.REMOVE_ALL, List.of()));
            case 4 -> client.call(new SetOwner(path, drawUser(), null));
            case 5, 6 -> setQuota(client, path);
            case 7, 8, 9 -> createChild(client, path);
            case 10 -> moveToTrash(client, path);
            default -> client.call(new Delete(path, true));
        };
    }

    private CompletableFuture<?> addAclEntry(ClusterClient client, String path) {
        AclEntry entry = new AclEntry(random.nextBoolean(), AclEntry.Type.USER, drawUser(), random.nextInt(6, 8));
        return client.call(new ChangeAcl(path, ChangeAcl.Operation.MODIFY_ENTRIES, List.of(entry)))
                .thenCompose(_ -> client.call(new GetAclStatus(path)))
                .thenAccept(status ->
                        check(status.entries().contains(entry), "I1: %s has %s, without %s", path, status, entry));
    }

    private CompletableFuture<?> setQuota(ClusterClient client, String path) {
        Quota quota = random.nextInt(4) == 0 ? Quota.NONE : new Quota(random.nextInt(1, 4), random.nextInt(1, 1 << 20));
        return client.call(new SetQuota(path, quota.nameCount(), quota.spaceBytes()))
                .thenCompose(_ -> client.call(new GetContentSummary(path)))
                .thenAccept(summary ->
                        check(summary.quota().equals(quota), "I1: %s has %s, expected %s", path, summary, quota));
    }

    /** The child inherits the default ACL, and must be refused if the name quota is used up. */
    private CompletableFuture<?> createChild(ClusterClient client, String path) {
        return client.call(new Mkdirs(path + "/" + ++nameCount, 0755, false))
                .thenCompose(_ -> client.call(new GetContentSummary(path)))
                .thenAccept(summary -> check(
                        summary.quota().nameCount() == Quota.UNLIMITED
                                || summary.directoryCount() <= summary.quota().nameCount(),
                        "quota: %s has grown to %s",
                        path,
                        summary));
    }

    private CompletableFuture<?> moveToTrash(ClusterClient client, String path) {
        return client.call(new Mkdirs(TRASH_PATH, 0700, true))
                .thenCompose(_ -> client.call(new GetFileInfo(path, false, false)))
                .thenCompose(status -> {
                    long removalNanos = cluster.simulation.nowNanos();
                    return client.call(new Rename2(path, TRASH_PATH + "/" + ++nameCount, false, true))
                            .thenAccept(_ -> removalNanosByFileId.put(
                                    status.orElseThrow().fileId(), removalNanos));
                });
    }

    private String drawUser() {
        return USERS.get(random.nextInt(USERS.size()));
    }
}
