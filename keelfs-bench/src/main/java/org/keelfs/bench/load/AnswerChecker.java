package org.keelfs.bench.load;

import static org.keelfs.bench.load.WrongAnswerException.checkEqual;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.keelfs.bench.dataset.BlockCatalog;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DirectoryTree;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.bench.fleet.FleetSpec;

/** Compares answers about the dataset with the expected ones, and throws {@link WrongAnswerException}. Thread-safe. */
final class AnswerChecker {
    /** A stream's first request for an unreported block waits for 50 s, and no restart of a site takes as long as two. */
    private static final Duration MAX_REPORT_WAIT = Duration.ofSeconds(100);

    private final LoadSpec spec;
    private final Dataset dataset;
    private final BlockCatalog catalog;

    AnswerChecker(LoadSpec spec) throws IOException {
        this.spec = spec;
        dataset = new Dataset(spec.fleet().dataset());
        catalog = BlockCatalog.open(Path.of(spec.fleet().datasetDirectory()));
    }

    Dataset getDataset() {
        return dataset;
    }

    /** Returns whether a block without a location may be unreported. A stream then opens its file again, which waits. */
    boolean expectsAbsentNodes() {
        return spec.expectsAbsentNodes();
    }

    /** Checks that an open that began at {@code startNanos} may still lack a location. */
    void checkReportWait(long startNanos) {
        if (System.nanoTime() - startNanos > MAX_REPORT_WAIT.toNanos()) {
            throw new WrongAnswerException("a block has had no location for " + MAX_REPORT_WAIT.toSeconds() + " s");
        }
    }

    void checkStatus(int file, long length, int replication, long modificationTimeMillis) {
        checkEqual("file length", dataset.getFileLength(file), length);
        checkEqual("replication", dataset.getReplication(file), replication);
        checkEqual("modification time", dataset.getModificationTimeMillis(file), modificationTimeMillis);
    }

    /** Checks the block at {@code position} of a file, and that it has at least one location. */
    void checkBlock(int file, int position, long blockId, long generationStamp, long length, int locationCount) {
        if (position >= dataset.getBlockCount(file) || locationCount == 0) {
            throw new WrongAnswerException("block " + position + " is past the end or has no location");
        }
        int block = dataset.getFirstBlock(file) + position;
        checkEqual("block id", catalog.getBlockId(block), blockId);
        checkEqual("generation stamp", catalog.getGenerationStamp(block), generationStamp);
        checkEqual("block length", dataset.getBlockLength(file, position), length);
    }

    void checkLocation(int file, int position, int port) {
        if (!spec.checksLocations()) {
            return;
        }
        int node = FleetSpec.getNodeIndex(spec.fleet().firstPort(), port);
        for (int replica = dataset.getReplication(file) - 1; replica >= 0; replica--) {
            if (dataset.getPlacement().getNode(dataset.getFirstBlock(file) + position, replica) == node) {
                return;
            }
        }
        throw new WrongAnswerException("block " + position + " is listed on node " + node + ", which never held it");
    }

    void checkContents(int file, int position, long blockOffset, byte[] bytes) {
        int block = dataset.getFirstBlock(file) + position;
        GeneratedContents expected =
                GeneratedContents.ofBlock(catalog.getBlockId(block), catalog.getGenerationStamp(block));
        if (!Arrays.equals(expected.getBytes(blockOffset, bytes.length), bytes)) {
            throw new WrongAnswerException("block " + position + " has wrong bytes at offset " + blockOffset);
        }
    }

    /** Checks the first page of a listing: subdirectories, then files, then whatever the load has created. */
    void checkListing(
            int directory, int entryCount, boolean hasMore, IntFunction<String> names, IntToLongFunction lengths) {
        DirectoryTree tree = dataset.getDirectories();
        int childCount = tree.getChildCount(directory);
        int expectedCount = childCount + dataset.getFileCount(directory);
        if (entryCount < expectedCount && (!hasMore || entryCount == 0)) {
            throw new WrongAnswerException("entry count: expected " + expectedCount + ", got " + entryCount);
        }
        for (int index = 0; index < entryCount; index++) {
            String name = names.apply(index);
            if (index < childCount) {
                checkEqual("name", tree.getName(tree.getFirstChild(directory) + index), name);
            } else if (index < expectedCount) {
                int file = dataset.getFirstFile(directory) + index - childCount;
                checkEqual("name", dataset.getFileName(file), name);
                checkEqual("file length", dataset.getFileLength(file), lengths.applyAsLong(index));
            } else if (!name.startsWith(ClientFiles.NAME_PREFIX)) {
                throw new WrongAnswerException("unexpected entry " + name);
            }
        }
    }
}
