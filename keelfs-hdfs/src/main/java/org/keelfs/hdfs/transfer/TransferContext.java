package org.keelfs.hdfs.transfer;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.hdfs.rpc.TrustedNetworks;

/**
 * What the operations of one listener share.
 *
 * @param missingReplicas the blocks with acknowledged bytes whose pipeline recovery found no replica on this node
 * @param fanOutBlocks the blocks of a {@linkplain PipelineClient#isFanOutWriter fan-out writer}
 */
record TransferContext(
        ReplicaAccess replicas,
        TransferSettings settings,
        TrustedNetworks trustedNetworks,
        DataHandshake handshake,
        SocketWatchdog watchdog,
        IdleConnections idleConnections,
        BufferPool buffers,
        TransferThreads threads,
        PeerMonitor peers,
        DiskMonitor disks,
        RequestLimiter reads,
        RequestLimiter writes,
        Set<PacketLoop> openPipelines,
        Set<PacketSender> rustReads,
        Set<DataSocket> transferSockets,
        RecentBlockIds missingReplicas,
        RecentBlockIds fanOutBlocks,
        TransferCounters counters) {
    TransferContext(
            ReplicaAccess replicas,
            TransferSettings settings,
            TrustedNetworks trustedNetworks,
            DataHandshake handshake,
            SocketWatchdog watchdog,
            IdleConnections idleConnections,
            BufferPool buffers,
            TransferThreads threads,
            PeerMonitor peers) {
        this(
                replicas,
                settings,
                trustedNetworks,
                handshake,
                watchdog,
                idleConnections,
                buffers,
                threads,
                peers,
                new DiskMonitor(replicas, peers, threads),
                new RequestLimiter(
                        TransferSettings.MAX_CONNECTIONS.name(),
                        settings.maxConnections(),
                        settings.pipelineTimeoutSource()),
                new RequestLimiter(
                        TransferSettings.MAX_PIPELINES.name(),
                        settings.maxPipelines(),
                        settings.pipelineTimeoutSource()),
                ConcurrentHashMap.newKeySet(),
                ConcurrentHashMap.newKeySet(),
                ConcurrentHashMap.newKeySet(),
                new RecentBlockIds(),
                new RecentBlockIds(),
                new TransferCounters());
    }
}
