package org.keelfs.bench.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives each node of a run the dataset's immutable files without copying them. */
public final class HardLinks {
    private HardLinks() {}

    /** Links the files below {@code source} whose names {@code filter} accepts at the same relative paths below {@code target}. */
    public static void linkFiles(Path source, Path target, Predicate<String> filter) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (filter.test(String.valueOf(file.getFileName()))) {
                    Path link = target.resolve(source.relativize(file));
                    Files.createDirectories(link.resolveSibling(""));
                    Files.createLink(link, file);
                }
            }
        }
    }
}
