package org.keelfs.cli.node;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.keelfs.metadata.checkpoint.ChunkCache;

/**
 * Reads a starting server's cached checkpoint chunks into the page cache. A large checkpoint loads at the speed of the disk,
 * which would otherwise be idle until the journal nodes have named the newest one (journal/2600). It changes no file, and the load
 * verifies every chunk as usual.
 */
final class CheckpointPrefetcher {
    private static final int THREAD_COUNT = 8;

    private final Queue<Path> remainingFiles = new ConcurrentLinkedQueue<>();

    /** Starts reading the chunks below {@code dataDirectory}, which need not exist. */
    void startThreads(Path dataDirectory) {
        remainingFiles.addAll(listChunks(dataDirectory));
        for (int index = 0; index < THREAD_COUNT; index++) {
            Thread.ofPlatform().name("checkpoint-prefetch").daemon().start(this::readFiles);
        }
    }

    /** Skips the remaining chunks, some of which belong to an older checkpoint. Thread-safe. */
    void stopThreads() {
        remainingFiles.clear();
    }

    /** A chunk's name starts with its table's index, so they are in the order of the load. */
    static List<Path> listChunks(Path dataDirectory) {
        Path directory = ChunkCache.getDirectory(dataDirectory);
        String[] names = requireNonNullElse(directory.toFile().list(), new String[0]);
        Arrays.sort(names);
        return Arrays.stream(names).map(directory::resolve).toList();
    }

    private void readFiles() {
        for (Path file = remainingFiles.poll(); file != null; file = remainingFiles.poll()) {
            if (Files.isRegularFile(file)) {
                // A transfer to the null device copies no bytes.
                try (FileChannel source = FileChannel.open(file);
                        FileChannel sink = FileChannel.open(Path.of("/dev/null"), WRITE)) {
                    source.transferTo(0, source.size(), sink);
                } catch (IOException _) {
                    // The load reports a chunk that it needs and cannot read.
                }
            }
        }
    }
}
