package org.keelfs.hdfs.namenode;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Reads a user's groups from outside the cluster. It may block. Thread-safe. */
@FunctionalInterface
interface GroupSource {
    Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

    Set<String> readGroups(String user) throws IOException, InterruptedException;

    /** Discards anything that the source has cached. */
    default void invalidateCache() {}

    /**
     * Asks the name service, so that LDAP and SSSD work without enumeration. An outage looks like an unknown user or a group
     * without a name, so both are errors, which clients retry. Even a result can lack groups, so it proves only memberships.
     */
    static Set<String> readSystemGroups(String user) throws IOException, InterruptedException {
        if (user.indexOf(0) >= 0) {
            throw new IOException("the user name contains a NUL character");
        }
        Process process = startCommand("id", "-Gnz", "--", user);
        try (InputStream output = process.getInputStream()) {
            String names = new String(output.readAllBytes(), UTF_8);
            if (process.waitFor() == 1) {
                throw new IOException(
                        "the name service is unavailable, or does not know the user or one of its groups; check 'id -Gn' on the metadata server");
            }
            if (process.exitValue() != 0) {
                throw new IOException("id exited with status " + process.exitValue() + " or timed out");
            }
            return Arrays.stream(names.split("\0"))
                    .filter(name -> !name.isEmpty())
                    .collect(Collectors.toUnmodifiableSet());
        }
    }

    private static Process startCommand(String... command) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        var _ = process.onExit()
                .orTimeout(COMMAND_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> process.destroyForcibly());
        return process;
    }
}
