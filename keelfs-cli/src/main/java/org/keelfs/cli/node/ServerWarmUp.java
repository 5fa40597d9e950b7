package org.keelfs.cli.node;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.tls.NodeTls;
import org.keelfs.metadata.block.ReportWarmUp;
import org.keelfs.metadata.checkpoint.CheckpointWarmUp;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.StartTimeline;
import org.keelfs.metadata.server.StartTimeline.Milestone;
import org.keelfs.metadata.table.NativeTableMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a metadata server runs each of its warm-ups (journal/1920). */
final class ServerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(ServerWarmUp.class);

    private static final int SPARE_RPC_THREAD_COUNT = 2;

    /**
     * The JVM optimizes a method that the training run left unoptimized only after 55,000 calls, and an idle compiler would
     * otherwise profile it during the real sweep (journal/2600).
     */
    private static final int SPARE_SWEEPS_PER_ROUND = 2;

    /** The cache of {@code keelfs train} then lets every later process optimize the whole sweep early. */
    private static final boolean IS_TRAINING_RUN = Boolean.getBoolean(AotCache.TRAINING_PROPERTY);

    private static final Duration COMPILER_POLL_INTERVAL = Duration.ofSeconds(1);

    /** A restart's first write comes within this time of the replay, and the call warm-up would only slow its backlog. */
    private static final Duration CALL_WARM_UP_DELAY = Duration.ofSeconds(1);

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final int roundCount;

    /** {@code isWarm} says that this process has finished the warm-up of a spare, which leaves nothing to do. */
    ServerWarmUp(NodeRuntime runtime, Configuration configuration, boolean isWarm) {
        this.runtime = runtime;
        this.configuration = configuration;
        roundCount = isWarm ? 0 : configuration.get(NodeSettings.WARM_UP_ROUNDS);
    }

    /** Runs every warm-up on threads that it ends afterwards, and waits until the JIT compiler is idle. */
    static void warmUpSpare(Configuration configuration, BooleanSupplier isCancelled) throws IOException {
        EventLoopGroup rpcEventLoops = NettyTransport.createGroup("spare-rpc", SPARE_RPC_THREAD_COUNT);
        try (ProcessRuntime runtime =
                new ProcessRuntime("spare", new ClusterSecret(UUID.randomUUID().toString()))) {
            ServerWarmUp warmUp = new ServerWarmUp(runtime, configuration, false);
            AotCache.initializeClasses();
            // Loads BoringSSL. Compiling the handshake too gains nothing (journal/2020).
            var _ = NodeTls.load(configuration);
            warmUp.startLoadWarmUps();
            warmUp.runCalls(rpcEventLoops, warmUp.roundCount, isCancelled);
            warmUp.runLongSweeps(isCancelled);
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            AtomicLong compilationMillis = new AtomicLong(-1);
            Polling.waitUntil(Polling.NO_TIMEOUT, COMPILER_POLL_INTERVAL, "the JIT compiler", () -> {
                long totalMillis = compiler.getTotalCompilationTime();
                return compilationMillis.getAndSet(totalMillis) == totalMillis || isCancelled.getAsBoolean();
            });
        } finally {
            var _ = rpcEventLoops.shutdownGracefully();
        }
    }

    /** Starts the warm-ups of the code that runs before the server is active. */
    void startLoadWarmUps() {
        if (roundCount == 0) {
            return;
        }
        runtime.getWorkerPool("checkpoint-warm-up", 1).execute(CheckpointWarmUp::runRounds);
        ReportWarmUp.start(runtime.getWorkerPool("report-warm-up", ReportWarmUp.THREAD_COUNT), NativeTableMemory::new);
    }

    /** The calls wait for the replay, which needs the compiler more, and end early once real clients write. */
    void startCallWarmUp(MetadataServer server, EventLoopGroup rpcEventLoops) {
        StartTimeline timeline = server.getTimeline();
        // A local cluster turns the warm-up off, and its servers share their processors with all other nodes.
        boolean isEnabled = configuration.get(NodeSettings.WARM_UP_ROUNDS) > 0;
        if (isEnabled) {
            StartPriorities.raiseUntilServing(server);
        }
        runtime.getWorkerPool("class-initializer", 1).execute(AotCache::initializeClasses);
        runtime.getWorkerPool("warm-up", 1).execute(() -> {
            BooleanSupplier hasWritten = timeline.awaitMilestone(Milestone.FIRST_WRITE)::isDone;
            timeline.awaitMilestone(Milestone.LOG_REPLAYED).join();
            if (roundCount > 0) {
                LockSupport.parkNanos(CALL_WARM_UP_DELAY.toNanos());
            }
            runCalls(rpcEventLoops, roundCount, hasWritten);
            if (IS_TRAINING_RUN) {
                runLongSweeps(() -> false);
            }
            if (isEnabled) {
                server.getContext().getApplyLoop().execute(() -> timeline.recordMilestone(Milestone.WARMED_UP));
            }
        });
    }

    private void runLongSweeps(BooleanSupplier isCancelled) {
        try (NativeTableMemory memory = new NativeTableMemory()) {
            ReportWarmUp.runSweeps(memory, SPARE_SWEEPS_PER_ROUND * roundCount, isCancelled);
        }
    }

    /** A failure costs only speed, so the server continues. */
    private void runCalls(EventLoopGroup rpcEventLoops, int callRoundCount, BooleanSupplier isCancelled) {
        if (callRoundCount == 0 || isCancelled.getAsBoolean()) {
            return;
        }
        try {
            long callCount =
                    new ClientPathWarmUp(runtime, rpcEventLoops, configuration).runRounds(callRoundCount, isCancelled);
            LOG.info("The warm-up made {} calls on a temporary namespace", callCount);
        } catch (IOException | CompletionException e) {
            LOG.warn("The warm-up failed, so the first calls after a restart or failover will be slow", e);
        }
    }
}
