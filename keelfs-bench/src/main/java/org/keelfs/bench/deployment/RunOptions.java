package org.keelfs.bench.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Option;

/** The options that choose the system and its directories. Use it as a {@code @Mixin}. */
public class RunOptions {
    /** A benchmark run, which stops every process that it started. */
    public interface Run {
        void runIn(Path runDirectory) throws IOException;
    }

    /** The systems that can be measured. */
    public enum SystemKind {
        KEELFS,
        HDFS
    }

    @Option(names = "--system", defaultValue = "keelfs", description = "keelfs or hdfs. Default: ${DEFAULT-VALUE}.")
    private SystemKind system;

    @Option(
            names = "--seed",
            paramLabel = "N",
            defaultValue = "1",
            description = "Determines the dataset and the load. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:keelfs.home:-.}/keelfs-bench/target/work",
            description = "Holds datasets, which later runs reuse, and each run's files. Default: ${DEFAULT-VALUE}.")
    private Path workDirectory;

    @Option(names = "--keep", description = "Keeps the run's data and logs. The logs of a failed run are always kept.")
    private boolean keepsRunDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the system under test.")
    private Map<String, String> settings = new LinkedHashMap<>();

    public SystemKind getSystem() {
        return system;
    }

    public Map<String, String> getSettings() {
        return settings;
    }

    public long getSeed() {
        return seed;
    }

    /** Gives {@code run} a new directory, and deletes it after a valid run unless {@code --keep} was given. */
    public void runInDirectory(Results results, Run run) throws IOException {
        Path runDirectory = createDirectory("run-");
        boolean succeeded = false;
        try {
            run.runIn(runDirectory);
            succeeded = results.isValid();
        } finally {
            if (succeeded && !keepsRunDirectory) {
                PathUtils.deleteDirectory(runDirectory);
            } else {
                Progress.print("the data and logs are in " + runDirectory);
            }
        }
    }

    /** Deletes all files below {@code directory} but the logs, unless {@code --keep} was given. */
    public void deleteNodeData(Path directory) throws IOException {
        if (!keepsRunDirectory) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (!file.toString().endsWith(".log")) {
                        Files.delete(file);
                    }
                }
            }
        }
    }

    Path getWorkDirectory() {
        return workDirectory.toAbsolutePath();
    }

    Path createDirectory(String prefix) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(getWorkDirectory()), prefix);
    }
}
