package org.keelfs.storage.copy;

import java.util.concurrent.Executor;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.storage.replica.ReplicaStore;

/** What a node's copies in one direction share. */
record TransferContext(EventLoop loop, Executor workers, ReplicaStore store, BandwidthLimiter limiter) {}
