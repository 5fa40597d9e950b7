package org.keelfs.test.blackbox.workload;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;

/** One user who sends large opens and changes without pause. The calls are not recorded. */
public final class Overload {
    private static final String USER_NAME = "overload";
    private static final Path DIRECTORY = new Path("/blackbox-overload");
    private static final Path FILE = new Path(DIRECTORY, "file");
    private static final int BLOCK_BYTES = 512;
    private static final int BLOCK_COUNT = 1000;
    private static final int CONNECTION_COUNT = 100;
    private static final int THREADS_PER_CONNECTION = 8;

    private final LongAdder answeredCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();

    /** Running threads would slow the start of the others. */
    private final CompletableFuture<Long> deadlineNanos = new CompletableFuture<>();

    /** Sends calls from daemon threads for {@code duration}, and returns a summary. */
    public String sendCalls(Configuration configuration, Duration duration) throws IOException, InterruptedException {
        try (FileSystem fileSystem = FileSystem.newInstance(configuration)) {
            if (!fileSystem.exists(FILE)) {
                try (OutputStream output = fileSystem.create(FILE, false, 4096, (short) 3, BLOCK_BYTES)) {
                    output.write(new byte[BLOCK_COUNT * BLOCK_BYTES]);
                }
                fileSystem.setOwner(FILE, USER_NAME, null);
            }
        }
        for (int connection = 0; connection < CONNECTION_COUNT; connection++) {
            FileSystem fileSystem =
                    FileSystem.newInstance(FileSystem.getDefaultUri(configuration), configuration, USER_NAME);
            boolean sendsChanges = connection % 2 == 0;
            for (int thread = 0; thread < THREADS_PER_CONNECTION; thread++) {
                Thread.ofPlatform().daemon().start(() -> repeatCall(fileSystem, sendsChanges));
            }
        }
        deadlineNanos.complete(System.nanoTime() + duration.toNanos());
        TimeUnit.NANOSECONDS.sleep(deadlineNanos.join() - System.nanoTime());
        return "%,d calls were answered and %,d failed".formatted(answeredCount.sum(), failedCount.sum());
    }

    private void repeatCall(FileSystem fileSystem, boolean sendsChanges) {
        while (deadlineNanos.join() - System.nanoTime() > 0) {
            try {
                if (sendsChanges) {
                    fileSystem.setPermission(
                            FILE,
                            new FsPermission(0600 + ThreadLocalRandom.current().nextInt(0100)));
                } else {
                    fileSystem.open(FILE).close();
                }
                answeredCount.increment();
            } catch (IOException _) {
                failedCount.increment();
            }
        }
    }
}
