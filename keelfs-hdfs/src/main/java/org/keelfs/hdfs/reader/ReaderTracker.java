package org.keelfs.hdfs.reader;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.transfer.AmendedReply;
import org.keelfs.hdfs.transfer.ChecksumTokens;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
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
import org.keelfs.metadata.lease.ClientLibrary;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.location.ReaderLocations;

/** Adapts each read to its client's library, and checks it against that client's earlier calls. Thread-safe. */
public final class ReaderTracker implements ClientService {
    private final ClientService delegate;
    private final ClientClassifier classifier = new ClientClassifier();
    private final ReportedLengths lengths = new ReportedLengths();
    private final OpenedStreams streams = new OpenedStreams();

    public ReaderTracker(ClientService delegate) {
        this.delegate = delegate;
    }

    @Override
    @SuppressWarnings("unchecked") // The class of the request determines R.
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        ClientLibrary library = classifier.classifyCall(context, request);
        boolean usesStatusLength = library == ClientLibrary.GO || library == ClientLibrary.RUST;
        switch (request) {
            case GetBlockLocations locations ->
                submitLocations(library, context, locations, (Reply<LocatedBlocks>) reply);
            case GetFileInfo info
            when usesStatusLength && !info.needLocations() ->
                submitStatus(library, context, info.path(), (Reply<Optional<FileStatus>>) reply);
            // The HTTP gateway's request for the length of an open file, which needs no read permission.
            case GetFileInfo info
            when !info.needLocations() && PathResolver.isFileIdPath(info.path()) ->
                delegate.submit(context, (ClientRequest<R>) new GetFileInfo(info.path(), false, false, true), reply);
            case GetListing listing
            when usesStatusLength && !listing.needLocations() ->
                delegate.submit(
                        context,
                        (ClientRequest<R>) new GetListing(listing.path(), listing.startAfter(), false, true),
                        reply);
            default -> {
                String replacedPath = library == ClientLibrary.RUST ? findReplacedPath(request) : null;
                if (replacedPath != null) {
                    lengths.removeRustStatus(ReaderKey.of(context, replacedPath));
                }
                delegate.submit(context, request, reply);
            }
        }
    }

    private void submitStatus(
            ClientLibrary library, CallContext context, String path, Reply<Optional<FileStatus>> reply) {
        ReaderKey key = ReaderKey.of(context, path);
        if (ReportedLengths.isDeltaCheckpointHint(path)) {
            lengths.removeRustStatus(key);
        }
        delegate.submit(
                context,
                new GetFileInfo(path, false, false, true),
                new AmendedReply<>(reply, observeFileStatus(status -> lengths.recordStatus(library, key, status))));
    }

    private static Function<Object, CompletableFuture<?>> observeFileStatus(Consumer<FileStatus> observer) {
        return result -> {
            if (((Optional<?>) result).orElse(null) instanceof FileStatus status && !status.directory()) {
                observer.accept(status);
            }
            return CompletableFuture.completedFuture(result);
        };
    }

    /** A Java client must not wait for the length of an open block, so {@code fallback} answers a client that can be Java's. */
    private static Consumer<ClientException> createFailureHandler(
            ClientLibrary library, CallContext context, Reply<?> reply, Runnable fallback) {
        return error -> {
            if (error.getKind() == ErrorKind.RETRIABLE && isAmbiguous(library, context)) {
                fallback.run();
            } else {
                reply.fail(error);
            }
        };
    }

    private static boolean isAmbiguous(ClientLibrary library, CallContext context) {
        return library == ClientLibrary.RUST && ClientClassifier.mayBeJava(context);
    }

    /** Fails Rust's read, but neither {@code getFileChecksum} nor {@code getFileBlockLocations} of Java. */
    private static CompletableFuture<LocatedBlocks> restrictTokens(LocatedBlocks located) {
        List<LocatedBlock> blocks = located.blocks().stream()
                .map(block -> new LocatedBlock(
                        block.block(), block.offset(), block.nodes(), ChecksumTokens.addPrefix(block.tokenSource())))
                .toList();
        return CompletableFuture.completedFuture(located.withBlocks(blocks, null));
    }

    private void submitLocations(
            ClientLibrary library, CallContext context, GetBlockLocations request, Reply<LocatedBlocks> reply) {
        GetBlockLocations classified = request.withPurpose(findPurpose(library, context, request));
        if (library == ClientLibrary.JAVA && classified.hasPrefetchLength()) {
            // Such a stream gets every block when it opens the file, and no token later.
            delegate.submit(
                    context,
                    classified,
                    request.offset() != 0
                            ? reply
                            : new AmendedReply<>(
                                    reply,
                                    result -> CompletableFuture.completedFuture(
                                            listSentinelIfEmpty((LocatedBlocks) result))));
            return;
        }
        ReaderKey key = ReaderKey.of(context, request.path());
        GetBlockLocations submitted = streams.expandOpen(key, classified);
        Runnable fallback = () -> delegate.submit(
                context, request, new AmendedReply<>(reply, result -> restrictTokens((LocatedBlocks) result)));
        delegate.submit(
                context,
                submitted,
                new AmendedReply<>(
                        reply,
                        result -> detectTruncate(context, key, request.path(), (LocatedBlocks) result)
                                .thenCompose(located -> library == ClientLibrary.JAVA
                                                && streams.opensReplacement(key, submitted, located)
                                        ? fetchLocations(
                                                context,
                                                new GetBlockLocations(
                                                        request.path(),
                                                        0,
                                                        GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH))
                                        : checkLocations(library, context, key, submitted, located))
                                .thenApply(located ->
                                        library == ClientLibrary.JAVA && streams.trackOpen(key, classified, located)
                                                ? listSentinelIfEmpty(located)
                                                : located),
                        createFailureHandler(library, context, reply, fallback)));
    }

    /** A stream that opens its path again would accept an empty list as its own file, and after that any other. */
    private static LocatedBlocks listSentinelIfEmpty(LocatedBlocks located) {
        return located.blocks().isEmpty()
                ? located.withBlocks(
                        List.of(new LocatedBlock(new BlockVersion(0, 0, 0), 0, List.of(), BlockTokenSource.NONE)), null)
                : located;
    }

    /** Completes with {@code located} once {@link #streams} knows whether the file was truncated since the client opened it. */
    private CompletableFuture<LocatedBlocks> detectTruncate(
            CallContext context, ReaderKey key, String path, LocatedBlocks located) {
        OpenedStreams.LastBlock former = streams.findFormerLastBlock(key, located);
        return former == null
                ? CompletableFuture.completedFuture(located)
                : fetchLocations(context, new GetBlockLocations(path, former.offset(), 1))
                        .handle((probe, _) -> {
                            streams.checkFormerLastBlock(key, former, probe);
                            return located;
                        });
    }

    private CompletableFuture<LocatedBlocks> fetchLocations(CallContext context, GetBlockLocations request) {
        CompletableFuture<LocatedBlocks> located = new CompletableFuture<>();
        delegate.submit(context, request, new CallbackReply<>(located::complete, located::completeExceptionally));
        return located;
    }

    private Purpose findPurpose(ClientLibrary library, CallContext context, GetBlockLocations request) {
        if (library == ClientLibrary.GO || library == ClientLibrary.RUST) {
            return Purpose.WHOLE_READ;
        }
        return request.length() != GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH
                        && classifier.prefetchesWholeFiles(context)
                ? Purpose.RANGE
                : Purpose.UNKNOWN;
    }

    private CompletableFuture<LocatedBlocks> checkLocations(
            ClientLibrary library,
            CallContext context,
            ReaderKey key,
            GetBlockLocations request,
            LocatedBlocks located) {
        try {
            switch (library) {
                case JAVA -> {
                    // A request of any length from offset 0 can be a stream's open.
                    LocatedBlocks listed =
                            request.offset() == 0 ? ReaderLocations.listEmptyFirstBlock(located) : located;
                    return CompletableFuture.completedFuture(streams.filterJavaReply(key, request, listed));
                }
                case GO -> lengths.checkGoRead(key, request, located);
                case RUST -> lengths.checkRustRead(key, request, located);
                case UNKNOWN -> streams.checkLibhdfs3Read(key, request, located);
            }
            return CompletableFuture.completedFuture(located);
        } catch (ClientException e) {
            if (isAmbiguous(library, context)) {
                return restrictTokens(located);
            }
            if (library == ClientLibrary.RUST && ReportedLengths.isDeltaCheckpointHint(request.path())) {
                return CompletableFuture.completedFuture(LocatedBlocks.ABSENT);
            }
            return CompletableFuture.failedFuture(e);
        }
    }

    private static @Nullable String findReplacedPath(ClientRequest<?> request) {
        return switch (request) {
            case ClientRequest.Create create -> create.path();
            case ClientRequest.Rename2 rename -> rename.targetPath();
            default -> null;
        };
    }
}
