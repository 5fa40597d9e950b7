package org.keelfs.gateway.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.io.IOUtils;
import org.eclipse.jetty.io.Content;
import org.keelfs.core.PoolIds;
import org.keelfs.gateway.client.BlockLists;
import org.keelfs.gateway.client.FileChecks;
import org.keelfs.gateway.http.TransferFailures;

/** One version of a file, open for reading. Its length, its entity tag and its bytes come from one block list. */
public final class Download implements Closeable {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int TAG_DIGIT_COUNT = 32;

    /** Hadoop's stream has no exception class for a file whose blocks have changed since its open. */
    private static final String CHANGED_FILE_MESSAGE_PREFIX = "Blocklist for ";

    private final DFSInputStream input;
    private final long length;
    private final String entityTag;
    private final long modificationTime;
    private final IOSupplier<HdfsFileStatus> statusSource;

    private Download(DFSInputStream input, long modificationTime, IOSupplier<HdfsFileStatus> statusSource)
            throws IOException {
        this.input = input;
        this.modificationTime = modificationTime;
        this.statusSource = statusSource;
        length = input.getFileLength();
        entityTag = computeEntityTag(input, length);
    }

    public static Download openFile(DFSClient client, Path path) throws IOException {
        IOSupplier<HdfsFileStatus> statusSource = () -> FileChecks.getStatus(client, path);
        // The status comes first, because a client that got a replacement's time with the old bytes would keep those.
        long modificationTime = statusSource.get().getModificationTime();
        DFSInputStream input = client.open(path.toString());
        try {
            return new Download(input, modificationTime, statusSource);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeStream(input);
            throw e;
        }
    }

    public int getBlockCount() throws IOException {
        return length == 0 ? 0 : input.getAllBlocks().size();
    }

    public long getLength() {
        return length;
    }

    /** Returns the file's modification time from just before its open, in milliseconds since the epoch. */
    long getModificationTime() {
        return modificationTime;
    }

    /** Returns the present modification time of the path, which accounts for a change during the open. */
    long fetchModificationTime() throws IOException {
        return statusSource.get().getModificationTime();
    }

    /** Returns a strong entity tag, with its quotes. Two downloads with equal tags have equal bytes. */
    public String getEntityTag() {
        return entityTag;
    }

    /** Writes {@code byteCount} bytes from {@code offset}, and ends {@code sink} only if all of them could be read. */
    void writeRange(long offset, long byteCount, Content.Sink sink) throws IOException {
        byte[] buffer = new byte[(int) Math.min(byteCount, BUFFER_BYTES)];
        if (byteCount == buffer.length) {
            // A positional read asks the storage node for these bytes only, and keeps its connection.
            readFromCluster(offset, buffer.length, () -> input.readFully(offset, buffer));
            Content.Sink.write(sink, true, ByteBuffer.wrap(buffer));
            return;
        }
        input.seek(offset);
        for (long remainingBytes = byteCount; remainingBytes > 0; ) {
            int chunkBytes = (int) Math.min(remainingBytes, buffer.length);
            readFromCluster(input.getPos(), chunkBytes, () -> IOUtils.readFully(input, buffer, 0, chunkBytes));
            remainingBytes -= chunkBytes;
            Content.Sink.write(sink, remainingBytes == 0, ByteBuffer.wrap(buffer, 0, chunkBytes));
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private static void readFromCluster(long offset, int byteCount, IORunnable read) throws IOException {
        try {
            var _ = ScopedValue.where(BlockLists.CURRENT_READ, new BlockLists.ByteRange(offset, byteCount))
                    .call(() -> {
                        read.run();
                        return byteCount;
                    });
        } catch (IOException e) {
            if (String.valueOf(e.getMessage()).startsWith(CHANGED_FILE_MESSAGE_PREFIX)) {
                throw new FileChangedException(e);
            }
            throw TransferFailures.recordFailure(e);
        }
    }

    /**
     * A block id is never issued twice, and a file only grows while it has one truncate marker, which the first block's pool id
     * includes. Generation stamps are left out: they change with every append, also for the blocks of a snapshot.
     */
    private static String computeEntityTag(DFSInputStream input, long length) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher().putLong(length);
        if (length > 0) {
            for (LocatedBlock block : input.getAllBlocks()) {
                hasher.putString(PoolIds.removeHistoryId(block.getBlock().getBlockPoolId()), UTF_8)
                        .putLong(block.getBlock().getBlockId())
                        .putLong(block.getStartOffset());
            }
        }
        return '"' + hasher.hash().toString().substring(0, TAG_DIGIT_COUNT) + '"';
    }
}
