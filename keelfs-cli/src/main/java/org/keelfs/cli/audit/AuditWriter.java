package org.keelfs.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues entries without blocking, and writes them to rolling files on a thread of its own. It uses no logback appender,
 * because those discard what they fail to write.
 */
final class AuditWriter {
    private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 200;
    private static final int BATCH_CHARACTERS = 256 << 10;
    private static final int FILE_COUNT = 8;

    /** An entry, and the number of entries that were dropped directly before it. */
    private record QueuedEntry(long gapCount, AuditEntry entry) {}

    private final Path file;
    private final long maxBytes;
    private final Queue<QueuedEntry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong droppedCount = new AtomicLong();
    private ByteBuffer unwrittenLines = ByteBuffer.allocate(0);
    private boolean failing;
    private volatile boolean closed;

    AuditWriter(Path file, long maxBytes) {
        this.file = file;
        this.maxBytes = maxBytes;
    }

    /** Thread-safe. While the queue is full, entries are dropped and counted, so that calls continue. */
    void addEntry(AuditEntry entry) {
        if (queuedBytes.get() <= MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(estimateBytes(entry));
            entries.add(new QueuedEntry(droppedCount.getAndSet(0), entry));
        } else if (droppedCount.getAndIncrement() == 0) {
            LOG.error("Dropping entries of {}, because {} bytes wait for its disk", file, MAX_QUEUED_BYTES);
        }
    }

    /** Writes every entry after whose addition {@link #isClosed} was still false. */
    void close() {
        closed = true;
        writeEntries();
    }

    boolean isClosed() {
        return closed;
    }

    /** After an error, the next call continues with the first unwritten byte. */
    synchronized void writeEntries() {
        try {
            while (unwrittenLines.hasRemaining() || encodeBatch()) {
                appendLines();
            }
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.error("Cannot write {}; entries wait in memory: {}", file, e.toString());
            }
            failing = true;
        }
    }

    /** Returns whether there is anything to write. */
    private boolean encodeBatch() {
        StringBuilder lines = new StringBuilder();
        while (lines.length() <= BATCH_CHARACTERS && !entries.isEmpty()) {
            QueuedEntry queued = entries.remove();
            AuditEntry entry = queued.entry();
            queuedBytes.addAndGet(-estimateBytes(entry));
            reportGap(lines, entry.timeMillis(), queued.gapCount());
            entry.appendLine(lines);
        }
        if (entries.isEmpty()) {
            reportGap(lines, System.currentTimeMillis(), droppedCount.getAndSet(0));
        }
        unwrittenLines = ByteBuffer.wrap(lines.toString().getBytes(UTF_8));
        return unwrittenLines.hasRemaining();
    }

    private void reportGap(StringBuilder lines, long timeMillis, long gapCount) {
        if (gapCount > 0) {
            LOG.error("{} lacks {} entries, because its disk was too slow or failed", file, gapCount);
            AuditEntry.appendGapLine(lines, timeMillis, gapCount);
        }
    }

    private void appendLines() throws IOException {
        if (Files.notExists(file)) {
            MoreFiles.createParentDirectories(file);
        } else if (unwrittenLines.position() == 0 && Files.size(file) >= Math.max(1, maxBytes / FILE_COUNT)) {
            rotateFiles();
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            channel.write(unwrittenLines);
        }
    }

    /** Shifts the files up to the first unused number, so that repeating a failed rotation deletes no further file. */
    private void rotateFiles() throws IOException {
        int freeNumber = 1;
        while (freeNumber < FILE_COUNT - 1 && Files.exists(getRotatedFile(freeNumber))) {
            freeNumber++;
        }
        for (int number = freeNumber; number > 0; number--) {
            Files.move(getRotatedFile(number - 1), getRotatedFile(number), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private Path getRotatedFile(int number) {
        return number == 0 ? file : file.resolveSibling(file.getFileName() + "." + number);
    }

    private static long estimateBytes(AuditEntry entry) {
        return ENTRY_OVERHEAD_BYTES
                + (long) entry.action().source().length()
                + String.valueOf(entry.action().destination()).length();
    }
}
