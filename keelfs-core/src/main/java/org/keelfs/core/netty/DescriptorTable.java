package org.keelfs.core.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.keelfs.core.libc.NativeFunctions.findFunction;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.keelfs.core.libc.Fcntl;

/**
 * Linux's table of this process's file descriptors. The kernel closes the sockets of a dead process one at a time, from
 * the highest descriptor down, which takes over 100 ms for a metadata server. Only speed depends on that order
 * (journal/0141).
 */
public final class DescriptorTable {
    /** Above the connections of 10,000 clients and 3,000 storage nodes. The kernel needs 8 bytes for each entry. */
    private static final int TABLE_SIZE = 32_768;

    private static final int MAX_DUPLICATE_COUNT = 64;
    private static final int F_DUPFD_CLOEXEC = 1_030;

    private static final MethodHandle GETDTABLESIZE = findFunction("getdtablesize", FunctionDescriptor.of(JAVA_INT));

    private DescriptorTable() {}

    /**
     * Gives the open {@code channel} a second descriptor at the end of the table, so that it closes before other sockets
     * if the process dies. This also grows the table at once, which would otherwise stall the accepting thread each time
     * that the number of connections doubles.
     */
    public static void closeFirstOnExit(Channel channel) {
        int duplicate;
        try {
            int lowestDescriptor = Math.min(TABLE_SIZE, (int) GETDTABLESIZE.invokeExact()) - MAX_DUPLICATE_COUNT;
            duplicate = Fcntl.call(((UnixChannel) channel).fd().intValue(), F_DUPFD_CLOEXEC, lowestDescriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call fcntl for " + channel, e);
        }
        // The call fails if the end of the table is full.
        if (duplicate >= 0) {
            channel.closeFuture().addListener(_ -> new FileDescriptor(duplicate).close());
        }
    }
}
