package org.keelfs.bench.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import org.keelfs.core.libc.NativeFunctions;

/**
 * Gives the busiest threads of this JVM's children one processor each. Some virtual machines' kernels queue woken threads on
 * a few processors while others are idle. All other threads may run anywhere: their load comes in bursts, and a burst on a
 * fixed processor would saturate the event loop that shares it.
 */
@SuppressWarnings("restricted")
public final class ThreadPinning {
    private static final int MASK_WORD_COUNT = 16;

    /** The share of the processors that gets no pinned thread. */
    private static final double FREE_PROCESSOR_SHARE = 0.25;

    private static final String COMPILER_THREAD_NAME = "CompilerThre";
    private static final MethodHandle SET_AFFINITY = link("sched_setaffinity");
    private static final MethodHandle GET_AFFINITY = link("sched_getaffinity");

    private final Map<Integer, Long> startBusyNanosByThread = readBusyNanos();

    /** Ranks the threads by their processor time since this object was created, and pins the first ones. */
    public void pinBusyThreads() {
        Map<Integer, Long> busyNanosByThread = readBusyNanos();
        busyNanosByThread.replaceAll((thread, nanos) -> nanos - startBusyNanosByThread.getOrDefault(thread, 0L));
        BitSet allowedProcessors = callWithMask(GET_AFFINITY, 0, new BitSet());
        PrimitiveIterator.OfInt unassignedProcessors = allowedProcessors.stream()
                .skip((long) (FREE_PROCESSOR_SHARE * allowedProcessors.cardinality()))
                .iterator();
        for (Map.Entry<Integer, Long> thread : busyNanosByThread.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .toList()) {
            BitSet mask = allowedProcessors;
            if (unassignedProcessors.hasNext()) {
                mask = new BitSet();
                mask.set(unassignedProcessors.nextInt());
            }
            callWithMask(SET_AFFINITY, thread.getKey(), mask);
        }
    }

    private static Map<Integer, Long> readBusyNanos() {
        Map<Integer, Long> busyNanosByThread = new HashMap<>();
        ProcessHandle.current().children().forEach(child -> {
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + child.pid() + "/task"))) {
                threads.forEach(thread -> busyNanosByThread.put(
                        Integer.valueOf(thread.getFileName().toString()), readBusyNanos(thread)));
            } catch (IOException | DirectoryIteratorException _) {
                // The process has exited.
            }
        });
        return busyNanosByThread;
    }

    /** Returns 0 for a thread that has exited, and for a compiler, whose past work says nothing about the next interval. */
    private static long readBusyNanos(Path thread) {
        try {
            String statistics = Files.readString(thread.resolve("schedstat"));
            return Files.readString(thread.resolve("comm")).contains(COMPILER_THREAD_NAME)
                    ? 0
                    : Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
        } catch (IOException _) {
            return 0;
        }
    }

    /** Returns the mask after the call. A failure means that the thread has exited, and is ignored. */
    private static BitSet callWithMask(MethodHandle function, int threadId, BitSet mask) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words =
                    arena.allocate(JAVA_LONG, MASK_WORD_COUNT).copyFrom(MemorySegment.ofArray(mask.toLongArray()));
            int _ = (int) function.invokeExact(threadId, words.byteSize(), words);
            return BitSet.valueOf(words.toArray(JAVA_LONG));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot access the affinity of thread " + threadId, e);
        }
    }

    private static MethodHandle link(String name) {
        return NativeFunctions.findFunction(name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
