package org.keelfs.bench.outage;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.keelfs.bench.deployment.LoadOptions;

/** Writers that each create small files back to back, so that their rate shows a slow storage node. */
final class IngestLoad implements Closeable {
    private static final int WRITER_COUNT = 4;
    private static final int FILE_BYTES = 16 << 10;
    private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(4);

    private final FileSystem fileSystem;
    private final AtomicLong fileCount = new AtomicLong();
    private final AtomicReference<Observation> failures = new AtomicReference<>(Observation.NONE);
    private volatile boolean running = true;

    IngestLoad(Configuration configuration) throws IOException {
        fileSystem = FileSystem.newInstance(configuration);
        for (int index = 0; index < WRITER_COUNT; index++) {
            Thread.startVirtualThread(this::writeFiles);
        }
    }

    double measureFilesPerSecond() {
        long startCount = fileCount.get();
        LoadOptions.sleep(MEASUREMENT_TIME);
        return (double) (fileCount.get() - startCount) / MEASUREMENT_TIME.toSeconds();
    }

    Observation getFailures() {
        return requireNonNull(failures.get());
    }

    @Override
    public void close() throws IOException {
        running = false;
        fileSystem.close();
    }

    private void writeFiles() {
        while (running) {
            try {
                try (OutputStream output = fileSystem.create(new Path("/ingest/" + UUID.randomUUID()))) {
                    output.write(new byte[FILE_BYTES]);
                }
                fileCount.incrementAndGet();
            } catch (IOException e) {
                if (running) {
                    failures.accumulateAndGet(new Observation(1, 0, 0, 1, 0, 0, e.toString()), Observation::add);
                }
            }
        }
    }
}
