package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.Disk.OpenMode;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.DiskTimeoutException;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.replica.ReplicaException;

/**
 * One volume's access to its directory, which it holds from {@link #holdRoot} until {@link #close}. It records the calls in progress, for the watchdog. Once access is revoked, every call
 * fails, including one in progress that later succeeds, so timed-out I/O is never acknowledged.
 *
 * <p>Time is counted in watchdog ticks, so that a pause of this process is not taken for a slow disk. Thread-safe.
 */
final class VolumeDisk implements HeldDirectory {
    private interface Action {
        void run() throws IOException;
    }

    private final class Call {
        final long number = callCount.incrementAndGet();
        final long startTick = currentTick;
        final @Nullable StallScope scope = StallScope.findInnermost();
    }

    private final Disk fileSystem;
    private final Path root;
    private final Runnable timeoutHandler;
    private final AtomicLong callCount = new AtomicLong();

    /** Oldest first. Calls take no lock, on which thousands of streams would queue. */
    private final Set<Call> timedCalls = createCallSet();

    /** Reads that can take long on a healthy disk: listings, and transfers that wait for a socket. */
    private final Set<Call> untimedCalls = createCallSet();

    /** What was given up after the revocation, when closing it could have blocked. */
    private final Queue<Closeable> unclosedFiles = new ConcurrentLinkedQueue<>();

    private volatile @Nullable HeldDirectory heldRoot;
    private volatile long currentTick;
    private volatile @Nullable String revocationReason;

    /** {@code timeoutHandler} runs when {@code fileSystem} itself reports a timeout. */
    VolumeDisk(Disk fileSystem, Path root, Runnable timeoutHandler) {
        this.fileSystem = fileSystem;
        this.root = root;
        this.timeoutHandler = timeoutHandler;
    }

    /** Opens the directory that the volume's path names now. Every later call reaches that one. */
    void holdRoot() throws IOException {
        heldRoot = runCall(timedCalls, () -> fileSystem.holdDirectory(root));
    }

    /** Counts a tick, and returns the age in ticks of the oldest call that has a deadline, or 0. */
    synchronized long advanceTick() {
        currentTick = currentTick + 1;
        return getOldestAge(timedCalls);
    }

    /** Returns the age in ticks of the oldest call without a deadline, or 0. */
    long getUntimedCallAge() {
        return getOldestAge(untimedCalls);
    }

    /** Revokes access and releases what the threads in disk calls hold. Returns false if it was revoked already. */
    synchronized boolean revokeAccess(String reason) {
        if (isRevoked()) {
            return false;
        }
        revocationReason = reason;
        Stream.concat(timedCalls.stream(), untimedCalls.stream())
                .map(call -> call.scope)
                .filter(Objects::nonNull)
                .forEach(StallScope::reportStall);
        return true;
    }

    boolean isRevoked() {
        return revocationReason != null;
    }

    /** Returns whether no call that can change the disk is in progress. */
    boolean isIdle() {
        return timedCalls.isEmpty();
    }

    /** Closes the files that were given up after the revocation. It can block. */
    void closeRemainingFiles() throws IOException {
        for (Closeable file = unclosedFiles.poll(); file != null; file = unclosedFiles.poll()) {
            file.close();
        }
    }

    @Override
    public DiskFile open(Path file, OpenMode mode) throws IOException {
        return new VolumeFile(runCall(timedCalls, () -> getHeldRoot().open(file, mode)));
    }

    @Override
    public Closeable lockDirectory(Path directory) throws IOException {
        Closeable lock = runCall(timedCalls, () -> getHeldRoot().lockDirectory(directory));
        return () -> closeFile(lock);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().exists(path));
    }

    @Override
    public long getSize(Path file) throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().getSize(file));
    }

    @Override
    public void visitNames(Path directory, Consumer<String> visitor) throws IOException {
        runCall(untimedCalls, () -> {
            getHeldRoot().visitNames(directory, visitor);
            return directory;
        });
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        runAction(() -> getHeldRoot().createDirectories(directory));
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        runAction(() -> getHeldRoot().syncDirectory(directory));
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        runAction(() -> getHeldRoot().rename(source, target));
    }

    @Override
    public boolean delete(Path path) throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().delete(path));
    }

    @Override
    public Space getSpace(Path directory) throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().getSpace(directory));
    }

    @Override
    public HeldDirectory holdDirectory(Path directory) throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().holdDirectory(directory));
    }

    @Override
    public void holdSubdirectories(List<Path> directories) throws IOException {
        runAction(() -> getHeldRoot().holdSubdirectories(directories));
    }

    @Override
    public boolean isReplaced() throws IOException {
        return runCall(timedCalls, () -> getHeldRoot().isReplaced());
    }

    @Override
    public void close() throws IOException {
        HeldDirectory directory = heldRoot;
        if (directory != null) {
            closeFile(directory);
        }
    }

    private HeldDirectory getHeldRoot() {
        return Objects.requireNonNull(heldRoot, "holdRoot has not succeeded");
    }

    private void closeFile(Closeable file) throws IOException {
        Call call = beginCall(timedCalls);
        if (call == null) {
            closeAfterRevocation(file);
            return;
        }
        try {
            file.close();
        } finally {
            timedCalls.remove(call);
        }
    }

    private void closeAfterRevocation(Closeable file) throws IOException {
        unclosedFiles.add(file);
        if (isIdle()) {
            closeRemainingFiles();
        }
    }

    private void runAction(Action action) throws IOException {
        runCall(timedCalls, () -> {
            action.run();
            return action;
        });
    }

    private <T> T runCall(Set<Call> calls, Volume.Operation<T> operation) throws IOException {
        Call call = beginCall(calls);
        if (call != null) {
            T result;
            try {
                result = operation.run();
            } catch (DiskTimeoutException e) {
                timeoutHandler.run();
                throw createRefusal();
            } finally {
                calls.remove(call);
            }
            if (!isRevoked()) {
                return result;
            }
            if (result instanceof Closeable file) {
                closeAfterRevocation(file);
            }
        }
        throw createRefusal();
    }

    /** Returns null if access is revoked. The call is listed before the last check, so a revocation either sees it or refuses it. */
    private @Nullable Call beginCall(Set<Call> calls) {
        if (isRevoked()) {
            return null;
        }
        Call call = new Call();
        calls.add(call);
        if (isRevoked()) {
            calls.remove(call);
            return null;
        }
        return call;
    }

    private static Set<Call> createCallSet() {
        return new ConcurrentSkipListSet<>(Comparator.comparingLong(call -> call.number));
    }

    private long getOldestAge(Set<Call> calls) {
        Iterator<Call> iterator = calls.iterator();
        return iterator.hasNext() ? currentTick - iterator.next().startTick : 0;
    }

    private ReplicaException createRefusal() {
        return new ReplicaException(
                ReplicaException.Reason.VOLUME_UNAVAILABLE, "The volume is out of service: " + revocationReason);
    }

    private final class VolumeFile implements DiskFile {
        private final DiskFile file;

        VolumeFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public void readFully(ByteBuffer target, long position) throws IOException {
            runAction(() -> file.readFully(target, position));
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            runAction(() -> file.write(source, position));
        }

        @Override
        public long transferTo(long position, long byteCount, WritableByteChannel target) throws IOException {
            return runCall(untimedCalls, () -> file.transferTo(position, byteCount, target));
        }

        @Override
        public long getSize() throws IOException {
            return runCall(timedCalls, () -> file.getSize());
        }

        @Override
        public void truncate(long size) throws IOException {
            runAction(() -> file.truncate(size));
        }

        @Override
        public void sync() throws IOException {
            runAction(() -> file.sync());
        }

        @Override
        public void startWriteback(long position, long byteCount) {
            Call call = beginCall(timedCalls);
            if (call != null) {
                try {
                    file.startWriteback(position, byteCount);
                } finally {
                    timedCalls.remove(call);
                }
            }
        }

        @Override
        public void close() throws IOException {
            closeFile(file);
        }
    }
}
