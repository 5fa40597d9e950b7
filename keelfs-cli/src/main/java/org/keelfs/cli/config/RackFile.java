package org.keelfs.cli.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;

/** The list of storage nodes: one line {@code NAME HOST:PORT RACK} for each. {@code #} starts a comment. */
public final class RackFile {
    /** One storage node. Its name and rack are in lower case. */
    public record Entry(String name, NodeAddress address, String rack) {}

    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,62}");
    private static final Pattern RACK = Pattern.compile("[a-z0-9][a-z0-9._/-]{0,62}");

    private RackFile() {}

    /** Returns the line of the node called {@code name}. */
    public static Entry getEntry(Configuration configuration, String name) {
        Path file = getFile(configuration);
        return read(file).stream()
                .filter(entry -> entry.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(
                        () -> new ConfigurationException(file + ": no line names the storage node '" + name + "'"));
    }

    public static Path getFile(Configuration configuration) {
        return NodeSettings.resolvePath(configuration, configuration.get(NodeSettings.RACK_FILE));
    }

    public static List<Entry> read(Path file) {
        List<String> lines;
        try {
            lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot read it as UTF-8 text: " + e, e);
        }
        List<Entry> entries = new ArrayList<>();
        Set<Object> namesAndAddresses = new HashSet<>();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index)
                    .replaceFirst("#.*", "")
                    .replaceAll("\\h+", " ")
                    .strip();
            if (line.isEmpty()) {
                continue;
            }
            try {
                Entry entry = parseLine(line.toLowerCase(Locale.ROOT));
                if (!namesAndAddresses.add(entry.name()) || !namesAndAddresses.add(entry.address())) {
                    throw new IllegalArgumentException("an earlier line has the same name or address");
                }
                entries.add(entry);
            } catch (IllegalArgumentException e) {
                throw new ConfigurationException(
                        file + ":" + (index + 1) + ": invalid line '" + line + "': " + e.getMessage(), e);
            }
        }
        return entries;
    }

    private static Entry parseLine(String line) {
        String[] fields = line.split(" ");
        if (fields.length != 3) {
            throw new IllegalArgumentException("expected NAME HOST:PORT RACK, separated by spaces");
        }
        // HDFS's topology files write a rack as "/rack".
        String rack = fields[2].replaceFirst("^/", "");
        if (!NAME.matcher(fields[0]).matches() || !RACK.matcher(rack).matches()) {
            throw new IllegalArgumentException(
                    "expected a name and a rack of up to 63 letters, digits, '.', '_' and '-'");
        }
        if (NodeKind.ofName(fields[0]) != NodeKind.STORAGE_NODE) {
            throw new IllegalArgumentException("the name is reserved for another kind of node");
        }
        return new Entry(fields[0], NodeAddress.parse(fields[1]), rack);
    }
}
