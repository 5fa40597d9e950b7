package org.keelfs.test.simulation;

import ch.qos.logback.classic.Level;
import com.google.common.collect.Iterables;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import javax.tools.ToolProvider;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows that the checks can fail. It compiles each planted bug outside the checkout, and simulates until it is caught. */
@Command(
        name = "plant-bugs",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Plants known bugs one at a time. Exits with 1 if the simulator misses one.")
final class PlantBugsCommand implements Callable<Integer> {
    private static final Path PROJECT_DIRECTORY = Path.of(System.getProperty("keelfs.home", "."));
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @Option(names = "--seeds", defaultValue = "20000", description = "The most seeds to try for each bug.")
    private long seedCount;

    @Option(
            names = "--matching",
            defaultValue = "",
            description = "Only the bugs whose description contains this text.")
    private String descriptionPart;

    @Option(
            names = "--failures",
            defaultValue = "1",
            description = "Simulate each bug until this many seeds have failed, which measures how rare it is.")
    private int failureCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean allCaught = true;
        for (PlantedBug bug : Iterables.concat(PlantedBug.ALL, SnapshotBugs.ALL, CompactionBugs.ALL)) {
            if (bug.description().contains(descriptionPart)) {
                Optional<String> failure = simulateWithBug(bug);
                System.out.println(bug.description() + ": " + failure.orElse("MISSED"));
                allCaught &= failure.isPresent();
            }
        }
        return allCaught ? 0 : 1;
    }

    /** Returns {@code failure}, after checking that its seed passes with the correct code. */
    private static String requireCausedByBug(String failure, Set<Extension> extensions) {
        long seed = Long.parseLong(failure.substring(SimulationCommand.FAILURE_PREFIX.length(), failure.indexOf(')')));
        SimulationCommand.getRootLogger().setLevel(Level.OFF);
        try {
            new Scenario(seed, true, extensions).run();
        } catch (AssertionError e) {
            throw new IllegalStateException("seed " + seed + " also fails without a planted bug", e);
        }
        return failure;
    }

    private Optional<String> simulateWithBug(PlantedBug bug) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("keelfs-planted-bug");
        try {
            Path sourceFile =
                    directory.resolve(bug.getSourceFile(PROJECT_DIRECTORY).getFileName());
            Files.writeString(sourceFile, bug.editSource(PROJECT_DIRECTORY));
            String[] compilerArguments = {
                "-proc:none", "-cp", CLASS_PATH, "-d", directory.toString(), sourceFile.toString()
            };
            if (ToolProvider.getSystemJavaCompiler().run(null, null, null, compilerArguments) != 0) {
                throw new IllegalStateException("the planted bug '" + bug.description() + "' does not compile");
            }
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString()));
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            command.addAll(
                    List.of("-cp", directory + File.pathSeparator + CLASS_PATH, SimulationCommand.class.getName()));
            command.addAll(List.of("--max-failures=" + failureCount, "--seeds=" + seedCount));
            Set<Extension> extensions = SnapshotBugs.ALL.contains(bug)
                    ? Set.of(Extension.SNAPSHOTS)
                    : CompactionBugs.ALL.contains(bug) ? Set.of(Extension.COMPACTIONS) : Set.of();
            extensions.forEach(extension -> command.add("--" + extension.name().toLowerCase(Locale.ROOT)));
            Process process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            List<String> lines = process.inputReader().lines().toList();
            process.waitFor();
            return lines.stream()
                    .filter(line -> line.startsWith(SimulationCommand.FAILURE_PREFIX))
                    .findFirst()
                    .map(line -> requireCausedByBug(line, extensions))
                    .map(line -> lines.getLast() + "; " + line);
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }
}
