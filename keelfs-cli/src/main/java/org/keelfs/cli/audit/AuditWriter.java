package org.keelfs.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EchoEncoder;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues entries without blocking, and writes them to rolling files on a thread of its own. */
final class AuditWriter {
    private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 200;
    private static final int BATCH_CHARACTERS = 256 << 10;
    private static final int FILE_COUNT = 8;

    private final Path file;
    private final long maxBytes;
    private final Queue<AuditEntry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong droppedCount = new AtomicLong();
    private @Nullable RollingFileAppender<CharSequence> appender;

    AuditWriter(Path file, long maxBytes) {
        this.file = file;
        this.maxBytes = maxBytes;
    }

    /** Thread-safe. While the disk cannot keep up, entries are dropped and counted, so that calls continue. */
    void addEntry(AuditEntry entry) {
        if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            droppedCount.incrementAndGet();
        } else {
            queuedBytes.addAndGet(estimateBytes(entry));
            entries.add(entry);
        }
    }

    void writeEntries() {
        StringBuilder lines = new StringBuilder();
        for (AuditEntry entry = entries.poll(); entry != null; entry = entries.poll()) {
            queuedBytes.addAndGet(-estimateBytes(entry));
            entry.appendLine(lines);
            if (lines.length() > BATCH_CHARACTERS || entries.isEmpty()) {
                long gapCount = droppedCount.getAndSet(0);
                if (gapCount > 0) {
                    LOG.error("{} lacks {} entries, because its disk was too slow", file, gapCount);
                }
                getAppender().doAppend(lines);
                lines.setLength(0);
            }
        }
    }

    private static long estimateBytes(AuditEntry entry) {
        return ENTRY_OVERHEAD_BYTES
                + (long) entry.action().source().length()
                + String.valueOf(entry.action().destination()).length();
    }

    /** Opens the file at the first entry, which keeps that work out of a server's start. */
    private RollingFileAppender<CharSequence> getAppender() {
        if (appender != null && appender.isStarted()) {
            return appender;
        }
        ContextBase context = new ContextBase();
        RollingFileAppender<CharSequence> opened = new RollingFileAppender<>();
        opened.setContext(context);
        opened.setFile(file.toString());
        FixedWindowRollingPolicy rolling = new FixedWindowRollingPolicy();
        rolling.setContext(context);
        rolling.setParent(opened);
        rolling.setFileNamePattern(file + ".%i");
        rolling.setMaxIndex(FILE_COUNT - 1);
        rolling.start();
        SizeBasedTriggeringPolicy<CharSequence> trigger = new SizeBasedTriggeringPolicy<>();
        trigger.setMaxFileSize(new FileSize(maxBytes / FILE_COUNT));
        trigger.setCheckIncrement(ch.qos.logback.core.util.Duration.buildByMilliseconds(0));
        trigger.start();
        opened.setRollingPolicy(rolling);
        opened.setTriggeringPolicy(trigger);
        opened.setEncoder(new EchoEncoder<>() {
            @Override
            public byte[] encode(CharSequence lines) {
                return lines.toString().getBytes(UTF_8);
            }
        });
        opened.start();
        if (!opened.isStarted() && appender == null) {
            LOG.error("Cannot open {}; entries are lost until it can be opened", file);
        }
        appender = opened;
        return opened;
    }
}
