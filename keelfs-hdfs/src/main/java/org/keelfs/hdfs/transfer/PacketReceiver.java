package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.keelfs.storage.replica.ChecksumFormat;

/** Reads packets into one direct buffer, normally with one system call each. Not thread-safe. */
final class PacketReceiver implements AutoCloseable {
    private final DataSocket socket;
    private final ChecksumFormat format;
    private final TransferContext context;
    private ByteBuffer pooledBuffer;

    /** Holds the current packet, and behind it at most the prefix of the next one, up to its position. */
    private ByteBuffer buffer;

    private int frameBytes;

    PacketReceiver(DataSocket socket, ChecksumFormat format, TransferContext context) {
        this.socket = socket;
        this.format = format;
        this.context = context;
        this.pooledBuffer = context.buffers().acquireBuffer();
        this.buffer = pooledBuffer;
    }

    /** Returns the next packet, which is valid until the next call. */
    Packet receivePacket() throws IOException {
        buffer.flip().position(frameBytes).compact();
        socket.readAtLeast(buffer.limit(Packet.PREFIX_BYTES), Packet.PREFIX_BYTES);
        frameBytes = Packet.readFrameLength(buffer, context.settings().maxPacketBytes());
        int readLimit = frameBytes + Packet.PREFIX_BYTES;
        if (readLimit > buffer.capacity()) {
            growBuffer(readLimit);
        }
        socket.readAtLeast(buffer.limit(readLimit), frameBytes);
        return Packet.parseFrame(buffer.slice(0, frameBytes), format);
    }

    /** Returns whether the sender has begun another packet, which it will finish without waiting for an ack. */
    boolean hasNextPacketStarted() throws IOException {
        return buffer.position() > frameBytes || socket.hasAvailableInput();
    }

    void drainInput() {
        socket.drainInput(buffer);
    }

    @Override
    public void close() {
        context.buffers().releaseBuffer(pooledBuffer);
    }

    private void growBuffer(int minCapacity) {
        boolean poolable = minCapacity <= BufferPool.MAX_BUFFER_BYTES;
        int capacity = poolable
                ? BufferPool.MAX_BUFFER_BYTES
                : Math.max(minCapacity, Integer.highestOneBit(minCapacity) / 2 * 3);
        buffer = ByteBuffer.allocateDirect(capacity).put(buffer.flip());
        if (poolable) {
            pooledBuffer = buffer;
        }
    }
}
