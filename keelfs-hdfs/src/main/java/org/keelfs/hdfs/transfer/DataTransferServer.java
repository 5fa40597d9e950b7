package org.keelfs.hdfs.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.TrustedNetworks;
import org.keelfs.hdfs.token.DataEncryptionKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts data connections, for one storage node or for many in one process. One thread accepts and enforces
 * timeouts; connection threads start on demand. Thread-safe.
 */
public final class DataTransferServer implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataTransferServer.class);

    /** Keeps a heartbeat within its 64 KiB. */
    private static final int MAX_REPORTED_PIPELINE_COUNT = 4096;

    private static final int ACCEPT_BACKLOG = 1024;

    /** Connections beyond the permitted reads and writes: idle and waiting ones, probes, and recoveries. */
    private static final int MAX_EXTRA_CONNECTION_COUNT = 1024;

    private final Configuration configuration;
    private final TransferSettings settings;
    private final DataHandshake handshake;
    private final Selector selector = Selector.open();
    private final SocketWatchdog watchdog = new SocketWatchdog();
    private final IdleConnections idleConnections = new IdleConnections(watchdog);
    private final SampleWindow checkDelays = new SampleWindow(Duration.ofSeconds(2));
    private final BufferPool buffers = new BufferPool();
    private final Set<Listener> listeners = ConcurrentHashMap.newKeySet();
    private final TransferThreads threads = new TransferThreads();

    @SuppressWarnings("ThreadPriorityCheck") // The node's JVM options map priorities to nice values.
    public DataTransferServer(Configuration configuration) throws IOException {
        this.configuration = configuration;
        this.settings = TransferSettings.from(configuration);
        handshake = SecuritySettings.isSecure(configuration)
                ? new SaslDataHandshake(new DataEncryptionKeys(
                        configuration.get(ClusterSettings.CLUSTER_ID), ClusterSecret.load(configuration)))
                : DataHandshake.NONE;
        // Probes take a node for dead if this thread waits behind thousands of runnable ones.
        Thread.ofPlatform()
                .name("transfer-acceptor")
                .priority(Thread.MAX_PRIORITY)
                .daemon()
                .start(this::acceptConnections);
    }

    /** Returns the number of writes in progress, each of which holds one packet buffer. */
    public int getWriteCount() {
        return buffers.getAcquiredCount();
    }

    /** Serves {@code replicas} on {@code address} until the result or this server is closed. */
    public Listener listen(InetSocketAddress address, ReplicaAccess replicas) throws IOException {
        TrustedNetworks trustedNetworks = TrustedNetworks.forListener(address, configuration);
        ServerSocketChannel channel = ServerSocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, ACCEPT_BACKLOG);
        } catch (IOException e) {
            channel.close();
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        Listener listener = new Listener(
                channel,
                new TransferContext(
                        replicas,
                        settings,
                        trustedNetworks,
                        handshake,
                        watchdog,
                        idleConnections,
                        buffers,
                        threads,
                        new PeerMonitor(watchdog, handshake, threads, this::getWriteCount)));
        listeners.add(listener);
        channel.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, listener);
        selector.wakeup();
        return listener;
    }

    @Override
    public void close() throws IOException {
        for (Listener listener : List.copyOf(listeners)) {
            listener.close();
        }
        selector.close();
        idleConnections.closeExpired(Long.MAX_VALUE);
    }

    private void acceptConnections() {
        long checkIntervalNanos = SocketWatchdog.CHECK_INTERVAL.toNanos();
        long lastCheckNanos = System.nanoTime();
        try {
            while (true) {
                long remainingNanos = lastCheckNanos + checkIntervalNanos - System.nanoTime();
                if (remainingNanos > 0) {
                    selector.select(
                            key -> ((Listener) key.attachment()).acceptConnection(),
                            TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
                } else {
                    lastCheckNanos = System.nanoTime();
                    checkDelays.addSample(TimeUnit.NANOSECONDS.toMillis(-remainingNanos));
                    runChecks();
                }
            }
        } catch (ClosedSelectorException e) {
            LOG.debug("The data transfer server has stopped");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot wait for data connections", e);
        }
    }

    private void runChecks() {
        threads.updatePriorities();
        idleConnections.closeExpired(watchdog.getNowMillis());
        try {
            watchdog.checkSockets();
            for (Listener listener : listeners) {
                listener.context.peers().checkPeers();
                listener.context.disks().checkCalls();
                listener.context.openPipelines().forEach(PacketLoop::extendClientTimeout);
            }
        } catch (OutOfMemoryError e) {
            // The JVM reports the operating system's thread limit so. This thread must outlive it.
            LOG.warn("Cannot start a thread for a probe: {}", e.toString());
        }
    }

    /** One node's port. Closing it also ends that node's connections. */
    public final class Listener implements Closeable {
        private final ServerSocketChannel channel;
        private final TransferContext context;
        private final Set<DataSocket> sockets = ConcurrentHashMap.newKeySet();

        private Listener(ServerSocketChannel channel, TransferContext context) {
            this.channel = channel;
            this.context = context;
        }

        public InetSocketAddress getAddress() throws IOException {
            return (InetSocketAddress) channel.getLocalAddress();
        }

        public TransferCounters getCounters() {
            return context.counters();
        }

        /** Returns the number of reads and writes in progress. */
        public int getRequestCount() {
            return context.reads().getActiveCount() + context.writes().getActiveCount();
        }

        /** Returns what this node observes of its disks and of other nodes. Never blocks. */
        public DataPathStatus.Builder describeDataPath() {
            return context.peers().getStatus().toBuilder()
                    .setDiskWaitMillis((int) context.disks().getMedianWaitMillis())
                    .setSchedulingDelayMillis((int) checkDelays.getMedianMillis())
                    .setSaturated(
                            context.reads().isSaturated() || context.writes().isSaturated())
                    .addAllWrittenBlockIds(listWrittenBlockIds(watchdog.getNowMillis()));
        }

        /** Returns the blocks whose pipelines work at the watchdog's time {@code nowMillis}. */
        List<Long> listWrittenBlockIds(long nowMillis) {
            return context.openPipelines().stream()
                    .filter(pipeline -> pipeline.isWorking(nowMillis))
                    .limit(MAX_REPORTED_PIPELINE_COUNT)
                    .map(PacketLoop::getBlockId)
                    .toList();
        }

        /** Returns whether the block's writer has a pipeline of one to each member. Never blocks. */
        public boolean isFanOutBlock(long blockId) {
            return context.fanOutBlocks().containsBlock(blockId);
        }

        /** Records whether the active server suspects this node as UNREACHABLE. Never blocks. */
        public void setUnreachable(boolean unreachable) {
            context.peers().setLocalNodeUnreachable(unreachable);
        }

        /** Returns whether this node sends or receives the replica of a pipeline's replacement member. */
        public boolean hasTransfers() {
            return !context.transferSockets().isEmpty();
        }

        /** Returns whether a read is in progress that would fail if this process exited. */
        public boolean hasRustReads() {
            return !context.rustReads().isEmpty();
        }

        /**
         * Sends the writers to other nodes that have written less than {@code minByteCount} since the previous call, or since their
         * start. Returns whether any other remains.
         */
        public boolean endSlowPipelines(long minByteCount) {
            for (PacketLoop pipeline : context.openPipelines()) {
                if (pipeline.measureProgress() < minByteCount) {
                    context.openPipelines().remove(pipeline);
                    threads.execute(pipeline::reportRestart);
                }
            }
            return !context.openPipelines().isEmpty();
        }

        /** Refuses new connections, and sends each writer and Rust reader to other nodes. Repeatable. */
        public void announceRestart() throws IOException {
            channel.close();
            selector.wakeup();
            endSlowPipelines(Long.MAX_VALUE);
            for (PacketSender sender : context.rustReads()) {
                sender.requestEnd();
            }
        }

        @Override
        public void close() throws IOException {
            listeners.remove(this);
            channel.close();
            selector.wakeup();
            sockets.forEach(DataSocket::abort);
        }

        private void acceptConnection() {
            try {
                SocketChannel accepted = channel.accept();
                if (accepted != null) {
                    startConnection(accepted);
                }
            } catch (IOException e) {
                // Without free file descriptors the connection stays pending, and the selector would spin.
                LOG.warn("Cannot accept a data connection: {}", e.toString());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        }

        private void startConnection(SocketChannel accepted) throws IOException {
            InetSocketAddress peer = (InetSocketAddress) accepted.getRemoteAddress();
            boolean trusted = context.trustedNetworks().contains(peer);
            if (!trusted
                    || sockets.size()
                            >= context.reads().getCapacity()
                                    + context.writes().getCapacity()
                                    + MAX_EXTRA_CONNECTION_COUNT) {
                String keyName = (trusted ? TransferSettings.MAX_CONNECTIONS : RpcSettings.TRUSTED_NETWORKS).name();
                LOG.warn("Refused a data connection from {} because of {}", peer, keyName);
                accepted.close();
                return;
            }
            accepted.setOption(StandardSocketOptions.TCP_NODELAY, true);
            DataSocket socket = watchdog.watchChannel(accepted, DataConnection.REQUEST_TIMEOUT);
            sockets.add(socket);
            try {
                threads.execute(() -> {
                    try {
                        new DataConnection(context, socket, peer).serveRequests();
                    } finally {
                        sockets.remove(socket);
                    }
                });
            } catch (OutOfMemoryError e) {
                // The JVM reports the operating system's thread limit so. This thread must outlive it.
                sockets.remove(socket);
                socket.close();
                throw new IOException("Cannot start a thread for " + peer, e);
            }
        }
    }
}
