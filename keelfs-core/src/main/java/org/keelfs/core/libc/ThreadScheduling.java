package org.keelfs.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNullElse;
import static org.keelfs.core.libc.NativeFunctions.findFunction;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Changes how Linux schedules the threads of this process, the JVM's own included. See sched(7). */
public final class ThreadScheduling {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;
    private static final int CALLING_THREAD = 0;
    private static final int PRIO_PROCESS = 0;

    private static final MethodHandle GET_SCHEDULER =
            findFunction("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_SCHEDULER =
            findFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private static final MethodHandle SET_PRIORITY =
            findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private ThreadScheduling() {}

    /**
     * Starts {@code task} on a new thread, and gives every thread but the caller the policy {@code SCHED_IDLE}, under which it
     * yields to all others. New threads inherit it, unlike a nice value, which the JVM sets. The policy stays as it
     * is if the process could not leave it again, which takes {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20.
     */
    public static void startIdleTask(String threadName, Runnable task) {
        boolean reversible = CompletableFuture.supplyAsync(
                        () -> trySetPolicy(CALLING_THREAD, SCHED_IDLE) && trySetPolicy(CALLING_THREAD, SCHED_OTHER),
                        Thread.ofPlatform()::start)
                .join();
        if (reversible) {
            replacePolicy(SCHED_OTHER, SCHED_IDLE);
        }
        Thread.ofPlatform().name(threadName).daemon().start(task);
        if (reversible) {
            trySetPolicy(CALLING_THREAD, SCHED_OTHER);
        }
    }

    /** Returns every thread to the normal policy. */
    public static void restoreThreads() {
        replacePolicy(SCHED_IDLE, SCHED_OTHER);
    }

    /**
     * Sets the nice value of the running threads whose names start with {@code namePrefix}, which has at most 15 bytes. A negative
     * one has no effect without the privilege.
     */
    public static void setNiceValue(String namePrefix, int niceValue) {
        for (int threadId : listThreadIds()) {
            if (readThreadName(threadId).startsWith(namePrefix)) {
                try {
                    int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue);
                } catch (Throwable e) {
                    throw new IllegalStateException("setpriority failed for thread " + threadId, e);
                }
            }
        }
    }

    private static int[] listThreadIds() {
        return Stream.of(requireNonNullElse(new File("/proc/self/task").list(), new String[0]))
                .mapToInt(Integer::parseInt)
                .toArray();
    }

    /** Returns the first 15 bytes of the name, or an empty string if the thread has exited. */
    private static String readThreadName(int threadId) {
        try {
            return Files.readString(Path.of("/proc/self/task/" + threadId + "/comm"));
        } catch (IOException _) {
            return "";
        }
    }

    /** Repeats until nothing changes, because a thread can start another, with the old policy, during a pass. */
    private static void replacePolicy(int oldPolicy, int newPolicy) {
        boolean changed;
        do {
            changed = false;
            for (int threadId : listThreadIds()) {
                changed |= getPolicy(threadId) == oldPolicy && trySetPolicy(threadId, newPolicy);
            }
        } while (changed);
    }

    /** Returns -1 if the thread has exited. */
    private static int getPolicy(int threadId) {
        try {
            return (int) GET_SCHEDULER.invokeExact(threadId);
        } catch (Throwable e) {
            throw new IllegalStateException("sched_getscheduler failed for thread " + threadId, e);
        }
    }

    private static boolean trySetPolicy(int threadId, int policy) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) SET_SCHEDULER.invokeExact(threadId, policy, arena.allocate(JAVA_INT)) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("sched_setscheduler failed for thread " + threadId, e);
        }
    }
}
