package org.keelfs.core.netty;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.slf4j.LoggerFactory;

/**
 * An event loop that also performs its connections' I/O, so that a message reaches its handler with no thread switch.
 *
 * <p>Netty runs queued tasks for up to a second before it polls its sockets, so a task that resubmits itself would
 * starve I/O and timers. Tasks therefore pass through a queue of their own: those submitted during one run of the queue
 * wait for the next poll.
 */
final class NettyEventLoop implements EventLoop {
    private static final long MAX_RUN_NANOS = 1_000_000;

    private final io.netty.channel.EventLoop delegate;
    private final UnaryOperator<Runnable> guard;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();
    private final Runnable runTasks = this::runTasks;

    /** Creates a loop on {@code delegate}; {@code guard} wraps a task so that its failure halts the process. */
    NettyEventLoop(io.netty.channel.EventLoop delegate, UnaryOperator<Runnable> guard) {
        this.delegate = delegate;
        this.guard = guard;
    }

    io.netty.channel.EventLoop delegate() {
        return delegate;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(guard.apply(task));
        if (taskCount.getAndIncrement() == 0) {
            delegate.execute(runTasks);
        }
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

    /** The JVM passes the priority on to Linux only with the options in {@code conf/jvm}. */
    @Override
    @SuppressWarnings("ThreadPriorityCheck")
    public void raisePriority() {
        execute(() -> Thread.currentThread().setPriority(Thread.MAX_PRIORITY));
    }

    @Override
    public void assertInEventLoop() {
        if (!delegate.inEventLoop()) {
            throw new IllegalStateException("thread " + Thread.currentThread().getName()
                    + " uses state that is confined to another event loop");
        }
    }

    private void runTasks() {
        long startNanos = System.nanoTime();
        int maxRunCount = taskCount.get();
        int runCount = 0;
        do {
            tasks.remove().run();
            runCount++;
        } while (runCount < maxRunCount && System.nanoTime() - startNanos < MAX_RUN_NANOS);
        if (taskCount.addAndGet(-runCount) > 0) {
            delegate.schedule(runTasks, 0, NANOSECONDS);
        }
    }

    private static Cancellable toCancellable(Future<?> future) {
        return () -> future.cancel(false);
    }

    @Override
    public void reportDefect(String description, RuntimeException cause) {
        LoggerFactory.getLogger(NettyEventLoop.class).error("{}", description, cause);
    }
}
