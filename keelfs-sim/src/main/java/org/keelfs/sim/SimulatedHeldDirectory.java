package org.keelfs.sim;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.sim.Inode.Directory;

/** A held directory of a {@link SimulatedDisk}. It follows its inode through renames. */
final class SimulatedHeldDirectory implements HeldDirectory {
    private final SimulatedDisk disk;
    private final Path root;
    private final Directory inode;
    private final Map<Path, SimulatedHeldDirectory> subdirectories = new LinkedHashMap<>();
    private boolean closed;

    SimulatedHeldDirectory(SimulatedDisk disk, Path root, Directory inode) {
        this.disk = disk;
        this.root = root;
        this.inode = inode;
    }

    @Override
    public boolean isReplaced() {
        return hasMoved() || subdirectories.values().stream().anyMatch(SimulatedHeldDirectory::hasMoved);
    }

    @Override
    public boolean isMountPoint() {
        return disk.isMountPoint(root);
    }

    @Override
    public HeldDirectory holdDirectory(Path directory) throws IOException {
        return disk.holdDirectory(locatePath(directory));
    }

    @Override
    public void holdSubdirectories(List<Path> directories) throws IOException {
        for (Path directory : directories) {
            subdirectories.put(
                    directory, new SimulatedHeldDirectory(disk, directory, disk.getDirectory(locatePath(directory))));
        }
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
    public void visitNames(Path directory, Consumer<String> visitor) throws IOException {
        disk.visitNames(locatePath(directory), visitor);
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

    private boolean hasMoved() {
        return disk.findInode(root) != inode;
    }

    /** Returns where {@code path} of the held directory is now. */
    private Path locatePath(Path path) throws IOException {
        if (!path.startsWith(root)) {
            throw new IllegalArgumentException("path " + path + " is outside the held directory " + root);
        }
        if (closed) {
            throw new IOException("cannot reach " + path + ", because " + root + " has been released");
        }
        SimulatedHeldDirectory holder = subdirectories.getOrDefault(path, subdirectories.get(path.getParent()));
        if (holder != null) {
            return holder.locatePath(path);
        }
        return hasMoved()
                ? disk.findPath(inode)
                        .orElseThrow(() -> new NoSuchFileException(path.toString()))
                        .resolve(root.relativize(path))
                : path;
    }
}
