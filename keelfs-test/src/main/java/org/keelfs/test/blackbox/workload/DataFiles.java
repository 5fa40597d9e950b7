package org.keelfs.test.blackbox.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The paths that writers have used, oldest first. Thread-safe. */
final class DataFiles {
    private static final int RECENT_FILE_COUNT = 16;

    private final String rootPath;
    private final List<String> paths = new ArrayList<>();

    DataFiles(String rootPath) {
        this.rootPath = rootPath;
    }

    synchronized String allocatePath() {
        paths.add(rootPath + "/file-" + paths.size());
        return paths.getLast();
    }

    /** Usually returns one of the newest paths, which writers are still changing. */
    synchronized Optional<String> drawPath(RandomGenerator random) {
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        int age = random.nextInt(5) == 0
                ? random.nextInt(paths.size())
                : Actor.drawSkewedIndex(random, Math.min(RECENT_FILE_COUNT, paths.size()));
        return Optional.of(paths.get(paths.size() - 1 - age));
    }

    synchronized List<String> getAllPaths() {
        return List.copyOf(paths);
    }
}
