package org.keelfs.bench.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Checks, after a run, that every change that the Hadoop clients saw acknowledged is still there. */
final class ChangeVerifier {
    /** The number of Hadoop clients that verify concurrently. */
    private static final int CLIENT_COUNT = 32;

    private interface Check {
        void run() throws IOException;
    }

    private final LoadRecorder recorder;
    private final LongList blockIds = LongLists.synchronize(new LongArrayList());

    ChangeVerifier(LoadRecorder recorder) {
        this.recorder = recorder;
    }

    /** Records each difference, and returns the block ids of the files. */
    long[] verify(List<ClientFiles> expected, List<HadoopClient> clients) {
        AtomicInteger nextIndex = new AtomicInteger();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            clients.stream()
                    .limit(CLIENT_COUNT)
                    .forEach(client -> executor.execute(() -> {
                        for (int index; (index = nextIndex.getAndIncrement()) < expected.size(); ) {
                            verifyClient(expected.get(index), client);
                        }
                    }));
        }
        return blockIds.toLongArray();
    }

    private void verifyClient(ClientFiles files, HadoopClient client) {
        files.getFiles().forEach(file -> runCheck(file.path(), () -> client.verifyFile(file, blockIds::add)));
        files.getDirectoryPaths().forEach(path -> runCheck(path, () -> client.verifyExistence(path, true)));
        files.getAbsentPaths().forEach(path -> runCheck(path, () -> client.verifyExistence(path, false)));
    }

    private void runCheck(String path, Check check) {
        try {
            check.run();
        } catch (IOException | RuntimeException e) {
            recorder.recordProblem("verification of " + path, e);
        }
    }
}
