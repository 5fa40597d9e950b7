package org.keelfs.hdfs.transfer;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Decides when one pipeline member syncs. It does no I/O, and is not thread-safe.
 *
 * <p>Without early acks, any packet can end a flush, so every ack waits for a sync. With them, only the acks of sync points do:
 * packets with {@code syncBlock}, and a block's last. Readers then see the bytes up to the latest acknowledged sync point. The
 * first member inserts sync points of its own, so that a stream that never flushes becomes visible too, and all members sync at once.
 */
final class SyncSchedule {
    /** One sync covers all packets that have arrived. Further ones defer it, and so the acks, for at most this long. */
    private static final long MAX_DEFERRAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final int MAX_SUCCESSOR_TIMEOUT_MILLIS = 10;

    /** Fewer than the six packets of the smallest window, so that a sender keeps sending. */
    private static final int MAX_EARLY_ACK_BATCH_COUNT = 4;

    /** How long a full packet with an early ack stays invisible. */
    private static final long STREAMING_SYNC_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A short packet precedes a block's last packet, or ends Go's {@code Flush}, whose caller expects readers to see it soon. */
    private static final long FLUSH_SYNC_DELAY_NANOS = Duration.ofMillis(50).toNanos();

    private final boolean earlyAcks;
    private final boolean syncsEveryPacket;
    private final boolean firstMember;
    private long receivedLength;
    private long visibleLength;
    private boolean syncRequired;
    private boolean deferred;
    private long deferralDeadlineNanos;
    private OptionalLong syncPointDeadlineNanos = OptionalLong.empty();
    private long lastSyncNanos;
    private int maxDataBytes;
    private int unsyncedPacketCount;

    /** The most packets that one sync has covered, which approaches the sender's window. */
    private int windowPacketCount;

    private int deferredAckCount;

    SyncSchedule(boolean earlyAcks, boolean syncOnFlush, boolean firstMember) {
        this.earlyAcks = earlyAcks;
        this.syncsEveryPacket = syncOnFlush && !earlyAcks;
        this.firstMember = firstMember;
    }

    /** Records a packet that has been written. */
    void addPacket(Packet packet, long nowNanos) {
        boolean syncPoint = packet.header().getSyncBlock() || packet.header().getLastPacketInBlock();
        if (!packet.isHeartbeat()) {
            receivedLength = Math.max(receivedLength, packet.getEndOffset());
            maxDataBytes = Math.max(maxDataBytes, packet.header().getDataLen());
            unsyncedPacketCount++;
        }
        if (syncPoint || !earlyAcks) {
            visibleLength = receivedLength;
            syncPointDeadlineNanos = OptionalLong.empty();
        } else if (firstMember && receivedLength > visibleLength) {
            long deadlineNanos = nowNanos + (packet.isFull() ? STREAMING_SYNC_DELAY_NANOS : FLUSH_SYNC_DELAY_NANOS);
            if (!packet.isHeartbeat() && deadlineNanos - syncPointDeadlineNanos.orElse(deadlineNanos) <= 0) {
                syncPointDeadlineNanos = OptionalLong.of(deadlineNanos);
            }
        }
        syncRequired |= syncPoint || (syncsEveryPacket && !packet.isHeartbeat());
    }

    /** Returns the length that readers may see once the latest packet is acknowledged. */
    long getVisibleLength() {
        return visibleLength;
    }

    /** Returns when this member must insert {@link Packet#createSyncPoint}, if no packet is one until then. */
    OptionalLong getSyncPointDeadlineNanos() {
        return syncPointDeadlineNanos;
    }

    /** Returns whether a byte that readers may see only after a sync has had none. */
    boolean hasUnsyncedData() {
        return syncRequired || receivedLength > visibleLength;
    }

    /** Returns whether the acks of the packets since the last sync must wait for another. */
    boolean isSyncRequired() {
        return syncRequired;
    }

    /**
     * Returns how long a sync should wait for the successor of {@code packet}, so that it covers the sender's whole window. None follows a
     * short packet, which ends a flush, or a full window. A flush that ends exactly on a packet boundary takes half a sync, or 1 ms, longer.
     */
    int getSuccessorTimeoutMillis(Packet packet) {
        boolean expectsSuccessor = syncsEveryPacket
                && packet.isFull()
                && packet.header().getDataLen() == maxDataBytes
                && !packet.header().getSyncBlock()
                && unsyncedPacketCount != windowPacketCount;
        return expectsSuccessor
                ? Math.clamp(Duration.ofNanos(lastSyncNanos / 2).toMillis(), 1, MAX_SUCCESSOR_TIMEOUT_MILLIS)
                : 0;
    }

    /** Returns whether a required sync is left to the successor of {@code packet}, which has begun to arrive. */
    boolean deferSync(Packet packet, long nowNanos) {
        if (!deferred) {
            deferred = true;
            deferralDeadlineNanos = nowNanos + MAX_DEFERRAL_NANOS;
        }
        return !packet.isHeartbeat() && nowNanos - deferralDeadlineNanos < 0;
    }

    /** Returns whether an ack that needs no sync is sent together with its successor's, which saves wake-ups on a busy member. */
    boolean deferEarlyAck(boolean hasSuccessor) {
        deferredAckCount = earlyAcks && hasSuccessor ? (deferredAckCount + 1) % MAX_EARLY_ACK_BATCH_COUNT : 0;
        return deferredAckCount > 0;
    }

    void recordSync(long durationNanos) {
        lastSyncNanos = durationNanos;
        windowPacketCount = Math.max(windowPacketCount, unsyncedPacketCount);
        unsyncedPacketCount = 0;
        syncRequired = false;
        deferred = false;
    }
}
