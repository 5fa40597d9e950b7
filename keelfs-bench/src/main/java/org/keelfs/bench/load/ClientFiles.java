package org.keelfs.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.keelfs.bench.dataset.GeneratedContents;

/**
 * Plans one client's changes, and records what the acknowledged ones must have left behind. A client changes only its
 * own files, so the dataset stays constant. Not thread-safe.
 */
final class ClientFiles {
    /** Starts every name that the load creates. It sorts after all names of the dataset. */
    static final String NAME_PREFIX = "x_";

    static final int FILE_LENGTH = 1_024;
    static final short FILE_PERMISSION = 0644;
    static final short DIRECTORY_PERMISSION = 0755;
    static final short REPLICATION = 3;

    /** A file or a directory as it must be after the client's acknowledged changes. */
    record Entry(String path, long contentKey, short permission) {
        byte[] getContents() {
            return new GeneratedContents(contentKey).getBytes(0, FILE_LENGTH);
        }
    }

    /** An operation on {@code source} that produces {@code result}. They are equal if there is only one. */
    record Change(OperationKind kind, Entry source, Entry result) {}

    private final String namePrefix;
    private final List<Entry> files = new ArrayList<>();
    private final List<String> directoryPaths = new ArrayList<>();
    private final List<String> absentPaths = new ArrayList<>();
    private int nameCount;

    ClientFiles(String loadName, int clientIndex) {
        namePrefix = "/" + NAME_PREFIX + loadName + "_" + clientIndex + "_";
    }

    /**
     * Plans a change; a write if {@code kind} needs a file and there is none. The source is reserved until
     * {@link #recordSuccess}, and is forgotten if the change fails, because its outcome is then unknown.
     */
    Change planChange(OperationKind kind, Workload workload) {
        if (kind == OperationKind.WRITE || kind == OperationKind.MKDIR || files.isEmpty()) {
            Entry entry = new Entry(createPath(workload), workload.getRandom().nextLong(), FILE_PERMISSION);
            return new Change(kind == OperationKind.MKDIR ? kind : OperationKind.WRITE, entry, entry);
        }
        Collections.swap(files, workload.getRandom().nextInt(files.size()), files.size() - 1);
        Entry source = files.removeLast();
        Entry result = switch (kind) {
            case RENAME -> new Entry(createPath(workload), source.contentKey(), source.permission());
            case SET_PERMISSION -> new Entry(source.path(), source.contentKey(), (short) (source.permission() ^ 0020));
            default -> source;
        };
        return new Change(kind, source, result);
    }

    void recordSuccess(Change change) {
        if (change.kind() == OperationKind.RENAME || change.kind() == OperationKind.DELETE) {
            absentPaths.add(change.source().path());
        }
        if (change.kind() == OperationKind.MKDIR) {
            directoryPaths.add(change.result().path());
        } else if (change.kind() != OperationKind.DELETE) {
            files.add(change.result());
        }
    }

    List<Entry> getFiles() {
        return files;
    }

    List<String> getDirectoryPaths() {
        return directoryPaths;
    }

    List<String> getAbsentPaths() {
        return absentPaths;
    }

    private String createPath(Workload workload) {
        return workload.drawOutputDirectoryPath() + namePrefix + nameCount++ + ".vcf.gz";
    }
}
