package org.keelfs.bench.load;

import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.SeededHash;

/** Draws the files and directories that one thread of the load uses, from Zipf distributions. Not thread-safe. */
final class Workload {
    private static final double ZIPF_EXPONENT = 0.99;

    /** A prime above every count, so that multiplying by it permutes the ranks. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    /** The large files have the ranks 20, 40 and so on: at full scale, 0.6% of the opens. */
    private static final int LARGE_FILE_RANK_SPACING = 20;

    private final Dataset dataset;
    private final RandomGenerator random;
    private final DiscreteSampler fileRanks;
    private final DiscreteSampler directoryRanks;
    private final SeededHash rankOffsets;
    private final int firstDirectory;
    private final int directoryCount;
    private final int fileCount;
    private final int unlistedDirectory;
    private final int minReplication;

    /** With {@link LoadSpec#sparesLargeDirectory}, it never draws the dataset's last directory or its files, nor lists its parent. */
    Workload(Dataset dataset, RandomGenerator random, LoadSpec spec) {
        boolean sparesLargeDirectory = spec.sparesLargeDirectory();
        minReplication = spec.expectsAbsentNodes() ? 2 : 1;
        this.dataset = dataset;
        this.random = random;
        firstDirectory = dataset.getDirectories().getFirstFileDirectory();
        directoryCount = dataset.getDirectories().getCount() - firstDirectory - (sparesLargeDirectory ? 1 : 0);
        fileCount = sparesLargeDirectory
                ? dataset.getFirstFile(dataset.getLargeDirectory())
                : dataset.getSpec().getFileCount();
        unlistedDirectory = sparesLargeDirectory ? dataset.getDirectories().getParent(dataset.getLargeDirectory()) : -1;
        fileRanks = RejectionInversionZipfSampler.of(random::nextLong, fileCount, ZIPF_EXPONENT);
        directoryRanks = RejectionInversionZipfSampler.of(random::nextLong, directoryCount, ZIPF_EXPONENT);
        rankOffsets = new SeededHash(dataset.getSpec().seed(), "rank offset");
    }

    RandomGenerator getRandom() {
        return random;
    }

    /** Returns the time to the next arrival of a Poisson process. */
    long drawIntervalNanos(double ratePerSecond) {
        return (long) (random.nextExponential() * 1e9 / ratePerSecond);
    }

    int drawFile() {
        int rank = fileRanks.sample();
        int largeFileNumber = rank / LARGE_FILE_RANK_SPACING;
        int file = rank % LARGE_FILE_RANK_SPACING == 0
                        && largeFileNumber <= dataset.getSpec().getLargeFileCount()
                ? dataset.getLargeFile(largeFileNumber - 1)
                : permuteRank(rank, 0, fileCount);
        return dataset.getReplication(file) < minReplication ? drawFile() : file;
    }

    int drawLargeFile() {
        return dataset.getLargeFile(random.nextInt(dataset.getSpec().getLargeFileCount()));
    }

    int drawListedDirectory() {
        int directory = firstDirectory + permuteRank(directoryRanks.sample(), 1, directoryCount);
        return directory == unlistedDirectory ? drawListedDirectory() : directory;
    }

    /** Returns a directory for a new file. The busiest of these differ from the most listed ones. */
    String drawOutputDirectoryPath() {
        return dataset.getDirectories()
                .getPath(firstDirectory + permuteRank(directoryRanks.sample(), 2, directoryCount));
    }

    private int permuteRank(int rank, int permutationIndex, int count) {
        return (int) ((rank * RANK_MULTIPLIER + rankOffsets.getInt(permutationIndex, count)) % count);
    }
}
