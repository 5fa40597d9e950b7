package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** The binaries of the previous release, which are built from this repository's history and then cached. */
record PreviousRelease(Path home) {
    static final int PORT_COUNT = 50;

    private static final String COMMIT = "598b69a9";
    private static final Duration PROGRAM_TIMEOUT = Duration.ofMinutes(15);

    /** Uses the checkout or installation that the property {@code keelfs.previous-release} names, if it is set. */
    static PreviousRelease prepare() throws IOException {
        String cacheDirectory =
                System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
        Path home =
                Path.of(System.getProperty("keelfs.previous-release", cacheDirectory + "/keelfs-ci/release-" + COMMIT));
        if (!Files.exists(home)) {
            Path staging = Files.createTempDirectory(Files.createDirectories(home.getParent()), "release-");
            Path archive = staging.resolve("source.tar");
            runProgram(List.of("git", "-C", "..", "archive", "--output", archive.toString(), COMMIT));
            runProgram(List.of("tar", "-xf", archive.toString(), "-C", staging.toString()));
            Files.delete(archive);
            try {
                Files.move(staging, home);
            } catch (FileAlreadyExistsException | DirectoryNotEmptyException _) {
                // Another test process has been faster.
                PathUtils.deleteDirectory(staging);
            }
        }
        return new PreviousRelease(home);
    }

    /** Runs that release's {@code keelfs} on the cluster in {@code directory}. The first command also builds it. */
    void runCommand(Path directory, String... arguments) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(home.resolve("bin/keelfs").toString()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--dir", directory.toString()));
        runProgram(command);
    }

    /** The output goes to a file, because no timeout or interrupt ends a read from a pipe. */
    private static void runProgram(List<String> command) throws IOException {
        Path outputFile = Files.createTempFile("keelfs-release-", ".log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(PROGRAM_TIMEOUT))
                    .as("%s has exited within %s: %s", command, PROGRAM_TIMEOUT, Files.readString(outputFile))
                    .isTrue();
            assertThat(process.exitValue())
                    .as("%s: %s", command, Files.readString(outputFile))
                    .isZero();
        } catch (InterruptedException e) {
            throw new IOException("interrupted during " + command + ": " + Files.readString(outputFile), e);
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
        }
    }
}
