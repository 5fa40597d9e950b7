package org.keelfs.hdfs.member;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.transfer.WireFormat;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts each pipeline of hdfs-native with a member that has just answered a probe. That client recovers from any failure of
 * a later member, but fails its write if the first one does not answer the setup, and heartbeats show a failure only after a
 * second or more. Only the order in the reply changes. See journal/0540-rust-clients-and-failing-storage-nodes.md. Thread-safe.
 */
public final class FirstMemberSelector implements ClientService {
    private static final Logger LOG = LoggerFactory.getLogger(FirstMemberSelector.class);

    /** A wrong timeout costs only this delay and the locality of the first hop. */
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(200);

    private final ClientService delegate;
    private final int probeTimeoutMillis;
    private final @Nullable NodeAddress probeAddress;
    private final Map<NodeLocation, CompletableFuture<Boolean>> runningProbes = new ConcurrentHashMap<>();

    /** Unless {@code probeAddress} is null, it receives every probe, for a warm-up whose storage nodes do not exist. */
    public FirstMemberSelector(ClientService delegate, @Nullable NodeAddress probeAddress) {
        this(delegate, PROBE_TIMEOUT, probeAddress);
    }

    public FirstMemberSelector(ClientService delegate, Duration probeTimeout, @Nullable NodeAddress probeAddress) {
        this.delegate = delegate;
        this.probeAddress = probeAddress;
        this.probeTimeoutMillis = Math.toIntExact(probeTimeout.toMillis());
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        String writerName = switch (request) {
            case ClientRequest.AddBlock addition -> addition.clientName();
            case ClientRequest.Append append -> append.clientName();
            default -> null;
        };
        boolean reorders =
                writerName != null && ClientProfile.identifyWriter(writerName).needsLiveFirstMember();
        delegate.submit(context, request, reorders ? new ReorderingReply<>(reply) : reply);
    }

    /** Rotates the pipeline to the first member from {@code index} on that answers. Without one, it is unchanged. */
    private CompletableFuture<LocatedBlock> rotatePipeline(LocatedBlock block, int index) {
        if (block.nodes().size() < 2 || index == block.nodes().size()) {
            return CompletableFuture.completedFuture(block);
        }
        return probeNode(block.nodes().get(index)).thenCompose(answered -> {
            if (!answered) {
                return rotatePipeline(block, index + 1);
            }
            List<NodeLocation> members = new ArrayList<>(block.nodes());
            Collections.rotate(members, -index);
            return CompletableFuture.completedFuture(
                    new LocatedBlock(block.block(), block.offset(), members, block.tokenSource()));
        });
    }

    /** Concurrent calls share a probe, which bounds the sockets and threads at one for each node (I14). */
    private CompletableFuture<Boolean> probeNode(NodeLocation node) {
        CompletableFuture<Boolean> probe = new CompletableFuture<>();
        CompletableFuture<Boolean> runningProbe = runningProbes.putIfAbsent(node, probe);
        if (runningProbe != null) {
            return runningProbe;
        }
        Thread.startVirtualThread(() -> {
            boolean answered = sendProbe(node);
            runningProbes.remove(node, probe);
            probe.complete(answered);
        });
        // The socket's timeouts do not cover the resolution of a host name.
        return probe.completeOnTimeout(false, probeTimeoutMillis, TimeUnit.MILLISECONDS);
    }

    private boolean sendProbe(NodeLocation node) {
        try {
            DataPortClient.sendRequest(
                    Objects.requireNonNullElse(probeAddress, new NodeAddress(node.host(), node.transferPort())),
                    WireFormat.encodeProbe(),
                    probeTimeoutMillis);
            return true;
        } catch (IOException e) {
            LOG.debug("{} does not answer a probe: {}", node.name(), e.toString());
            return false;
        }
    }

    private CompletableFuture<?> reorderResult(Object result) {
        return switch (result) {
            case LocatedBlock block -> rotatePipeline(block, 0);
            case AppendResult(LocatedBlock lastBlock, var status)
            when lastBlock != null -> rotatePipeline(lastBlock, 0).thenApply(block -> new AppendResult(block, status));
            default -> CompletableFuture.completedFuture(result);
        };
    }

    private final class ReorderingReply<R> extends ForwardingReply<R> {
        ReorderingReply(Reply<R> reply) {
            super(reply);
        }

        @Override
        @SuppressWarnings("unchecked") // The result keeps its class.
        public void succeed(R result) {
            var _ = reorderResult(result).thenAccept(reordered -> delegate.succeed((R) reordered));
        }

        @Override
        public void fail(ClientException error) {
            delegate.fail(error);
        }
    }
}
