package org.keelfs.gateway.webhdfs;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.permission.FsCreateModes;
import org.apache.hadoop.fs.permission.FsPermission;
import org.eclipse.jetty.server.Request;
import org.keelfs.gateway.http.UrlText;

/** A request's query. As in WebHDFS, names ignore case, and an empty value counts as absent. */
final class QueryParameters {
    private final Map<String, List<String>> valuesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    QueryParameters(Request request) {
        // Jetty's own decoding accepts malformed text.
        var _ = UrlText.decodeEscapes(
                Objects.requireNonNullElse(request.getHttpURI().getQuery(), ""));
        Request.extractQueryParameters(request).forEach(field -> valuesByName.put(field.getName(), field.getValues()));
    }

    List<String> getAll(String name) {
        return valuesByName.getOrDefault(name, List.of());
    }

    Optional<String> findText(String name) {
        return getAll(name).stream().filter(value -> !value.isEmpty()).findFirst();
    }

    String requireText(String name) {
        return findText(name).orElseThrow(() -> new IllegalArgumentException("the parameter " + name + " is required"));
    }

    boolean getBoolean(String name) {
        return findMatch(name, "(?i)true|false", "true or false")
                .map(Boolean::parseBoolean)
                .orElse(false);
    }

    /** Returns a number from {@code min} to {@code max}. WebHDFS states the default of a number as {@code null}. */
    long getLong(String name, long defaultValue, long min, long max) {
        String text = findText(name).orElse("null");
        if (text.equals("null")) {
            return defaultValue;
        }
        Long value = Longs.tryParse(text);
        if (value == null || value < min || value > max) {
            throw new IllegalArgumentException(
                    "the parameter %s must be an integer from %d to %d, got '%s'".formatted(name, min, max, text));
        }
        return value;
    }

    long getOffset() {
        return getLong("offset", 0, 0, Long.MAX_VALUE);
    }

    long getLength() {
        return getLong("length", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    }

    /** Returns milliseconds since 1970, or -1, which leaves a time unchanged. */
    long getTimeMillis(String name) {
        return getLong(name, -1, -1, Long.MAX_VALUE);
    }

    short getReplication(short defaultValue) {
        return (short) getLong("replication", defaultValue, 1, Short.MAX_VALUE);
    }

    FsPermission getPermission(String defaultMode) {
        return findMode("permission").orElseGet(() -> parseMode(defaultMode));
    }

    /** Adds the mode before the client's umask, which applies below a default ACL. */
    FsPermission getCreatePermission(String defaultMode) {
        FsPermission masked = getPermission(defaultMode);
        return FsCreateModes.create(masked, findMode("unmaskedpermission").orElse(masked));
    }

    <E extends Enum<E>> EnumSet<E> getFlags(String name, String defaultFlags, Class<E> type) {
        return Arrays.stream(findText(name).orElse(defaultFlags).split(","))
                .map(flag -> Enum.valueOf(type, flag.strip().toUpperCase(Locale.ROOT)))
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(type)));
    }

    private Optional<FsPermission> findMode(String name) {
        return findMatch(name, "0*1?[0-7]{1,3}", "an octal mode up to 1777").map(QueryParameters::parseMode);
    }

    private static FsPermission parseMode(String octalDigits) {
        return new FsPermission(Short.parseShort(octalDigits, 8));
    }

    Optional<String> findMatch(String name, String pattern, String expected) {
        Optional<String> text = findText(name);
        if (text.isPresent() && !text.get().matches(pattern)) {
            throw new IllegalArgumentException(
                    "the parameter " + name + " must be " + expected + ", got '" + text.get() + "'");
        }
        return text;
    }
}
