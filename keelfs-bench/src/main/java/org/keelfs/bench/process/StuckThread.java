package org.keelfs.bench.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.keelfs.core.libc.NativeFunctions;

/**
 * Holds one thread of a child JVM inside a system call, with ptrace, as a hung disk or a lock would. A thread that was
 * held in Java code would stop the whole JVM at the next safepoint.
 */
public final class StuckThread implements AutoCloseable {
    private static final long PTRACE_CONT = 7;
    private static final long PTRACE_SEIZE = 0x4206;
    private static final long PTRACE_INTERRUPT = 0x4207;
    private static final int WAIT_ALL = 0x40000000;
    private static final int WAIT_NO_HANG = 1;
    private static final MethodHandle PTRACE = NativeFunctions.findFunction(
            "ptrace",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final MethodHandle WAIT_PID = NativeFunctions.findFunction(
            "waitpid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ValueLayout.ADDRESS, JAVA_INT));

    private final CompletableFuture<Boolean> stop = new CompletableFuture<>();
    private final CountDownLatch release = new CountDownLatch(1);

    /** Returns once the thread of {@code process} whose name starts with {@code namePrefix} has stopped. */
    public StuckThread(ProcessHandle process, String namePrefix) throws IOException {
        int threadId = findThread(process.pid(), namePrefix);
        // The tracer is one kernel thread, and its exit releases the traced thread.
        Thread.ofPlatform().daemon().start(() -> holdThread(threadId));
        try {
            stop.orTimeout(30, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            close();
            throw new IOException("cannot stop thread " + threadId + " with ptrace: " + e.getCause(), e);
        }
    }

    /** Lets the thread continue. */
    @Override
    public void close() {
        release.countDown();
    }

    private static int findThread(long pid, String namePrefix) throws IOException {
        for (int threadId : Machine.listThreadIds(pid)) {
            try {
                if (Files.readString(Path.of("/proc/" + threadId + "/comm")).startsWith(namePrefix)) {
                    return threadId;
                }
            } catch (NoSuchFileException _) {
                // The thread has exited.
            }
        }
        throw new IOException("process " + pid + " has no thread named " + namePrefix);
    }

    private void holdThread(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(JAVA_INT);
            callPtrace(PTRACE_SEIZE, threadId, 0);
            while (!stop.isDone()) {
                callPtrace(PTRACE_INTERRUPT, threadId, 0);
                int _ = (int) WAIT_PID.invokeExact(threadId, status, WAIT_ALL);
                // Without an event in the upper bits, the thread has stopped for a signal, which it must still get.
                int code = status.get(JAVA_INT, 0) >> 8;
                int signal = code >> 8 == 0 ? code : 0;
                if (signal == 0
                        && !Files.readString(Path.of("/proc/" + threadId + "/syscall"))
                                .startsWith("-1")) {
                    stop.complete(true);
                } else {
                    callPtrace(PTRACE_CONT, threadId, signal);
                    Thread.sleep(1);
                }
            }
            // If the process is killed meanwhile, it ends only after the tracer has reaped this thread.
            while (!release.await(1, TimeUnit.MILLISECONDS)) {
                if ((int) WAIT_PID.invokeExact(threadId, status, WAIT_ALL | WAIT_NO_HANG) != 0) {
                    return;
                }
            }
        } catch (Throwable e) {
            stop.completeExceptionally(e);
        }
    }

    private static void callPtrace(long request, long threadId, long data) throws Throwable {
        if ((long) PTRACE.invokeExact(request, threadId, 0L, data) != 0) {
            throw new IOException("ptrace refused request " + request);
        }
    }
}
