package org.keelfs.metadata.namespace.schedule;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.PeriodRange;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule.Rule;

/** The text, the limits and the snapshot names of a schedule's rules. */
public final class ScheduleRules {
    private static final int MAX_RULE_COUNT = 8;
    private static final int MAX_DONE_RANGE_COUNT = 16;
    private static final long MAX_INTERVAL_SECONDS = Duration.ofDays(3650).toSeconds();
    private static final List<Map.Entry<String, Integer>> UNITS =
            List.of(Map.entry("d", 86_400), Map.entry("h", 3600), Map.entry("m", 60), Map.entry("s", 1));
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private ScheduleRules() {}

    /**
     * Parses {@code INTERVAL:RETENTION}, such as {@code 1h:1d}. The retention is rounded up to whole intervals.
     *
     * @throws IllegalArgumentException if {@code text} has another form
     */
    public static Rule parseRule(String text) {
        String[] parts = text.split(":", -1);
        try {
            Duration interval = ConfigKey.parseDuration(parts[0]);
            Duration retention = ConfigKey.parseDuration(parts[parts.length - 1]);
            if (parts.length == 2
                    && interval.isPositive()
                    && interval.toMillisPart() == 0
                    && retention.compareTo(interval) >= 0) {
                return Rule.newBuilder()
                        .setIntervalSeconds(interval.toSeconds())
                        .setKeptCount(Math.ceilDiv(retention.toMillis(), interval.toMillis()))
                        .build();
            }
        } catch (IllegalArgumentException _) {
            // The error below describes the whole rule.
        }
        throw new IllegalArgumentException("expected INTERVAL:RETENTION, such as 1h:1d, with an interval of whole"
                + " seconds and a retention that is no shorter, got '" + text + "'");
    }

    public static String formatRule(Rule rule) {
        return formatSeconds(rule.getIntervalSeconds()) + ":"
                + formatSeconds(rule.getIntervalSeconds() * rule.getKeptCount());
    }

    public static void checkRules(List<Rule> rules) throws ClientException {
        ErrorKind kind = ErrorKind.INVALID_ARGUMENT;
        Limits.checkRange(kind, "The number of rules", rules.size(), 0, MAX_RULE_COUNT);
        // A new snapshot is taken before the oldest expires.
        long maxKeptCount = DirectorySnapshots.MAX_SNAPSHOTS_PER_ROOT - 1;
        for (Rule rule : rules) {
            Limits.checkRange(kind, "An interval in seconds", rule.getIntervalSeconds(), 1, MAX_INTERVAL_SECONDS);
            Limits.checkRange(kind, "The number of snapshots that a rule keeps", rule.getKeptCount(), 1, maxKeptCount);
        }
        long keptCount = rules.stream().mapToLong(Rule::getKeptCount).sum();
        Limits.checkRange(kind, "The number of snapshots that a schedule keeps", keptCount, 0, maxKeptCount);
        if (rules.stream().map(Rule::getIntervalSeconds).distinct().count() < rules.size()) {
            throw new ClientException(
                    kind,
                    "The intervals of a schedule must differ, got "
                            + rules.stream().map(ScheduleRules::formatRule).toList());
        }
    }

    /** Returns the start of the rule's period that includes {@code timeMillis}, in seconds since 1970. */
    static long getPeriodStart(Rule rule, long timeMillis) {
        return Math.floorDiv(timeMillis, rule.getIntervalSeconds() * 1000) * rule.getIntervalSeconds();
    }

    /** Returns whether the rule has done the period that starts at {@code startSeconds}, before a jump of the clock. */
    static boolean isDone(Rule rule, long startSeconds) {
        return rule.getDoneRangesList().stream()
                .anyMatch(range -> range.getFirstStart() <= startSeconds && startSeconds <= range.getLastStart());
    }

    /** Returns the rule's done ranges with the period that starts at {@code startSeconds}. An outage or a jump begins a new range. */
    static List<PeriodRange> addDonePeriod(Rule rule, long startSeconds) {
        List<PeriodRange> ranges = new ArrayList<>();
        PeriodRange.Builder extended =
                PeriodRange.newBuilder().setFirstStart(startSeconds).setLastStart(startSeconds);
        for (PeriodRange range : rule.getDoneRangesList()) {
            if (range.getLastStart() + rule.getIntervalSeconds() == startSeconds) {
                extended.setFirstStart(range.getFirstStart());
            } else {
                ranges.add(range);
            }
        }
        ranges.add(extended.build());
        return ranges.subList(Math.max(0, ranges.size() - MAX_DONE_RANGE_COUNT), ranges.size());
    }

    /** Returns the name of the rule's snapshot for the period that starts at {@code startSeconds}. */
    static String formatName(Rule rule, long startSeconds) {
        return formatNamePrefix(rule) + TIME_FORMAT.format(Instant.ofEpochSecond(startSeconds));
    }

    static String formatNamePrefix(Rule rule) {
        return "auto-" + formatSeconds(rule.getIntervalSeconds()) + "-";
    }

    private static String formatSeconds(long seconds) {
        Map.Entry<String, Integer> unit = UNITS.stream()
                .filter(entry -> seconds % entry.getValue() == 0)
                .findFirst()
                .orElseThrow();
        return seconds / unit.getValue() + unit.getKey();
    }
}
