package org.keelfs.core.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;

/**
 * An event loop that also performs its connections' I/O, so that a message reaches its handler with no thread switch.
 *
 * @param guard wraps a task so that its failure halts the process
 */
record NettyEventLoop(io.netty.channel.EventLoop delegate, UnaryOperator<Runnable> guard) implements EventLoop {
    @Override
    public void execute(Runnable task) {
        delegate.execute(guard.apply(task));
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return toCancellable(delegate.schedule(guard.apply(task), delay.toNanos(), NANOSECONDS));
    }

    @Override
    public Cancellable scheduleRepeating(Duration interval, Runnable task) {
        long intervalNanos = interval.toNanos();
        return toCancellable(
                delegate.scheduleWithFixedDelay(guard.apply(task), intervalNanos, intervalNanos, NANOSECONDS));
    }

    private static Cancellable toCancellable(Future<?> future) {
        return () -> future.cancel(false);
    }
}
