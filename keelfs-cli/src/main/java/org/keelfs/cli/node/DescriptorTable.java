package org.keelfs.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The kernel's table of this process's file descriptors. Linux doubles it on demand and never shrinks it. Each doubling
 * waits for an RCU grace period, during which no thread can accept a connection.
 */
final class DescriptorTable {
    private static final int STANDARD_ERROR = 2;
    private static final int F_DUPFD = 0;

    private DescriptorTable() {}

    /** Grows the table to {@code descriptorCount} entries, or to the limit on open files if that is lower. */
    static void reserve(int descriptorCount) {
        try {
            int limit = (int) findFunction("getdtablesize", FunctionDescriptor.of(JAVA_INT))
                    .invokeExact();
            MethodHandle fcntl = findFunction(
                    "fcntl",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2));
            int duplicate = (int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD, Math.min(descriptorCount, limit) - 1);
            // If the duplication failed, this closes -1, and the table grows on demand.
            int _ = (int) findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                    .invokeExact(duplicate);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot reserve " + descriptorCount + " file descriptors", e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
