package org.keelfs.core.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A setting.
 *
 * @param defaultText the default as it would be written in the file, or null if there is none
 * @param allowedValues completes the sentence "expected ..."
 * @param parser converts stripped text, and throws {@link IllegalArgumentException} if it is invalid
 */
public record ConfigKey<T>(
        String name,
        @Nullable String defaultText,
        String description,
        String allowedValues,
        Function<String, T> parser) {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]+)\\s*([a-z]*)");
    private static final Map<String, Long> MILLISECONDS_BY_UNIT =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES_BY_UNIT = Map.of(
            "",
            1L,
            "b",
            1L,
            "kb",
            1_000L,
            "mb",
            1_000_000L,
            "gb",
            1_000_000_000L,
            "kib",
            1L << 10,
            "mib",
            1L << 20,
            "gib",
            1L << 30);

    public static ConfigKey<String> ofUserName(String name, @Nullable String defaultText, String description) {
        return new ConfigKey<>(
                name, defaultText, description, "one name, without quotes or spaces", AccountNames::parseUserName);
    }

    public static ConfigKey<String> ofGroupName(String name, @Nullable String defaultText, String description) {
        return new ConfigKey<>(
                name, defaultText, description, "one name, without quotes", AccountNames::parseGroupName);
    }

    public static ConfigKey<Boolean> ofBoolean(String name, boolean defaultValue, String description) {
        return new ConfigKey<>(name, String.valueOf(defaultValue), description, "true or false", text -> {
            requireValid(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
            return Boolean.parseBoolean(text);
        });
    }

    public static ConfigKey<Integer> ofInt(String name, int defaultValue, int min, int max, String description) {
        return ofRange(name, defaultValue, min, max, description, "an integer", Integer::valueOf);
    }

    public static ConfigKey<Long> ofLong(String name, long defaultValue, long min, long max, String description) {
        return ofRange(name, defaultValue, min, max, description, "an integer", Long::valueOf);
    }

    public static ConfigKey<Double> ofDouble(
            String name, double defaultValue, double min, double max, String description) {
        return ofRange(
                name, defaultValue, min, max, description, "a number", text -> new BigDecimal(text).doubleValue());
    }

    /** A duration such as {@code 500ms}, {@code 2s}, {@code 10m} or {@code 24h}; zero is allowed. */
    public static ConfigKey<Duration> ofDuration(String name, String defaultText, String description) {
        return new ConfigKey<>(
                name, defaultText, description, "a duration in ms, s, m, h or d", ConfigKey::parseDuration);
    }

    /** A duration of at least one millisecond, for intervals and timeouts. */
    public static ConfigKey<Duration> ofPositiveDuration(String name, String defaultText, String description) {
        return new ConfigKey<>(name, defaultText, description, "a positive duration in ms, s, m, h or d", text -> {
            Duration value = parseDuration(text);
            requireValid(value.isPositive());
            return value;
        });
    }

    /** A size such as {@code 100MB} or {@code 128MiB}, of at least {@code minBytes}. */
    public static ConfigKey<Long> ofBytes(String name, String defaultText, long minBytes, String description) {
        String allowedValues = "a size of at least " + minBytes + " bytes, in B, kB, MB, GB, KiB, MiB or GiB";
        return new ConfigKey<>(name, defaultText, description, allowedValues, text -> {
            long value = parseQuantity(text, BYTES_BY_UNIT);
            requireValid(value >= minBytes);
            return value;
        });
    }

    /** Bytes per second. A unit with a lower-case b is refused, because {@code 800Mb} usually means megabits. */
    public static ConfigKey<Long> ofBandwidth(String name, String defaultText, long minBytes, String description) {
        ConfigKey<Long> size = ofBytes(name, defaultText, minBytes, description);
        return new ConfigKey<>(name, defaultText, description, size.allowedValues() + "; not bits", text -> {
            requireValid(!text.endsWith("b"));
            return size.parser().apply(text);
        });
    }

    /** A comma-separated list. Spaces around elements, and empty elements, are ignored. */
    public static <E> ConfigKey<List<E>> ofList(
            String name,
            @Nullable String defaultText,
            String description,
            String allowedElements,
            Function<String, E> elementParser) {
        return new ConfigKey<>(
                name,
                defaultText,
                description,
                "a comma-separated list of " + allowedElements,
                text -> Arrays.stream(text.split(","))
                        .map(String::strip)
                        .filter(element -> !element.isEmpty())
                        .map(elementParser)
                        .toList());
    }

    /** Parses a duration of up to 100 years, so that sums of nanosecond values cannot overflow. */
    public static Duration parseDuration(String text) {
        Duration value = Duration.ofMillis(parseQuantity(text, MILLISECONDS_BY_UNIT));
        requireValid(value.toDays() <= 36_500);
        return value;
    }

    private static <N extends Comparable<N>> ConfigKey<N> ofRange(
            String name, N defaultValue, N min, N max, String description, String kind, Function<String, N> parser) {
        return new ConfigKey<>(
                name, defaultValue.toString(), description, kind + " from " + min + " to " + max, text -> {
                    N value = parser.apply(text);
                    requireValid(value.compareTo(min) >= 0 && value.compareTo(max) <= 0);
                    return value;
                });
    }

    private static long parseQuantity(String text, Map<String, Long> factorsByUnit) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        requireValid(matcher.matches());
        long count = Long.parseLong(matcher.group(1));
        if (count == 0 && matcher.group(2).isEmpty()) {
            return 0;
        }
        long factor = factorsByUnit.getOrDefault(matcher.group(2), 0L);
        requireValid(factor > 0 && count <= Long.MAX_VALUE / factor);
        return count * factor;
    }

    private static void requireValid(boolean condition) {
        if (!condition) {
            throw new IllegalArgumentException("value is malformed or out of range");
        }
    }
}
