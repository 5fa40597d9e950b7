package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The part of a stored-data fixture that needs feature version 4. Existing fixtures hold exactly this. */
record SealedFiles(FileSystem fileSystem, String root) {
    private static final int TRUNCATED_LENGTH = 1234;

    /** Returns the file that the discarded history appends to. */
    Path getAppendedFile() {
        return new Path(root, "appended");
    }

    /** Returns the stream of the file that is open at the backup. */
    Closeable writeBeforeBackup() throws IOException {
        createFile(getAppendedFile()).close();
        createFile(getTruncatedFile()).close();
        assertThat(fileSystem.truncate(getTruncatedFile(), TRUNCATED_LENGTH)).isTrue();
        try (var output = fileSystem.append(getTruncatedFile())) {
            output.write(JournalCluster.createContents(getTruncatedFile()));
        }
        FSDataOutputStream output = createFile(getOpenFile());
        output.hsync();
        return output;
    }

    void verify() throws IOException {
        verifyFile(getAppendedFile(), JournalCluster.createContents(getAppendedFile()));
        verifyFile(getOpenFile(), JournalCluster.createContents(getOpenFile()));
        byte[] contents = JournalCluster.createContents(getTruncatedFile());
        verifyFile(getTruncatedFile(), Bytes.concat(Arrays.copyOf(contents, TRUNCATED_LENGTH), contents));
    }

    private Path getTruncatedFile() {
        return new Path(root, "truncated");
    }

    private Path getOpenFile() {
        return new Path(root, "open");
    }

    private FSDataOutputStream createFile(Path file) throws IOException {
        FSDataOutputStream output = fileSystem.create(file, false);
        output.write(JournalCluster.createContents(file));
        return output;
    }

    private void verifyFile(Path file, byte[] expected) throws IOException {
        try (var input = fileSystem.open(file)) {
            assertThat(input.readAllBytes()).as("%s", file).isEqualTo(expected);
        }
    }
}
