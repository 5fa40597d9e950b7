package org.keelfs.test.router;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSession;

/** One real client that writes, renames, reads and deletes files without pause, and checks every answer. */
final class ClientLoop implements AutoCloseable {
    private final ClientKind kind;
    private final ClientDriver driver;
    private final ClientSession session;
    private final FutureTask<Void> loop = new FutureTask<>(this::runRounds);
    private final AtomicInteger roundCount = new AtomicInteger();
    private final AtomicLong longestRoundNanos = new AtomicLong();
    private volatile boolean stopping;

    ClientLoop(ClientKind kind, Map<String, String> settings, Path directory) throws IOException {
        this.kind = kind;
        driver = kind.startDriver(settings, System.getProperty("user.name"), directory);
        session = driver.openSession(Duration.ofSeconds(90));
        Thread.ofPlatform().daemon().start(loop);
    }

    ClientKind getKind() {
        return kind;
    }

    /** Throws if an operation has failed. */
    int getRoundCount() {
        if (loop.state() == Future.State.FAILED) {
            throw new AssertionError("the client " + kind + " failed", loop.exceptionNow());
        }
        return roundCount.get();
    }

    Duration takeLongestRound() {
        return Duration.ofNanos(longestRoundNanos.getAndSet(0));
    }

    void stopAndVerify() throws Exception {
        stopping = true;
        loop.get();
        for (int round = 0; round < roundCount.get(); round++) {
            String path = getPath(round);
            if (isKept(round)) {
                assertThat(session.readFile(path)).isEqualTo(path.getBytes(UTF_8));
            } else {
                assertThatThrownBy(() -> session.getFileLength(path)).isInstanceOf(FileNotFoundException.class);
            }
        }
    }

    @Override
    public void close() throws IOException {
        driver.close();
    }

    private @Nullable Void runRounds() throws IOException {
        while (!stopping) {
            long startNanos = System.nanoTime();
            String path = getPath(roundCount.get());
            session.writeFile(path + ".new", path.getBytes(UTF_8));
            session.renameFile(path + ".new", path);
            assertThat(session.readFile(path)).isEqualTo(path.getBytes(UTF_8));
            if (!isKept(roundCount.get())) {
                session.deleteFile(path);
            }
            longestRoundNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
            roundCount.incrementAndGet();
        }
        return null;
    }

    private String getPath(int round) {
        return "/" + kind + "/file-" + round;
    }

    private static boolean isKept(int round) {
        return round % 4 == 0;
    }
}
