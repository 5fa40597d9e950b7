package org.keelfs.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.hadoop.conf.Configuration;
import org.keelfs.bench.dataset.SeededHash;
import org.keelfs.bench.fleet.ReplicaReceipts;
import org.keelfs.core.netty.NettyTransport;

/**
 * Runs light clients on a few event loops, for rates that the Hadoop client cannot produce on one machine. Each event
 * loop follows one Poisson schedule, and gives each operation to a random client, whatever that client has outstanding.
 */
public final class LightGenerator implements LoadGenerator {
    /** Bounds the memory of the generator under overload. */
    private static final int MAX_OPERATIONS_PER_CLIENT = 64;

    /** An operation starts up to this much after it is due, which counts as latency. */
    private static final long TICK_MICROS = 200;

    /** Lets an event loop that has fallen behind read responses before it sends more. */
    private static final int MAX_OPERATIONS_PER_TICK = 256;

    private final List<Scheduler> schedulers = new ArrayList<>();
    private final List<HadoopClient> verifyingClients = new ArrayList<>();

    @Override
    public void initialize(LoadSpec spec, int firstClient, int endClient) throws IOException {
        AnswerChecker checker = new AnswerChecker(spec);
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, endClient - firstClient);
        EventLoopGroup eventLoops = NettyTransport.createGroup("light-client", threadCount);
        SplittableRandom random =
                new SplittableRandom(new SeededHash(spec.fleet().dataset().seed(), spec.name()).getLong(firstClient));
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            EventLoop eventLoop = eventLoops.next();
            Scheduler scheduler = new Scheduler(new LightClient.Context(
                    spec,
                    eventLoop,
                    checker,
                    new Workload(checker.getDataset(), random.split()),
                    new LoadRecorder(),
                    new ReplicaReceipts(
                            eventLoop,
                            spec.fleet().firstPort(),
                            spec.fleet().dataset().nodeCount())));
            for (int clientIndex = firstClient + threadIndex; clientIndex < endClient; clientIndex += threadCount) {
                scheduler.clients.add(new LightClient(scheduler.context, clientIndex));
            }
            schedulers.add(scheduler);
            eventLoop.execute(scheduler::runTick);
        }
        Configuration configuration = HadoopClient.createConfiguration(spec);
        while (verifyingClients.size() < ChangeVerifier.CLIENT_COUNT) {
            verifyingClients.add(new HadoopClient(configuration, checker));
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

    /** Tracks no due times, so it returns true only when nothing at all is outstanding. */
    @Override
    public boolean hasCompleted(long dueNanos) {
        return schedulers.stream()
                .allMatch(scheduler -> scheduler
                        .context
                        .eventLoop()
                        .submit(() -> scheduler.clients.stream().allMatch(client -> client.getOperationCount() == 0))
                        .syncUninterruptibly()
                        .resultNow());
    }

    @Override
    public LoadSummary takeSummary() {
        return schedulers.stream()
                .map(scheduler -> scheduler.context.recorder().takeSummary())
                .reduce(LoadSummary::add)
                .orElseThrow();
    }

    /** Verifies the changes of the first client of each event loop: a sample, since there may be millions. */
    @Override
    public long[] verifyChanges() {
        List<ClientFiles> sample = schedulers.stream()
                .map(scheduler -> scheduler.clients.getFirst().getFiles())
                .toList();
        return new ChangeVerifier(schedulers.getFirst().context.recorder(), false).verify(sample, verifyingClients);
    }

    /** The schedule and the clients of one event loop. */
    private static final class Scheduler {
        private final LightClient.Context context;
        private final List<LightClient> clients = new ArrayList<>();
        private Mix mix = Mix.PRODUCTION;
        private double operationsPerSecond;
        private long dueNanos;

        Scheduler(LightClient.Context context) {
            this.context = context;
        }

        void setRate(Mix newMix, double clientOperationsPerSecond) {
            mix = newMix;
            operationsPerSecond = clientOperationsPerSecond * clients.size();
            dueNanos = System.nanoTime();
        }

        void runTick() {
            RandomGenerator random = context.workload().getRandom();
            double changeShare = mix.getShare(true);
            long nowNanos = System.nanoTime();
            int startedCount = 0;
            while (operationsPerSecond > 0 && dueNanos <= nowNanos && startedCount < MAX_OPERATIONS_PER_TICK) {
                LightClient client = clients.get(random.nextInt(clients.size()));
                if (client.getOperationCount() < MAX_OPERATIONS_PER_CLIENT) {
                    client.startOperation(mix.drawKind(random, random.nextDouble() < changeShare), dueNanos);
                    startedCount++;
                } else {
                    context.recorder().recordSkipped();
                }
                dueNanos += context.workload().drawIntervalNanos(operationsPerSecond);
            }
            context.receipts().flush();
            context.eventLoop()
                    .schedule(
                            this::runTick,
                            startedCount == MAX_OPERATIONS_PER_TICK ? 1 : TICK_MICROS,
                            TimeUnit.MICROSECONDS);
        }
    }
}
