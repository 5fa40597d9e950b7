package org.keelfs.hdfs.rpc;

import io.netty.buffer.ByteBuf;

/** A channel that can send a response without its pipeline, outbound buffer and flush. */
public interface UnbufferedChannel {
    /** Sends a copy of {@code frame}, or returns false if it must be written normally. No earlier write may be pending. */
    boolean trySendFrame(ByteBuf frame);
}
