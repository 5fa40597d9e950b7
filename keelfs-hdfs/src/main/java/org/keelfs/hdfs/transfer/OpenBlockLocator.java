package org.keelfs.hdfs.transfer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;

/**
 * Asks the members of an open last block for their lengths before a reader gets its locations, and amends the reply as {@link
 * VisibleLengths} decides. Thread-safe.
 */
public final class OpenBlockLocator implements ClientService {
    /** How long one member may be silent before the next is asked too. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    /** The same while no length is recorded, when every member's answer can lower the result. */
    private static final Duration UNRECORDED_HEDGE_DELAY = Duration.ofSeconds(1);

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

    /** Bounds the sockets (I14). */
    private static final int MAX_RUNNING_COUNT = 256;

    private final ClientService delegate;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public OpenBlockLocator(ClientService delegate) {
        this.delegate = delegate;
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        boolean opensFile = (request instanceof ClientRequest.GetBlockLocations locations && locations.offset() == 0)
                || (request instanceof ClientRequest.GetFileInfo info && info.needTokens());
        delegate.submit(context, request, opensFile ? new AmendedReply<>(reply, this::amendResult) : reply);
    }

    private CompletableFuture<?> amendResult(Object result) {
        if (result instanceof Optional<?> found
                && found.orElse(null) instanceof FileStatus status
                && status.locations() != null) {
            return amendLocations(status.locations())
                    .thenApply(located -> Optional.of(replaceLocations(status, located)));
        }
        return result instanceof LocatedBlocks located
                ? amendLocations(located)
                : CompletableFuture.completedFuture(result);
    }

    private CompletableFuture<LocatedBlocks> amendLocations(LocatedBlocks located) {
        LocatedBlock lastBlock = located.lastBlock();
        return lastBlock == null || located.lastBlockComplete()
                ? CompletableFuture.completedFuture(located)
                : CompletableFuture.supplyAsync(() -> located.withLastBlock(amendBlock(lastBlock)), threads);
    }

    /** An unchanged block is safe too, because a member that does not know the acknowledged length refuses the reader. */
    private LocatedBlock amendBlock(LocatedBlock block) {
        try {
            if (permits.tryAcquire(QUERY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    return VisibleLengths.applyAnswers(block, queryMembers(block));
                } finally {
                    permits.release();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return block;
    }

    /** Asks the members in turn until one can answer the reader. While no length is recorded, it asks all of them. */
    private List<MemberLength> queryMembers(LocatedBlock block) throws InterruptedException {
        CompletionService<MemberLength> completions = new ExecutorCompletionService<>(threads);
        List<Future<MemberLength>> queries = new ArrayList<>();
        boolean recorded = block.block().length() > 0;
        Duration hedgeDelay = recorded ? HEDGE_DELAY : UNRECORDED_HEDGE_DELAY;
        int memberCount = block.nodes().size();
        long deadlineNanos = System.nanoTime() + QUERY_TIMEOUT.toNanos();
        try {
            for (NodeLocation member : block.nodes()) {
                if (!recorded || !canAnswerReader(queries)) {
                    queries.add(completions.submit(
                            () -> MemberLength.queryMember(member, block.block(), (int) QUERY_TIMEOUT.toMillis())));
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

    private static FileStatus replaceLocations(FileStatus status, LocatedBlocks locations) {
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
                locations);
    }
}
