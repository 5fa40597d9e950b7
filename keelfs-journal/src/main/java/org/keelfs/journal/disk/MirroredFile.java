package org.keelfs.journal.disk;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.RecordFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One message in two files, {@code NAME.0} and {@code NAME.1}, that are overwritten in that order. It survives a torn
 * write or damage to either copy, and a save needs no rename. Every method blocks.
 */
public final class MirroredFile<M extends MessageLite> {
    private static final Logger LOG = LoggerFactory.getLogger(MirroredFile.class);

    private final Disk disk;
    private final List<Path> copies;
    private final Parser<M> parser;

    public MirroredFile(Disk disk, Path directory, String name, Parser<M> parser) {
        this.disk = disk;
        this.copies = List.of(directory.resolve(name + ".0"), directory.resolve(name + ".1"));
        this.parser = parser;
    }

    /**
     * Returns the first intact copy, or empty if none exists. It changes nothing.
     *
     * @throws DamagedFileException if every existing copy is damaged
     */
    public Optional<M> load() throws IOException {
        DamagedFileException damage = null;
        for (Path copy : copies) {
            try {
                if (disk.exists(copy)) {
                    return Optional.of(RecordFile.VERSIONED.decode(copy, FileReads.readAllBytes(disk, copy), parser));
                }
            } catch (DamagedFileException e) {
                LOG.warn("{}", e.getMessage());
                damage = e;
            }
        }
        if (damage != null) {
            throw damage;
        }
        return Optional.empty();
    }

    /** Replaces each copy atomically. Use it for a process's first write, when only one copy may be intact. */
    public void initialize(M message) throws IOException {
        for (Path copy : copies) {
            disk.replaceFile(copy, RecordFile.VERSIONED.encode(message));
        }
    }

    /** Durably overwrites the copies, which {@link #initialize} has created. */
    public void save(M message) throws IOException {
        byte[] contents = RecordFile.VERSIONED.encode(message);
        for (Path copy : copies) {
            try (DiskFile file = disk.open(copy, Disk.OpenMode.WRITE)) {
                file.write(ByteBuffer.wrap(contents), 0);
                file.sync();
            }
        }
    }
}
