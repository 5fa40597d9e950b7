package org.keelfs.test.blackbox.workload;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * The directories in which namespace clients contend. Each is replaced after a few hundred calls or a
 * few unknown outcomes, because the cost of checking it is exponential in the latter. Thread-safe.
 */
final class NamespaceDirectories {
    private static final int SLOT_COUNT = 8;
    private static final int MAX_CALL_COUNT = 400;
    private static final int MAX_UNKNOWN_COUNT = 3;

    record Directory(int slot, String path, AtomicInteger callCount, AtomicInteger unknownCount) {
        boolean isExhausted() {
            return callCount.get() >= MAX_CALL_COUNT || unknownCount.get() >= MAX_UNKNOWN_COUNT;
        }
    }

    private final String rootPath;
    private final AtomicReferenceArray<Directory> slots = new AtomicReferenceArray<>(SLOT_COUNT);
    private final List<String> allPaths = new CopyOnWriteArrayList<>();
    private final AtomicInteger nextNumber = new AtomicInteger();

    NamespaceDirectories(FileSystem fileSystem, String rootPath) throws IOException {
        this.rootPath = rootPath;
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            replaceDirectory(fileSystem, slot);
        }
    }

    Directory drawDirectory(RandomGenerator random) {
        return slots.get(Actor.drawSkewedIndex(random, SLOT_COUNT));
    }

    void replaceDirectory(FileSystem fileSystem, int slot) throws IOException {
        String path = rootPath + "/directory-" + nextNumber.getAndIncrement();
        fileSystem.mkdirs(new Path(path));
        allPaths.add(path);
        slots.set(slot, new Directory(slot, path, new AtomicInteger(), new AtomicInteger()));
    }

    List<String> getAllPaths() {
        return allPaths;
    }
}
