package org.keelfs.journal.checkpoint;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.journal.disk.FileReads;
import org.keelfs.journal.proto.Chunk;
import org.keelfs.journal.proto.StoredCheckpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One journal node's checkpoints: a file {@code TRANSACTION.checkpoint} for each of the newest two, and a file {@code
 * KEY.chunk} for each chunk that they name. Every method is thread-safe, and blocks unless it says otherwise.
 */
public final class CheckpointDirectory {
    static final int KEPT_CHECKPOINT_COUNT = 2;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDirectory.class);
    private static final String CHECKPOINT_SUFFIX = ".checkpoint";
    private static final String CHUNK_SUFFIX = ".chunk";
    private static final String REPLACEMENT_SUFFIX = ".replacement";
    private static final String TEMPORARY_SUFFIX = ".tmp";

    /** Keeps the chunks of an unfinished checkpoint from being deleted. */
    static final class Pin {
        private volatile boolean released;

        /** Does not block. */
        void release() {
            released = true;
        }
    }

    private final Disk disk;
    private final Path directory;
    private final AtomicLong temporaryFileCount = new AtomicLong();
    private final NavigableMap<Long, StoredCheckpoint> checkpoints = new TreeMap<>();
    private final NavigableSet<String> storedKeys = new TreeSet<>();
    /** The chunks whose files exist and are unreadable. Such a file stays until an intact copy replaces it. */
    private final Set<String> damagedKeys = new HashSet<>();

    /** The chunks that are stored as {@code KEY.replacement}, because {@code KEY.chunk} has a damaged inode. Read without the lock. */
    private final Set<String> replacedKeys = ConcurrentHashMap.newKeySet();

    private final Map<Pin, List<String>> pinnedKeys = new LinkedHashMap<>();
    /** The chunks of a damaged checkpoint file look unused, and are kept until the next commit (invariant I10). */
    private boolean checkpointDamaged;

    private volatile long newestId;
    private volatile long trimId;

    private CheckpointDirectory(Disk disk, Path directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Creates the store, or completes the changes that a crash has interrupted. */
    public static CheckpointDirectory open(Disk disk, Path directory) throws IOException {
        disk.createDirectories(directory);
        for (String name : disk.list(directory)) {
            if (name.endsWith(TEMPORARY_SUFFIX)) {
                deleteUnusedFile(disk, directory.resolve(name));
            }
        }
        disk.syncDirectory(directory);
        CheckpointDirectory store = openReadOnly(disk, directory);
        store.removeOldCheckpoints();
        return store;
    }

    /** Opens a store that is only copied from. */
    public static CheckpointDirectory openReadOnly(Disk disk, Path directory) throws IOException {
        CheckpointDirectory store = new CheckpointDirectory(disk, directory);
        for (String name : disk.list(directory)) {
            store.loadFile(name);
        }
        return store;
    }

    /** Returns whether {@code directory} has a checkpoint file. It changes nothing. */
    public static boolean containsCheckpoint(Disk disk, Path directory) throws IOException {
        return disk.list(directory).stream().anyMatch(name -> name.endsWith(CHECKPOINT_SUFFIX));
    }

    /** Returns the transaction id of the newest checkpoint, or 0. Does not block. */
    public long getNewestTransactionId() {
        return newestId;
    }

    /** Returns the older of two checkpoints with no known damage, or 0. Does not block. */
    public long getTrimTransactionId() {
        return trimId;
    }

    /** Stores {@code checkpoint} and the chunks that it lacks. */
    public void write(Checkpoint checkpoint, ChunkSource source) throws IOException {
        StoredCheckpoint stored = CheckpointProtocol.encode(checkpoint);
        Pin pin = new Pin();
        try {
            for (String key : begin(pin, stored)) {
                putChunk(CheckpointProtocol.createChunk(key, source.readChunk(key)));
            }
            commit(stored);
        } finally {
            pin.release();
        }
    }

    /** Copies the checkpoint at {@code transactionId} to {@code target}, verifying each chunk. */
    public void copyTo(CheckpointDirectory target, long transactionId) throws IOException {
        target.write(
                CheckpointProtocol.decode(getCheckpoint(transactionId)),
                key -> getChunk(key).getData());
    }

    /** Throws unless the checkpoint at {@code transactionId} is complete and intact. */
    public void verify(long transactionId) throws IOException {
        for (String key : getCheckpoint(transactionId).getChunkKeysList()) {
            getChunk(key);
        }
    }

    synchronized List<StoredCheckpoint> listAfter(long transactionId) {
        return List.copyOf(checkpoints.tailMap(transactionId, false).values());
    }

    /** Makes {@code pin} protect the chunks of {@code checkpoint}, and returns the keys that are missing. */
    synchronized List<String> begin(Pin pin, StoredCheckpoint checkpoint) {
        CheckpointProtocol.validateCheckpoint(checkpoint);
        pinnedKeys.keySet().removeIf(other -> other.released);
        pinnedKeys.put(pin, checkpoint.getChunkKeysList());
        return findMissingKeys(checkpoint);
    }

    /** Deletes the chunks that aborted uploads have left. */
    public synchronized void removeAbandonedChunks() {
        if (!checkpointDamaged) {
            removeUnusedChunks();
        }
    }

    void putChunk(Chunk chunk) throws IOException {
        CheckpointProtocol.validateKey(chunk.getKey());
        if (!CheckpointProtocol.isIntact(chunk, chunk.getKey())) {
            throw new IOException("chunk '" + chunk.getKey() + "' was damaged in transit");
        }
        Path temporaryFile = directory.resolve(temporaryFileCount.incrementAndGet() + TEMPORARY_SUFFIX);
        try {
            try (DiskFile file = disk.open(temporaryFile, Disk.OpenMode.OVERWRITE)) {
                file.write(ByteBuffer.wrap(RecordFile.VERSIONED.encode(chunk)), 0);
                file.sync();
            }
            publishChunk(temporaryFile, chunk.getKey());
        } catch (IOException e) {
            disk.delete(temporaryFile);
            throw e;
        }
    }

    Chunk getChunk(String key) throws IOException {
        CheckpointProtocol.validateKey(key);
        Path file = getChunkFile(key);
        try {
            Chunk chunk = RecordFile.VERSIONED.decode(file, disk.readAllBytes(file), Chunk.parser());
            if (!chunk.getKey().equals(key)) {
                throw new DamagedFileException(file, "it holds chunk '" + chunk.getKey() + "'");
            }
            return chunk;
        } catch (IOException e) {
            recordDamage(key, e);
            throw e;
        }
    }

    /** Makes {@code checkpoint} durable, and deletes what the newest two do not need. */
    synchronized void commit(StoredCheckpoint checkpoint) throws IOException {
        CheckpointProtocol.validateCheckpoint(checkpoint);
        List<String> missingKeys = findMissingKeys(checkpoint);
        if (!missingKeys.isEmpty()) {
            throw new IOException("checkpoint " + checkpoint.getTransactionId() + " lacks " + missingKeys.size()
                    + " chunks, such as '" + missingKeys.getFirst() + "'");
        }
        disk.syncDirectory(directory);
        if (!checkpoint.equals(checkpoints.get(checkpoint.getTransactionId()))) {
            disk.replaceFile(getCheckpointFile(checkpoint.getTransactionId()), RecordFile.VERSIONED.encode(checkpoint));
            checkpoints.put(checkpoint.getTransactionId(), checkpoint);
            LOG.info(
                    "Stored checkpoint {} with {} chunks",
                    checkpoint.getTransactionId(),
                    checkpoint.getChunkKeysCount());
        }
        removeOldCheckpoints();
        removeUnusedChunks();
        checkpointDamaged = false;
    }

    /** Returns the newest stored checkpoint of which a chunk is missing or damaged. */
    synchronized Optional<StoredCheckpoint> findIncompleteCheckpoint() {
        return checkpoints.descendingMap().values().stream()
                .filter(checkpoint -> !findMissingKeys(checkpoint).isEmpty())
                .findFirst();
    }

    /** Returns the stored key after {@code key}, or the first after the last. */
    synchronized Optional<String> findNextKey(String key) {
        return Optional.ofNullable(storedKeys.higher(key)).or(() -> Optional.ofNullable(storedKeys.ceiling("")));
    }

    private synchronized StoredCheckpoint getCheckpoint(long transactionId) throws IOException {
        StoredCheckpoint checkpoint = checkpoints.get(transactionId);
        if (checkpoint == null) {
            throw new IOException(getCheckpointFile(transactionId) + " is missing or damaged");
        }
        return checkpoint;
    }

    private synchronized void loadFile(String name) throws IOException {
        Path file = directory.resolve(name);
        if (name.endsWith(CHUNK_SUFFIX) || name.endsWith(REPLACEMENT_SUFFIX)) {
            String key = name.substring(0, name.lastIndexOf('.'));
            if (CheckpointProtocol.isValidKey(key)) {
                storedKeys.add(key);
                if (name.endsWith(REPLACEMENT_SUFFIX)) {
                    replacedKeys.add(key);
                }
            }
        } else if (name.endsWith(CHECKPOINT_SUFFIX)) {
            try {
                if (hasDamagedInode(file)) {
                    throw new DamagedFileException(file, "its inode cannot be read");
                }
                StoredCheckpoint checkpoint = RecordFile.VERSIONED.decode(
                        file, FileReads.readAllBytes(disk, file), StoredCheckpoint.parser());
                checkpoints.put(checkpoint.getTransactionId(), checkpoint);
            } catch (DamagedFileException e) {
                checkpointDamaged = true;
                LOG.error("Ignoring a checkpoint: {}", e.getMessage());
            }
        }
    }

    private synchronized void publishChunk(Path temporaryFile, String key) throws IOException {
        if (hasDamagedInode(getChunkFile(key))) {
            disk.rename(temporaryFile, directory.resolve(key + REPLACEMENT_SUFFIX));
            replacedKeys.add(key);
        } else {
            disk.rename(temporaryFile, getChunkFile(key));
        }
        storedKeys.add(key);
        damagedKeys.remove(key);
    }

    private synchronized void recordDamage(String key, IOException cause) {
        if (storedKeys.contains(key) && damagedKeys.add(key)) {
            LOG.error("Chunk '{}' is unreadable: {}", key, cause.toString());
            trimId = 0;
        }
    }

    private List<String> findMissingKeys(StoredCheckpoint checkpoint) {
        return checkpoint.getChunkKeysList().stream()
                .filter(key -> !storedKeys.contains(key) || damagedKeys.contains(key))
                .distinct()
                .toList();
    }

    private synchronized void removeOldCheckpoints() {
        while (checkpoints.size() > KEPT_CHECKPOINT_COUNT) {
            deleteUnusedFile(disk, getCheckpointFile(checkpoints.firstKey()));
            checkpoints.pollFirstEntry();
        }
        boolean hasTwo = checkpoints.size() == KEPT_CHECKPOINT_COUNT
                && findIncompleteCheckpoint().isEmpty();
        trimId = hasTwo ? checkpoints.firstKey() : 0;
        newestId = checkpoints.isEmpty() ? 0 : checkpoints.lastKey();
    }

    private void removeUnusedChunks() {
        Set<String> usedKeys = new HashSet<>();
        checkpoints.values().forEach(checkpoint -> usedKeys.addAll(checkpoint.getChunkKeysList()));
        pinnedKeys.keySet().removeIf(pin -> pin.released);
        pinnedKeys.values().forEach(usedKeys::addAll);
        for (String key : List.copyOf(storedKeys)) {
            if (!usedKeys.contains(key)) {
                deleteUnusedFile(disk, getChunkFile(key));
                replacedKeys.remove(key);
                storedKeys.remove(key);
                damagedKeys.remove(key);
            }
        }
    }

    /** Skips a file that cannot be deleted. The next start lists it again. */
    private static void deleteUnusedFile(Disk disk, Path file) {
        try {
            disk.delete(file);
        } catch (IOException e) {
            LOG.warn("Cannot delete the unused file {}: {}", file, e.toString());
        }
    }

    /** Returns whether the lookup of {@code file} fails. Such a file can be neither read, nor replaced, nor deleted. */
    private boolean hasDamagedInode(Path file) throws IOException {
        try {
            var _ = disk.exists(file);
            return false;
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException e) {
            // An error of the whole directory is no damage to one file.
            return disk.exists(directory);
        }
    }

    private Path getChunkFile(String key) {
        return directory.resolve(key + (replacedKeys.contains(key) ? REPLACEMENT_SUFFIX : CHUNK_SUFFIX));
    }

    private Path getCheckpointFile(long transactionId) {
        return directory.resolve(String.format(Locale.ROOT, "%018d%s", transactionId, CHECKPOINT_SUFFIX));
    }
}
