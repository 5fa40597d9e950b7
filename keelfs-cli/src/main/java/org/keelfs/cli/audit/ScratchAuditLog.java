package org.keelfs.cli.audit;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.api.ClientService;

/** An audit log for the warm-up. It runs the code of the real log, and discards the lines. */
public final class ScratchAuditLog implements AutoCloseable {
    private static final int QUEUE_BYTES = 8 << 20;
    private static final int WRITE_INTERVAL_MILLIS = 20;

    private final AuditWriter writer = new AuditWriter(
            Path.of("/dev/null"), Long.MAX_VALUE, new AuditQueue(ByteBuffer.allocateDirect(QUEUE_BYTES)));
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("warm-up-audit").daemon().factory());

    public ScratchAuditLog() {
        var _ = thread.scheduleWithFixedDelay(writer::writeEntries, 0, WRITE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Like {@link AuditedClientService#addAuditLog}. */
    public ClientService addAuditLog(ClientService service, Configuration configuration) {
        return configuration.get(AuditSettings.MAX_SIZE) == 0
                ? service
                : new AuditedClientService(service, writer, configuration.get(AuditSettings.READS));
    }

    @Override
    public void close() {
        thread.close();
    }
}
