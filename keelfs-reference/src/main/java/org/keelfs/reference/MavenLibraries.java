package org.keelfs.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Resolves the dependencies of a standalone POM by running {@code mvn}, on first use rather than in
 * every build. The jars are kept in this module's {@code target} directory, keyed by POM contents.
 */
public final class MavenLibraries {
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(20);

    private MavenLibraries() {}

    /** Returns the directory that holds every run-time dependency of {@code pomResource}. */
    public static synchronized Path resolveLibraries(URL pomResource) throws IOException, InterruptedException {
        String pom;
        try (InputStream input = pomResource.openStream()) {
            pom = new String(input.readAllBytes(), UTF_8);
        }
        URL codeLocation =
                MavenLibraries.class.getProtectionDomain().getCodeSource().getLocation();
        Path directory = Path.of(URI.create(codeLocation.toString()))
                .resolveSibling("libraries")
                .resolve(UUID.nameUUIDFromBytes(pom.getBytes(UTF_8)).toString());
        Path libraryDirectory = Files.createDirectories(directory).resolve("lib");
        try (FileChannel lockFile = FileChannel.open(
                        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lockFile.lock()) {
            if (!Files.isDirectory(libraryDirectory)) {
                Files.writeString(directory.resolve("pom.xml"), pom);
                List<String> command = List.of(
                        "mvn",
                        "--batch-mode",
                        "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
                        "-DincludeScope=runtime",
                        "-DoutputDirectory=partial");
                ChildProcess.start(command, directory.resolve("maven.log")).awaitSuccess(DOWNLOAD_TIMEOUT);
                Files.move(directory.resolve("partial"), libraryDirectory);
            }
        }
        return libraryDirectory;
    }
}
