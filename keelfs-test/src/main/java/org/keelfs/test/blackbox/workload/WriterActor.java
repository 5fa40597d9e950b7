package org.keelfs.test.blackbox.workload;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;

/**
 * The only writer of one file at a time. After a stream failure it recovers the lease and continues.
 * After any other failure the file's state is ambiguous, so it moves to a new path.
 */
final class WriterActor implements Actor {
    private static final int MEAN_CHANGES_PER_FILE = 6;
    private static final int MAX_APPEND_OFFSET = 4 * Content.BLOCK_BYTES;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    private static final int POLL_MILLIS = 100;
    private static final int POLLS_PER_RECOVERY_REQUEST = 40;

    private final RecordingClient client;
    private final RecordingClient recoveryClient;
    private final DataFiles files;
    private final short replication;
    private final RandomGenerator random;
    private boolean reopensFiles;
    private String path;
    private boolean exists;
    private int length;
    private @Nullable FSDataOutputStream stream;

    /** Creates files with {@code replication}, and later sets that value or the next higher one. */
    WriterActor(
            RecordingClient client,
            RecordingClient recoveryClient,
            DataFiles files,
            short replication,
            RandomGenerator random) {

        this.client = client;
        this.recoveryClient = recoveryClient;
        this.files = files;
        this.replication = replication;
        this.random = random;
        path = files.allocatePath();
    }

    /** Makes the writer often abandon its stream, and use it again after the same client has appended. */
    void enableReopening() {
        reopensFiles = true;
    }

    @Override
    public void runStep() throws InterruptedException {
        FSDataOutputStream openStream = stream;
        if (openStream != null) {
            if (!useStream(openStream)) {
                recoverFile(openStream);
            }
        } else if (!exists) {
            createFile();
        } else if (random.nextInt(MEAN_CHANGES_PER_FILE) == 0) {
            moveToNewPath();
        } else {
            changeClosedFile();
        }
    }

    /** Returns false if the call failed, or if this step abandons the stream like a dead writer. */
    private boolean useStream(FSDataOutputStream output) throws InterruptedException {
        int percentile = random.nextInt(100);
        if (percentile < 42) {
            int byteCount = drawWriteLength();
            int poolOffset = random.nextInt(Content.POOL_BYTES - byteCount);
            length += byteCount;
            return client.recordAction(
                    Request.forFile(Kind.WRITE, path, poolOffset, byteCount),
                    _ -> Content.writeSlice(output, poolOffset, byteCount));
        } else if (percentile < 58) {
            return client.recordAction(Request.forFile(Kind.HFLUSH, path), _ -> output.hflush());
        } else if (percentile < 78) {
            return client.recordAction(Request.forFile(Kind.HSYNC, path), _ -> output.hsync());
        } else if (percentile < (reopensFiles ? 88 : 98)
                && client.recordAction(Request.forFile(Kind.CLOSE, path), _ -> output.close())) {
            stream = null;
            locateBlocks();
            return true;
        }
        return false;
    }

    private int drawWriteLength() {
        return switch (random.nextInt(8)) {
            case 0 -> Content.BLOCK_BYTES - length % Content.BLOCK_BYTES;
            case 1, 2 -> 1 + random.nextInt(2 * Content.BLOCK_BYTES);
            default -> 1 + random.nextInt(2000);
        };
    }

    private void changeClosedFile() throws InterruptedException {
        int percentile = random.nextInt(100);
        if (percentile < 40 && length < MAX_APPEND_OFFSET) {
            appendToFile();
        } else if (percentile < 60) {
            length = random.nextInt(length + 1);
            if (random.nextInt(4) == 0) {
                length -= length % Content.BLOCK_BYTES;
            }
            sendChange(Kind.TRUNCATE, 0, length, this::truncateFile);
        } else if (percentile < 78) {
            short newReplication = (short) (replication + random.nextInt(2));
            sendChange(
                    Kind.SET_REPLICATION,
                    newReplication,
                    0,
                    fileSystem -> requireFound(fileSystem.setReplication(new Path(path), newReplication)));
        } else if (percentile < 92) {
            createFile();
        } else {
            exists = false;
            sendChange(Kind.DELETE, 0, 0, fileSystem -> requireFound(fileSystem.delete(new Path(path), false)));
        }
    }

    private void appendToFile() throws InterruptedException {
        sendChange(Kind.APPEND, 0, 0, fileSystem -> stream = fileSystem.append(new Path(path)));
    }

    private void createFile() throws InterruptedException {
        exists = true;
        length = 0;
        sendChange(
                Kind.CREATE,
                replication,
                0,
                fileSystem -> stream = fileSystem.create(new Path(path), true, 4096, replication, Content.BLOCK_BYTES));
    }

    private void truncateFile(DistributedFileSystem fileSystem) throws IOException, InterruptedException {
        // HDFS finishes a truncate inside a block asynchronously.
        if (!fileSystem.truncate(new Path(path), length)) {
            while (!fileSystem.isFileClosed(new Path(path))) {
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    private void requireFound(boolean isFound) throws FileNotFoundException {
        if (!isFound) {
            throw new FileNotFoundException("the call on " + path + " returned false");
        }
    }

    private void sendChange(Kind kind, int argument, int newLength, RecordingClient.Action action)
            throws InterruptedException {
        if (!client.recordAction(Request.forFile(kind, path, argument, newLength), action)) {
            moveToNewPath();
        } else if (exists && stream == null) {
            locateBlocks();
        }
    }

    private void recoverFile(FSDataOutputStream oldStream) throws InterruptedException {
        stream = null;
        Reply reply = recoveryClient.recordCall(Request.forFile(Kind.RECOVER, path), this::recoverLease);
        if (reply.outcome() == Outcome.OK) {
            length = reply.length();
            locateBlocks();
            Request fencedWrite = Request.forFile(Kind.FENCED_WRITE, path);
            if (reopensFiles && length < MAX_APPEND_OFFSET) {
                appendToFile();
            }
            client.recordAction(fencedWrite, _ -> {
                Content.writeSlice(oldStream, 0, 100);
                oldStream.hsync();
            });
        } else {
            moveToNewPath();
        }
        IOUtils.closeStream(oldStream);
    }

    private Reply recoverLease(DistributedFileSystem fileSystem) throws IOException, InterruptedException {
        Path file = new Path(path);
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        IOException lastError = new IOException(path + " is still open after " + RECOVERY_TIMEOUT);
        for (int poll = 0; System.nanoTime() - deadlineNanos < 0; poll++) {
            try {
                if (poll % POLLS_PER_RECOVERY_REQUEST == 0
                        ? fileSystem.recoverLease(file)
                        : fileSystem.isFileClosed(file)) {
                    return Reply.ofFile(
                            Math.toIntExact(fileSystem.getFileStatus(file).getLen()), List.of());
                }
            } catch (FileNotFoundException error) {
                throw error;
            } catch (IOException error) {
                lastError = error;
            }
            Thread.sleep(POLL_MILLIS);
        }
        throw lastError;
    }

    private void locateBlocks() throws InterruptedException {
        client.recordBlocks(Request.forFile(Kind.LOCATE, path));
    }

    private void moveToNewPath() {
        path = files.allocatePath();
        exists = false;
    }
}
