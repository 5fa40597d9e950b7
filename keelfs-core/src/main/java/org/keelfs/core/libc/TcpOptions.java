package org.keelfs.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.NetworkChannel;
import java.time.Duration;

/** The socket options that Java lacks. The process needs {@code --add-exports=java.base/sun.nio.ch=ALL-UNNAMED}. */
public final class TcpOptions {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_USER_TIMEOUT = 18;
    private static final MethodHandle SETSOCKOPT = NativeFunctions.findFunction(
            "setsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    private TcpOptions() {}

    /** Makes the kernel end the connection if sent bytes stay unacknowledged for {@code timeout}. Does nothing to a closed one. */
    public static void setUserTimeout(NetworkChannel channel, Duration timeout) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int)
                    Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
            if (channel.isOpen()) {
                int _ = (int) SETSOCKOPT.invokeExact(
                        descriptor,
                        IPPROTO_TCP,
                        TCP_USER_TIMEOUT,
                        arena.allocateFrom(JAVA_INT, (int) timeout.toMillis()),
                        Integer.BYTES);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot set TCP_USER_TIMEOUT of " + channel, e);
        }
    }
}
