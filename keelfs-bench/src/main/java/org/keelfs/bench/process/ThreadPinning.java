package org.keelfs.bench.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.keelfs.core.libc.NativeFunctions;

/**
 * Gives each busy thread of this JVM's children a fixed processor, so that all processors get about the same load. Some
 * virtual machines' kernels queue woken threads on a few processors while others are idle.
 */
@SuppressWarnings("restricted")
public final class ThreadPinning {
    private static final int MASK_WORD_COUNT = 16;
    private static final double MIN_BUSY_SHARE = 0.03;
    private static final MethodHandle SET_AFFINITY = link("sched_setaffinity");
    private static final MethodHandle GET_AFFINITY = link("sched_getaffinity");

    private record Processor(int index, long busyNanos) {}

    private final long startNanos = System.nanoTime();
    private final Map<Integer, Long> startBusyNanosByThread = readBusyNanos();

    /** Distributes the threads by their processor time since this object was created. Idle ones may run anywhere. */
    public void pinBusyThreads() {
        Map<Integer, Long> busyNanosByThread = readBusyNanos();
        busyNanosByThread.replaceAll((thread, nanos) -> nanos - startBusyNanosByThread.getOrDefault(thread, 0L));
        double minBusyNanos = MIN_BUSY_SHARE * (System.nanoTime() - startNanos);
        BitSet allowedProcessors = callWithMask(GET_AFFINITY, 0, new BitSet());
        PriorityQueue<Processor> processors = new PriorityQueue<>(Comparator.comparingLong(Processor::busyNanos));
        allowedProcessors.stream().forEach(index -> processors.add(new Processor(index, 0)));
        for (Map.Entry<Integer, Long> thread : busyNanosByThread.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .toList()) {
            BitSet mask = allowedProcessors;
            if (thread.getValue() >= minBusyNanos) {
                Processor processor = processors.remove();
                processors.add(new Processor(processor.index(), processor.busyNanos() + thread.getValue()));
                mask = new BitSet();
                mask.set(processor.index());
            }
            callWithMask(SET_AFFINITY, thread.getKey(), mask);
        }
    }

    private static Map<Integer, Long> readBusyNanos() {
        Map<Integer, Long> busyNanosByThread = new HashMap<>();
        ProcessHandle.current().children().forEach(child -> {
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + child.pid() + "/task"))) {
                for (Path thread : threads) {
                    String statistics = Files.readString(thread.resolve("schedstat"));
                    busyNanosByThread.put(
                            Integer.valueOf(thread.getFileName().toString()),
                            Long.valueOf(statistics.substring(0, statistics.indexOf(' '))));
                }
            } catch (IOException _) {
                // A thread or the process has exited. The remaining threads keep their processors.
            }
        });
        return busyNanosByThread;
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
