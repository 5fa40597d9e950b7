package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.Rule;

/** Checks, from the committed records alone, which snapshots the schedule of the root directory takes and deletes. */
final class ScheduleChecker {
    /** A rule remembers this many ranges of done periods (docs/guide/snapshots.md). */
    private static final int MAX_RANGE_COUNT = 16;

    /** The names of the scheduled snapshots that exist, by id, oldest first. */
    private final Map<Integer, String> namesById = new LinkedHashMap<>();

    /** The starts of the periods that each current rule has done, by its interval in seconds. */
    private final Map<Long, Set<Long>> doneStartsByInterval = new HashMap<>();

    private List<Rule> rules = List.of();
    private int creationCount;

    int getCreationCount() {
        return creationCount;
    }

    /** Returns whether each rule has exactly as many snapshots as it keeps. */
    boolean hasKeptCounts() {
        return rules.stream().allMatch(rule -> findSnapshotIds(rule).size() == rule.getKeptCount());
    }

    /** {@code lastSnapshotId} is the id of the newest snapshot after {@code record}. */
    void observeRecord(EditRecord record, int lastSnapshotId) {
        DirectorySnapshotEdit edit = record.getNamespace().getSnapshot();
        if (record.getNamespace().hasSetSchedule()) {
            observeRules(record.getNamespace().getSetSchedule().getRulesList());
        } else if (edit.getKind() == DirectorySnapshotEdit.Kind.CREATE && !record.hasCall()) {
            checkCreation(edit);
            namesById.put(lastSnapshotId, edit.getName());
            creationCount++;
        } else if (edit.getKind() == DirectorySnapshotEdit.Kind.DELETE) {
            if (!record.hasCall()) {
                checkExpiry(edit.getSnapshotId());
            }
            namesById.remove(edit.getSnapshotId());
        }
    }

    private void observeRules(List<Rule> newRules) {
        rules = newRules;
        doneStartsByInterval
                .keySet()
                .retainAll(rules.stream().map(Rule::getIntervalSeconds).toList());
        for (Rule rule : rules) {
            // Feature version 4 stores no ranges.
            if (rule.hasDonePeriodStart() && rule.getDoneRangesCount() > 0) {
                doneStartsByInterval
                        .computeIfAbsent(rule.getIntervalSeconds(), _ -> new HashSet<>())
                        .add(rule.getDonePeriodStart());
            }
        }
    }

    private void checkCreation(DirectorySnapshotEdit edit) {
        Rule rule = getRule(edit.getName());
        long interval = rule.getIntervalSeconds();
        long periodStart = Math.floorDiv(edit.getCreationMillis(), 1000 * interval) * interval;
        Set<Long> doneStarts = doneStartsByInterval.getOrDefault(interval, Set.of());
        long rangeCount = doneStarts.stream()
                .filter(start -> !doneStarts.contains(start - interval))
                .count();
        check(
                !doneStarts.contains(periodStart) || rangeCount >= MAX_RANGE_COUNT,
                "I2: the schedule took %s, whose period was done",
                edit.getName());
    }

    private void checkExpiry(int snapshotId) {
        String name = namesById.getOrDefault(snapshotId, "");
        check(!name.isEmpty(), "the server deleted snapshot %d, which a client had taken", snapshotId);
        Rule rule = getRule(name);
        List<Integer> ids = findSnapshotIds(rule);
        check(
                ids.size() > rule.getKeptCount() && ids.getFirst() == snapshotId,
                "I2: a rule that keeps %d snapshots deleted %s of %s",
                rule.getKeptCount(),
                name,
                namesById.values());
    }

    private Rule getRule(String snapshotName) {
        return rules.stream()
                .filter(rule -> snapshotName.startsWith(formatPrefix(rule)))
                .findFirst()
                .orElseThrow(
                        () -> new AssertionError("the server took or deleted " + snapshotName + " without a rule"));
    }

    private List<Integer> findSnapshotIds(Rule rule) {
        List<Integer> ids = new ArrayList<>(namesById.keySet());
        ids.removeIf(id -> !namesById.getOrDefault(id, "").startsWith(formatPrefix(rule)));
        return ids;
    }

    private static String formatPrefix(Rule rule) {
        return "auto-" + rule.getIntervalSeconds() + "s-";
    }
}
