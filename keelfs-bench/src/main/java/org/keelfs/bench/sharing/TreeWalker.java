package org.keelfs.bench.sharing;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Makes the calls of a recursive shell command, but from many threads. */
final class TreeWalker {
    private static final int THREAD_COUNT = 64;

    private TreeWalker() {}

    /** Calls {@code visitor} for {@code root} and everything below it, for a directory before its children. */
    static void visitTree(FileSystem fileSystem, Path root, IOConsumer<FileStatus> visitor) throws IOException {
        try (ForkJoinPool pool = new ForkJoinPool(THREAD_COUNT)) {
            pool.invoke(createTask(fileSystem, fileSystem.getFileStatus(root), visitor));
        }
    }

    private static ForkJoinTask<?> createTask(
            FileSystem fileSystem, FileStatus status, IOConsumer<FileStatus> visitor) {
        return ForkJoinTask.adapt(() -> Uncheck.run(() -> {
            visitor.accept(status);
            if (status.isDirectory()) {
                ForkJoinTask.invokeAll(List.of(fileSystem.listStatus(status.getPath())).stream()
                        .map(child -> createTask(fileSystem, child, visitor))
                        .toList());
            }
        }));
    }
}
