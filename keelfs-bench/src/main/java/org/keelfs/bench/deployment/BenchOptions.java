package org.keelfs.bench.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.keelfs.bench.dataset.DatasetSpec;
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

    public DatasetSpec getDatasetSpec() {
        return new DatasetSpec(getSeed(), blockCount, nodeCount, blockSize);
    }

    /** Returns the directory of the dataset, and calls {@code writer} first unless an earlier run has built it. */
    public Path prepareDataset(DatasetWriter writer) throws IOException {
        String name = "dataset-%s-%d-%d-%d-%d"
                .formatted(getSystem().name().toLowerCase(Locale.ROOT), blockCount, nodeCount, blockSize, getSeed());
        Path directory = getWorkDirectory().resolve(name);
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
