package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.ChecksumFormat;

/** Reads packets into one direct buffer, normally with one system call each. Not thread-safe. */
final class PacketReceiver implements AutoCloseable {
    private final DataSocket socket;
    private final ChecksumFormat format;
    private final boolean receivesChecksums;
    private final TransferContext context;
    private final int downstreamCount;
    private ByteBuffer pooledBuffer;

    /** Holds the current packet, and behind it at most the prefix of the next one, up to its position. */
    private ByteBuffer buffer;

    /** Owns {@link #buffer} while that is too large for the pool. */
    private BufferPool.@Nullable Lease lease;

    private int frameBytes;

    /** Without {@code receivesChecksums}, as from Spark's checkpoints and Delta Lake's log, it adds those of {@code format}. */
    PacketReceiver(
            DataSocket socket,
            ChecksumFormat format,
            boolean receivesChecksums,
            TransferContext context,
            int downstreamCount) {
        this.receivesChecksums = receivesChecksums;
        this.downstreamCount = downstreamCount;
        this.socket = socket;
        this.format = format;
        this.context = context;
        this.pooledBuffer = context.buffers().acquireBuffer();
        this.buffer = pooledBuffer;
    }

    /** Returns the next packet, which is valid until the next call. */
    Packet receivePacket() throws IOException {
        discardPacket();
        socket.readAtLeast(buffer.limit(Packet.PREFIX_BYTES), Packet.PREFIX_BYTES);
        int addedBytes = receivesChecksums ? 0 : Packet.addChecksumLength(buffer, format);
        frameBytes = Packet.readFrameLength(buffer, context.settings().maxPacketBytes());
        int readLimit = frameBytes + Packet.PREFIX_BYTES;
        if (readLimit > buffer.capacity()) {
            growBuffer(readLimit);
        }
        if (addedBytes > 0) {
            int headerEnd = Packet.readHeaderEnd(buffer);
            socket.readAtLeast(buffer.limit(headerEnd), headerEnd);
            buffer.limit(readLimit).position(headerEnd + addedBytes);
        }
        socket.readAtLeast(buffer.limit(readLimit), frameBytes);
        Packet packet = Packet.parseFrame(buffer.slice(0, frameBytes), format);
        if (addedBytes > 0) {
            packet.checksums().duplicate().put(format.computeChecksums(packet.data()));
        }
        return packet;
    }

    /** Returns whether the sender has begun another packet, which it will finish without waiting for an ack. */
    boolean hasNextPacketStarted() throws IOException {
        return buffer.position() > frameBytes || socket.hasAvailableInput();
    }

    /** Like {@link #hasNextPacketStarted}, but waits for up to {@code timeoutMillis}. It invalidates the current packet's buffers. */
    boolean awaitNextPacket(int timeoutMillis) throws IOException {
        discardPacket();
        return hasNextPacketStarted() || (timeoutMillis > 0 && socket.awaitInput(timeoutMillis));
    }

    void drainInput() {
        releaseLease();
        socket.drainInput(buffer);
    }

    @Override
    public void close() {
        releaseLease();
        context.buffers().releaseBuffer(pooledBuffer);
    }

    private void discardPacket() {
        buffer.flip().position(frameBytes).compact();
        frameBytes = 0;
        if (lease != null) {
            pooledBuffer.clear().put(buffer.flip());
            releaseLease();
        }
    }

    private void growBuffer(int minCapacity) {
        if (minCapacity <= BufferPool.MAX_BUFFER_BYTES) {
            pooledBuffer =
                    ByteBuffer.allocateDirect(BufferPool.MAX_BUFFER_BYTES).put(buffer.flip());
            buffer = pooledBuffer;
        } else {
            BufferPool.Lease newLease = context.buffers().leaseMemory(minCapacity, downstreamCount);
            lease = newLease;
            socket.setSilenceDetector(
                    () -> newLease.isOverdue(context.settings().pipelineTimeout()));
            buffer = newLease.arena().allocate(minCapacity).asByteBuffer().put(buffer.flip());
        }
    }

    private void releaseLease() {
        if (lease != null) {
            socket.setSilenceDetector(() -> false);
            lease.close();
            lease = null;
            buffer = pooledBuffer;
        }
    }
}
