package org.keelfs.test.pipeline;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.keelfs.cli.cluster.LocalCluster;

/** A client process that saves {@link #SAVED_LENGTH} bytes, and then keeps flushing small writes until it is killed. */
final class EndlessWriter {
    static final int SAVED_LENGTH = PipelineCluster.BLOCK_BYTES + 70_700;
    static final String SAVED_MESSAGE = "the prefix is saved";

    private static final int MAX_LENGTH = 2 * PipelineCluster.BLOCK_BYTES - 1;

    private EndlessWriter() {}

    /** The arguments are the cluster's directory and the file's path. */
    public static void main(String[] arguments) throws IOException {
        byte[] contents = PipelineCluster.createContents(MAX_LENGTH);
        FileSystem fileSystem = LocalCluster.open(Path.of(arguments[0])).createFileSystem();
        FSDataOutputStream output = fileSystem.create(
                new org.apache.hadoop.fs.Path(arguments[1]), false, 4096, (short) 3, PipelineCluster.BLOCK_BYTES);
        output.write(contents, 0, SAVED_LENGTH);
        output.hsync();
        System.out.println(SAVED_MESSAGE);
        for (int offset = SAVED_LENGTH; offset < MAX_LENGTH; offset++) {
            output.write(contents[offset]);
            output.hflush();
        }
    }
}
