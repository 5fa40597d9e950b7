package org.keelfs.bench.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.keelfs.bench.process.ChildGroup;
import org.keelfs.cli.support.Polling;

/** The driver's handle on the clients of one load. */
public final class Load implements AutoCloseable {
    /** A Hadoop client has up to three sockets and three selectors, and a JVM usually at most 20,000 open files. */
    private static final int MAX_HADOOP_CLIENTS_PER_JVM = 1_000;

    private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(30);

    private final LoadSpec spec;
    private final ChildGroup<LoadGenerator> generators;

    private Load(
            LoadSpec spec,
            Class<? extends LoadGenerator> type,
            int jvmCount,
            List<String> jvmOptions,
            Path logDirectory)
            throws IOException {
        this.spec = spec;
        generators = new ChildGroup<>(
                LoadGenerator.class, type.getName(), jvmCount, jvmOptions, logDirectory.resolve("load-" + spec.name()));
        generators.runAll((generator, index) -> generator.initialize(
                spec, spec.clientCount() * index / jvmCount, spec.clientCount() * (index + 1) / jvmCount));
    }

    /** Starts idle, unmodified Hadoop clients. */
    public static Load startHadoopClients(LoadSpec spec, Path logDirectory) throws IOException {
        int jvmCount = Math.ceilDiv(spec.clientCount(), MAX_HADOOP_CLIENTS_PER_JVM);
        int heapMegabytes = 512 + 3 * spec.clientCount() / jvmCount;
        return new Load(
                spec,
                HadoopGenerator.class,
                jvmCount,
                List.of("-XX:+UseZGC", "-Xms" + heapMegabytes + "m", "-Xmx" + heapMegabytes + "m", "-Xss256k"),
                logDirectory);
    }

    /** Starts idle clients of the light generator. */
    public static Load startLightClients(LoadSpec spec, Path logDirectory) throws IOException {
        int heapMegabytes = 512 + 4 * spec.clientCount();
        return new Load(
                spec,
                LightGenerator.class,
                1,
                List.of("-XX:+UseZGC", "-Xms" + heapMegabytes / 2 + "m", "-Xmx" + heapMegabytes + "m"),
                logDirectory);
    }

    /** Sets the mix and the total rate. */
    public void setRate(Mix mix, double operationsPerSecond) {
        generators.runAll((generator, _) -> generator.setRate(mix, operationsPerSecond / spec.clientCount()));
    }

    /** Waits until every operation that is due by now has ended. */
    public void waitForBacklog() throws IOException {
        long nowNanos = System.nanoTime();
        Polling.waitUntil(
                COMPLETION_TIMEOUT,
                Duration.ofMillis(50),
                "the clients to complete their operations",
                () -> !generators
                        .callAll((generator, _) -> generator.hasCompleted(nowNanos))
                        .contains(false));
    }

    /** Makes the clients idle, and waits for their outstanding operations. */
    public void pause() throws IOException {
        setRate(Mix.PRODUCTION, 0);
        waitForBacklog();
    }

    /** Returns what ended since the previous call. */
    public LoadSummary takeSummary() {
        return generators.callAll((generator, _) -> generator.takeSummary()).stream()
                .reduce(LoadSummary::add)
                .orElseThrow();
    }

    /**
     * Pauses the load and checks the acknowledged changes. The next summary counts the lost ones as wrong answers.
     *
     * @return the block ids of the files that were read back
     */
    public LongSet verifyChanges() throws IOException {
        pause();
        LongSet blockIds = new LongOpenHashSet();
        generators
                .callAll((generator, _) -> generator.verifyChanges())
                .forEach(ids -> blockIds.addAll(LongArrayList.wrap(ids)));
        return blockIds;
    }

    @Override
    public void close() {
        generators.close();
    }
}
