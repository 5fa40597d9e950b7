package org.keelfs.core.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.keelfs.core.libc.NativeFunctions.findFunction;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls {@code statvfs}, because Java does not expose inode counts. It needs no file descriptor. */
final class Statvfs {
    private static final MethodHandle STATVFS =
            findFunction("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    // The layout of struct statvfs on 64-bit Linux, in longs.
    private static final int STRUCT_LENGTH = 14;
    private static final int F_FRSIZE = 1;
    private static final int F_BLOCKS = 2;
    private static final int F_BAVAIL = 4;
    private static final int F_FILES = 5;
    private static final int F_FAVAIL = 7;

    private Statvfs() {}

    static Disk.Space readSpace(Path directory) throws IOException {
        int result;
        long[] fields;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment struct = arena.allocate(JAVA_LONG, STRUCT_LENGTH);
            result = (int) STATVFS.invokeExact(arena.allocateFrom(directory.toString()), struct);
            fields = struct.toArray(JAVA_LONG);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call statvfs for " + directory, e);
        }
        if (result != 0) {
            throw new IOException("statvfs failed for " + directory);
        }
        return new Disk.Space(
                fields[F_BLOCKS] * fields[F_FRSIZE],
                fields[F_BAVAIL] * fields[F_FRSIZE],
                fields[F_FILES],
                fields[F_FAVAIL]);
    }
}
