package org.keelfs.journal.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.core.member.ServerDirectory;
import org.keelfs.journal.checkpoint.CheckpointDirectory;
import org.keelfs.journal.disk.FileReads;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.proto.StoredNodeStateOrBuilder;

/** The layout and identity of a journal node's data directory. Every method blocks. */
final class NodeDirectory {
    /** What an empty directory may hold: a lock, a mount point's own entry, an interrupted first write, a router's file. */
    private static final Set<String> IGNORED_NAMES = Set.of(
            Disk.LOCK_FILE_NAME,
            "lost+found",
            "state.0.tmp",
            ServerDirectory.FILE_NAME,
            ServerDirectory.FILE_NAME + ".tmp");

    /**
     * The directory and its subdirectories have equal copies of this file, with the random frame salt of the first state. It is
     * separate from the state, which the previous release can overwrite with another salt after a late mount.
     */
    private static final String OWNER_FILE_NAME = "owner";

    private final Disk disk;
    private final Path path;
    private final String clusterId;
    private final int nodeIndex;
    private final int nodeCount;
    private final MirroredFile<StoredNodeState> stateFile;

    NodeDirectory(Disk disk, Configuration configuration, int nodeIndex, Path path) {
        this.nodeCount = configuration.get(ClusterSettings.JOURNAL_NODE_SLOTS).size();
        if (nodeIndex < 0 || nodeIndex >= nodeCount) {
            throw new IllegalArgumentException("nodeIndex must be from 0 to " + (nodeCount - 1) + ", got " + nodeIndex);
        }
        this.disk = disk;
        this.path = path;
        this.clusterId = configuration.get(ClusterSettings.CLUSTER_ID);
        this.nodeIndex = nodeIndex;
        this.stateFile = new MirroredFile<>(disk, path, "state", StoredNodeState.parser());
    }

    Path getPath() {
        return path;
    }

    Path getLogDirectory() {
        return path.resolve("log");
    }

    Path getCheckpointDirectory() {
        return path.resolve("checkpoints");
    }

    MirroredFile<StoredNodeState> getStateFile() {
        return stateFile;
    }

    StoredNodeState.Builder createState(long frameSalt) {
        return StoredNodeState.newBuilder()
                .setClusterId(clusterId)
                .setNodeIndex(nodeIndex)
                .setFrameSalt(frameSalt);
    }

    /**
     * Returns the stored state, or empty if the directory is missing or empty. It changes nothing.
     *
     * @throws IOException if the directory holds anything but this node's data
     */
    Optional<StoredNodeState> loadState() throws IOException {
        Optional<StoredNodeState> state = stateFile.load();
        if (state.isEmpty()) {
            requireEmpty();
        } else if (!state.get().getClusterId().equals(clusterId) || state.get().getNodeIndex() != nodeIndex) {
            throw new IOException(path + " belongs to journal-" + state.get().getNodeIndex() + " of cluster '"
                    + state.get().getClusterId() + "', expected journal-" + nodeIndex + " of cluster '" + clusterId
                    + "'");
        } else if (state.get().hasMarks()
                && !state.get().getMarks().hasMembership()
                && state.get().getMarks().getMarksCount() > nodeCount) {
            throw new IOException(path + " belongs to one of "
                    + state.get().getMarks().getMarksCount() + " journal nodes, but "
                    + ClusterSettings.JOURNAL_NODES.name() + " lists " + nodeCount
                    + "; only 'keelfs admin journal' changes the number");
        }
        return state;
    }

    /**
     * Holds a subdirectory, which can be the mount point of a disk of its own. It creates a missing one, and changes no other.
     *
     * @throws IOException if its owner file differs from this directory's, or is missing beside checkpoints, which do not name
     *     their file system. A directory of feature version 1 to 3 has no owner file itself, and adopts only the checkpoints on its
     *     own mount.
     */
    HeldDirectory holdSubdirectory(Path subdirectory, StoredNodeStateOrBuilder state) throws IOException {
        disk.createDirectories(subdirectory);
        HeldDirectory held = disk.holdDirectory(subdirectory);
        Optional<StoredNodeState> owner = readOwner(held, subdirectory);
        if (!held.exists(subdirectory.resolve(OWNER_FILE_NAME))
                && CheckpointDirectory.containsCheckpoint(held, subdirectory)
                && (disk.exists(path.resolve(OWNER_FILE_NAME)) || held.isMountPoint())) {
            held.close();
            // The remedy needs this file.
            writeOwner(disk, path, loadOwner(state));
            throw new IOException(subdirectory + " holds checkpoints, but no file '" + OWNER_FILE_NAME
                    + "', so they may be another cluster's. Mount this node's own disk there, or an empty one."
                    + " If they are this node's, copy " + path.resolve(OWNER_FILE_NAME) + " there.");
        }
        if (owner.isPresent() && owner.get().getFrameSalt() != loadOwner(state).getFrameSalt()) {
            held.close();
            throw new IOException(subdirectory + " does not belong to " + path
                    + ", but to another directory of journal-"
                    + owner.get().getNodeIndex() + " of cluster '" + owner.get().getClusterId()
                    + "'. Mount this node's own disk there, or an empty one.");
        }
        return held;
    }

    /** Stores the first state of this directory, and ties the subdirectories to it. */
    void initialize(StoredNodeState state) throws IOException {
        stateFile.initialize(state);
        disk.createDirectories(getLogDirectory());
        disk.createDirectories(getCheckpointDirectory());
        writeOwnerFiles(disk, disk, state);
    }

    /** Writes the owner files that are missing or damaged, this directory's last. {@code state} must be durable. */
    void writeOwnerFiles(Disk logDisk, Disk checkpointDisk, StoredNodeStateOrBuilder state) throws IOException {
        StoredNodeState owner = loadOwner(state);

        writeOwner(logDisk, getLogDirectory(), owner);
        writeOwner(checkpointDisk, getCheckpointDirectory(), owner);
        writeOwner(disk, path, owner);
    }

    void requireEmpty() throws IOException {
        List<String> names = disk.exists(path) ? disk.list(path) : List.of();
        for (String name : names) {
            if (!IGNORED_NAMES.contains(name)) {
                throw new IOException("journal directory " + path + " is not empty: it contains '" + name + "'");
            }
        }
    }

    private StoredNodeState loadOwner(StoredNodeStateOrBuilder state) throws IOException {
        return readOwner(disk, path).orElse(createState(state.getFrameSalt()).build());
    }

    private static void writeOwner(Disk held, Path directory, StoredNodeState owner) throws IOException {
        if (readOwner(held, directory).isEmpty()) {
            RecordFile.VERSIONED.writeRecord(held, directory.resolve(OWNER_FILE_NAME), owner);
        }
    }

    private static Optional<StoredNodeState> readOwner(Disk held, Path directory) throws IOException {
        Path file = directory.resolve(OWNER_FILE_NAME);
        try {
            return held.exists(file)
                    ? Optional.of(RecordFile.VERSIONED.decode(
                            file, FileReads.readAllBytes(held, file), StoredNodeState.parser()))
                    : Optional.empty();
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }
}
