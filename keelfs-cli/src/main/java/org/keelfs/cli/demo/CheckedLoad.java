package org.keelfs.cli.demo;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileSystem;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.support.Polling;

/** Writers and readers, each with its own Hadoop client. The first failed operation or wrong byte stops them all. */
public final class CheckedLoad implements AutoCloseable {
    record Latencies(Duration maxWrite, Duration maxRead) {}

    private static final int WRITER_COUNT = 4;
    private static final int READER_COUNT = 4;
    private static final Duration OPERATION_INTERVAL = Duration.ofMillis(25);

    private final LocalCluster cluster;
    private final List<Client> clients = new ArrayList<>();
    private final AtomicInteger nextFileNumber = new AtomicInteger();
    private final List<DemoFile> acknowledgedFiles = new CopyOnWriteArrayList<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final AtomicLong maxWriteNanos = new AtomicLong();
    private final AtomicLong maxReadNanos = new AtomicLong();
    private volatile boolean stopping;

    public CheckedLoad(LocalCluster cluster) {
        this.cluster = cluster;
    }

    public void start() throws IOException {
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            fileSystem.mkdirs(DemoFile.DIRECTORY);
            writeFile(fileSystem);
        }
        for (int index = 0; index < WRITER_COUNT; index++) {
            clients.add(new Client("writer-" + index, this::writeFile, maxWriteNanos));
        }
        for (int index = 0; index < READER_COUNT; index++) {
            clients.add(new Client("reader-" + index, this::readFile, maxReadNanos));
        }
        clients.forEach(client -> client.thread.start());
    }

    /** Returns when every client has finished {@code count} more operations, or after a violation. */
    public void waitForOperations(int count, Duration timeout) throws IOException {
        clients.forEach(client -> client.operationCount.set(0));
        Polling.waitUntil(
                timeout,
                OPERATION_INTERVAL,
                count + " operations of each client",
                () -> !violations.isEmpty()
                        || clients.stream().allMatch(client -> client.operationCount.get() >= count));
    }

    /** Returns the longest operations since the previous call. */
    Latencies resetLatencies() {
        return new Latencies(Duration.ofNanos(maxWriteNanos.getAndSet(0)), Duration.ofNanos(maxReadNanos.getAndSet(0)));
    }

    /** Returns when the operations in progress have finished. */
    public void stop() throws IOException {
        stopping = true;
        Polling.waitUntil(
                Duration.ofMinutes(1),
                OPERATION_INTERVAL,
                "the clients to finish",
                () -> clients.stream().noneMatch(client -> client.thread.isAlive()));
    }

    /** Checks that the directory lists exactly the acknowledged files, and that each has the right contents. */
    public void verifyAllFiles() {
        try (FileSystem fileSystem = cluster.createFileSystem()) {
            Set<String> listedNames = Arrays.stream(fileSystem.listStatus(DemoFile.DIRECTORY))
                    .map(status -> status.getPath().getName())
                    .collect(Collectors.toSet());
            if (!listedNames.equals(
                    acknowledgedFiles.stream().map(DemoFile::getName).collect(Collectors.toSet()))) {
                violations.add("the " + listedNames.size() + " listed files are not the " + getFileCount()
                        + " acknowledged ones");
            }
            for (DemoFile file : acknowledgedFiles) {
                file.verify(fileSystem);
            }
        } catch (IOException e) {
            violations.add("final verification: " + e);
        }
    }

    int getFileCount() {
        return acknowledgedFiles.size();
    }

    long getByteCount() {
        return acknowledgedFiles.stream().mapToLong(DemoFile::getLength).sum();
    }

    public List<String> getViolations() {
        return List.copyOf(violations);
    }

    @Override
    public void close() {
        stopping = true;
        clients.forEach(client -> client.thread.interrupt());
    }

    private void writeFile(FileSystem fileSystem) throws IOException {
        DemoFile file = new DemoFile(nextFileNumber.getAndIncrement());
        file.write(fileSystem);
        acknowledgedFiles.add(file);
    }

    private void readFile(FileSystem fileSystem) throws IOException {
        acknowledgedFiles
                .get(ThreadLocalRandom.current().nextInt(acknowledgedFiles.size()))
                .verify(fileSystem);
    }

    private interface Operation {
        void run(FileSystem fileSystem) throws IOException;
    }

    /** A thread that repeats one operation. */
    private final class Client {
        final AtomicInteger operationCount = new AtomicInteger();
        final Thread thread;

        Client(String name, Operation operation, AtomicLong maxNanos) {
            thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> repeat(operation, maxNanos));
        }

        private void repeat(Operation operation, AtomicLong maxNanos) {
            try (FileSystem fileSystem = cluster.createFileSystem()) {
                while (!stopping && violations.isEmpty()) {
                    long startNanos = System.nanoTime();
                    operation.run(fileSystem);
                    maxNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                    operationCount.incrementAndGet();
                    Thread.sleep(OPERATION_INTERVAL);
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                violations.add(Thread.currentThread().getName() + ": " + e);
            }
        }
    }
}
