package org.keelfs.core.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.keelfs.core.libc.NativeFunctions.findFunction;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.keelfs.core.libc.Descriptors;

/**
 * Calls Linux's {@code sync_file_range}. Java does not expose a channel's descriptor, so the file is opened again.
 * Failures are ignored: the kernel reports a writeback error to the next sync of every descriptor that was open.
 */
final class Writeback {
    private static final int SYNC_FILE_RANGE_WRITE = 2;

    private static final MethodHandle SYNC_FILE_RANGE =
            findFunction("sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private Writeback() {}

    static void startRange(int directoryDescriptor, Path file, long position, long byteCount) {
        try {
            int descriptor = Descriptors.openPath(directoryDescriptor, file, Descriptors.O_RDONLY);
            if (descriptor >= 0) {
                int _ = (int) SYNC_FILE_RANGE.invokeExact(descriptor, position, byteCount, SYNC_FILE_RANGE_WRITE);
                Descriptors.closeDescriptor(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sync_file_range for " + file, e);
        }
    }
}
