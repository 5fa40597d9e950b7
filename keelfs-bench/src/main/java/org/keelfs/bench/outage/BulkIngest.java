package org.keelfs.bench.outage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IOSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;

/** Hadoop clients that each write files of one 128 MiB block back to back, and count their bytes in time windows. */
final class BulkIngest implements Closeable {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int CHUNKS_PER_FILE = 128;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** The calls that ended in one window. A call creates a file, writes 1 MiB or closes the file. */
    record Window(long mebibytes, double longestCallSeconds, long failureCount, String problem) {
        static final Window EMPTY = new Window(0, 0, 0, "");

        Window add(Window other) {
            return new Window(
                    mebibytes + other.mebibytes,
                    Math.max(longestCallSeconds, other.longestCallSeconds),
                    failureCount + other.failureCount,
                    problem.isEmpty() ? other.problem : problem);
        }
    }

    private final List<Writer> writers = new ArrayList<>();
    private final List<CompletableFuture<?>> writerResults = new ArrayList<>();
    private final Map<Long, Window> windowsByIndex = new HashMap<>();
    private long startNanos = Long.MAX_VALUE;
    private long windowNanos = Long.MAX_VALUE;
    private volatile boolean running = true;

    /** Starts the writers, in a new directory below {@code parentDirectory}. */
    BulkIngest(Map<String, String> clientSettings, String parentDirectory, int writerCount) throws IOException {
        Configuration configuration = new HdfsConfiguration();
        clientSettings.forEach(configuration::set);
        Path directory = new Path(parentDirectory, "x_ingest_" + UUID.randomUUID());
        for (int index = 0; index < writerCount; index++) {
            writers.add(new Writer(FileSystem.newInstance(configuration), directory + "/" + index + "-"));
        }
        writers.forEach(
                writer -> writerResults.add(CompletableFuture.runAsync(writer::writeFiles, BulkIngest::startThread)));
    }

    /** Starts window 0. Earlier calls count in window -1. */
    synchronized void startMeasuring(Duration window) {
        startNanos = System.nanoTime();
        windowNanos = window.toNanos();
    }

    /** Makes each writer close its file at the current length. */
    void requestStop() {
        running = false;
    }

    /** Stops the writers, and returns their windows by index. A writer that outlasts {@code timeout} is a failure. */
    Map<Long, Window> finishMeasuring(Duration timeout) {
        requestStop();
        long stopNanos = System.nanoTime();
        while (!writerResults.stream().allMatch(CompletableFuture::isDone)) {
            if (System.nanoTime() - stopNanos > timeout.toNanos()) {
                recordWindow(new Window(0, timeout.toSeconds(), 1, "a writer had not stopped after " + timeout));
                break;
            }
            LoadOptions.sleep(RETRY_DELAY);
        }
        writerResults.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
        synchronized (this) {
            return Map.copyOf(windowsByIndex);
        }
    }

    /** Reads every closed file back, and counts each that differs or cannot be read as a violation. */
    void verifyOutputs(Results results) {
        List<CompletableFuture<List<String>>> verifications = writers.stream()
                .map(writer -> CompletableFuture.supplyAsync(writer::findDamagedFiles, BulkIngest::startThread))
                .toList();
        List<String> problems =
                verifications.stream().flatMap(each -> each.join().stream()).toList();
        Progress.print("verified the files of " + writers.size() + " ingest writers");
        results.addViolations(
                problems.size(),
                "acknowledged ingest files are lost: "
                        + problems.stream().limit(3).toList());
    }

    @Override
    public void close() throws IOException {
        requestStop();
        for (int index = 0; index < writers.size(); index++) {
            // Closing the file system of a blocked writer would block too.
            if (writerResults.get(index).isDone()) {
                writers.get(index).fileSystem.close();
            }
        }
    }

    private static void startThread(Runnable task) {
        Thread.ofPlatform().name("ingest").daemon().start(task);
    }

    private synchronized void recordWindow(Window window) {
        long nowNanos = System.nanoTime();
        windowsByIndex.merge(nowNanos < startNanos ? -1 : (nowNanos - startNanos) / windowNanos, window, Window::add);
    }

    private <T> T timeCall(int mebibytes, IOSupplier<T> call) throws IOException {
        long callStartNanos = System.nanoTime();
        T result = call.get();
        recordWindow(new Window(mebibytes, Results.round((System.nanoTime() - callStartNanos) / 1e9), 0, ""));
        return result;
    }

    private final class Writer {
        private final FileSystem fileSystem;
        private final String pathPrefix;
        private final Map<String, Integer> chunkCountsByPath = new ConcurrentHashMap<>();

        Writer(FileSystem fileSystem, String pathPrefix) {
            this.fileSystem = fileSystem;
            this.pathPrefix = pathPrefix;
        }

        void writeFiles() {
            byte[] chunk = ProbeFiles.getContents(pathPrefix, 0, CHUNK_BYTES);
            for (int fileIndex = 0; running; fileIndex++) {
                try {
                    writeFile(pathPrefix + fileIndex, chunk);
                } catch (IOException e) {
                    recordWindow(
                            new Window(0, 0, 1, e.toString().lines().findFirst().orElseThrow()));
                    LoadOptions.sleep(RETRY_DELAY);
                }
            }
        }

        List<String> findDamagedFiles() {
            List<String> problems = new ArrayList<>();
            byte[] expected = ProbeFiles.getContents(pathPrefix, 0, CHUNK_BYTES);
            byte[] actual = new byte[CHUNK_BYTES];
            chunkCountsByPath.forEach((path, chunkCount) -> {
                try (InputStream input = fileSystem.open(new Path(path))) {
                    for (int index = 0; index < chunkCount; index++) {
                        labelChunk(expected, path, index);
                        if (input.readNBytes(actual, 0, CHUNK_BYTES) < CHUNK_BYTES
                                || !Arrays.equals(actual, expected)) {
                            throw new IOException("wrong contents in MiB " + index);
                        }
                    }
                    if (input.read() >= 0) {
                        throw new IOException("longer than the expected " + chunkCount + " MiB");
                    }
                } catch (IOException e) {
                    problems.add(path + ": " + e);
                }
            });
            return problems;
        }

        private void writeFile(String path, byte[] chunk) throws IOException {
            OutputStream output = timeCall(
                    0,
                    () -> fileSystem.create(
                            new Path(path), false, CHUNK_BYTES, (short) 3, (long) CHUNKS_PER_FILE * CHUNK_BYTES));
            int chunkCount = 0;
            // A failed stream throws the same exception from close again, which try-with-resources cannot suppress.
            try {
                for (; chunkCount < CHUNKS_PER_FILE && running; chunkCount++) {
                    labelChunk(chunk, path, chunkCount);
                    timeCall(1, () -> {
                        output.write(chunk);
                        return output;
                    });
                }
            } finally {
                timeCall(0, () -> {
                    output.close();
                    return output;
                });
            }
            chunkCountsByPath.put(path, chunkCount);
        }

        /** Makes a chunk unique without generating its other bytes again, which would limit the rate. */
        private static void labelChunk(byte[] chunk, String path, int chunkIndex) {
            ByteBuffer.wrap(chunk).putInt(path.hashCode()).putInt(chunkIndex);
        }
    }
}
