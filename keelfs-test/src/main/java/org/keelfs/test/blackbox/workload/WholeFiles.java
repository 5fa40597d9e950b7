package org.keelfs.test.blackbox.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.keelfs.test.blackbox.history.WholeFile;

/** The {@link WholeFile}s below one directory. Thread-safe. */
final class WholeFiles {
    private final String rootPath;
    private final List<WholeFile> allFiles = new ArrayList<>();
    private final List<WholeFile> publishedFiles = new ArrayList<>();

    WholeFiles(String rootPath) {
        this.rootPath = rootPath;
    }

    synchronized WholeFile allocateFile(int length, int blockBytes) {
        allFiles.add(new WholeFile(rootPath + "/" + allFiles.size(), length, blockBytes));
        return allFiles.getLast();
    }

    /** Lets {@link #drawFile} return {@code file}. */
    synchronized void publishFile(WholeFile file) {
        publishedFiles.add(file);
    }

    synchronized void unpublishFile(WholeFile file) {
        publishedFiles.remove(file);
    }

    synchronized Optional<WholeFile> drawFile(RandomGenerator random) {
        return publishedFiles.isEmpty()
                ? Optional.empty()
                : Optional.of(publishedFiles.get(random.nextInt(publishedFiles.size())));
    }

    synchronized List<WholeFile> getAllFiles() {
        return List.copyOf(allFiles);
    }
}
