package org.keelfs.metadata.namespace.location;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations.Purpose;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.recovery.MeasuredBlock;
import org.keelfs.metadata.recovery.MemberAnswer;
import org.keelfs.metadata.recovery.MemberLengths;

/**
 * Adds the visible length of an open last block to the results of opens, status calls and listings. Only a result that has such a block
 * comes here, so calls on closed files pay nothing but {@link #needsLength}. Apply thread only.
 */
public final class OpenBlockLocator {
    /** How long a Java stream's open waits for a length. That client's own retries reuse its first reply. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final ClientService handler;
    private final MemberLengths lengths;
    private final EventLoop applyLoop;
    private final Clock clock;

    /** {@code handler} computes a call's result again, on the apply thread and without the length. */
    public OpenBlockLocator(ClientService handler, MemberLengths lengths, EventLoop applyLoop, Clock clock) {
        this.handler = handler;
        this.lengths = lengths;
        this.applyLoop = applyLoop;
        this.clock = clock;
    }

    /** Returns whether {@code result} must pass through {@link #addLength}. Thread-safe. */
    public static boolean needsLength(ClientRequest<?> request, Object result) {
        return switch (request) {
            case GetBlockLocations open ->
                hasOpenBlock((LocatedBlocks) result) && (open.offset() == 0 || open.purpose() == Purpose.WHOLE_READ);
            case GetFileInfo stat ->
                (stat.needTokens() || stat.needOpenBlock())
                        && ((Optional<?>) result).orElse(null) instanceof FileStatus status
                        && hasOpenBlock(status.locations());
            case GetListing list ->
                list.needOpenBlock()
                        && ((Optional<?>) result).orElse(null) instanceof DirectoryListing listing
                        && listing.entries().stream().anyMatch(entry -> hasOpenBlock(entry.locations()));
            default -> false;
        };
    }

    /** Answers {@code reply} later, unless the epoch ends first. {@code result} must {@linkplain #needsLength need a length}, and be of the current state. */
    @SuppressWarnings("unchecked") // The class of the request determines R.
    public <R> void addLength(CallContext context, ClientRequest<R> request, R result, Reply<R> reply) {
        Reply<Object> anyReply = (Reply<Object>) reply;
        switch (request) {
            case GetBlockLocations open
            when open.purpose() == Purpose.WHOLE_READ ->
                completeLastBlock((LocatedBlocks) result, anyReply::succeed, reply::fail);
            case GetBlockLocations open -> {
                boolean mayOpenStream = open.purpose() != Purpose.RANGE && open.mayHavePrefetchLength();
                new StreamOpen<>(context, request, reply, mayOpenStream ? OPEN_TIMEOUT : Duration.ZERO).succeed(result);
            }
            case GetFileInfo stat
            when stat.needTokens() -> new StreamOpen<>(context, request, reply, OPEN_TIMEOUT).succeed(result);
            case GetFileInfo _ ->
                completeStatus(
                        ((Optional<FileStatus>) result).orElseThrow(),
                        status -> anyReply.succeed(Optional.of(status)),
                        reply::fail);
            default ->
                completeListing(
                        ((Optional<DirectoryListing>) result).orElseThrow(),
                        listing -> anyReply.succeed(Optional.of(listing)));
        }
    }

    private static boolean hasOpenBlock(@Nullable LocatedBlocks located) {
        return located != null && !located.lastBlockComplete() && located.lastBlock() != null;
    }

    /** A file of unknown length keeps the recorded one, so that it does not fail the listing of its directory. */
    private void completeListing(DirectoryListing listing, Consumer<DirectoryListing> callback) {
        List<FileStatus> entries = new ArrayList<>(listing.entries());
        AtomicInteger remainingCount = new AtomicInteger();
        for (int index = 0; index < entries.size(); index++) {
            int entryIndex = index;
            FileStatus entry = entries.get(index);
            if (hasOpenBlock(entry.locations())) {
                Consumer<FileStatus> onStatus = status -> {
                    entries.set(entryIndex, status);
                    if (remainingCount.decrementAndGet() == 0) {
                        callback.accept(new DirectoryListing(entries, listing.remainingCount()));
                    }
                };
                remainingCount.incrementAndGet();
                completeStatus(entry, onStatus, _ -> onStatus.accept(entry.withLocations(null)));
            }
        }
    }

    private void completeStatus(FileStatus status, Consumer<FileStatus> callback, Consumer<ClientException> onError) {
        completeLastBlock(
                requireNonNull(status.locations()),
                located -> callback.accept(status.withLocations(null)
                        .withLength(located.fileLength())
                        .withLastBlockId(
                                located.blocks().isEmpty()
                                        ? 0
                                        : located.blocks().getLast().block().blockId())),
                onError);
    }

    private void completeLastBlock(
            LocatedBlocks located, Consumer<LocatedBlocks> callback, Consumer<ClientException> onError) {
        LocatedBlock lastBlock = requireNonNull(located.lastBlock());
        measureBlock(lastBlock, measured -> {
            LocatedBlocks completed = VisibleLengths.completeLastBlock(located, lastBlock, measured);
            if (completed != null) {
                callback.accept(completed);
            } else {
                onError.accept(new ClientException(
                        ErrorKind.RETRIABLE,
                        "The length of open block " + lastBlock.block().blockId()
                                + " is unknown until more of its members answer, or its lease is recovered"));
            }
        });
    }

    private void measureBlock(LocatedBlock block, Consumer<MeasuredBlock> callback) {
        List<String> memberNames =
                block.nodes().stream().map(NodeLocation::name).toList();
        lengths.measureBlock(block.block().blockId(), memberNames, callback);
    }

    /** Repeats a stream's open while the length is unknown. A recovery can close the block meanwhile. */
    private final class StreamOpen<R> extends ForwardingReply<R> {
        private final CallContext context;
        private final ClientRequest<R> request;
        private final long deadlineNanos;

        StreamOpen(CallContext context, ClientRequest<R> request, Reply<R> reply, Duration timeout) {
            super(reply);
            this.context = context;
            this.request = request;
            deadlineNanos = clock.nowNanos() + timeout.toNanos();
        }

        @Override
        @SuppressWarnings("unchecked") // The result keeps its class.
        public void succeed(R result) {
            if (!needsLength(request, result)) {
                delegate.succeed(result);
                return;
            }
            FileStatus status = result instanceof Optional<?> found ? (FileStatus) found.orElseThrow() : null;
            LocatedBlocks located = status == null ? (LocatedBlocks) result : requireNonNull(status.locations());
            LocatedBlock lastBlock = requireNonNull(located.lastBlock());
            measureBlock(lastBlock, measured -> {
                if (mustWait(measured) && clock.nowNanos() - deadlineNanos < 0 && !isAbandoned()) {
                    applyLoop.schedule(POLL_INTERVAL, () -> handler.submit(context, request, this));
                    return;
                }
                LocatedBlocks amended = located.withLastBlock(VisibleLengths.locateForStream(lastBlock, measured));
                delegate.succeed((R) (status == null ? amended : Optional.of(status.withLocations(amended))));
            });
        }

        @Override
        public void fail(ClientException error) {
            delegate.fail(error);
        }

        /**
         * If this server reaches no member, the reader may. But a member that refuses connections or orders would refuse the reader after
         * its return, because only the server can decide for restarted members.
         */
        private static boolean mustWait(MeasuredBlock measured) {
            List<MemberAnswer> answers = measured.answers();
            boolean awaitsRestart = answers.stream().noneMatch(MemberAnswer::hasAnswered)
                    && !answers.stream().allMatch(answer -> answer.kind() == MemberAnswer.Kind.SILENT);
            return measured.decision().visibleLength().isEmpty()
                    && (awaitsRestart || answers.stream().anyMatch(MemberAnswer::isWitness));
        }
    }
}
