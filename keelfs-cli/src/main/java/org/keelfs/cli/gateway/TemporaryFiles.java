package org.keelfs.cli.gateway;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the temporary files of failed uploads, however long the cluster refuses changes. Thread-safe. */
final class TemporaryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFiles.class);
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Executor EXECUTOR = Executors.newFixedThreadPool(
            4, Thread.ofPlatform().name("upload-cleanup-", 0).daemon().factory());
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES, EXECUTOR);

    private TemporaryFiles() {}

    /** Returns when {@code path} is deleted, or after {@link #WAIT_TIMEOUT}. */
    static void deleteFile(FileSystem fileSystem, Path path) {
        CompletableFuture.runAsync(() -> deleteOrRetry(fileSystem, path), EXECUTOR)
                .completeOnTimeout(null, WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private static void deleteOrRetry(FileSystem fileSystem, Path path) {
        try {
            fileSystem.delete(path, false);
        } catch (FileNotFoundException | AccessControlException e) {
            LOG.info("Cannot delete {}", StringEscapeUtils.escapeJava(path + ": " + e.getMessage()));
        } catch (IOException e) {
            RETRY_EXECUTOR.execute(() -> deleteOrRetry(fileSystem, path));
        }
    }
}
