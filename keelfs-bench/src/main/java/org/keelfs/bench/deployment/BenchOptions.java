package org.keelfs.bench.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.keelfs.bench.dataset.DatasetSpec;
import picocli.CommandLine.Option;

/** The options that choose the system, its dataset and its directories. Use it as a {@code @Mixin}. */
public final class BenchOptions {
    /** The systems that can be measured. */
    public enum SystemKind {
        KEELFS,
        HDFS
    }

    /** Writes a dataset into an empty directory. */
    public interface DatasetWriter {
        void write(Path directory) throws IOException;
    }

    @Option(names = "--system", defaultValue = "keelfs", description = "keelfs or hdfs. Default: ${DEFAULT-VALUE}.")
    private SystemKind system;

    @Option(
            names = "--blocks",
            paramLabel = "N",
            defaultValue = "1000000",
            description = "The dataset's block count; full scale is 95000000. Default: ${DEFAULT-VALUE}.")
    private int blockCount;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            defaultValue = "900",
            description = "The storage node count. Default: ${DEFAULT-VALUE}.")
    private int nodeCount;

    @Option(
            names = "--seed",
            paramLabel = "N",
            defaultValue = "1",
            description = "Determines the dataset and the load. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(
            names = "--block-size",
            paramLabel = "BYTES",
            description = "The dataset's block size. Default: ${DEFAULT-VALUE}.")
    private int blockSize = DatasetSpec.DEFAULT_BLOCK_SIZE;

    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:keelfs.home:-.}/keelfs-bench/target/work",
            description = "Holds datasets, which later runs reuse, and each run's files. Default: ${DEFAULT-VALUE}.")
    private Path workDirectory;

    @Option(names = "--keep", description = "Keeps the run's data and logs. Those of a failed run are always kept.")
    private boolean keepsRunDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the system under test.")
    private Map<String, String> settings = new LinkedHashMap<>();

    public SystemKind getSystem() {
        return system;
    }

    public DatasetSpec getDatasetSpec() {
        return new DatasetSpec(seed, blockCount, nodeCount, blockSize);
    }

    public Map<String, String> getSettings() {
        return settings;
    }

    /** Returns the directory of the dataset, and calls {@code writer} first unless an earlier run has built it. */
    public Path prepareDataset(DatasetWriter writer) throws IOException {
        String name = "dataset-%s-%d-%d-%d-%d"
                .formatted(system.name().toLowerCase(Locale.ROOT), blockCount, nodeCount, blockSize, seed);
        Path directory = workDirectory.toAbsolutePath().resolve(name);
        if (!Files.exists(directory)) {
            Progress.print("building " + directory);
            Path temporaryDirectory = createDirectory("incomplete-");
            try {
                writer.write(temporaryDirectory);
                Files.move(temporaryDirectory, directory);
            } catch (IOException | RuntimeException e) {
                throw new IOException("cannot build the dataset in " + temporaryDirectory + ": " + e.getMessage(), e);
            }
        }
        return directory;
    }

    public Path createRunDirectory() throws IOException {
        return createDirectory("run-");
    }

    /** Deletes the directory of a run that succeeded, unless {@code --keep} was given. */
    public void cleanUp(Path runDirectory, boolean succeeded) throws IOException {
        if (succeeded && !keepsRunDirectory) {
            PathUtils.deleteDirectory(runDirectory);
        } else {
            Progress.print("the data and logs are in " + runDirectory);
        }
    }

    private Path createDirectory(String prefix) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(workDirectory.toAbsolutePath()), prefix);
    }
}
