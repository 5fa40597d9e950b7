package org.keelfs.gateway;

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

    long getLong(String name, long defaultValue) {
        return findNumber(name, "-?\\d{1,19}", "an integer")
                .map(Long::parseLong)
                .orElse(defaultValue);
    }

    /** Returns milliseconds since 1970, or -1, which leaves a time unchanged. The server would ignore any negative value. */
    long getTimeMillis(String name) {
        long timeMillis = getLong(name, -1);
        if (timeMillis < -1) {
            throw new IllegalArgumentException("the parameter " + name + " must be >= -1, got " + timeMillis);
        }
        return timeMillis;
    }

    short getReplication(short defaultValue) {
        return findNumber("replication", "\\d{1,4}", "a replica count")
                .map(Short::parseShort)
                .orElse(defaultValue);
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

    /** WebHDFS states the default of a number as {@code null}. */
    private Optional<String> findNumber(String name, String pattern, String expected) {
        return findMatch(name, "null|" + pattern, expected).filter(text -> !text.equals("null"));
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
