package org.keelfs.bench.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.keelfs.core.libc.NativeFunctions;

/** Sends the signals that {@link ProcessHandle} cannot. A process that has exited is ignored. */
public final class Signals {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final MethodHandle KILL =
            NativeFunctions.findFunction("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private Signals() {}

    public static void stopProcess(ProcessHandle process) {
        sendSignal(process, SIGSTOP);
    }

    public static void continueProcess(ProcessHandle process) {
        sendSignal(process, SIGCONT);
    }

    private static void sendSignal(ProcessHandle process, int signal) {
        try {
            if (process.isAlive() && (int) KILL.invokeExact((int) process.pid(), signal) != 0 && process.isAlive()) {
                throw new IOException("kill failed");
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot send signal " + signal + " to process " + process.pid(), e);
        }
    }
}
