package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empty files, named {@code spare-N}, whose directory entries are already durable. A new replica that takes one needs
 * neither a file creation nor a directory sync before its close is acknowledged. If the rename to its own name is
 * lost, the start-up scan recognizes it by its header. Thread-safe.
 */
final class SpareFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpareFiles.class);
    private static final String NAME_PREFIX = "spare-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9]+");
    private static final int BATCH_FILE_COUNT = 8;

    private final Disk disk;
    private final Executor workers;
    private final Map<Path, Queue<Path>> filesByDirectory = new HashMap<>();

    /** Files whose creation or rename failed, so that they may exist. The next refill uses their names. */
    private final Map<Path, Queue<Path>> failedFilesByDirectory = new HashMap<>();

    private final Set<Path> refillingDirectories = new HashSet<>();
    private long createdCount;

    SpareFiles(Disk disk, Executor workers) {
        this.disk = disk;
        this.workers = workers;
    }

    static boolean isSpareName(String fileName) {
        return fileName.startsWith(NAME_PREFIX)
                && NAME_PATTERN.matcher(fileName).matches();
    }

    /** Renames a spare file of {@code directory} to {@code fileName}, and returns false if there is none. */
    boolean adoptFile(Path directory, String fileName) throws IOException {
        Path spareFile = takeFile(directory);
        if (spareFile == null) {
            return false;
        }
        try {
            disk.rename(spareFile, directory.resolve(fileName));
        } catch (IOException e) {
            addFiles(failedFilesByDirectory, directory, List.of(spareFile));
            throw e;
        }
        return true;
    }

    /** Deletes a previous process's spare file, unless it holds a replica, whose new file name is then returned. */
    @Nullable
    ReplicaName recoverFile(Path spareFile) throws IOException {
        List<ReplicaHeader> headers;
        try (DiskFile file = disk.open(spareFile, Disk.OpenMode.READ)) {
            headers = ReplicaHeader.readSlots(file);
        }
        if (headers.isEmpty()) {
            disk.delete(spareFile);
            return null;
        }
        ReplicaHeader header = headers.getFirst();
        ReplicaName name = new ReplicaName(header.blockId(), header.generationStamp(), 0, ReplicaName.Kind.NEW);
        disk.rename(spareFile, spareFile.resolveSibling(name.toString()));
        return name;
    }

    /** Returns a spare file in {@code directory}, or null, and has more created when few are left. */
    private synchronized @Nullable Path takeFile(Path directory) {
        Queue<Path> files = getFiles(filesByDirectory, directory);
        if (files.size() <= BATCH_FILE_COUNT / 2 && refillingDirectories.add(directory)) {
            workers.execute(() -> refillDirectory(directory));
        }
        return files.poll();
    }

    private void refillDirectory(Path directory) {
        List<Path> newFiles = new ArrayList<>();
        Map<Path, Queue<Path>> destination = filesByDirectory;
        try {
            while (newFiles.size() < BATCH_FILE_COUNT) {
                newFiles.add(chooseFile(directory));
                disk.open(newFiles.getLast(), Disk.OpenMode.OVERWRITE).close();
            }
            disk.syncDirectory(directory);
        } catch (IOException e) {
            LOG.warn("Cannot create spare files in '{}': {}", directory, e.toString());
            destination = failedFilesByDirectory;
        }
        synchronized (this) {
            addFiles(destination, directory, newFiles);
            refillingDirectories.remove(directory);
        }
    }

    /** Never repeats the name of an adopted file: until the directory is synced, that name can hold its replica. */
    private synchronized Path chooseFile(Path directory) {
        Path failedFile = getFiles(failedFilesByDirectory, directory).poll();
        return failedFile != null ? failedFile : directory.resolve(NAME_PREFIX + ++createdCount);
    }

    private synchronized void addFiles(Map<Path, Queue<Path>> destination, Path directory, List<Path> files) {
        getFiles(destination, directory).addAll(files);
    }

    private static Queue<Path> getFiles(Map<Path, Queue<Path>> queuesByDirectory, Path directory) {
        return queuesByDirectory.computeIfAbsent(directory, _ -> new ArrayDeque<>());
    }
}
