package org.keelfs.bench.repair;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;

/** The benchmark's files, one block each at replication 3, whose contents follow from their index. Thread-safe. */
record StoredFiles(FileSystem fileSystem, DatasetSpec dataset) {
    private static final int PIECE_BYTES = 64 * 1024;
    private static final short REPLICATION = 3;

    void writeAll() throws IOException {
        try {
            IntStream.range(0, dataset.blockCount()).parallel().forEach(fileIndex -> {
                try {
                    writeFile(fileIndex, dataset.blockSize());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw new IOException("cannot write the blocks: " + e.getMessage(), e);
        }
    }

    long countReplicasAt(StorageNodeStatus node) throws IOException {
        String address = node.getHost() + ":" + node.getPort();
        long replicaCount = 0;
        for (int fileIndex = 0; fileIndex < dataset.blockCount(); fileIndex++) {
            for (BlockLocation block : fileSystem.getFileBlockLocations(getPath(fileIndex), 0, dataset.blockSize())) {
                replicaCount += Arrays.asList(block.getNames()).contains(address) ? 1 : 0;
            }
        }
        return replicaCount;
    }

    long countUnreadableFiles() {
        return IntStream.range(0, dataset.blockCount())
                .parallel()
                .filter(fileIndex -> {
                    try {
                        verifyRange(fileIndex, 0, dataset.blockSize());
                        return false;
                    } catch (IOException e) {
                        Progress.print(e.toString());
                        return true;
                    }
                })
                .count();
    }

    void writeFile(int fileIndex, int length) throws IOException {
        long blockSize = Math.max(DatasetSpec.DEFAULT_BLOCK_SIZE, Long.highestOneBit(length) * 2);
        try (OutputStream output = fileSystem.create(getPath(fileIndex), false, PIECE_BYTES, REPLICATION, blockSize)) {
            for (long offset = 0; offset < length; offset += PIECE_BYTES) {
                output.write(getContents(fileIndex).getBytes(offset, (int) Math.min(PIECE_BYTES, length - offset)));
            }
        }
    }

    /** Reads a range, and throws if it differs from what was written. */
    void verifyRange(int fileIndex, long startOffset, long endOffset) throws IOException {
        try (FSDataInputStream input = fileSystem.open(getPath(fileIndex))) {
            input.seek(startOffset);
            for (long offset = startOffset; offset < endOffset; offset += PIECE_BYTES) {
                int byteCount = (int) Math.min(PIECE_BYTES, endOffset - offset);
                if (!Arrays.equals(
                        input.readNBytes(byteCount), getContents(fileIndex).getBytes(offset, byteCount))) {
                    throw new IOException(getPath(fileIndex) + " has wrong bytes from offset " + offset);
                }
            }
        }
    }

    private GeneratedContents getContents(int fileIndex) {
        return GeneratedContents.ofBlock(fileIndex, dataset.seed());
    }

    private static Path getPath(int fileIndex) {
        return new Path("/repair/file-" + fileIndex);
    }
}
