package org.keelfs.bench.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.ExtraReplicas;
import org.keelfs.bench.process.CorePartition;
import picocli.CommandLine.Option;

/** The options that choose a run and its dataset. Use it as a {@code @Mixin}. */
public final class BenchOptions extends RunOptions {

    /** Writes a dataset into an empty directory. */
    public interface DatasetWriter {
        void write(Path directory) throws IOException;
    }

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
            names = "--block-size",
            paramLabel = "BYTES",
            description = "The dataset's block size. Default: ${DEFAULT-VALUE}.")
    private int blockSize = DatasetSpec.DEFAULT_BLOCK_SIZE;

    @Option(
            names = "--server-cores",
            paramLabel = "N",
            description =
                    "Processors for the metadata servers and routers alone; 0 shares all. Default: half, from 16 processors and a million blocks on.")
    private @Nullable Integer serverCoreCount;

    /** Divides the processors until the result is closed. */
    public CorePartition partitionCores() {
        int processorCount = CorePartition.getProcessorCount();
        int defaultCount = processorCount >= 16 && isMeasurementScale() ? processorCount / 2 : 0;
        return new CorePartition(Objects.requireNonNullElse(serverCoreCount, defaultCount));
    }

    /** Returns whether the dataset is large enough for figures. Smaller ones serve tests. */
    public boolean isMeasurementScale() {
        return blockCount >= 1_000_000;
    }

    /**
     * Returns the JVM options that run a metadata server on a copy of the JDK below {@code directory}. The page cache
     * cannot drop the original, which the other JVMs have mapped.
     */
    public List<String> copyJdk(Path directory) throws IOException {
        if (!isMeasurementScale()) {
            return List.of();
        }
        Path copy = directory.resolve("jdk");
        for (String name : List.of("bin", "conf", "lib")) {
            FileUtils.copyDirectory(
                    new File(System.getProperty("java.home"), name),
                    copy.resolve(name).toFile(),
                    file -> file.exists() && !file.getName().equals("src.zip"),
                    true,
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        return List.of("-XXaltjvm=" + copy.resolve("lib/server"));
    }

    @Option(
            names = "--extra-replicas",
            paramLabel = "KIND",
            description = "none, rack_copies (of three racks) or replication_10 (a tenth of the files). Default: none.")
    private ExtraReplicas extraReplicas = ExtraReplicas.NONE;

    @Option(names = "--small-files", description = "Gives every file one block.")
    private boolean smallFiles;

    public DatasetSpec getDatasetSpec() {
        return new DatasetSpec(getSeed(), blockCount, nodeCount, blockSize, extraReplicas, smallFiles);
    }

    /** Returns the directory of the dataset, and calls {@code writer} first unless an earlier run has built it. */
    public Path prepareDataset(DatasetWriter writer) throws IOException {
        String name = "dataset4-%s-%d-%d-%d-%d"
                        .formatted(
                                getSystem().name().toLowerCase(Locale.ROOT),
                                blockCount,
                                nodeCount,
                                blockSize,
                                getSeed())
                + (smallFiles ? "-small" : "");
        Path directory =
                getWorkDirectory().resolve(extraReplicas == ExtraReplicas.NONE ? name : name + "-" + extraReplicas);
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
}
