package org.keelfs.hdfs.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockVersion;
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
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;

/**
 * Asks the members of an open last block for their lengths before a reader gets its locations or its length, and amends the reply as {@link
 * VisibleLengths} decides. Thread-safe.
 */
public final class OpenBlockLocator implements ClientService {
    /** How long one member may be silent before the next is asked too. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    /** The same while no length is recorded, when every member's answer can lower the result. */
    private static final Duration UNRECORDED_HEDGE_DELAY = Duration.ofSeconds(1);

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

    /** How long a Java stream's open waits for a length. That client's own retries reuse its first reply. */
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Bounds the sockets (I14). */
    private static final int MAX_RUNNING_COUNT = 2048;

    /** Leaves permits for the other nodes while a whole rack is silent. */
    private static final int MAX_RUNNING_COUNT_PER_NODE = 32;

    private final ClientService delegate;
    private final TailTransfers tailTransfers;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
    private final Map<String, Semaphore> permitsByNode = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public OpenBlockLocator(ClientService delegate, BlockTokens tokens) {
        this.delegate = delegate;
        this.tailTransfers = new TailTransfers(tokens);
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        Function<Object, CompletableFuture<?>> amendment = switch (request) {
            case GetBlockLocations locations
            when locations.purpose() == Purpose.WHOLE_READ -> result -> resolveLength((LocatedBlocks) result);
            case GetBlockLocations locations
            when locations.offset() == 0 ->
                result -> amendLocations(
                        result,
                        () -> repeatRequest(context, request),
                        locations.purpose() != Purpose.RANGE && locations.mayHavePrefetchLength()
                                ? OPEN_TIMEOUT
                                : Duration.ZERO);
            case GetFileInfo info
            when info.needTokens() ->
                result -> amendLocations(result, () -> repeatRequest(context, request), OPEN_TIMEOUT);
            case GetFileInfo info when info.needOpenBlock() -> amendIfPresent(FileStatus.class, this::resolveStatus);
            case GetListing listing
            when listing.needOpenBlock() -> amendIfPresent(DirectoryListing.class, this::resolveListing);
            default -> null;
        };
        delegate.submit(context, request, amendment == null ? reply : new AmendedReply<>(reply, amendment));
    }

    private static <T> Function<Object, CompletableFuture<?>> amendIfPresent(
            Class<T> type, Function<T, CompletableFuture<T>> amendment) {
        return result -> result instanceof Optional<?> found && found.isPresent()
                ? amendment.apply(type.cast(found.get())).thenApply(Optional::of)
                : CompletableFuture.completedFuture(result);
    }

    /** {@code result} is the locations or the optional status of a file, and {@code refresher} returns a newer one. */
    private CompletableFuture<?> amendLocations(Object result, Supplier<?> refresher, Duration timeout) {
        return findOpenLocations(result) == null
                ? CompletableFuture.completedFuture(result)
                : CompletableFuture.supplyAsync(() -> awaitLocations(result, refresher, timeout), threads);
    }

    /** Repeats the request and the queries while the length is unknown, for up to {@code timeout}. A recovery can close the block meanwhile. */
    private Object awaitLocations(Object firstResult, Supplier<?> refresher, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Object result = firstResult; ; result = refresher.get()) {
            LocatedBlocks located = findOpenLocations(result);
            if (located == null) {
                return result;
            }
            LocatedBlock block = Objects.requireNonNull(located.lastBlock());
            List<MemberLength> answers = collectAnswers(located, block);
            LocatedBlock amended = VisibleLengths.applyAnswers(block, answers, located.mayAppendWithoutNewStamp());
            // Members that return would refuse the reader, because only the server can decide for restarted ones.
            boolean awaitsRestart = answers.stream().allMatch(MemberLength::isUnknown)
                    && !answers.stream().allMatch(MemberLength.NO_ANSWER::equals);
            if ((!amended.nodes().isEmpty() && !awaitsRestart) || System.nanoTime() - deadlineNanos >= 0) {
                return result instanceof Optional<?> found
                        ? found.map(status -> replaceLocations((FileStatus) status, located.withLastBlock(amended)))
                        : located.withLastBlock(amended);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Returns the locations in {@code result} if they end with an open block, or null. */
    private static @Nullable LocatedBlocks findOpenLocations(Object result) {
        LocatedBlocks located = result instanceof Optional<?> found
                ? found.map(status -> ((FileStatus) status).locations()).orElse(null)
                : (LocatedBlocks) result;
        return located == null || located.lastBlock() == null || located.lastBlockComplete() ? null : located;
    }

    /** Blocks until the delegate answers. A refusal is the cause of the {@link java.util.concurrent.CompletionException}. */
    private <R> R repeatRequest(CallContext context, ClientRequest<R> request) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        delegate.submit(context, request, new Reply<>() {
            @Override
            public void succeed(R result) {
                answer.complete(result);
            }

            @Override
            public void fail(ClientException error) {
                answer.completeExceptionally(error);
            }
        });
        return answer.join();
    }

    /** A file of unknown length keeps the recorded one, so that it does not fail the listing of its directory. */
    private CompletableFuture<DirectoryListing> resolveListing(DirectoryListing listing) {
        List<CompletableFuture<FileStatus>> entries = listing.entries().stream()
                .map(entry -> resolveStatus(entry).exceptionally(_ -> replaceLocations(entry, null)))
                .toList();
        return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new DirectoryListing(
                        entries.stream().map(CompletableFuture::join).toList(), listing.remainingCount()));
    }

    private CompletableFuture<FileStatus> resolveStatus(FileStatus status) {
        LocatedBlocks recorded = status.locations();
        return recorded == null
                ? CompletableFuture.completedFuture(status)
                : resolveLength(recorded)
                        .thenApply(located -> replaceLocations(status, null)
                                .withLength(located.fileLength())
                                .withLastBlockId(
                                        located.blocks().isEmpty()
                                                ? 0
                                                : located.blocks()
                                                        .getLast()
                                                        .block()
                                                        .blockId()));
    }

    /** Presents the visible bytes of an open block as those of a closed one. */
    private CompletableFuture<LocatedBlocks> resolveLength(LocatedBlocks located) {
        LocatedBlock lastBlock = located.lastBlock();
        if (lastBlock == null || located.lastBlockComplete()) {
            return CompletableFuture.completedFuture(located);
        }
        return CompletableFuture.supplyAsync(
                        () -> VisibleLengths.resolveLength(lastBlock, collectAnswers(located, lastBlock)), threads)
                .thenCompose(resolved -> resolved.isPresent()
                        ? CompletableFuture.completedFuture(completeLastBlock(located, resolved.get()))
                        : CompletableFuture.failedFuture(new ClientException(
                                ErrorKind.RETRIABLE,
                                "The length of open block " + lastBlock.block().blockId()
                                        + " is unknown until more of its members answer, or its lease is recovered")));
    }

    private static LocatedBlocks completeLastBlock(LocatedBlocks located, LocatedBlock lastBlock) {
        List<LocatedBlock> blocks = new ArrayList<>(located.blocks());
        blocks.removeIf(block -> block.offset() == lastBlock.offset());
        if (lastBlock.block().length() > 0) {
            blocks.add(lastBlock);
        }
        return new LocatedBlocks(
                located.fileId(),
                lastBlock.offset() + lastBlock.block().length(),
                located.underConstruction(),
                blocks,
                lastBlock,
                true,
                null,
                located.underConstruction(),
                Map.of(),
                located.truncateMarker());
    }

    private List<MemberLength> collectAnswers(LocatedBlocks located, LocatedBlock block) {
        try {
            List<MemberLength> answers = queryMembers(block, located);
            return VisibleLengths.needsTailTransfer(answers, block.block().length())
                            && awaitTailTransfers(block, answers)
                    ? queryMembers(block, located)
                    : answers;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Collections.nCopies(block.nodes().size(), MemberLength.NO_ANSWER);
        }
    }

    /** Returns whether the transfers have ended within the query timeout. Slower ones continue, for the reader's next attempt. */
    private boolean awaitTailTransfers(LocatedBlock block, List<MemberLength> answers) throws InterruptedException {
        try {
            tailTransfers.extendReplicas(block, answers).get(QUERY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (ExecutionException | TimeoutException e) {
            return false;
        }
    }

    /** Blocks until the member answers, or the thread is interrupted. */
    private MemberLength queryWithPermits(NodeLocation member, BlockVersion block, LocatedBlocks located)
            throws InterruptedException {
        Semaphore nodePermits =
                permitsByNode.computeIfAbsent(member.name(), _ -> new Semaphore(MAX_RUNNING_COUNT_PER_NODE, true));
        nodePermits.acquire();
        try {
            permits.acquire();
            try {
                return MemberLength.queryMember(member, block, located, (int) QUERY_TIMEOUT.toMillis());
            } finally {
                permits.release();
            }
        } finally {
            nodePermits.release();
        }
    }

    /** Asks the members in turn until one can answer the reader. While no length is recorded, it asks all of them. */
    private List<MemberLength> queryMembers(LocatedBlock block, LocatedBlocks located) throws InterruptedException {
        CompletionService<MemberLength> completions = new ExecutorCompletionService<>(threads);
        List<Future<MemberLength>> queries = new ArrayList<>();
        boolean recorded = block.block().length() > 0;
        Duration hedgeDelay = recorded ? HEDGE_DELAY : UNRECORDED_HEDGE_DELAY;
        int memberCount = block.nodes().size();
        long deadlineNanos = System.nanoTime() + QUERY_TIMEOUT.toNanos();
        try {
            for (NodeLocation member : block.nodes()) {
                if (!recorded || !canAnswerReader(queries)) {
                    queries.add(completions.submit(() -> queryWithPermits(member, block.block(), located)));
                    var _ = completions.poll(
                            Math.min(hedgeDelay.toNanos(), deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
                }
            }
            while (!queries.stream().allMatch(Future::isDone)
                    && !canAnswerReader(queries)
                    && deadlineNanos - System.nanoTime() > 0) {
                var _ = completions.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
            return IntStream.range(0, memberCount)
                    .mapToObj(index -> index < queries.size() ? getAnswer(queries.get(index)) : MemberLength.NO_ANSWER)
                    .toList();
        } finally {
            // Interrupting a virtual thread closes its socket.
            queries.forEach(query -> query.cancel(true));
        }
    }

    private static boolean canAnswerReader(List<Future<MemberLength>> queries) {
        return queries.stream().anyMatch(query -> getAnswer(query).canAnswerReader());
    }

    private static MemberLength getAnswer(Future<MemberLength> query) {
        return query.state() == Future.State.SUCCESS ? query.resultNow() : MemberLength.NO_ANSWER;
    }

    private static FileStatus replaceLocations(FileStatus status, @Nullable LocatedBlocks locations) {
        return new FileStatus(
                status.fileId(),
                status.name(),
                status.directory(),
                status.length(),
                status.replication(),
                status.blockSize(),
                status.modificationTime(),
                status.accessTime(),
                status.permission(),
                status.hasAcl(),
                status.owner(),
                status.group(),
                status.childCount(),
                locations,
                status.lastBlockId());
    }
}
