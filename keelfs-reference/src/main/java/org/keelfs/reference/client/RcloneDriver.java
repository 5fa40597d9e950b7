package org.keelfs.reference.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.keelfs.reference.ChildProcess;

/** Runs {@code rclone rcd}, with its default retries, on a loopback port that a random password protects. */
final class RcloneDriver implements ClientDriver {
    private static final Pattern SERVER_URL = Pattern.compile("http://127\\.0\\.0\\.1:\\d+/");

    private final AtomicInteger sessionCount = new AtomicInteger();
    private final ChildProcess process;
    private final URI serverUri;
    private final String authorization;

    RcloneDriver(List<String> addresses, String userName, Path directory) throws IOException, InterruptedException {
        String password = UUID.randomUUID().toString();
        authorization = "Basic " + Base64.getEncoder().encodeToString(("driver:" + password).getBytes(UTF_8));
        Path logFile = directory.resolve("driver.log");
        Files.deleteIfExists(logFile);
        process = ChildProcess.start(
                List.of(
                        "env",
                        "RCLONE_RC_PASS=" + password,
                        "rclone",
                        "rcd",
                        "--config=/dev/null",
                        "--rc-addr=127.0.0.1:0",
                        "--rc-user=driver",
                        "--rc-serve",
                        // Without these two, rclone's buffers would hold a stream's data while no HDFS stream is open.
                        "--streaming-upload-cutoff=2Ki",
                        "--buffer-size=0",
                        "--hdfs-namenode=" + String.join(",", addresses),
                        "--hdfs-username=" + userName),
                logFile);
        process.awaitOutput("Serving remote control on", Duration.ofMinutes(1));
        serverUri = URI.create(SERVER_URL
                .matcher(process.readLog())
                .results()
                .findFirst()
                .orElseThrow(() -> new IOException("rclone printed no URL to " + logFile))
                .group());
    }

    @Override
    public ClientSession openSession(Duration timeout) {
        // rclone keeps one client for each distinct remote string.
        String remote = ":hdfs,description=session" + sessionCount.incrementAndGet() + ":";
        return new RcloneSession(serverUri, authorization, remote, timeout);
    }

    @Override
    public void close() {
        process.close();
    }
}
