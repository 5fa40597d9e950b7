package org.keelfs.test.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** One directory of a stored-data fixture. Existing fixtures hold exactly this, so it must not change. */
public record StoredContents(FileSystem fileSystem, Path root) {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final String LONG_NAME = "Probe ä 試料 " + "x".repeat(100);
    private static final byte[] ATTRIBUTE = createBytes(70);

    /** Writes the directory. One file stays open. */
    public void write() throws IOException {
        writeFile("blocks", 2 * BLOCK_BYTES + 700);
        writeFile("truncated", 5000);
        fileSystem.truncate(resolve("truncated"), 1234);
        writeFile("appended", 700);
        try (OutputStream output = fileSystem.append(resolve("appended"))) {
            output.write(createBytes(1500), 700, 800);
        }
        writeFile("deleted", 10);
        fileSystem.delete(resolve("deleted"), false);

        writeFile("renamed", 1);
        Path file = resolve(LONG_NAME);
        fileSystem.rename(resolve("renamed"), file);
        fileSystem.setReplication(file, (short) 2);
        fileSystem.setXAttr(file, "user.sample", ATTRIBUTE);
        fileSystem.setOwner(file, "ana", "genomics");
        fileSystem.setPermission(file, new FsPermission("640"));
        fileSystem.setTimes(file, 1_000_000, 2_000_000);

        FSDataOutputStream openFile = createFile("open");
        openFile.write(createBytes(900));
        openFile.hsync();
    }

    public void verify() throws IOException {
        assertThat(Arrays.stream(fileSystem.listStatus(root))
                        .map(status -> status.getPath().getName()))
                .containsExactlyInAnyOrder("blocks", "truncated", "appended", LONG_NAME, "open");
        verifyFile("blocks", 2 * BLOCK_BYTES + 700);
        verifyFile("truncated", 1234);
        verifyFile("appended", 1500);
        verifyFile(LONG_NAME, 1);
        verifyFile("open", 900);
        assertThat(fileSystem.getXAttr(resolve(LONG_NAME), "user.sample")).isEqualTo(ATTRIBUTE);
        assertThat(fileSystem.getFileStatus(resolve(LONG_NAME)))
                .returns((short) 2, FileStatus::getReplication)
                .returns("ana", FileStatus::getOwner)
                .returns("genomics", FileStatus::getGroup)
                .returns(
                        new FsPermission("640").toShort(),
                        status -> status.getPermission().toShort())
                .returns(1_000_000L, FileStatus::getModificationTime);
    }

    private FSDataOutputStream createFile(String name) throws IOException {
        return fileSystem.create(resolve(name), false, 4096, (short) 3, BLOCK_BYTES);
    }

    private void writeFile(String name, int length) throws IOException {
        try (OutputStream output = createFile(name)) {
            output.write(createBytes(length));
        }
    }

    private void verifyFile(String name, int length) throws IOException {
        try (var input = fileSystem.open(resolve(name))) {
            assertThat(input.readAllBytes()).as("%s", resolve(name)).isEqualTo(createBytes(length));
        }
    }

    private Path resolve(String name) {
        return new Path(root, name);
    }

    /** The pattern compresses well, and its period does not divide the block size. */
    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (index % 251);
        }
        return bytes;
    }
}
