package org.keelfs.core.libc;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The {@code fcntl} system call, for the commands that take an integer. */
public final class Fcntl {
    private static final MethodHandle FCNTL = NativeFunctions.findFunction(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));

    private Fcntl() {}

    /** Returns the command's result, which is negative if it failed. */
    public static int call(int descriptor, int command, int argument) {
        try {
            return (int) FCNTL.invokeExact(descriptor, command, argument);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call fcntl for descriptor " + descriptor, e);
        }
    }
}
