package org.keelfs.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.keelfs.core.libc.NativeFunctions.findFunction;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Restarts this process with {@code execv}. It keeps its process id, so the restart needs no supervisor and disturbs none. */
public final class ProcessImage {
    private static final int CLONE_FILES = 0x400;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int STDERR_FILENO = 2;

    private static final MethodHandle UNSHARE = findFunction("unshare", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle EXECV = findFunction("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    private ProcessImage() {}

    /**
     * Ends all threads at once, as a kill does, and runs the same command line again. Only the standard streams stay open.
     *
     * @return the cause of a failure, after which the caller must end the process
     */
    public static Throwable restartProcess() {
        try (Arena arena = Arena.ofConfined()) {
            Path executable = Path.of(System.getProperty("java.home"), "bin", "java");
            MemorySegment arguments = createArgumentVector(arena, Files.readAllBytes(Path.of("/proc/self/cmdline")));
            // With a descriptor table of its own, this thread inherits nothing that another one opens from now on.
            int _ = (int) UNSHARE.invokeExact(CLONE_FILES);
            markDescriptorsCloseOnExec();
            int _ = (int) EXECV.invokeExact(arena.allocateFrom(executable.toString()), arguments);
            return new IOException("execv failed for " + executable);
        } catch (Throwable e) {
            return e;
        }
    }

    /** Returns the null-terminated array of pointers to the null-terminated strings in {@code commandLine}. */
    private static MemorySegment createArgumentVector(Arena arena, byte[] commandLine) {
        MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
        MemorySegment pointers = arena.allocate(ADDRESS, commandLine.length + 1L);
        int argumentCount = 0;
        for (int offset = 0; offset < commandLine.length; offset++) {
            if (offset == 0 || commandLine[offset - 1] == 0) {
                pointers.setAtIndex(ADDRESS, argumentCount++, strings.asSlice(offset));
            }
        }
        return pointers;
    }

    private static void markDescriptorsCloseOnExec() throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of("/proc/thread-self/fd"))) {
            for (Path entry : entries) {
                int descriptor = Integer.parseInt(entry.getFileName().toString());
                if (descriptor > STDERR_FILENO) {
                    Fcntl.call(descriptor, F_SETFD, FD_CLOEXEC);
                }
            }
        }
    }
}
