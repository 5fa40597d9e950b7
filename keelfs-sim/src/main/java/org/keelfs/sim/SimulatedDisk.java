package org.keelfs.sim;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.Disk.OpenMode;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.DiskTimeoutException;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.sim.DirectoryLog.Entry;
import org.keelfs.sim.Inode.Directory;

/**
 * An in-memory file system that keeps exactly what {@link Disk} promises through a power loss, and injects disk faults.
 * Relative paths start at the root.
 */
public final class SimulatedDisk implements Disk {
    private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
    private static final Path ROOT = Path.of("/");

    /** An immutable copy of a disk's current contents. */
    public static final class Snapshot {
        private final Directory root;

        private Snapshot(Directory root) {
            this.root = root;
        }
    }

    private final RandomGenerator random;
    private final DirectoryLog directoryLog = new DirectoryLog();
    private final Set<Directory> lockedDirectories = new HashSet<>();
    private final Map<Path, Long> capacitiesByDirectory = new TreeMap<>();
    private long unusableBytes;
    private final List<Path> failedPaths = new ArrayList<>();
    private final Map<Path, Integer> hangRatiosByPath = new TreeMap<>();
    private final Map<FileContents, Long> badSectorPositions = new HashMap<>();
    private Directory root = new Directory();
    private final Set<Path> mountPoints = new HashSet<>();
    private Consumer<Path> changeListener = _ -> {};
    private int processGeneration;
    private int inodeCount;
    private long firstUnreadablePosition = Long.MAX_VALUE;
    private long changeCount;
    private long listedEntryCount;
    private long trapChangeCount;
    private @Nullable Runnable trap;

    /** Set while a process that has ended unwinds its stack, so that its finally blocks change nothing. */
    private boolean frozen;

    /** Creates an empty disk. {@link SimulatedNode#getDisk} is the usual way to get one. */
    private boolean descriptorsExhausted;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public DiskFile open(Path file, OpenMode mode) throws IOException {
        checkAccess(file);
        if (descriptorsExhausted) {
            throw new FileSystemException(file.toString(), null, "Too many open files");
        }
        Entry entry = getEntry(file);
        Inode inode = entry.getInode();
        if (inode != null && mode == OpenMode.CREATE_NEW) {
            throw new FileAlreadyExistsException(file.toString());
        }
        if (mode == OpenMode.CREATE_NEW || mode == OpenMode.OVERWRITE) {
            beginChange(file);
            if (inode == null) {
                if (inodeCount > 0 && countAvailableInodes() == 0) {
                    throw new FileSystemException(file.toString(), null, "No space left on device");
                }
                inode = new FileContents();
                directoryLog.setInode(entry, inode);
            }
        }
        FileContents contents = requireFile(inode, file);
        if (mode == OpenMode.OVERWRITE) {
            contents.truncate(0);
        }
        return new SimulatedFile(this, file, contents, mode != OpenMode.READ);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        checkAccess(path);
        return findInode(path) != null;
    }

    @Override
    public long getSize(Path file) throws IOException {
        checkAccess(file);
        return requireFile(findInode(file), file).getByteCount();
    }

    @Override
    public void visitNames(Path directory, Consumer<String> visitor) throws IOException {
        checkAccess(directory);
        List<String> names = List.copyOf(getDirectory(directory).entries.keySet());
        listedEntryCount += names.size();
        names.forEach(visitor);
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        checkAccess(directory);
        Directory parent = root;
        for (String name : splitPath(directory)) {
            Entry entry = new Entry(parent, name);
            if (entry.getInode() == null) {
                beginChange(directory);
                directoryLog.setInode(entry, new Directory());
                directoryLog.sync(entry);
            }
            if (!(entry.getInode() instanceof Directory child)) {
                throw new FileAlreadyExistsException(directory.toString());
            }
            parent = child;
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        beginChange(directory);
        directoryLog.sync(getDirectory(directory));
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        checkAccess(target);
        beginChange(source);
        changeListener.accept(target);
        Entry sourceEntry = getEntry(source);
        Entry targetEntry = getEntry(target);
        if (sourceEntry.getInode() == null) {
            throw new NoSuchFileException(source.toString());
        }
        checkReplaceable(targetEntry.getInode(), target);
        directoryLog.rename(sourceEntry, targetEntry);
        injectTimeout(target);
    }

    @Override
    public boolean delete(Path path) throws IOException {
        if (!exists(path)) {
            return false;
        }
        beginChange(path);
        Entry entry = getEntry(path);
        checkReplaceable(entry.getInode(), path);
        directoryLog.setInode(entry, null);
        return true;
    }

    @Override
    public Space getSpace(Path directory) throws IOException {
        checkAccess(directory);
        Directory inode = getDirectory(directory);
        Map.Entry<Path, Long> limit = findCapacity(directory);
        return limit == null
                ? new Space(
                        DEFAULT_CAPACITY_BYTES,
                        DEFAULT_CAPACITY_BYTES - inode.getByteCount(),
                        inodeCount,
                        countAvailableInodes())
                : new Space(
                        limit.getValue(),
                        getRemainingBytes(directory) + unusableBytes,
                        inodeCount,
                        countAvailableInodes());
    }

    @Override
    public Closeable lockDirectory(Path directory) throws IOException {
        Directory inode = getDirectory(directory);
        if (lockedDirectories.contains(inode)) {
            throw new IOException(directory + " is locked by another holder");
        }
        open(directory.resolve(LOCK_FILE_NAME), OpenMode.OVERWRITE).close();
        lockedDirectories.add(inode);
        int holderGeneration = processGeneration;
        return () -> {
            if (holderGeneration == processGeneration) {
                lockedDirectories.remove(inode);
            }
        };
    }

    @Override
    public HeldDirectory holdDirectory(Path directory) throws IOException {
        checkAccess(directory);
        return new SimulatedHeldDirectory(this, directory, getDirectory(directory));
    }

    /** Loses or tears a random part of what was not synced, closes all files and releases all locks. */
    public void losePower() {
        releaseProcessResources();
        directoryLog.losePower(random);
        forEachFile(ROOT, root, (_, contents) -> contents.losePower(random));
    }

    /** Makes everything durable, as the kernel's writeback eventually does. */
    public void syncAll() {
        directoryLog.syncAll();
        forEachFile(ROOT, root, (_, contents) -> contents.sync());
    }

    /** Makes a directory with a capacity report {@code byteCount} available bytes that no write can use, as XFS does. */
    public void setUnusableBytes(long byteCount) {
        unusableBytes = byteCount;
    }

    /** Makes writes that would grow the files below {@code directory} beyond {@code capacityBytes} fail, partly done. */
    public void setCapacity(Path directory, long capacityBytes) {
        capacitiesByDirectory.put(ROOT.resolve(directory), capacityBytes);
    }

    /** Limits the number of files on the whole disk; 0 removes the limit. */
    public void setInodeCount(int inodeCount) {
        this.inodeCount = inodeCount;
    }

    private int countAvailableInodes() {
        return inodeCount == 0 ? 0 : Math.max(0, inodeCount - findFiles(ROOT).size());
    }

    /** Makes every operation on {@code path} and below it throw an {@link IOException}. */
    public void failOperations(Path path) {
        failedPaths.add(ROOT.resolve(path));
    }

    /**
     * Makes the operations on {@code path} and below it time out. A task cannot block, so they throw {@link
     * DiskTimeoutException}: about one in {@code ratio}, and a change before or after it has taken effect.
     */
    public void hangOperations(Path path, int ratio) {
        hangRatiosByPath.put(ROOT.resolve(path), ratio);
    }

    /** Makes opening any file fail until {@link #clearFaults}, while open files keep working. */
    public void exhaustDescriptors() {
        descriptorsExhausted = true;
    }

    /** Undoes every injected fault but corruption. */
    public void clearFaults() {
        descriptorsExhausted = false;
        capacitiesByDirectory.clear();
        failedPaths.clear();
        hangRatiosByPath.clear();
    }

    /** Makes the reads of {@code file} that include {@code position} fail, until the file is replaced. */
    public void addBadSector(Path file, long position) {
        badSectorPositions.put(getContents(file), position);
    }

    /** Makes reads of any file fail from {@code position} on, as bad sectors do. */
    public void setFirstUnreadablePosition(long position) {
        firstUnreadablePosition = position;
    }

    /**
     * Marks the unsynced bytes of {@code file} clean, as Linux does after a failed writeback. They stay readable until a power
     * loss, but no sync saves them unless they are written again.
     */
    public void dropDirtyPages(Path file) {
        getContents(file).dropDirtyPages();
    }

    /** Flips one bit of the byte at {@code position}. */
    public void corrupt(Path file, long position) {
        getContents(file).flipBit(position, random.nextInt(Byte.SIZE));
    }

    /** Returns the absolute paths of all files at or below {@code path}, sorted. It ignores injected faults. */
    public List<Path> findFiles(Path path) {
        List<Path> files = new ArrayList<>();
        forEachFile(ROOT.resolve(path), findInode(path), (file, _) -> files.add(file));
        return files;
    }

    /** Returns a view of a file's bytes, valid until the file changes. It ignores injected faults. */
    public ByteBuffer inspectFile(Path file) {
        return getContents(file).getRange(0, Long.MAX_VALUE).asReadOnlyBuffer();
    }

    /** Sets what is told the path of each change or sync before it happens; for an open file, its path when opened. */
    public void setChangeListener(Consumer<Path> listener) {
        changeListener = listener;
    }

    /** Makes a held {@code directory} report that it is a mount point. */
    public void addMountPoint(Path directory) {
        mountPoints.add(directory);
    }

    boolean isMountPoint(Path directory) {
        return mountPoints.contains(directory);
    }

    /** Durably removes the contents of {@code directory}, as if its device was replaced. */
    public void erase(Path directory) throws IOException {
        directoryLog.syncAll();
        getDirectory(directory).entries.clear();
    }

    /** Durably removes everything. */
    public void erase() {
        restore(new Snapshot(new Directory()));
    }

    public Snapshot createSnapshot() {
        return new Snapshot(root.copy());
    }

    /** Durably replaces everything with {@code snapshot}, which may come from another disk. */
    public void restore(Snapshot snapshot) {
        releaseProcessResources();
        directoryLog.syncAll();
        root = snapshot.root.copy();
    }

    /** Returns how many changes and syncs were started, which is the unit of {@code crashAfterDiskOperations}. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns how many names all calls of {@link #list} have returned. */
    public long getListedEntryCount() {
        return listedEntryCount;
    }

    void setTrap(int operationCount, Runnable action) {
        trapChangeCount = changeCount + operationCount;
        trap = action;
    }

    void setFrozen(boolean frozen) {
        this.frozen = frozen;
    }

    void releaseProcessResources() {
        processGeneration++;
        lockedDirectories.clear();
        trap = null;
    }

    int getProcessGeneration() {
        return processGeneration;
    }

    void checkAccess(Path path) throws IOException {
        if (frozen) {
            throw new ProcessEndedError("the process ended before it accessed " + path);
        }
        for (Path failedPath : failedPaths) {
            if (ROOT.resolve(path).startsWith(failedPath)) {
                throw new FileSystemException(path.toString(), null, "Input/output error");
            }
        }
        injectTimeout(path);
    }

    void injectTimeout(Path path) throws DiskTimeoutException {
        for (Map.Entry<Path, Integer> hang : hangRatiosByPath.entrySet()) {
            if (ROOT.resolve(path).startsWith(hang.getKey()) && random.nextInt(hang.getValue()) == 0) {
                throw new DiskTimeoutException(path);
            }
        }
    }

    void checkReadable(Path path, FileContents contents, long position, int byteCount) throws IOException {
        long badPosition = badSectorPositions.getOrDefault(contents, -1L);
        if (position >= firstUnreadablePosition || (badPosition >= position && badPosition < position + byteCount)) {
            throw new FileSystemException(path.toString(), null, "Input/output error");
        }
    }

    void beginChange(Path path) throws IOException {
        if (trap != null && changeCount >= trapChangeCount) {
            Runnable action = trap;
            trap = null;
            action.run();
            frozen = true;
        }
        checkAccess(path);
        changeCount++;
        changeListener.accept(path);
    }

    long getRemainingBytes(Path path) {
        Map.Entry<Path, Long> limit = findCapacity(path);
        if (limit == null) {
            return DEFAULT_CAPACITY_BYTES;
        }
        Inode inode = findInode(limit.getKey());
        return Math.max(0, limit.getValue() - (inode == null ? 0 : inode.getByteCount()));
    }

    private Map.@Nullable Entry<Path, Long> findCapacity(Path path) {
        for (Map.Entry<Path, Long> limit : capacitiesByDirectory.entrySet()) {
            if (ROOT.resolve(path).startsWith(limit.getKey())) {
                return limit;
            }
        }
        return null;
    }

    /** Returns the current path of {@code target}, unless it has been removed. */
    Optional<Path> findPath(Directory target) {
        return findPath(target, ROOT, root);
    }

    private static Optional<Path> findPath(Directory target, Path path, Inode inode) {
        if (inode == target) {
            return Optional.of(path);
        }
        return inode instanceof Directory directory
                ? directory.entries.entrySet().stream()
                        .flatMap(entry -> findPath(target, path.resolve(entry.getKey()), entry.getValue()).stream())
                        .findFirst()
                : Optional.empty();
    }

    @Nullable
    Inode findInode(Path path) {
        Inode inode = root;
        for (String name : splitPath(path)) {
            inode = inode instanceof Directory directory ? directory.entries.get(name) : null;
        }
        return inode;
    }

    private FileContents getContents(Path file) {
        if (!(findInode(file) instanceof FileContents contents)) {
            throw new IllegalArgumentException(file + " is not a file");
        }
        return contents;
    }

    private Entry getEntry(Path path) throws IOException {
        return new Entry(getDirectory(path.resolveSibling("")), String.valueOf(path.getFileName()));
    }

    Directory getDirectory(Path path) throws IOException {
        return switch (findInode(path)) {
            case null -> throw new NoSuchFileException(path.toString());
            case Directory directory -> directory;
            case FileContents _ -> throw new NotDirectoryException(path.toString());
        };
    }

    private static FileContents requireFile(@Nullable Inode inode, Path path) throws IOException {
        return switch (inode) {
            case null -> throw new NoSuchFileException(path.toString());
            case FileContents contents -> contents;
            case Directory _ -> throw new FileSystemException(path.toString(), null, "Is a directory");
        };
    }

    private static void checkReplaceable(@Nullable Inode inode, Path path) throws IOException {
        if (inode instanceof Directory directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }

    private static List<String> splitPath(Path path) {
        List<String> names = new ArrayList<>();
        for (String name : path.normalize().toString().split("/")) {
            if (!name.isEmpty()) {
                names.add(name);
            }
        }
        return names;
    }

    private static void forEachFile(Path path, @Nullable Inode inode, BiConsumer<Path, FileContents> action) {
        switch (inode) {
            case null -> {}
            case FileContents contents -> action.accept(path, contents);
            case Directory directory ->
                directory.entries.forEach((name, child) -> forEachFile(path.resolve(name), child, action));
        }
    }
}
