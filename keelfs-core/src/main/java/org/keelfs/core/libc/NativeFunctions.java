package org.keelfs.core.libc;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library, for the system calls that Java does not offer. */
public final class NativeFunctions {
    private NativeFunctions() {}

    /** Returns a handle that calls the C function {@code name}. */
    @SuppressWarnings("restricted")
    public static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
