package org.keelfs.cli.config;

import java.util.Optional;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;

/**
 * The unacknowledged bytes of one Java writer without the plugin. One sync covers at most that many, so a deep window is fast. But it must fit
 * into the writer's socket buffer: a client that blocks while it sends to a dead machine only times out together with its flush or close, while
 * one that waits for acks replaces the member in time. The files can be copied to any machine, so only the operator can deepen the window. See
 * journal/2660-the-default-java-window.md.
 */
final class WriteWindow {
    /** Linux caps it at {@code net.core.wmem_max}, and then doubles it. */
    static final int SEND_BUFFER_BYTES = 4 << 20;

    private static final int PACKET_BYTES = 64 << 10;

    /** {@link #SEND_BUFFER_BYTES} holds about 120. */
    private static final int MAX_PACKET_COUNT = 112;

    /** As many as fit under Linux's smallest default limit, 212,992 bytes. */
    private static final int SAFE_PACKET_COUNT = 6;

    static final ConfigKey<Long> KEY = ConfigKey.ofBytes(
            "client.write-window",
            SAFE_PACKET_COUNT * (PACKET_BYTES >> 10) + "KiB",
            2 * PACKET_BYTES,
            "The unacknowledged bytes of one Java writer without the plugin. They must fit into twice the client machine's"
                    + " net.core.wmem_max, as the default does on every Linux. Set 7MiB if every client has 4194304.");

    private WriteWindow() {}

    /** Returns {@code dfs.client.write.max-packets-in-flight}. The client queues one packet more than that. */
    static int getMaxPacketsInFlight(Configuration configuration) {
        return (int) Math.min(configuration.get(KEY) / PACKET_BYTES, MAX_PACKET_COUNT) - 1;
    }

    /** Returns how to get faster writes, unless the window is already deeper than the default. */
    static Optional<String> findAdvice(Configuration configuration) {
        return configuration.get(KEY) > (long) SAFE_PACKET_COUNT * PACKET_BYTES
                ? Optional.empty()
                : Optional.of("Java writers get a window of " + (configuration.get(KEY) >> 10)
                        + "KiB, which is safe on every machine but slow. For full speed, use the client plugin. Or set"
                        + " net.core.wmem_max = " + SEND_BUFFER_BYTES
                        + " on every client machine, and generate the files with "
                        + KEY.name() + " = 7MiB.");
    }
}
