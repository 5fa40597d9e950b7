package org.keelfs.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.keelfs.bench.dataset.SeededHash;
import org.keelfs.bench.fleet.ReplicaInjector;
import org.keelfs.bench.profile.Trace;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.netty.NettyTransport;

/**
 * Runs light clients on a few event loops, for rates that the Hadoop client cannot produce on one machine. Each event
 * loop follows one Poisson schedule, and gives each operation to a random client, whatever that client has outstanding.
 */
public final class LightGenerator implements LoadGenerator {
    /** The reads, and the changes, that a client runs at once when it does not have to behave like the Hadoop clients. */
    private static final int MAX_CONCURRENCY = 16;

    /** An operation starts up to this much after it is due, which counts as latency. */
    private static final long TICK_MICROS = 250;

    private static final long TIMEOUT_CHECK_MILLIS = 20;
    private static final int MAX_THREAD_COUNT = 12;

    /** Lets an event loop that has fallen behind read responses before it sends more. */
    private static final int MAX_OPERATIONS_PER_TICK = 256;

    private final List<Scheduler> schedulers = new ArrayList<>();

    @Override
    public void initialize(LoadSpec spec, int firstClient, int endClient) throws IOException {
        AnswerChecker checker = new AnswerChecker(spec);
        int threadCount = Math.clamp(
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors() * 5L / 8),
                1,
                endClient - firstClient);
        EventLoopGroup eventLoops = NettyTransport.createGroup("light-client", threadCount);
        SplittableRandom random =
                new SplittableRandom(new SeededHash(spec.fleet().dataset().seed(), spec.name()).getLong(firstClient));
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            EventLoop eventLoop = eventLoops.next();
            Scheduler scheduler = new Scheduler(new LightClient.Context(
                    spec,
                    eventLoop,
                    RetryPolicy.fromSettings(spec.clientSettings()),
                    spec.hadoopClientCount() > 0 ? 1 : MAX_CONCURRENCY,
                    checker,
                    new Workload(checker.getDataset(), random.split(), spec),
                    new LoadRecorder("light-clients"),
                    new ArrayDeque<>(),
                    new ReplicaInjector(eventLoop, spec.fleet())));
            for (int clientIndex = firstClient + threadIndex; clientIndex < endClient; clientIndex += threadCount) {
                scheduler.clients.add(new LightClient(scheduler.context, clientIndex));
            }
            schedulers.add(scheduler);
            eventLoop.execute(scheduler::runTick);
            eventLoop.scheduleWithFixedDelay(scheduler::checkTimeouts, 0, TIMEOUT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void setRate(Mix mix, double operationsPerSecond) {
        schedulers.forEach(scheduler -> scheduler
                .context
                .eventLoop()
                .submit(() -> scheduler.setRate(mix, operationsPerSecond))
                .syncUninterruptibly());
    }

    @Override
    public boolean hasCompleted(long dueNanos) {
        return schedulers.stream().allMatch(scheduler -> scheduler.call(() -> scheduler.hasCompleted(dueNanos)));
    }

    @Override
    public void addBurst(int operationCount) {
        long nowNanos = System.nanoTime();
        for (int index = 0; index < operationCount; index++) {
            Scheduler scheduler = schedulers.get(index % schedulers.size());
            scheduler.context.eventLoop().execute(() -> scheduler.addOperation(nowNanos));
        }
    }

    @Override
    public Histogram getUnfinishedAges() {
        Histogram ages = new Histogram(3);
        schedulers.forEach(scheduler -> scheduler
                .context
                .eventLoop()
                .submit(() -> scheduler.clients.forEach(client -> client.recordUnfinishedAges(ages)))
                .syncUninterruptibly());
        return ages;
    }

    @Override
    public LoadSummary takeSummary() {
        return schedulers.stream()
                .map(scheduler -> scheduler.context.recorder().takeSummary())
                .reduce(LoadSummary::add)
                .orElseThrow();
    }

    @Override
    public Trace takeTrace() {
        return Trace.merge(schedulers.stream()
                .map(scheduler -> scheduler.context.recorder().takeTrace())
                .toList());
    }

    @Override
    public long[] verifyChanges() throws IOException {
        LongArrayList blockIds = new LongArrayList();
        schedulers.forEach(scheduler -> blockIds.addAll(scheduler.call(() -> scheduler.clients.stream()
                .flatMap(client -> client.startVerification().stream())
                .toList())));
        Polling.waitUntil(
                Duration.ofMinutes(10), Duration.ofMillis(50), "the verification", () -> hasCompleted(Long.MAX_VALUE));
        return blockIds.toLongArray();
    }

    /** The schedule and the clients of one event loop. */
    private static final class Scheduler {
        private final LightClient.Context context;
        private final List<LightClient> clients = new ArrayList<>();
        private Mix mix = Mix.PRODUCTION;
        private double changeShare;
        private double operationsPerSecond;
        private long dueNanos;

        Scheduler(LightClient.Context context) {
            this.context = context;
        }

        <T> T call(Callable<T> task) {
            return context.eventLoop().submit(task).syncUninterruptibly().resultNow();
        }

        void setRate(Mix newMix, double clientOperationsPerSecond) {
            mix = newMix;
            changeShare = newMix.getShare(true);
            operationsPerSecond = clientOperationsPerSecond * clients.size();
            dueNanos = System.nanoTime();
            clients.forEach(LightClient::discardWaitingOperations);
        }

        boolean hasCompleted(long endNanos) {
            return (operationsPerSecond == 0 || dueNanos > endNanos)
                    && clients.stream().allMatch(client -> client.hasCompleted(endNanos));
        }

        void checkTimeouts() {
            long nowNanos = System.nanoTime();
            clients.forEach(client -> client.checkTimeout(nowNanos));
        }

        void addOperation(long operationDueNanos) {
            RandomGenerator random = context.workload().getRandom();
            clients.get(random.nextInt(clients.size()))
                    .addOperation(mix.drawKind(random, random.nextDouble() < changeShare), operationDueNanos);
        }

        void runTick() {
            long nowNanos = System.nanoTime();
            int addedCount = 0;
            for (;
                    operationsPerSecond > 0 && dueNanos <= nowNanos && addedCount < MAX_OPERATIONS_PER_TICK;
                    addedCount++) {
                addOperation(dueNanos);
                dueNanos += context.workload().drawIntervalNanos(operationsPerSecond);
            }
            context.replicaInjector().flush();
            context.eventLoop()
                    .schedule(
                            this::runTick,
                            addedCount == MAX_OPERATIONS_PER_TICK ? 1 : TICK_MICROS,
                            TimeUnit.MICROSECONDS);
        }
    }
}
