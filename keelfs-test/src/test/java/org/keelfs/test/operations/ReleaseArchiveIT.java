package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.reference.ChildProcess;
import org.keelfs.test.architecture.ManualLinks;

/** Uses the archive as a new user would: outside the checkout, through a symbolic link, and without privileges. */
class ReleaseArchiveIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @TempDir
    Path directory;

    @Test
    void runsDemoFromUnpackedArchive() throws Exception {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        Path installation = unpackArchive();
        Path link = Files.createSymbolicLink(directory.resolve("keelfs"), installation.resolve("bin/keelfs"));
        List<String> command = new ArrayList<>(List.of(
                "env",
                "-i",
                "PATH=/usr/bin:/bin",
                "JAVA_HOME=" + System.getProperty("java.home"),
                link.toString(),
                "demo"));
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(0, List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }

        assertThat(runProcess(command)).contains("cold restart", "Orders: 0 copies, 0 deletes", "PASSED");
        try (Stream<Path> libraries = Files.list(installation.resolve("lib"))) {
            assertThat(libraries.map(library -> library.getFileName().toString()))
                    .noneMatch(name -> name.matches(".*(keelfs-(sim|test|bench)|junit|hadoop-hdfs-[0-9]).*"));
        }
    }

    /** Runs the page's shell blocks as one script. A command that ends with {@code # prints TEXT} must print that line. */
    @Test
    void runsTheSequencingRunOfTheManual() throws Exception {
        String commands = Pattern.compile("(?ms)^```sh$(.*?)^```$")
                .matcher(Files.readString(Path.of("../docs/guide/sequencing-run.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        String[] expectedLines = Pattern.compile("# prints (.*)")
                .matcher(commands)
                .results()
                .map(comment -> comment.group(1))
                .toArray(String[]::new);
        String script = """
                set -euxo pipefail
                export PATH=$0/bin:$PATH JAVA_HOME=$1
                trap 'kill $(jobs -p) || true; keelfs cluster stop --dir cluster' EXIT
                """ + commands;

        String output;
        try (PortRange gatewayPort = PortRange.reserve(1)) {
            output = runProcess(List.of(
                    "bash",
                    "-c",
                    script.replace("9870", Integer.toString(gatewayPort.getFirstPort())),
                    unpackArchive().toString(),
                    System.getProperty("java.home")));
        }

        assertThat(expectedLines).isNotEmpty();
        assertThat(output.lines()).containsSubsequence(expectedLines);
    }

    @Test
    void containsEveryPageThatItsManualLinksTo() throws Exception {
        assertThat(ManualLinks.findBrokenLinks(unpackArchive())).isEmpty();
    }

    @Test
    void shellKeepsNamesDistinctWithoutAnInstalledLocale() throws Exception {
        String script = """
                cd "$1" && mkdir valid invalid && touch "invalid/$(printf 'M\\374ller')"
                printf 'cluster.id = test\\ncluster.metadata-servers = 127.0.0.1:8020\\n' >keelfs.conf
                export LC_ALL=xx_XX.UTF-8
                run_shell() { "$0" fs --config keelfs.conf -fs file:/// "$@"; }
                run_shell -touchz "valid/$(printf 'M\\303\\274ller')" "valid/$(printf 'M\\303\\266ller')"
                run_shell -cp invalid copy
                echo "exit code $?"
                """;

        String output = runProcess(List.of(
                "sh", "-c", script, unpackArchive().resolve("bin/keelfs").toString(), directory.toString()));

        assertThat(directory.resolve("valid").toFile().list((_, name) -> name.startsWith("M")))
                .as(output)
                .hasSize(2);
        assertThat(output).contains("M%FCller is not valid UTF-8", "exit code 1");
    }

    /** A storage node recognizes a damaged inode by the C library's message. */
    @Test
    void launcherDisablesTranslatedSystemErrorMessages() throws Exception {
        String script = """
                cd "$1" && touch regular-file
                printf 'cluster.id = test\\ncluster.metadata-servers = 127.0.0.1:8020\\n' >keelfs.conf
                LANGUAGE=de LC_ALL=C.UTF-8 "$0" client-conf --config keelfs.conf --output regular-file/conf
                echo "exit code $?"
                """;

        String output = runProcess(List.of(
                "sh", "-c", script, unpackArchive().resolve("bin/keelfs").toString(), directory.toString()));

        assertThat(output).contains("Not a directory");
    }

    @Test
    void shellHasTheXzCodecOfAvro() throws Exception {
        // The file has one record, the integer 987654.
        String script = """
                cd "$1" && base64 -d >file.avro <<END
                T2JqAQQWYXZyby5zY2hlbWEKImludCIUYXZyby5jb2RlYwR4egAwMDAwMDAwMDAwMDAwMDAwAnj9N3pYWgAABObWtEYC
                ACEBDAAAAI+YQZwBAAKMyHgAAEWuJnIQeDqLAAEbAwsvuRAftvN9AQAAAAAEWVowMDAwMDAwMDAwMDAwMDAw
                END
                printf 'cluster.id = test\\ncluster.metadata-servers = 127.0.0.1:8020\\n' >keelfs.conf
                "$0" fs --config keelfs.conf -fs file:/// -text "file://$1/file.avro"
                """;

        assertThat(runProcess(List.of(
                        "sh",
                        "-c",
                        script,
                        unpackArchive().resolve("bin/keelfs").toString(),
                        directory.toString())))
                .contains("987654");
    }

    @Test
    void shellHasTheLz4Codec() throws Exception {
        String script = """
                cd "$1" && printf '\\0\\0\\0\\5\\0\\0\\0\\6Phello' >file.lz4
                printf 'cluster.id = test\\ncluster.metadata-servers = 127.0.0.1:8020\\n' >keelfs.conf
                "$0" fs --config keelfs.conf -fs file:/// -text file.lz4
                """;

        assertThat(runProcess(List.of(
                        "sh",
                        "-c",
                        script,
                        unpackArchive().resolve("bin/keelfs").toString(),
                        directory.toString())))
                .contains("hello")
                .doesNotContain("Phello", "NoClassDefFoundError");
    }

    @Test
    void shellDecodesAWebHdfsResponse() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String error = """
                {"RemoteException":{"exception":"IOException","javaClassName":"java.io.IOException","message":"test message"}}""";
        server.createContext("/", HttpHandlers.of(403, Headers.of("Content-Type", "application/json"), error));
        server.start();
        try {
            Path configuration = Files.writeString(
                    directory.resolve("keelfs.conf"), "cluster.id = test\ncluster.metadata-servers = 127.0.0.1:8020\n");

            String output = runProcess(List.of(
                    "sh",
                    "-c",
                    "\"$0\" fs --config \"$1\" -stat \"$2\" || true",
                    unpackArchive().resolve("bin/keelfs").toString(),
                    configuration.toString(),
                    "webhdfs://127.0.0.1:" + server.getAddress().getPort() + "/"));

            assertThat(output).contains("stat: test message");
        } finally {
            server.stop(0);
        }
    }

    private Path unpackArchive() throws Exception {
        Path installation = Files.createDirectory(directory.resolve("keelfs installation"));
        runProcess(List.of(
                "tar", "-xzf", findArchive().toString(), "--strip-components=1", "-C", installation.toString()));
        return installation;
    }

    private static Path findArchive() throws IOException {
        try (DirectoryStream<Path> archives =
                Files.newDirectoryStream(Path.of("../keelfs-cli/target"), "keelfs-*.tar.gz")) {
            return archives.iterator().next().toAbsolutePath();
        }
    }

    private String runProcess(List<String> command) throws Exception {
        try (ChildProcess process = ChildProcess.start(command, directory.resolve("output.log"))) {
            process.awaitSuccess(TIMEOUT);
            return process.readLog();
        }
    }
}
