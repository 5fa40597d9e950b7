package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores, forwards and acknowledges the packets of one pipeline member.
 *
 * <p>A sender of short, single packets waits for each ack, as for a small file or a flush, so this thread reads the next
 * member's ack itself. A second thread takes that over once the sender streams.
 */
final class PacketLoop {
    private static final Logger LOG = LoggerFactory.getLogger(PacketLoop.class);

    private static final long KEEPALIVE_INTERVAL_MILLIS = 2000;

    /** An idle client sends a heartbeat packet at least every 30 s. */
    private static final long MAX_PACKET_INTERVAL_MILLIS = 45_000;

    /**
     * The generated configuration makes a client send a heartbeat every 625 ms, and forwarding it wakes every member. So a stream that has
     * had no data for this long has only one forwarded in each such interval.
     */
    private static final long FORWARDED_HEARTBEAT_INTERVAL_MILLIS = 5000;

    /** A small file's data and its sync point. */
    private static final int MAX_INLINE_ACK_COUNT = 2;

    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

    private final TransferContext context;
    private final long blockId;
    private final boolean firstMember;
    private final boolean receivesConfirmations;
    private final boolean receivesChecksums;
    private final int downstreamCount;
    private final DataSocket upstream;
    private final @Nullable WriteTarget target;
    private final @Nullable DataSocket downstream;
    private final DiskWatch disk;
    private final ReplicaWriter writer;
    private final ChecksumFormat format;
    private final PipelineAcks acks;
    private final SyncSchedule syncs;
    private final Duration diskTimeout;
    private volatile long lastPacketMillis;
    private boolean ackThreadStarted;
    private long lastDataMillis;

    /** The replica's length at the latest {@link #measureProgress}. */
    private long measuredLength;

    PacketLoop(
            TransferContext context,
            PipelineClient client,
            DataSocket upstream,
            @Nullable WriteTarget target,
            DiskWatch disk,
            ReplicaWriter writer,
            ChecksumFormat format,
            boolean earlyAcks,
            SyncConfirmations confirmations) {
        OpWriteBlockProto request = client.request();
        this.lastPacketMillis = context.watchdog().getNowMillis();
        this.disk = disk;
        this.context = context;
        this.blockId = request.getHeader().getBaseHeader().getBlock().getBlockId();
        this.firstMember = !request.hasSource();
        this.receivesConfirmations = confirmations.received();
        this.receivesChecksums = request.getRequestedChecksum().getType() != ChecksumTypeProto.CHECKSUM_NULL;
        this.downstreamCount = request.getTargetsCount();
        this.upstream = upstream;
        this.target = target;
        this.downstream = target == null ? null : target.getSocket();
        this.writer = writer;
        this.measuredLength = writer.getLength();
        this.lastDataMillis = lastPacketMillis;
        this.format = format;
        this.acks =
                new PipelineAcks(client, upstream, target, context.settings(), context.peers(), writer, confirmations);
        this.syncs = new SyncSchedule(earlyAcks, context.settings().syncOnFlush(), firstMember);
        this.diskTimeout = context.settings().getDownstreamTimeout(request.getTargetsCount() + 1);
    }

    /** Returns when the connections can be closed, and whether the upstream one can carry another request instead. */
    boolean run() {
        context.openPipelines().add(this);
        try (PacketReceiver receiver =
                new PacketReceiver(upstream, format, receivesChecksums, context, downstreamCount)) {
            try {
                boolean expectingMore = true;
                while (expectingMore) {
                    expectingMore = dispatchPacket(receiver, getNextPacket(receiver));
                }
            } catch (IOException e) {
                acks.reportLocalFailure(e);
            }
            writer.close();
            // The end of the input says nothing about the acks: a client may half-close after its last packet.
            boolean complete = acks.awaitEnd();
            if (!complete) {
                context.counters().pipelineFailures().increment();
            }
            if (target != null && complete && !ackThreadStarted) {
                target.markReusable();
            }
            // A client can send a heartbeat after its last packet; a member forwards nothing after it.
            if (firstMember || !complete) {
                receiver.drainInput();
                return false;
            }
            return true;
        } finally {
            context.openPipelines().remove(this);
        }
    }

    long getBlockId() {
        return blockId;
    }

    /** Returns whether the pipeline has not ended, and still gets packets at the watchdog's time {@code nowMillis}. Never blocks. */
    boolean isWorking(long nowMillis) {
        return !acks.hasEnded() && nowMillis - lastPacketMillis <= MAX_PACKET_INTERVAL_MILLIS;
    }

    /** Returns the bytes written since the previous call. Only the thread that stops the node calls it. */
    long measureProgress() {
        long previousLength = measuredLength;
        measuredLength = writer.getLength();
        return measuredLength - previousLength;
    }

    /** Ends the pipeline because this node's process is about to exit. Thread-safe. */
    void reportRestart() {
        acks.reportRestart();
    }

    /**
     * A client that times out its only member fails the write, so while that member waits for its disk it sends heartbeat acks,
     * until the volume's own timeout. Called at each check of the watchdog; it never blocks.
     */
    void extendClientTimeout() {
        if (firstMember
                && downstream == null
                && context.watchdog().getNowMillis() % KEEPALIVE_INTERVAL_MILLIS == 0
                && disk.getWaitMillis() >= KEEPALIVE_INTERVAL_MILLIS) {
            context.threads().execute(acks::sendHeartbeatAck);
        }
    }

    /**
     * Returns the sender's next packet, or a sync point if one is due before it. If the input ends or fails, a scheduled sync point
     * runs first, so that readers see what a client has sent before its exit.
     */
    private Packet getNextPacket(PacketReceiver receiver) throws IOException {
        OptionalLong deadlineNanos = syncs.getSyncPointDeadlineNanos();
        if (deadlineNanos.isEmpty()) {
            return receiver.receivePacket();
        }
        int remainingMillis = (int) TimeUnit.NANOSECONDS.toMillis(deadlineNanos.getAsLong() - System.nanoTime());
        try {
            return remainingMillis > 0 && receiver.awaitNextPacket(remainingMillis)
                    ? receiver.receivePacket()
                    : Packet.createSyncPoint(format);
        } catch (IOException e) {
            if (handlePacket(receiver, Packet.createSyncPoint(format))) {
                acks.awaitAllAcks();
            }
            throw e;
        }
    }

    /** Returns whether more packets are expected. */
    private boolean dispatchPacket(PacketReceiver receiver, Packet packet) throws IOException {
        if (receivesConfirmations && packet.isConfirmation()) {
            return handleConfirmation(receiver, packet);
        }
        boolean clientHeartbeat = firstMember && packet.isHeartbeat() && !packet.isInsertedSyncPoint();
        long nowMillis = context.watchdog().getNowMillis();
        if (!clientHeartbeat) {
            lastDataMillis = nowMillis;
        } else if (nowMillis - lastDataMillis >= FORWARDED_HEARTBEAT_INTERVAL_MILLIS
                && nowMillis - lastPacketMillis < FORWARDED_HEARTBEAT_INTERVAL_MILLIS
                && acks.isIdle()) {
            acks.sendHeartbeatAck();
            return true;
        }
        return handlePacket(receiver, packet);
    }

    /**
     * Returns false after the last packet or a failure of a later member. The packet is written before it is forwarded, so
     * the last member never shows readers a byte that an earlier one lacks, or has refused because it is fenced. It is
     * synced afterwards, so all members sync at the same time.
     */
    private boolean handlePacket(PacketReceiver receiver, Packet packet) throws IOException {
        boolean last = packet.header().getLastPacketInBlock();
        // Readers see all bytes of a finalized replica, also after a restart, so every member must have synced them
        // first.
        if (last
                && firstMember
                && downstream != null
                && syncs.hasUnsyncedData()
                && !handlePacket(receiver, Packet.createSyncPoint(format))) {
            return false;
        }
        lastPacketMillis = context.watchdog().getNowMillis();
        runDiskStep(() -> writePacket(packet));
        // An inserted sync point is never deferred, and the input may have failed before it.
        boolean nextPacketStarted = !packet.isInsertedSyncPoint() && receiver.hasNextPacketStarted();
        syncs.addPacket(packet, System.nanoTime());
        if (!acks.addPacket(packet, syncs.getVisibleLength())) {
            return false;
        }
        DataSocket next = downstream;
        if (next != null && !forwardPacket(next, packet)) {
            startAckThread(next);
            return false;
        }
        if (next != null && (packet.isFull() || acks.getForwardedCount() > MAX_INLINE_ACK_COUNT)) {
            startAckThread(next);
        }
        if (next != null && last && acks.hasUnacknowledgedData()) {
            startAckThread(next);
            if (!acks.awaitDataAcks()) {
                return false;
            }
        }
        boolean hasSuccessor = !last && (nextPacketStarted || awaitSuccessor(receiver, packet));
        runDiskStep(() -> finishPacket(packet, hasSuccessor));
        return confirmAndRelayAcks(hasSuccessor) && !last;
    }

    /** Returns false after a failure of a later member. The acks of confirmed packets wait only for this member, so it defers no sync of those. */
    private boolean handleConfirmation(PacketReceiver receiver, Packet confirmation) throws IOException {
        boolean hasSuccessor = acks.acceptConfirmation(confirmation.getEndOffset()) && receiver.hasNextPacketStarted();
        runDiskStep(() -> finishPacket(confirmation, hasSuccessor));
        return confirmAndRelayAcks(hasSuccessor);
    }

    /** Sends the confirmation that is due, and reads the acks that are due unless a thread does. Returns false if no more will come. */
    private boolean confirmAndRelayAcks(boolean hasSuccessor) throws IOException {
        DataSocket next = downstream;
        if (next == null) {
            return true;
        }
        OptionalLong length = acks.takeConfirmation();
        if (length.isPresent() && !forwardPacket(next, Packet.createConfirmation(length.getAsLong(), format))) {
            startAckThread(next);
            return false;
        }
        while (!ackThreadStarted && !hasSuccessor && acks.isAckDue()) {
            if (!acks.relayAck(next)) {
                return false;
            }
        }
        return true;
    }

    private boolean awaitSuccessor(PacketReceiver receiver, Packet packet) throws IOException {
        int timeoutMillis = syncs.getSuccessorTimeoutMillis(packet);
        return timeoutMillis > 0 && receiver.awaitNextPacket(timeoutMillis);
    }

    /** A client that is blocked on a member with a hung disk would fail its flush before it replaced that member. */
    private void runDiskStep(DiskWatch.DiskStep step) throws IOException {
        if (downstream != null) {
            upstream.scheduleReset(diskTimeout);
        }
        try {
            disk.runStep(step);
        } finally {
            upstream.cancelReset();
        }
    }

    private void writePacket(Packet packet) throws IOException {
        if (packet.isHeartbeat()) {
            // Fails if the replica is corrupt, fenced or on a retired volume, so that an idle writer replaces this
            // member.
            writer.write(0, NO_BYTES, NO_BYTES, format);
        } else {
            writer.write(packet.header().getOffsetInBlock(), packet.data(), packet.checksums(), format);
            context.counters().writtenBytes().add(packet.header().getDataLen());
            if (downstream != null
                    && packet.header().getLastPacketInBlock()
                    && packet.header().getDataLen() > 0) {
                // No sync point can follow these bytes, and the last member finalizes them at once.
                writer.sync();
            }
        }
    }

    /** At the end of a batch or of the block, syncs as far as required and releases the acks. */
    private void finishPacket(Packet packet, boolean hasSuccessor) throws IOException {
        if (packet.header().getLastPacketInBlock()) {
            finalizeReplica(packet);
        } else if (syncs.isSyncRequired()) {
            long startNanos = System.nanoTime();
            if (hasSuccessor && syncs.deferSync(packet, startNanos)) {
                return;
            }
            writer.sync();
            syncs.recordSync(System.nanoTime() - startNanos);
        } else if (syncs.deferEarlyAck(hasSuccessor)) {
            return;
        }
        acks.markStored();
    }

    private void startAckThread(DataSocket next) {
        if (!ackThreadStarted) {
            ackThreadStarted = true;
            context.threads().execute(() -> {
                context.threads().lowerPriority();
                acks.relayAcks(next);
            });
        }
    }

    /** Returns false if the next member failed. The ack thread reports that, or the error that it sent first. */
    private boolean forwardPacket(DataSocket next, Packet packet) {
        try {
            next.writeFully(packet.frame());
            return true;
        } catch (IOException e) {
            LOG.debug("Cannot forward a packet of block {}: {}", blockId, e.toString());
            return false;
        }
    }

    private void finalizeReplica(Packet lastPacket) throws IOException {
        long blockLength = lastPacket.getEndOffset();
        if (writer.getLength() != blockLength) {
            throw new ProtocolException("The last packet of block " + blockId + " ends at " + blockLength
                    + ", but the replica has " + writer.getLength() + " bytes");
        }
        writer.finalizeReplica();
    }
}
