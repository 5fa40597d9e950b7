package org.keelfs.journal.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.journal.checkpoint.CheckpointDirectory;
import org.keelfs.journal.proto.BackupLogFile;
import org.keelfs.journal.proto.BackupManifest;
import org.keelfs.journal.proto.Batch;

/** The files of one backup. Every method blocks. */
public final class BackupDirectory {
    private final Disk disk;
    private final Path path;

    public BackupDirectory(Disk disk, Path path) {
        this.disk = disk;
        this.path = path;
    }

    /** Creates the directory, which must be missing or empty, and returns the store for its checkpoint. */
    public CheckpointDirectory create() throws IOException {
        if (disk.exists(path) && !disk.list(path).isEmpty()) {
            throw new IOException("backup directory " + path + " is not empty");
        }
        return CheckpointDirectory.open(disk, getCheckpointDirectory());
    }

    /** Returns the store of an existing backup, without changing any file. */
    public CheckpointDirectory openCheckpoints() throws IOException {
        return CheckpointDirectory.openReadOnly(disk, getCheckpointDirectory());
    }

    public void writeLogFile(int fileIndex, List<Batch> batches) throws IOException {
        disk.replaceFile(
                getLogFile(fileIndex),
                RecordFile.VERSIONED.encode(
                        BackupLogFile.newBuilder().addAllBatches(batches).build()));
    }

    public List<Batch> readLogFile(int fileIndex) throws IOException {
        Path file = getLogFile(fileIndex);
        return RecordFile.VERSIONED
                .decode(file, disk.readAllBytes(file), BackupLogFile.parser())
                .getBatchesList();
    }

    /** Completes the backup. */
    public void writeManifest(BackupManifest manifest) throws IOException {
        disk.replaceFile(getManifestFile(), RecordFile.VERSIONED.encode(manifest));
    }

    public BackupManifest readManifest() throws IOException {
        Path file = getManifestFile();
        if (!disk.exists(file)) {
            throw new IOException(path + " is not a complete backup: it has no file '" + file.getFileName() + "'");
        }
        return RecordFile.VERSIONED.decode(file, disk.readAllBytes(file), BackupManifest.parser());
    }

    /** Reads every file that {@code manifest} needs, and throws if one is missing or damaged. */
    public void verify(BackupManifest manifest) throws IOException {
        for (int fileIndex = 0; fileIndex < manifest.getLogFileCount(); fileIndex++) {
            readLogFile(fileIndex);
        }
        if (manifest.getCheckpointTransactionId() > 0) {
            openCheckpoints().verify(manifest.getCheckpointTransactionId());
        }
    }

    private Path getCheckpointDirectory() {
        return path.resolve("checkpoints");
    }

    private Path getLogFile(int fileIndex) {
        return path.resolve(String.format(Locale.ROOT, "%08d.batches", fileIndex));
    }

    private Path getManifestFile() {
        return path.resolve("manifest");
    }
}
