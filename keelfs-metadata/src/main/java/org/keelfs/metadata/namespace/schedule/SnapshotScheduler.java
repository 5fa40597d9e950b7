package org.keelfs.metadata.namespace.schedule;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.ScheduleSnapshots;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.ScheduleTable;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.DirectorySnapshotCalls;
import org.keelfs.metadata.namespace.change.TrashEmptier;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshot;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.Rule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the snapshot schedules on the active server.
 *
 * <p>In each period of the wall clock a rule takes the snapshot that is named after the period, deletes its oldest snapshots beyond
 * the number that it keeps, and then journals the period as done. Each step can be repeated, so a failover between them does no harm.
 * Nothing expires by age. A period that does not follow the last one may come from a wrong clock, so its snapshot displaces no other,
 * and no period is done twice (I2).
 */
public final class SnapshotScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotScheduler.class);
    private static final Duration SLICE_INTERVAL = Duration.ofMillis(2);

    /** A slice ends after this much work. An edit counts {@link #EDIT_COST}, and a visited schedule or snapshot 1. */
    private static final int SLICE_COST = 4096;

    private static final int EDIT_COST = 128;

    /** Bounds a rule's snapshots beyond its kept count, while none of its periods follows the one before. */
    private static final int MAX_SURPLUS_COUNT = 16;

    private final CallSupport support;
    private final DirectoryTree tree;
    private final DirectorySnapshots snapshots;
    private final ScheduleTable schedules;
    private final DirectorySnapshotCalls snapshotCalls;
    private final EditWriter edits;
    private final EventLoop loop;
    private final Clock clock;
    private final Map<Long, String> errorsByFileId = new HashMap<>();
    private int remainingCost;
    private boolean passRunning;
    private boolean quorumReached = true;
    private boolean closed;

    public SnapshotScheduler(CallSupport support, EventLoop loop, Clock clock) {
        this.support = support;
        this.loop = loop;
        this.clock = clock;
        tree = support.state().getTree();
        snapshots = support.state().getSnapshots().getCatalog();
        schedules = support.state().getSchedules();
        snapshotCalls = new DirectorySnapshotCalls(support, clock);
        edits = support.edits();
    }

    public Done setSchedule(Call call, ScheduleSnapshots request) throws ClientException {
        if (!call.getUser().superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Permission denied: user " + call.getUser().name()
                            + " is no superuser, and cannot schedule snapshots");
        }
        ScheduleRules.checkRules(request.rules());
        int root = support.resolver().resolveSnapshotRoot(call.getUser(), request.path(), 0);
        long fileId = tree.getInodes().getFileId(root);
        SnapshotSchedule oldSchedule = schedules.findSchedule(fileId);
        SnapshotSchedule.Builder schedule = SnapshotSchedule.newBuilder().setFileId(fileId);
        for (Rule rule : request.rules()) {
            // An unchanged rule keeps its progress.
            Rule.Builder newRule = rule.toBuilder().clearDonePeriodStart().clearDoneRanges();
            schedule.addRules((oldSchedule == null ? List.<Rule>of() : oldSchedule.getRulesList())
                    .stream()
                            .filter(oldRule -> oldRule.getIntervalSeconds() == rule.getIntervalSeconds())
                            .map(oldRule -> oldRule.getKeptCount() == rule.getKeptCount()
                                    ? oldRule
                                    : newRule.addAllDoneRanges(oldRule.getDoneRangesList())
                                            .build())
                            .findFirst()
                            .orElseGet(newRule::build));
        }
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setSetSchedule(schedule));
        errorsByFileId.remove(fileId);
        return Done.INSTANCE;
    }

    /** Returns why the schedule of the directory {@code fileId} could not take its last snapshot, or an empty text. */
    public String getError(long fileId) {
        return errorsByFileId.getOrDefault(fileId, "");
    }

    /** Starts a pass over all schedules, unless one is running. */
    public void runMaintenance() {
        if (!passRunning) {
            runSlice(0);
        }
    }

    /** Called when the server loses or regains its journal majority. Without one, a pass would only add records to undo. */
    public void setQuorumReached(boolean quorumReached) {
        this.quorumReached = quorumReached;
    }

    public void close() {
        closed = true;
    }

    private void runSlice(long firstFileId) {
        passRunning = false;
        if (closed || !quorumReached || support.cluster().replicas().findSafeModeReason() != null) {
            return;
        }
        remainingCost = SLICE_COST;
        SnapshotSchedule schedule = schedules.findNextSchedule(firstFileId);
        while (schedule != null && remainingCost > 0 && runSchedule(schedule)) {
            schedule = schedules.findNextSchedule(schedule.getFileId() + 1);
        }
        if (schedule != null) {
            passRunning = true;
            long nextFileId = schedule.getFileId();
            loop.schedule(SLICE_INTERVAL, () -> runSlice(nextFileId));
        }
    }

    /** Returns false if the slice has ended before the schedule's work. */
    private boolean runSchedule(SnapshotSchedule schedule) {
        remainingCost--;
        int root = tree.getInodes().findInode(schedule.getFileId());
        if (root == 0 || !tree.getInodes().isSnapshotRoot(root)) {
            appendSchedule(schedule.toBuilder().clearRules());
            return true;
        }
        long nowMillis = clock.wallTimeMillis();
        for (int index = 0; index < schedule.getRulesCount(); index++) {
            Rule rule = schedule.getRules(index);
            long periodStart = ScheduleRules.getPeriodStart(rule, nowMillis);
            if (rule.hasDonePeriodStart() && rule.getDonePeriodStart() == periodStart) {
                continue;
            }
            if (TrashEmptier.isRemoved(tree, root)) {
                return pauseSchedule(root);
            }
            boolean isDone = ScheduleRules.isDone(rule, periodStart);
            String error = isDone ? "" : takeSnapshot(root, ScheduleRules.formatName(rule, periodStart), nowMillis);
            if (!expireSnapshots(root, rule, periodStart, !error.isEmpty())) {
                return false;
            }
            if (error.isEmpty()) {
                Rule.Builder updated = rule.toBuilder().setDonePeriodStart(periodStart);
                if (!isDone && edits.isAtLeast(FeatureVersion.SCHEDULE_HISTORY)) {
                    updated.clearDoneRanges().addAllDoneRanges(ScheduleRules.addDonePeriod(rule, periodStart));
                }
                schedule = appendSchedule(schedule.toBuilder().setRules(index, updated));
            } else if (!error.equals(errorsByFileId.put(schedule.getFileId(), error))) {
                LOG.warn(
                        "The schedule of the directory with file id {} took no snapshot: {}",
                        schedule.getFileId(),
                        error);
            }
        }
        return true;
    }

    /**
     * Takes no snapshot in a trash, and deletes those that an earlier release has scheduled there, because they stop its expiry. Returns
     * false if the slice has ended before the last deletion.
     */
    private boolean pauseSchedule(int root) {
        errorsByFileId.remove(tree.getInodes().getFileId(root));
        List<DirectorySnapshot> expired = snapshots.getSnapshots(root).stream()
                .filter(DirectorySnapshot::scheduled)
                .limit(SLICE_COST / EDIT_COST)
                .toList();
        expired.forEach(snapshot -> appendEdit(DirectorySnapshotCalls.planDelete(snapshot)));
        return expired.size() < SLICE_COST / EDIT_COST;
    }

    /** Returns an error, or an empty text if {@code root} has a snapshot {@code name} now. */
    private String takeSnapshot(int root, String name, long nowMillis) {
        try {
            if (snapshots.findSnapshot(root, name) == null) {
                NamespaceEdit.Builder edit = snapshotCalls.planCreate(root, name, nowMillis);
                edit.getSnapshotBuilder().setScheduled(true);
                appendEdit(edit);
            }
            return "";
        } catch (ClientException e) {
            return String.valueOf(e.getMessage());
        }
    }

    /** Returns false if the slice has ended before the last deletion. */
    private boolean expireSnapshots(int root, Rule rule, long periodStart, boolean needsSpace) {
        String prefix = ScheduleRules.formatNamePrefix(rule);
        List<DirectorySnapshot> ownSnapshots = snapshots.getSnapshots(root).stream()
                .filter(snapshot -> snapshot.scheduled() && snapshot.name().startsWith(prefix))
                .toList();
        int expiredCount = countExpired(ownSnapshots, rule, periodStart, needsSpace);
        int deletedCount = Math.min(expiredCount, SLICE_COST / EDIT_COST);
        ownSnapshots
                .subList(0, deletedCount)
                .forEach(snapshot -> appendEdit(DirectorySnapshotCalls.planDelete(snapshot)));
        remainingCost -= snapshots.getSnapshots(root).size();
        return deletedCount == expiredCount;
    }

    /** Returns how many of the rule's snapshots, which are in the order of their creation, expire in this period. */
    private static int countExpired(
            List<DirectorySnapshot> ownSnapshots, Rule rule, long periodStart, boolean needsSpace) {
        int surplusCount = (int) Math.max(0, ownSnapshots.size() - rule.getKeptCount());
        if (needsSpace || !rule.hasDonePeriodStart()) {
            return surplusCount;
        }
        if (rule.getDonePeriodStart() + rule.getIntervalSeconds() != periodStart) {
            return Math.max(0, surplusCount - MAX_SURPLUS_COUNT);
        }
        // A snapshot that is dated after this period does not count as one of the kept ones.
        String currentName = ScheduleRules.formatName(rule, periodStart);
        int endIndex = ownSnapshots.size();
        for (long keptCount = 0; endIndex > 0 && keptCount < rule.getKeptCount(); endIndex--) {
            keptCount += ownSnapshots.get(endIndex - 1).name().compareTo(currentName) <= 0 ? 1 : 0;
        }
        return endIndex;
    }

    private SnapshotSchedule appendSchedule(SnapshotSchedule.Builder builder) {
        SnapshotSchedule schedule = builder.build();
        errorsByFileId.remove(schedule.getFileId());
        appendEdit(NamespaceEdit.newBuilder().setSetSchedule(schedule));
        return schedule;
    }

    private void appendEdit(NamespaceEdit.Builder edit) {
        remainingCost -= EDIT_COST;
        edits.appendServerEdit(edit);
    }
}
