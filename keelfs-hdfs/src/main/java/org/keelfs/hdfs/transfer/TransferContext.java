package org.keelfs.hdfs.transfer;

import java.util.concurrent.Executor;
import org.keelfs.hdfs.rpc.TrustedNetworks;

/** What the operations of one listener share. */
record TransferContext(
        ReplicaAccess replicas,
        TransferSettings settings,
        TrustedNetworks trustedNetworks,
        SocketWatchdog watchdog,
        IdleConnections idleConnections,
        BufferPool buffers,
        Executor threads) {}
