package org.keelfs.bench.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import org.apache.commons.io.function.IORunnable;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.libc.NativeFunctions;

/**
 * Divides the processors between the metadata machine and everything else, as separate machines would. Until it is
 * closed, this JVM runs on the load's processors, and so does every process that it starts in the ordinary way.
 */
public final class CorePartition implements AutoCloseable {
    private static final int MASK_WORD_COUNT = 16;
    private static final int CALLING_THREAD = 0;
    private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");
    private static final BitSet ALL_PROCESSORS =
            callWithMask(findFunction("sched_getaffinity"), CALLING_THREAD, new BitSet());

    private final BitSet serverProcessors = new BitSet();
    private final BitSet loadProcessors = (BitSet) ALL_PROCESSORS.clone();

    /** With a {@code serverCoreCount} of 0, all processes share all processors. */
    public CorePartition(int serverCoreCount) {
        if (serverCoreCount < 0 || serverCoreCount >= getProcessorCount()) {
            throw new ConfigurationException(
                    "--server-cores must be 0 to " + (getProcessorCount() - 1) + ", got " + serverCoreCount);
        }
        ALL_PROCESSORS.stream()
                .boxed()
                .sorted(Comparator.comparingInt(CorePartition::readFirstSibling))
                .limit(serverCoreCount)
                .forEach(serverProcessors::set);
        loadProcessors.andNot(serverProcessors);
        moveToLoadCores(ProcessHandle.current().pid());
    }

    public static int getProcessorCount() {
        return ALL_PROCESSORS.cardinality();
    }

    /** Runs {@code starter}, whose child processes inherit the server's processors. It needs a platform thread. */
    public void startOnServerCores(IORunnable starter) throws IOException {
        callWithMask(SET_AFFINITY, CALLING_THREAD, serverProcessors.isEmpty() ? ALL_PROCESSORS : serverProcessors);
        try {
            starter.run();
        } finally {
            moveToLoadCores(ProcessHandle.current().pid());
        }
    }

    public void moveToLoadCores(long pid) {
        moveProcess(pid, loadProcessors);
    }

    @Override
    public void close() {
        moveProcess(ProcessHandle.current().pid(), ALL_PROCESSORS);
    }

    private static void moveProcess(long pid, BitSet processors) {
        Machine.listThreadIds(pid).forEach(threadId -> callWithMask(SET_AFFINITY, threadId, processors));
    }

    /** The hardware threads of one core stay on one side. */
    private static int readFirstSibling(int processor) {
        try {
            return Integer.parseInt(Files.readString(
                            Path.of("/sys/devices/system/cpu/cpu" + processor + "/topology/thread_siblings_list"))
                    .split("\\D", -1)[0]);
        } catch (IOException _) {
            return processor;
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

    private static MethodHandle findFunction(String name) {
        return NativeFunctions.findFunction(
                name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ValueLayout.ADDRESS));
    }
}
