package org.keelfs.bench.dataset;

/**
 * The closed files of a dataset, with their directories and blocks. Files and blocks are identified
 * by dense indexes: a directory's files are consecutive, and so are a file's blocks. The system
 * under test chooses the block ids. Immutable and thread-safe.
 */
public final class Dataset {
    /** The top-level directory of the open files. Its name sorts after the names of the other directories. */
    public static final String OPEN_FILE_DIRECTORY = "incoming";

    /** The bytes that have been written to each open file. */
    public static final int OPEN_FILE_LENGTH = 1_000;

    private static final String[] FILE_SUFFIXES = {".fastq.gz", ".bam", ".cram", ".vcf.gz", ".cbcl"};
    private static final double TAIL_SHAPE = 1.6;
    private static final double MAX_BLOCK_WEIGHT = 2_000;
    private static final double MAX_FILE_WEIGHT = 500;
    private static final long FIRST_MODIFICATION_TIME_MILLIS = 1_700_000_000_000L;

    /** With these shares, 95 million blocks have 280 million replicas. */
    private static final int REPLICATION_1_PER_MILLE = 19;

    private static final int REPLICATION_2_PER_MILLE = 15;

    private final DatasetSpec spec;
    private final DirectoryTree directories;
    private final int largeDirectory;
    private final int largeFileSpacing;
    private final RangeTable filesByDirectory;
    private final RangeTable blocksByFile;
    private final NameGenerator fileNames;
    private final SeededHash replicationHash;
    private final SeededHash lengthHash;
    private final ReplicaPlacement placement;

    public Dataset(DatasetSpec spec) {
        this.spec = spec;
        largeFileSpacing = spec.getFileCount() / (spec.getLargeFileCount() + 1);
        directories = new DirectoryTree(spec);
        largeDirectory = directories.getCount() - 1;
        SeededHash fileCountHash = new SeededHash(spec.seed(), "file count");
        int firstFileDirectory = directories.getFirstFileDirectory();
        // The large directory is the last one, so it also owns the files beyond this table's items.
        filesByDirectory = new RangeTable(
                directories.getCount(),
                spec.getFileCount() - spec.getLargeDirectoryFileCount(),
                _ -> 0,
                directory -> directory < firstFileDirectory
                        ? 0
                        : fileCountHash.getHeavyTailedWeight(directory, TAIL_SHAPE, MAX_FILE_WEIGHT));
        SeededHash blockCountHash = new SeededHash(spec.seed(), "block count");
        blocksByFile = new RangeTable(
                spec.getFileCount(),
                spec.blockCount(),
                file -> isLargeFile(file) ? DatasetSpec.LARGE_FILE_BLOCK_COUNT : 1,
                file -> isLargeFile(file)
                        ? 0
                        : blockCountHash.getHeavyTailedWeight(file, TAIL_SHAPE, MAX_BLOCK_WEIGHT));
        fileNames = new NameGenerator(new SeededHash(spec.seed(), "file name"));
        replicationHash = new SeededHash(spec.seed(), "replication");
        lengthHash = new SeededHash(spec.seed(), "length");
        placement = new ReplicaPlacement(spec);
    }

    public DatasetSpec getSpec() {
        return spec;
    }

    public DirectoryTree getDirectories() {
        return directories;
    }

    public ReplicaPlacement getPlacement() {
        return placement;
    }

    public int getLargeDirectory() {
        return largeDirectory;
    }

    /** Returns one of the {@link DatasetSpec#getLargeFileCount} hot large files. None is in the large directory. */
    public int getLargeFile(int index) {
        return index * largeFileSpacing;
    }

    public int getFirstFile(int directory) {
        return filesByDirectory.getStart(directory);
    }

    public int getFileCount(int directory) {
        return filesByDirectory.getCount(directory)
                + (directory == largeDirectory ? spec.getLargeDirectoryFileCount() : 0);
    }

    /** Returns a name that sorts after every directory name. Files sort by index. */
    public String getFileName(int file) {
        return fileNames.createName("s", file, FILE_SUFFIXES[file % FILE_SUFFIXES.length]);
    }

    public String getFilePath(int file) {
        return directories
                .appendPath(new StringBuilder(384), filesByDirectory.findOwner(file))
                .append('/')
                .append(getFileName(file))
                .toString();
    }

    public long getModificationTimeMillis(int file) {
        return FIRST_MODIFICATION_TIME_MILLIS + file * 100L;
    }

    public int getReplication(int file) {
        if (isLargeFile(file)) {
            return DatasetSpec.MAX_REPLICATION;
        }
        int perMille = replicationHash.getInt(file, 1_000);
        if (perMille >= 900 && spec.extraReplicas() == ExtraReplicas.REPLICATION_10) {
            return 10;
        }
        if (perMille < REPLICATION_1_PER_MILLE) {
            return 1;
        }
        return perMille < REPLICATION_1_PER_MILLE + REPLICATION_2_PER_MILLE ? 2 : 3;
    }

    public int getFirstBlock(int file) {
        return blocksByFile.getStart(file);
    }

    public int getBlockCount(int file) {
        return blocksByFile.getCount(file);
    }

    /** Returns the length of the block at {@code position} within {@code file}. */
    public int getBlockLength(int file, int position) {
        return position < getBlockCount(file) - 1 ? spec.blockSize() : 1 + lengthHash.getInt(file, spec.blockSize());
    }

    /** Returns the name of an open file. Open file {@code i} has the one block {@code blockCount + i}. */
    public String getOpenFileName(int openFile) {
        return fileNames.createName("s", openFile, ".bam.part");
    }

    public long getFileLength(int file) {
        int lastPosition = getBlockCount(file) - 1;
        return (long) lastPosition * spec.blockSize() + getBlockLength(file, lastPosition);
    }

    private boolean isLargeFile(int file) {
        return file % largeFileSpacing == 0 && file / largeFileSpacing < spec.getLargeFileCount();
    }
}
