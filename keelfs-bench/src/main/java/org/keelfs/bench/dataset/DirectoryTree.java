package org.keelfs.bench.dataset;

/**
 * The dataset's directories, numbered level by level, so that a parent precedes its children and
 * siblings are consecutive. Directory 0 is the root.
 */
public final class DirectoryTree {
    public static final int ROOT = 0;

    /** Directories above this depth hold no files, so file paths have 5 to 9 components. */
    private static final int MIN_FILE_DIRECTORY_DEPTH = 4;

    private static final double[] UPPER_LEVEL_EXPONENTS = {0.2, 0.45, 0.6};
    private static final int[] LOWER_LEVEL_PERCENTAGES = {10, 20, 30, 25, 15};
    private static final int MAX_DEPTH = 8;
    private static final String[] PREFIXES = {
        "",
        "Institute_",
        "Project_WGS_",
        "2027_A01423_",
        "Run_NovaSeqX_",
        "Demultiplexed_",
        "Sample_",
        "Lane_",
        "Alignment_GRCh38_"
    };

    /** levelStarts[depth] is the first directory at that depth; the last entry is the count. */
    private final int[] levelStarts = new int[MAX_DEPTH + 2];

    private final NameGenerator names;

    public DirectoryTree(DatasetSpec spec) {
        names = new NameGenerator(new SeededHash(spec.seed(), "directory name"));
        int count = spec.getDirectoryCount();
        levelStarts[1] = 1;
        for (int depth = 1; depth <= MAX_DEPTH; depth++) {
            long levelSize = depth < MIN_FILE_DIRECTORY_DEPTH
                    ? (long) StrictMath.pow(count, UPPER_LEVEL_EXPONENTS[depth - 1])
                    : (long) (count - levelStarts[MIN_FILE_DIRECTORY_DEPTH])
                            * LOWER_LEVEL_PERCENTAGES[depth - MIN_FILE_DIRECTORY_DEPTH]
                            / 100;
            levelStarts[depth + 1] = levelStarts[depth] + (int) Math.max(1, levelSize);
        }
    }

    /** Returns the number of directories, including the root. */
    public int getCount() {
        return levelStarts[MAX_DEPTH + 1];
    }

    /** Returns the first directory that may hold files. All later ones may too. */
    public int getFirstFileDirectory() {
        return levelStarts[MIN_FILE_DIRECTORY_DEPTH];
    }

    public int getParent(int directory) {
        int depth = getDepth(directory);
        long offset = (long) directory - levelStarts[depth];
        return levelStarts[depth - 1] + (int) (offset * getLevelSize(depth - 1) / getLevelSize(depth));
    }

    public int getFirstChild(int directory) {
        int depth = getDepth(directory);
        return getChildBoundary(depth, directory - levelStarts[depth]);
    }

    public int getChildCount(int directory) {
        int depth = getDepth(directory);
        int offset = directory - levelStarts[depth];
        return getChildBoundary(depth, offset + 1) - getChildBoundary(depth, offset);
    }

    /** Returns a name that starts with a digit or an upper-case letter. Siblings sort by index. */
    public String getName(int directory) {
        return names.createName(PREFIXES[getDepth(directory)], directory, "");
    }

    public String getPath(int directory) {
        return directory == ROOT
                ? "/"
                : appendPath(new StringBuilder(), directory).toString();
    }

    StringBuilder appendPath(StringBuilder path, int directory) {
        return directory == ROOT
                ? path
                : appendPath(path, getParent(directory)).append('/').append(getName(directory));
    }

    private int getChildBoundary(int depth, long offset) {
        return depth == MAX_DEPTH
                ? getCount()
                : levelStarts[depth + 1] + (int) Math.ceilDiv(offset * getLevelSize(depth + 1), getLevelSize(depth));
    }

    private int getDepth(int directory) {
        int depth = MAX_DEPTH;
        while (directory < levelStarts[depth]) {
            depth--;
        }
        return depth;
    }

    private int getLevelSize(int depth) {
        return levelStarts[depth + 1] - levelStarts[depth];
    }
}
