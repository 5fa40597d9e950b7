package org.keelfs.cli.support;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats values for a terminal. */
public final class Text {
    /** Control characters, line and paragraph separators, and the characters that reorder bidirectional text. */
    static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]");

    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

    private Text() {}

    /** Returns aligned columns, with control characters in the cells escaped. The first row is the header. */
    public static String formatTable(List<List<String>> rows) {
        List<List<String>> escapedRows = rows.stream()
                .map(row -> row.stream().map(Text::escape).toList())
                .toList();
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : escapedRows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        return escapedRows.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(column -> row.get(column)
                                + " ".repeat(widths[column] - row.get(column).length()))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .collect(Collectors.joining("\n"));
    }

    /** Escapes {@link #UNSAFE_CHARACTER}, so that a path or a reason cannot forge lines or drive the terminal. */
    public static String escape(String text) {
        return UNSAFE_CHARACTER.matcher(text).replaceAll(match -> {
            int character = match.group().charAt(0);
            return Matcher.quoteReplacement((character <= 0xff ? "\\x%02x" : "\\u%04x").formatted(character));
        });
    }

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** Returns a size in decimal units, such as {@code 1.8 PB}. */
    public static String formatBytes(long bytes) {
        int exponent = bytes < 1000 ? 0 : (int) (Math.log10((double) bytes) / 3);
        return exponent == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1000, exponent), BYTE_UNITS.get(exponent));
    }

    /** Returns a duration such as {@code 0.4 s}, {@code 9 min 30 s} or {@code 2 h 5 min}. */
    public static String formatMillis(long millis) {
        Duration duration = Duration.ofMillis(millis);
        if (duration.toMinutes() == 0) {
            return String.format(Locale.ROOT, "%.1f s", millis / 1000.0);
        }
        return duration.toHours() == 0
                ? duration.toMinutes() + " min " + duration.toSecondsPart() + " s"
                : duration.toHours() + " h " + duration.toMinutesPart() + " min";
    }

    /** Rounds down, so that only a complete fraction reads as 100%. */
    public static String formatPercent(double fraction) {
        return java.math.BigDecimal.valueOf(fraction).movePointRight(2).setScale(3, java.math.RoundingMode.DOWN) + "%";
    }

    /** Returns a time in UTC, to the second. */
    public static String formatTime(long epochMillis) {
        return Instant.ofEpochSecond(epochMillis / 1000).toString();
    }

    /** Returns the first few names, and the number of the others. */
    public static String abbreviateNames(List<String> names) {
        int shownCount = 8;
        String shown = String.join(", ", names.subList(0, Math.min(shownCount, names.size())));
        return names.size() <= shownCount ? shown : shown + " and " + (names.size() - shownCount) + " more";
    }
}
