package org.keelfs.test.blackbox.workload;

import static org.keelfs.test.blackbox.history.WholeFile.FINAL_NAME;
import static org.keelfs.test.blackbox.history.WholeFile.STAGING_NAME;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.Path;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.WholeFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes, renames and deletes whole files. */
final class WholeFileWriter implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(WholeFileWriter.class);
    private static final int DEFAULT_BLOCK_BYTES = 128 << 20;

    /** The sizes of a writer's files, and how many of them it keeps. */
    enum Shape {
        ONE_BLOCK(DEFAULT_BLOCK_BYTES, 1, 300_000, 100),
        MANY_BLOCKS(5120, 1, 24 * 5120, 40),
        THOUSAND_BLOCKS(512, 1000 * 512, 1200 * 512, 1),
        LARGE_BLOCKS(DEFAULT_BLOCK_BYTES, DEFAULT_BLOCK_BYTES, 2 * DEFAULT_BLOCK_BYTES + 5120, 2);

        private final int blockBytes;
        private final int minLength;
        private final int maxLength;
        private final int maxFileCount;

        Shape(int blockBytes, int minLength, int maxLength, int maxFileCount) {
            this.blockBytes = blockBytes;
            this.minLength = minLength;
            this.maxLength = maxLength;
            this.maxFileCount = maxFileCount;
        }
    }

    private final WholeFileClient client;
    private final RecordingClient hadoopClient;
    private final WholeFiles files;

    private final Shape shape;
    private final short replication;
    private final RandomGenerator random;
    private final List<WholeFile> ownFiles = new ArrayList<>();

    /** {@code hadoopClient} lists the blocks of each new file, and removes what a failed write has left. */
    WholeFileWriter(
            WholeFileClient client,
            RecordingClient hadoopClient,
            WholeFiles files,
            Shape shape,
            short replication,
            RandomGenerator random) {
        this.client = client;
        this.hadoopClient = hadoopClient;
        this.files = files;

        this.shape = shape;
        this.replication = replication;
        this.random = random;
    }

    @Override
    public void runStep() throws InterruptedException {
        if (random.nextInt(shape.maxFileCount) < ownFiles.size() - 1) {
            WholeFile file = ownFiles.remove(random.nextInt(ownFiles.size()));
            client.recordCall(file.createRequest(Kind.DELETE, FINAL_NAME, 0, 0));
            files.unpublishFile(file);
        } else {
            int length = random.nextInt(shape.minLength, shape.maxLength);
            writeFile(files.allocateFile(length, shape.blockBytes));
        }
    }

    private void writeFile(WholeFile file) throws InterruptedException {
        if (!sendChange(file.createRequest(Kind.PUT, STAGING_NAME, replication, file.length()))) {
            removeDirectory(file);
        } else if (sendChange(file.createRequest(Kind.MOVE, STAGING_NAME, 0, 0))) {
            files.publishFile(file);
            ownFiles.add(file);
            hadoopClient.recordBlocks(file.createRequest(Kind.LOCATE, FINAL_NAME, 0, 0));
        }
    }

    private boolean sendChange(Request request) throws InterruptedException {
        return client.recordCall(request).outcome() == Outcome.OK;
    }

    /** The client may keep renewing the lease of the unfinished file, which would block decommissioning. */
    private void removeDirectory(WholeFile file) {
        try {
            hadoopClient.getFileSystem().delete(new Path(file.directory()), true);
        } catch (IOException error) {
            LOG.warn("Cannot delete {} after a failed write", file.directory(), error);
        }
    }
}
