package org.keelfs.cli.audit;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.api.ResolvedPaths;
import org.keelfs.metadata.namespace.access.PathResolver;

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
        if (SecuritySettings.isSecure(configuration)) {
            writer.enableLineNumbers();
        }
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
        AuditEntry.Action action = AuditEntry.Action.ofRequest(request);
        CallContext auditedContext = action != null && needsResolution(request, action)
                ? context.withResolvedPaths(new ResolvedPaths(action.listPaths(), auditsReads))
                : context;
        delegate.submit(auditedContext, request, new AuditedReply<>(auditedContext, request, action, reply));
    }

    /**
     * Returns whether a path may stand for another: a file id, or a directory into which a rename moves. A concat refuses file ids,
     * and expanding thousands of them would block the apply thread.
     */
    private static boolean needsResolution(ClientRequest<?> request, AuditEntry.Action action) {
        return !(request instanceof ClientRequest.Concat)
                && (action.destination() != null || action.source().startsWith(PathResolver.RESERVED_PATH));
    }

    @Override
    public void recordCall(CallContext context, String command, boolean allowed) {
        writer.addEntry(new AuditEntry(
                System.currentTimeMillis(),
                allowed,
                context.user(),
                context.clientHost(),
                new AuditEntry.Action(command, "null", null),
                context.credential(),
                AuditDetails.NONE));
    }

    private final class AuditedReply<R> extends ForwardingReply<R> {
        private final CallContext context;
        private final ClientRequest<R> request;
        private final AuditEntry.@Nullable Action action;

        AuditedReply(
                CallContext context, ClientRequest<R> request, AuditEntry.@Nullable Action action, Reply<R> reply) {
            super(reply);
            this.context = context;
            this.request = request;
            this.action = action;
        }

        @Override
        public void succeed(R result) {
            // A delete or rename that returns false has changed nothing, but a lease recovery has begun.
            boolean effective = !Boolean.FALSE.equals(result) || request instanceof ClientRequest.RecoverLease;
            if (effective && (auditsReads || request instanceof ClientRequest.Change)) {
                auditAndSend(result, () -> delegate.succeed(result));
            } else {
                delegate.succeed(result);
            }
        }

        @Override
        public Runnable prepare(R result) {
            Runnable sender = delegate.prepare(result);
            return !auditsReads ? sender : () -> auditAndSend(result, sender);
        }

        @Override
        public void fail(ClientException error) {
            if (error.getKind() == ErrorKind.ACCESS_DENIED || error.getKind() == ErrorKind.INVALID_TOKEN) {
                auditAndSend(null, () -> delegate.fail(error));
            } else {
                delegate.fail(error);
            }
        }

        /** Sends nothing after the final flush: the process is exiting, and the client repeats the call elsewhere. */
        private void auditAndSend(@Nullable R result, Runnable sender) {
            addEntry(result);
            if (!writer.isClosed()) {
                sender.run();
            }
        }

        /** {@code result} is null for a denied call. */
        private void addEntry(@Nullable R result) {
            boolean allowed = result != null;
            ResolvedPaths paths = context.resolvedPaths();
            if (action != null) {
                writer.addEntry(new AuditEntry(
                        System.currentTimeMillis(),
                        allowed,
                        context.user(),
                        context.clientHost(),
                        paths == null ? action : action.resolvePaths(paths),
                        context.credential(),
                        AuditDetails.ofCall(request, result)));
            } else if (!allowed) {
                recordCall(context, StringUtils.uncapitalize(request.getClass().getSimpleName()), /* allowed= */ false);
            }
        }
    }
}
