package org.keelfs.test.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.sim.Simulation;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on all processors, or replays one with its log. */
@Command(
        name = "keelfs-simulate",
        subcommands = PlantBugsCommand.class,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Runs the whole system under random faults in a deterministic simulator. Exits with 1 if a seed fails.")
public final class SimulationCommand implements Callable<Integer> {
    static final String FAILURE_PREFIX = "FAILED (--replay ";

    @Option(names = "--first-seed", defaultValue = "0", description = "The first seed.")
    private long firstSeed;

    @Option(names = "--seeds", defaultValue = "1000", description = "The number of seeds.")
    private long seedCount;

    @Option(names = "--max-failures", defaultValue = "10", description = "Stop after this many seeds have failed.")
    private int maxFailureCount;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run only this seed, and print its log.")
    private @Nullable Long replayedSeed;

    @Option(names = "--log-level", defaultValue = "DEBUG", description = "For --replay. TRACE adds every message.")
    private String logLevel;

    @Option(
            names = "--sync-on-flush",
            arity = "1",
            defaultValue = "true",
            description = "The cluster's transfer.sync-on-flush.")
    private boolean syncOnFlush;

    @Option(names = "--restores", description = "Restore backups in random order, instead of injecting every fault.")
    private boolean restoresBackups;

    @Option(names = "--members", description = "Also add and remove journal nodes and metadata servers.")
    private boolean changesMembers;

    @Option(names = "--snapshots", description = "Also take, schedule, read and delete snapshots.")
    private boolean takesSnapshots;

    @Option(names = "--compactions", description = "Also compact S3 objects. It has no effect with --restores.")
    private boolean compactsObjects;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        Logger rootLogger = getRootLogger();
        if (replayedSeed != null) {
            replaySeed(replayedSeed, rootLogger);
            return 0;
        }
        rootLogger.setLevel(Level.OFF);
        return runSeeds();
    }

    static Logger getRootLogger() {
        return (Logger) LoggerFactory.getLogger(org.slf4j.Logger.ROOT_LOGGER_NAME);
    }

    private SeededScenario createScenario(long seed) {
        Set<Extension> extensions = EnumSet.allOf(Extension.class);
        extensions.removeIf(extension -> !switch (extension) {
            case MEMBERS -> changesMembers;
            case SNAPSHOTS -> takesSnapshots;
            case COMPACTIONS -> compactsObjects;
        });
        return restoresBackups ? new RestoreScenario(seed, extensions) : new Scenario(seed, syncOnFlush, extensions);
    }

    private int runSeeds() {
        long startNanos = System.nanoTime();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        AtomicLong failureCount = new AtomicLong();
        Map<String, Long> totals = new ConcurrentSkipListMap<>();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed - firstSeed < seedCount && failureCount.get() < maxFailureCount;
                            seed = nextSeed.getAndIncrement()) {
                        try {
                            createScenario(seed)
                                    .run()
                                    .counts()
                                    .forEach((name, count) -> totals.merge(name, count, Long::sum));
                            totals.merge("seeds passed", 1L, Long::sum);
                        } catch (AssertionError | RuntimeException e) {
                            failureCount.incrementAndGet();
                            System.out.println(FAILURE_PREFIX + seed + "): "
                                    + String.valueOf(e.getMessage()).replaceAll("\\s+", " "));
                        }
                    }
                });
        totals.forEach((name, count) -> System.out.printf("%,15d %s%n", count, name.toLowerCase(Locale.ROOT)));
        System.out.printf(
                "%d seeds passed and %d failed in %.1f s%n",
                totals.getOrDefault("seeds passed", 0L), failureCount.get(), (System.nanoTime() - startNanos) / 1e9);
        return failureCount.get() == 0 ? 0 : 1;
    }

    private void replaySeed(long seed, Logger rootLogger) {
        rootLogger.detachAndStopAllAppenders();
        SeededScenario scenario = createScenario(seed);
        Simulation simulation = scenario.getSimulation();
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                System.out.printf(
                        "%10.6f %-10s %-5s %s%s%n",
                        simulation.nowNanos() / 1e9,
                        Objects.toString(simulation.getCurrentNode(), "-"),
                        event.getLevel(),
                        event.getFormattedMessage().replaceAll("\\s+", " "),
                        event.getThrowableProxy() == null
                                ? ""
                                : ": " + event.getThrowableProxy().getMessage());
            }
        };
        appender.start();
        rootLogger.addAppender(appender);
        rootLogger.setLevel(Level.toLevel(logLevel));
        System.out.println(
                "Seed " + seed + " passed with trace hash " + scenario.run().traceHash());
    }
}
