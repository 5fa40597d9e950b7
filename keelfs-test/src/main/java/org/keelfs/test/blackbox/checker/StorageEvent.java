package org.keelfs.test.blackbox.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A line of a storage node's log that reports an order or a replica change.
 *
 * @param detail the kind of an order, or the state of a replica
 */
public record StorageEvent(String node, Type type, long timeMicros, long blockId, long generation, String detail) {
    private static final Pattern LINE = Pattern.compile("\\b(ORDER|REPLICA|INVENTORY) at=(\\d+)"
            + "(?: kind=(\\w+) epoch=\\d+)?(?: block=(-?\\d+) generation=(\\d+))?(?: length=\\d+ state=(\\w+))?");

    /** The kinds of line. */
    public enum Type {
        ORDER,
        REPLICA,
        /** The node started; a REPLICA line follows for each replica on its disks. */
        INVENTORY
    }

    /** Returns the events in {@code logFile}, in order. */
    public static List<StorageEvent> readLog(String node, Path logFile) throws IOException {
        try (Stream<String> lines = Files.lines(logFile, UTF_8)) {
            return lines.flatMap(line -> parseLine(node, line).stream()).toList();
        }
    }

    static Optional<StorageEvent> parseLine(String node, String line) {
        Matcher matcher = LINE.matcher(line);
        if (!matcher.find()) {
            return Optional.empty();
        }
        boolean hasBlock = matcher.group(4) != null;
        return Optional.of(new StorageEvent(
                node,
                Type.valueOf(matcher.group(1)),
                Long.parseLong(matcher.group(2)) * 1000,
                hasBlock ? Long.parseLong(matcher.group(4)) : 0,
                hasBlock ? Long.parseLong(matcher.group(5)) : 0,
                matcher.group(3) != null ? matcher.group(3) : String.valueOf(matcher.group(6))));
    }

    boolean isOrder(String kind) {
        return type == Type.ORDER && detail.equals(kind);
    }
}
