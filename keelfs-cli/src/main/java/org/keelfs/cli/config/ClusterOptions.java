package org.keelfs.cli.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Option;

/** The options by which a command names its cluster. Use it as a {@code @Mixin}. */
public final class ClusterOptions {
    /** The name of the configuration file in a local cluster's directory. */
    public static final String CONFIGURATION_FILE_NAME = "keelfs.conf";

    @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
    private @Nullable Path directory;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A cluster's configuration file. Without --dir or --config: the variable KEELFS_CONFIG.")
    private @Nullable Path file;

    /** For picocli. */
    public ClusterOptions() {}

    public ClusterOptions(@Nullable Path directory, @Nullable Path file) {
        this.directory = directory;
        this.file = file;
    }

    /** Returns the configuration file of the local cluster in {@code directory}, which must exist. */
    public static Path getConfigurationFile(Path directory) {
        Path configurationFile = directory.resolve(CONFIGURATION_FILE_NAME);
        if (!Files.exists(configurationFile)) {
            throw new ConfigurationException(
                    directory + " holds no KeelFS cluster; 'keelfs cluster start --dir' creates one");
        }
        return configurationFile;
    }

    /** Returns the directory of the local cluster, if the options name one. */
    public Optional<Path> findDirectory() {
        return Optional.ofNullable(directory);
    }

    public boolean isGiven() {
        return directory != null || file != null;
    }

    /** Reads and validates the configuration. */
    public Configuration loadConfiguration() {
        return loadConfiguration(Map.of());
    }

    public Configuration loadConfiguration(Map<String, String> overrides) {
        return AllSettings.load(getFile(), overrides);
    }

    public Path getFile() {
        if (directory != null && file != null) {
            throw new ConfigurationException("give either --dir or --config, not both");
        }
        if (directory != null) {
            return getConfigurationFile(directory);
        }
        if (file != null) {
            return file;
        }
        String variable = System.getenv().getOrDefault("KEELFS_CONFIG", "");
        if (variable.isEmpty()) {
            throw new ConfigurationException(
                    "name the cluster with --dir D, --config FILE or the variable KEELFS_CONFIG");
        }
        return Path.of(variable);
    }
}
