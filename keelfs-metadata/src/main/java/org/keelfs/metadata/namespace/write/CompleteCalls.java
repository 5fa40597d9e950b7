package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.proto.CloseEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Closes a file once every block that its writer wrote has the minimum number of reported replicas (I5). A call that
 * overtakes the incremental reports is held without a thread, because a refusal would put the client to sleep for 400 ms.
 */
public final class CompleteCalls {
    /** Replicas in a full report raise no incremental report, so held calls are also run again at this interval. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The calls held for one file. They share a deadline, so that a client's timeouts and retries do not extend it. */
    private record Hold(long deadlineNanos, List<Call> calls) {}

    private final NamespaceState state;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final StorageCluster cluster;
    private final LeaseManager leaseManager;
    private final EditWriter edits;
    private final EventLoop loop;
    private final Clock clock;
    private final Supplier<Duration> timeout;
    private final Int2ObjectMap<Hold> holdsByFile = new Int2ObjectLinkedOpenHashMap<>();
    private boolean pollScheduled;

    public CompleteCalls(CallSupport support, LeaseManager leaseManager, EventLoop loop, Clock clock) {
        this.state = support.state();
        this.inodes = state.getInodes();
        this.blocks = state.getFileBlocks();
        this.cluster = support.cluster();
        this.leaseManager = leaseManager;
        this.edits = support.edits();
        this.loop = loop;
        this.clock = clock;
        this.timeout = support.configuration().watch(NamespaceSettings.COMPLETE_TIMEOUT);
    }

    /** Returns null while the call is held. */
    @Nullable
    public Boolean complete(Call call, Complete request) throws ClientException {
        int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
        if (tryClose(call.getUser(), file, request, edit -> edits.appendCallEdit(call, edit))) {
            return true;
        }
        holdCall(file, call);
        return null;
    }

    /** Returns whether {@code file} is closed as {@code request} states, or false if it lacks reported replicas. */
    boolean tryClose(User user, int file, Complete request, Consumer<NamespaceEdit.Builder> appender)
            throws ClientException {
        if (isClosedWith(file, request.last())) {
            return true;
        }
        Lease lease = leaseManager.requireStreamLease(user, file, request.clientName(), request.fileId());
        long lastLength = PipelineCalls.getFinalLength(blocks, lease, request.last());
        if (!hasReportedReplicas(lease, lastLength)) {
            return false;
        }
        CloseEdit.Builder edit = CloseEdit.newBuilder().setInode(file).setLastLength(lastLength);
        appender.accept(NamespaceEdit.newBuilder().setClose(edit));
        return true;
    }

    public void onIncrementalReport(long blockId) {
        if (!holdsByFile.isEmpty()) {
            resumeCalls(blocks.findOwner(blockId));
        }
    }

    /**
     * Recognizes a repeat from its arguments. A lease recovery raises the generation stamp, so a fenced writer's block
     * never matches.
     */
    private boolean isClosedWith(int file, @Nullable BlockVersion last) {
        if (file == 0 || inodes.isDirectory(file) || state.isOpenForWriting(file)) {
            return false;
        }
        long lastBlockId = blocks.getLastBlock(file);
        return last == null ? lastBlockId == 0 : lastBlockId != 0 && last.equals(blocks.getVersion(lastBlockId));
    }

    /** Returns whether enough replicas are reported to close the open block at {@code length}; 0 needs none. */
    boolean isOpenBlockFinalized(Lease lease, long length) {
        if (length == 0) {
            return true;
        }
        long blockId = blocks.findOpenBlock(lease.getInode());
        BlockVersion block =
                new BlockVersion(blockId, blocks.getVersion(blockId).generation(), length);
        return cluster.replicas().countFinalizedReplicas(block) >= lease.getMinReplicaCount();
    }

    private boolean hasReportedReplicas(Lease lease, long lastLength) {
        if (!isOpenBlockFinalized(lease, lastLength)) {
            return false;
        }
        int file = lease.getInode();
        long openBlockId = blocks.findOpenBlock(file);
        for (long blockId = blocks.getBlockAt(file, lease.getFirstWrittenBlockIndex());
                blockId != 0 && blockId != openBlockId;
                blockId = blocks.getNextBlock(blockId)) {
            if (cluster.replicas().getCurrentNodes(blockId).length < lease.getLowestMinReplicaCount()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Holds the call, or fails it once the file's calls have been held for long enough. It never returns false to the
     * client, which would give up after one RPC timeout.
     */
    void holdCall(int file, Call call) throws ClientException {
        if (!tryHoldCall(file, call, timeout.get())) {
            throw new ClientException(
                    cluster.replicas().hasUnaccountedVolume() ? ErrorKind.RETRIABLE : ErrorKind.IO,
                    "Cannot close file " + inodes.getFileId(file) + ": a block has too few reported replicas");
        }
    }

    /** Returns false instead of holding the call if the file's calls have been held for {@code holdTimeout}. */
    boolean tryHoldCall(int file, Call call, Duration holdTimeout) {
        Hold hold = holdsByFile.computeIfAbsent(
                file, _ -> new Hold(clock.nowNanos() + holdTimeout.toNanos(), new ArrayList<>()));
        if (clock.nowNanos() - hold.deadlineNanos() >= 0) {
            return false;
        }
        hold.calls().add(call);
        if (!pollScheduled) {
            pollScheduled = true;
            loop.schedule(POLL_INTERVAL, () -> {
                pollScheduled = false;
                for (int heldFile : holdsByFile.keySet().toIntArray()) {
                    resumeCalls(heldFile);
                }
            });
        }
        return true;
    }

    private void resumeCalls(int file) {
        Hold hold = holdsByFile.get(file);
        if (hold == null) {
            return;
        }
        List<Call> calls = List.copyOf(hold.calls());
        hold.calls().clear();
        calls.forEach(Call::resume);
        if (hold.calls().isEmpty()) {
            holdsByFile.remove(file);
        }
    }
}
