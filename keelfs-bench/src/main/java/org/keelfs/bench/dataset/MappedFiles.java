package org.keelfs.bench.dataset;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Maps files for as long as the returned segments are reachable. Processes that map one file share its memory. */
final class MappedFiles {
    private MappedFiles() {}

    static MemorySegment create(Path file, long byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
        }
    }

    static MemorySegment open(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
    }
}
