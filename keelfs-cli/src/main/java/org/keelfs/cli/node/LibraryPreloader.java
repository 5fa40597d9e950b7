package org.keelfs.cli.node;

import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.util.List;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.metadata.checkpoint.CheckpointWarmUp;
import org.keelfs.metadata.table.NativeTableMemory;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries that a metadata server needs, each on a thread of its own, while the main thread parses the command
 * line. In sequence they take half a second of every restart (journal/1920).
 */
public final class LibraryPreloader {
    private LibraryPreloader() {}

    public static void startThreads() {
        List.<Runnable>of(
                        LibraryPreloader::loadLoggingAndNetty,
                        LibraryPreloader::loadCryptography,
                        LibraryPreloader::loadNativeFunctions,
                        CheckpointWarmUp::loadLibrary,
                        LibraryPreloader::loadBigDecimal)
                .forEach(task -> Thread.ofPlatform().name("preload").daemon().start(task));
    }

    /**
     * Returns when logging is initialized. While another thread initializes it, SLF4J returns substitute loggers, which have no
     * level and are not Logback's (journal/2760).
     */
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    static void awaitLogging() {
        // The initializing thread holds this monitor.
        synchronized (LoggerFactory.class) {
            LoggerFactory.getILoggerFactory();
        }
    }

    private static void loadLoggingAndNetty() {
        awaitLogging();
        var group = NettyTransport.createGroup("preload", 1);
        EpollSocketChannel channel = new EpollSocketChannel();
        var _ = group.register(channel).addListener(_ -> {
            channel.alloc().directBuffer().release();
            var _ = group.shutdownGracefully();
        });
    }

    private static void loadCryptography() {
        ClusterSecret secret = new ClusterSecret(Long.toString(new SecureRandom().nextLong()));
        secret.getSigningKey().getMac("preload").doFinal();
        ManagementFactory.getRuntimeMXBean();
    }

    /** {@code Duration.dividedBy} needs this class, whose initializer computes large powers. */
    private static void loadBigDecimal() {
        var _ = BigDecimal.valueOf(1);
    }

    private static void loadNativeFunctions() {
        try (NativeTableMemory memory = new NativeTableMemory()) {
            memory.reserve(1);
        }
    }
}
