package org.keelfs.sim;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.sim.Inode.Directory;

/** A held directory of a {@link SimulatedDisk}. It follows its inode through renames. */
final class SimulatedHeldDirectory implements HeldDirectory {
    private final SimulatedDisk disk;
    private final Path root;
    private final Directory inode;
    private boolean closed;

    SimulatedHeldDirectory(SimulatedDisk disk, Path root, Directory inode) {
        this.disk = disk;
        this.root = root;
        this.inode = inode;
    }

    @Override
    public boolean isReplaced() {
        return disk.findInode(root) != inode;
    }

    @Override
    public HeldDirectory holdDirectory(Path directory) throws IOException {
        return disk.holdDirectory(locatePath(directory));
    }

    @Override
    public DiskFile open(Path file, OpenMode mode) throws IOException {
        return disk.open(locatePath(file), mode);
    }

    @Override
    public boolean exists(Path path) throws IOException {
        return disk.exists(locatePath(path));
    }

    @Override
    public long getSize(Path file) throws IOException {
        return disk.getSize(locatePath(file));
    }

    @Override
    public List<String> list(Path directory) throws IOException {
        return disk.list(locatePath(directory));
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        disk.createDirectories(locatePath(directory));
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        disk.syncDirectory(locatePath(directory));
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        disk.rename(locatePath(source), locatePath(target));
    }

    @Override
    public boolean delete(Path path) throws IOException {
        return disk.delete(locatePath(path));
    }

    @Override
    public Space getSpace(Path directory) throws IOException {
        return disk.getSpace(locatePath(directory));
    }

    @Override
    public Closeable lockDirectory(Path directory) throws IOException {
        return disk.lockDirectory(locatePath(directory));
    }

    @Override
    public void close() {
        closed = true;
    }

    /** Returns where {@code path} of the held directory is now. */
    private Path locatePath(Path path) throws IOException {
        if (!path.startsWith(root)) {
            throw new IllegalArgumentException("path " + path + " is outside the held directory " + root);
        }
        if (closed) {
            throw new IOException("cannot reach " + path + ", because " + root + " has been released");
        }
        return isReplaced()
                ? disk.findPath(inode)
                        .orElseThrow(() -> new NoSuchFileException(path.toString()))
                        .resolve(root.relativize(path))
                : path;
    }
}
