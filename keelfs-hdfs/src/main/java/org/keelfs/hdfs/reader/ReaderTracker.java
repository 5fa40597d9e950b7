package org.keelfs.hdfs.reader;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.transfer.ChecksumTokens;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.location.ReaderKey;

/**
 * Adapts each read to its client's {@link ClientProfile}, and checks the reads of Go and Rust with {@link ReportedLengths}. Java's
 * opens and status calls pass unchanged. It uses no thread, clock or I/O. Thread-safe.
 */
public final class ReaderTracker implements ClientService {
    private final ClientService delegate;
    private final AmbiguousClients ambiguousClients = new AmbiguousClients();
    private final ReportedLengths lengths = new ReportedLengths();

    public ReaderTracker(ClientService delegate) {
        this.delegate = delegate;
    }

    @Override
    @SuppressWarnings("unchecked") // The class of the request determines R.
    public <R> void submit(CallContext headerContext, ClientRequest<R> request, Reply<R> reply) {
        CallContext context = ambiguousClients.resolveProfile(headerContext, request);
        if (context.profile().readsWithStatusLength()) {
            submitForStatusLengthReader(context, request, reply);
            return;
        }
        ClientRequest<?> adapted = switch (request) {
            case GetBlockLocations locations
            when context.profile().needsExactRanges()
                    && locations.length() != GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH ->
                locations.withPurpose(Purpose.RANGE);
            // A gateway's request for the length of an open file. That of the previous release declares no profile.
            case GetFileInfo info
            when !info.needLocations() && PathResolver.isFileIdPath(info.path()) ->
                new GetFileInfo(info.path(), false, false, true);
            default -> request;
        };
        delegate.submit(context, (ClientRequest<R>) adapted, reply);
    }

    @SuppressWarnings("unchecked") // The class of the request determines R.
    private <R> void submitForStatusLengthReader(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        switch (request) {
            case GetBlockLocations locations -> submitLocations(context, locations, (Reply<LocatedBlocks>) reply);
            case GetFileInfo info
            when !info.needLocations() -> submitStatus(context, info.path(), (Reply<Optional<FileStatus>>) reply);
            case GetListing listing
            when !listing.needLocations() ->
                delegate.submit(
                        context,
                        (ClientRequest<R>) new GetListing(listing.path(), listing.startAfter(), false, true),
                        reply);
            default -> {
                String replacedPath = findReplacedPath(request);
                if (replacedPath != null) {
                    lengths.removeRustStatus(ReaderKey.of(context, replacedPath));
                }
                delegate.submit(context, request, reply);
            }
        }
    }

    private void submitStatus(CallContext context, String path, Reply<Optional<FileStatus>> reply) {
        ReaderKey key = ReaderKey.of(context, path);
        if (ReportedLengths.isDeltaCheckpointHint(path)) {
            lengths.removeRustStatus(key);
        }
        delegate.submit(context, new GetFileInfo(path, false, false, true), new CheckedReply<>(reply, result -> {
            result.filter(status -> !status.directory())
                    .ifPresent(status -> lengths.recordStatus(context.profile(), key, status));
            return result;
        }));
    }

    private void submitLocations(CallContext context, GetBlockLocations request, Reply<LocatedBlocks> reply) {
        long earlierStatusCount = lengths.getStatusCount();
        delegate.submit(
                context,
                request.withPurpose(Purpose.WHOLE_READ),
                new CheckedReply<>(
                        reply,
                        located -> checkLocations(context, request, located, earlierStatusCount),
                        error -> handleFailure(context, request, reply, error)));
    }

    /** A Java client must not wait for the length of an open block, so one that can be Java's gets locations that Rust cannot read. */
    private void handleFailure(
            CallContext context, GetBlockLocations request, Reply<LocatedBlocks> reply, ClientException error) {
        if (error.getKind() == ErrorKind.RETRIABLE && context.profile() == ClientProfile.JAVA_OR_RUST) {
            reply.runWhenWritable(
                    () -> delegate.submit(context, request, new CheckedReply<>(reply, ReaderTracker::restrictTokens)));
        } else {
            reply.fail(error);
        }
    }

    private LocatedBlocks checkLocations(
            CallContext context, GetBlockLocations request, LocatedBlocks located, long earlierStatusCount)
            throws ClientException {
        try {
            lengths.checkRead(context, request, located, earlierStatusCount);
            // Go 2.8 would ask a storage node for the last block's length. That replica can have bytes that a
            // truncate has cut off, or be unable to answer after a restart.
            return context.profile() == ClientProfile.GO && located.underConstruction()
                    ? located.withoutLease()
                    : located;
        } catch (ClientException e) {
            if (context.profile() == ClientProfile.JAVA_OR_RUST) {
                return restrictTokens(located);
            }
            if (context.profile() == ClientProfile.RUST && ReportedLengths.isDeltaCheckpointHint(request.path())) {
                return LocatedBlocks.ABSENT;
            }
            throw e;
        }
    }

    /** Fails Rust's read, but neither {@code getFileChecksum} nor {@code getFileBlockLocations} of Java. */
    private static LocatedBlocks restrictTokens(LocatedBlocks located) {
        List<LocatedBlock> blocks = located.blocks().stream()
                .map(block -> new LocatedBlock(
                        block.block(), block.offset(), block.nodes(), ChecksumTokens.addPrefix(block.tokenSource())))
                .toList();
        return located.withBlocks(blocks, null);
    }

    private static @Nullable String findReplacedPath(ClientRequest<?> request) {
        return switch (request) {
            case ClientRequest.Create create -> create.path();
            case ClientRequest.Rename2 rename -> rename.targetPath();
            default -> null;
        };
    }
}
