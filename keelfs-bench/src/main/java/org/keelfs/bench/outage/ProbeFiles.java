package org.keelfs.bench.outage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.KerberosLogin;
import org.keelfs.cli.support.Polling;
import org.keelfs.reference.client.ClientKind;

/** The files that probes read, and the record of those that they wrote. A file's contents follow from its path. */
final class ProbeFiles implements Closeable {
    static final int SMALL_FILE_BYTES = 1_024;
    static final int STREAM_INPUT_BYTES = 32 << 20;

    private static final int SMALL_INPUT_COUNT = 32;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int VERIFIER_COUNT = 16;
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofMinutes(10);

    private final FileSystem fileSystem;
    private final String directory;
    private final AtomicLong outputCount = new AtomicLong();
    private final Map<String, Integer> acknowledgedLengthsByPath = new ConcurrentHashMap<>();

    /** Writes the input files into a new directory below {@code parentDirectory}. */
    ProbeFiles(Map<String, String> clientSettings, String userName, String parentDirectory) throws IOException {
        directory = new Path(parentDirectory, "x_probes_" + UUID.randomUUID()).toString();
        Configuration configuration = new HdfsConfiguration();
        clientSettings.forEach(configuration::set);
        try {
            fileSystem = KerberosLogin.createUser(configuration, userName)
                    .doAs((PrivilegedExceptionAction<FileSystem>) () -> FileSystem.newInstance(configuration));
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while connecting as " + userName);
        }
        writeInput(getStreamInputPath(), STREAM_INPUT_BYTES);
        for (int index = 0; index < SMALL_INPUT_COUNT; index++) {
            writeInput(getSmallInputPath(index), SMALL_FILE_BYTES);
        }
    }

    static byte[] getContents(String path, int offset, int byteCount) {
        return GeneratedContents.ofBlock(path.hashCode(), 0).getBytes(offset, byteCount);
    }

    String getSmallInputPath(long index) {
        return directory + "/input-" + index % SMALL_INPUT_COUNT;
    }

    String getStreamInputPath() {
        return directory + "/stream-input";
    }

    String createOutputPath(ClientKind kind) {
        return directory + "/" + kind + "-" + outputCount.incrementAndGet();
    }

    void recordAcknowledgement(String path, int length) {
        acknowledgedLengthsByPath.put(path, length);
    }

    /** Reads every acknowledged file back, and counts each that differs or cannot be read as a violation. */
    void verifyOutputs(Results results) throws IOException {
        Map<String, String> problemsByPath = new ConcurrentHashMap<>();
        ExecutorService executor =
                Executors.newFixedThreadPool(VERIFIER_COUNT, Thread.ofVirtual().factory());
        acknowledgedLengthsByPath.forEach((path, length) -> {
            problemsByPath.put(path, "not read");
            executor.execute(() -> {
                try (InputStream input = fileSystem.open(new Path(path))) {
                    if (Arrays.equals(input.readAllBytes(), getContents(path, 0, length))) {
                        problemsByPath.remove(path);
                    } else {
                        problemsByPath.put(path, "wrong contents");
                    }
                } catch (IOException e) {
                    problemsByPath.put(path, e.toString());
                }
            });
        });
        executor.shutdown();
        Polling.waitUntil(
                VERIFICATION_TIMEOUT,
                Duration.ofMillis(50),
                "the verification of the probes' files",
                executor::isTerminated);
        Progress.print("verified " + acknowledgedLengthsByPath.size() + " files of the probes");
        results.addViolations(
                problemsByPath.size(),
                "acknowledged files are lost: "
                        + problemsByPath.entrySet().stream().limit(3).toList());
    }

    @Override
    public void close() throws IOException {
        fileSystem.close();
    }

    private void writeInput(String path, int length) throws IOException {
        try (OutputStream output = fileSystem.create(new Path(path), false, BLOCK_BYTES, (short) 3, BLOCK_BYTES)) {
            output.write(getContents(path, 0, length));
        }
    }
}
