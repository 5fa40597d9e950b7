package org.keelfs.cli.node;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.config.ClusterOptions;

/**
 * Parses a valid {@code keelfs metadata-server} command line without picocli, whose classes are too old for the ahead-of-time
 * cache and delay every restart (journal/2600). Help and all usage errors are left to picocli.
 */
public final class ServerArguments {
    private static final Set<String> SINGLE_VALUE_OPTIONS = Set.of("--dir", "--config", "--name");

    private ServerArguments() {}

    /** Returns the command that picocli would create from {@code arguments}, or empty if picocli has to parse them. */
    public static Optional<MetadataServerCommand> tryParse(List<String> arguments) {
        Deque<String> remaining = new ArrayDeque<>(arguments.subList(1, arguments.size()));
        boolean behindRouter = false;
        Map<String, String> valuesByOption = new HashMap<>();
        Map<String, String> overrides = new LinkedHashMap<>();
        while (!remaining.isEmpty()) {
            String argument = remaining.remove();
            if (argument.equals("--behind-router") && !behindRouter) {
                behindRouter = true;
                continue;
            }
            String[] parts = argument.split("=", 2);
            String value = parts.length == 2 ? parts[1] : remaining.poll();
            if (value == null || value.isEmpty() || value.startsWith("-")) {
                return Optional.empty();
            }
            String[] override = value.split("=", 2);
            if (parts[0].equals("--set") && override.length == 2) {
                overrides.put(override[0], override[1]);
            } else if (!SINGLE_VALUE_OPTIONS.contains(parts[0]) || valuesByOption.put(parts[0], value) != null) {
                return Optional.empty();
            }
        }
        String name = valuesByOption.get("--name");
        if (name == null) {
            return Optional.empty();
        }
        try {
            ClusterOptions cluster =
                    new ClusterOptions(toPath(valuesByOption.get("--dir")), toPath(valuesByOption.get("--config")));
            return Optional.of(
                    new MetadataServerCommand(new NodeOptions(cluster, name, overrides), behindRouter, arguments));
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }

    private static @Nullable Path toPath(@Nullable String value) {
        return value == null ? null : Path.of(value);
    }
}
