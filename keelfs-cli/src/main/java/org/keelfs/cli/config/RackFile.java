package org.keelfs.cli.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.OperatorFile;
import org.keelfs.core.net.NodeAddress;

/** The list of storage nodes: one line {@code NAME HOST:PORT RACK} for each, in an {@link OperatorFile}. */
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
        List<Entry> entries = new ArrayList<>();
        Set<Object> namesAndAddresses = new HashSet<>();
        for (OperatorFile.Line line : OperatorFile.readLines(file)) {
            try {
                Entry entry = parseLine(line.text().toLowerCase(Locale.ROOT));
                if (!namesAndAddresses.add(entry.name()) || !namesAndAddresses.add(entry.address())) {
                    throw new IllegalArgumentException("an earlier line has the same name or address");
                }
                entries.add(entry);
            } catch (IllegalArgumentException e) {
                throw line.createError(String.valueOf(e.getMessage()));
            }
        }
        return entries;
    }

    private static Entry parseLine(String line) {
        String[] fields = line.split(" +");
        if (fields.length != 3) {
            throw new IllegalArgumentException("expected NAME HOST:PORT RACK, separated by spaces");
        }
        // HDFS's topology files write a rack as "/rack".
        String rack = fields[2].replaceFirst("^/", "");
        // Servers have stored such racks as earlier releases read them, so another reading would rename a rack.
        if (rack.contains("#")) {
            throw new IllegalArgumentException("a rack cannot contain '#', and a comment needs a space before it;"
                    + " releases before 0.4.0 read this rack as '" + rack.replaceFirst("#.*", "") + "'");
        }
        if (rack.endsWith("/") || rack.contains("//")) {
            throw new IllegalArgumentException("remove the trailing or repeated '/' on every line of this rack;"
                    + " releases before 0.4.0 took '" + rack + "' for a separate rack");
        }
        if (!NAME.matcher(fields[0]).matches() || !RACK.matcher(rack).matches()) {
            throw new IllegalArgumentException(
                    "expected a name and a rack of up to 63 letters, digits, '.', '_' and '-'");
        }
        if (NodeKind.ofName(fields[0]) != NodeKind.STORAGE_NODE) {
            throw new IllegalArgumentException("the name is reserved for another kind of node");
        }
        NodeAddress address = NodeAddress.parse(fields[1]);
        if (address.host().startsWith("[")) {
            throw new IllegalArgumentException(
                    "expected a host name or an IPv4 address, because Hadoop's client cannot read from an IPv6 address");
        }
        return new Entry(fields[0], address, rack);
    }
}
