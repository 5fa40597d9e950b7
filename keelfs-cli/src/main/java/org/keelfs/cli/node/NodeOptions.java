package org.keelfs.cli.node;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.keelfs.cli.config.AllSettings;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.core.config.Configuration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name one node of a cluster. Use it as a {@code @Mixin}. */
public final class NodeOptions {
    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--name",
            paramLabel = "NODE",
            required = true,
            description = "The node: metadata-N, journal-N, or a name from the rack file.")
    private String name;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Overrides a setting on this node, such as storage.volumes.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    /** For picocli. */
    public NodeOptions() {}

    NodeOptions(ClusterOptions cluster, String name, Map<String, String> overrides) {
        this.cluster = cluster;
        this.name = name;
        this.overrides = overrides;
    }

    public Configuration loadConfiguration() {
        AllSettings.validate(new Configuration("--set", overrides));
        return cluster.loadConfiguration(overrides);
    }

    /** Returns the name in lower case. */
    public String getName() {
        return name.strip().toLowerCase(Locale.ROOT);
    }
}
