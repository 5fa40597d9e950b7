package org.keelfs.cli.demo;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** A file whose name, length and contents follow from its number. */
record DemoFile(int number) {
    static final Path DIRECTORY = new Path("/demo/finished");

    private static final Path STAGING_DIRECTORY = new Path("/demo/staging");
    private static final int SMALL_FILE_BYTES = 64 << 10;
    private static final int LARGE_FILE_BYTES = 2 << 20;

    /** Every eighth file spans three of the demo's blocks. */
    int getLength() {
        return (number % 8 == 0 ? LARGE_FILE_BYTES : 0) + new SplittableRandom(number).nextInt(1, SMALL_FILE_BYTES);
    }

    String getName() {
        return "file-" + number;
    }

    /** Writes the file under a temporary name and renames it, as batch jobs do. */
    void write(FileSystem fileSystem) throws IOException {
        Path stagingPath = new Path(STAGING_DIRECTORY, getName());
        try (OutputStream output = fileSystem.create(stagingPath, false)) {
            output.write(createContents());
        }
        if (!fileSystem.rename(stagingPath, new Path(DIRECTORY, getName()))) {
            throw new IOException("the rename of " + stagingPath + " returned false");
        }
    }

    void verify(FileSystem fileSystem) throws IOException {
        try (InputStream input = fileSystem.open(new Path(DIRECTORY, getName()))) {
            int offset = Arrays.mismatch(createContents(), input.readAllBytes());
            if (offset >= 0) {
                throw new IOException(getName() + " differs from what was written, at byte " + offset);
            }
        }
    }

    private byte[] createContents() {
        byte[] contents = new byte[getLength()];
        new SplittableRandom(number).nextBytes(contents);
        return contents;
    }
}
