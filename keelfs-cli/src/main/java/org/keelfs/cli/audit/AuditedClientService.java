package org.keelfs.cli.audit;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.StringUtils;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.Reply;

/** Records the calls that succeed or are denied, before their replies leave. None of it runs on the apply thread. */
public final class AuditedClientService implements ClientService {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

    private final ClientService delegate;
    private final AuditWriter writer;
    private final boolean auditsReads;

    AuditedClientService(ClientService delegate, AuditWriter writer, boolean auditsReads) {
        this.delegate = delegate;
        this.writer = writer;
        this.auditsReads = auditsReads;
    }

    /**
     * Returns {@code service} with a log in {@code nodeDirectory}, unless the configuration turns it off.
     *
     * @param heldDirectory the path through which the files in {@code nodeDirectory} are written
     */
    public static ClientService addAuditLog(
            ClientService service, Configuration configuration, Path nodeDirectory, Path heldDirectory) {
        long maxBytes = configuration.get(AuditSettings.MAX_SIZE);
        if (maxBytes == 0) {
            return service;
        }
        AuditQueueFile queueFile = new AuditQueueFile(nodeDirectory);
        AuditWriter writer =
                new AuditWriter(heldDirectory.resolve("audit", "hdfs-audit.log"), maxBytes, queueFile.openQueue());
        Thread.ofPlatform().name("audit-cleanup").daemon().start(queueFile::deleteOrphanedFiles);
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("audit").daemon().factory())
                .scheduleWithFixedDelay(writer::writeEntries, 0, WRITE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> CompletableFuture.runAsync(writer::close)
                                .thenRun(queueFile::deleteIfEmpty)
                                .completeOnTimeout(null, EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                                .join(),
                        "audit-flush"));
        return new AuditedClientService(service, writer, configuration.get(AuditSettings.READS));
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        delegate.submit(context, request, new AuditedReply<>(context, request, reply));
    }

    @Override
    public void recordDenial(CallContext context, String command) {
        writer.addEntry(new AuditEntry(
                System.currentTimeMillis(),
                false,
                context.user(),
                context.clientHost(),
                new AuditEntry.Action(command, "null", null)));
    }

    private final class AuditedReply<R> extends ForwardingReply<R> {
        private final CallContext context;
        private final ClientRequest<R> request;

        AuditedReply(CallContext context, ClientRequest<R> request, Reply<R> reply) {
            super(reply);
            this.context = context;
            this.request = request;
        }

        @Override
        public void succeed(R result) {
            // A delete or rename that returns false has changed nothing, but a lease recovery has begun.
            boolean effective = !Boolean.FALSE.equals(result) || request instanceof ClientRequest.RecoverLease;
            if (effective && (auditsReads || request instanceof ClientRequest.Change)) {
                auditAndSend(true, () -> delegate.succeed(result));
            } else {
                delegate.succeed(result);
            }
        }

        @Override
        public Runnable prepare(R result) {
            Runnable sender = delegate.prepare(result);
            return !auditsReads ? sender : () -> auditAndSend(true, sender);
        }

        @Override
        public void fail(ClientException error) {
            if (error.getKind() == ErrorKind.ACCESS_DENIED) {
                auditAndSend(false, () -> delegate.fail(error));
            } else {
                delegate.fail(error);
            }
        }

        /** Sends nothing after the final flush: the process is exiting, and the client repeats the call elsewhere. */
        private void auditAndSend(boolean allowed, Runnable sender) {
            addEntry(allowed);
            if (!writer.isClosed()) {
                sender.run();
            }
        }

        private void addEntry(boolean allowed) {
            AuditEntry.Action action = AuditEntry.Action.ofRequest(request);
            if (action != null) {
                writer.addEntry(new AuditEntry(
                        System.currentTimeMillis(), allowed, context.user(), context.clientHost(), action));
            } else if (!allowed) {
                recordDenial(
                        context, StringUtils.uncapitalize(request.getClass().getSimpleName()));
            }
        }
    }
}
