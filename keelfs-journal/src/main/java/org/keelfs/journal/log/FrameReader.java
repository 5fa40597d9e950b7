package org.keelfs.journal.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.log.FrameCodec.Frame;

/** Finds the intact frames of a segment through a sliding buffer, so that its memory does not depend on the segment's size. */
final class FrameReader {
    private static final int BUFFER_BYTES = 4 << 20;

    /** The contents of the segment. */
    interface Source {
        void readFully(ByteBuffer target, long position) throws IOException;
    }

    record LocatedFrame(long offset, Frame frame) {
        long getEndOffset() {
            return offset + frame.byteCount();
        }
    }

    private final FrameCodec codec;
    private final Source source;
    private final long size;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long bufferOffset;

    FrameReader(FrameCodec codec, Source source, long size) {
        this.codec = codec;
        this.source = source;
        this.size = size;
    }

    long getSize() {
        return size;
    }

    /** Returns the first intact frame that starts at or after {@code fromOffset}, or null. */
    @Nullable
    LocatedFrame findFrame(long fromOffset) throws IOException {
        for (long offset = fromOffset; offset + FrameCodec.HEADER_BYTES <= size; offset++) {
            fillBuffer(offset, FrameCodec.HEADER_BYTES);
            int payloadBytes = codec.decodePayloadBytes(buffer, (int) (offset - bufferOffset));
            if (payloadBytes >= 0) {
                fillBuffer(offset, FrameCodec.HEADER_BYTES + payloadBytes);
                Frame frame = codec.decode(buffer, (int) (offset - bufferOffset));
                if (frame != null) {
                    return new LocatedFrame(offset, frame);
                }
            }
        }
        return null;
    }

    /**
     * Returns whether the file has contents, and none that a crash can leave. A torn first write leaves the padding or an
     * intact header in the first sector.
     */
    boolean isUnrecognizable() throws IOException {
        if (size < FrameCodec.HEADER_BYTES) {
            return false;
        }
        ByteBuffer header = ByteBuffer.allocate(FrameCodec.HEADER_BYTES);
        source.readFully(header, 0);
        return header.get(0) != FrameCodec.PADDING_BYTE
                && codec.decodePayloadBytes(header, 0) < 0
                && findFrame(0) == null;
    }

    /** Returns whether the file continues at {@code fromOffset} with padding, and with nothing else. */
    boolean isPaddedFrom(long fromOffset) throws IOException {
        for (long offset = fromOffset; offset < size; offset++) {
            fillBuffer(offset, 1);
            if (buffer.get((int) (offset - bufferOffset)) != FrameCodec.PADDING_BYTE) {
                return false;
            }
        }
        return fromOffset < size;
    }

    private void fillBuffer(long offset, int byteCount) throws IOException {
        if (offset < bufferOffset || offset + byteCount > bufferOffset + buffer.limit()) {
            buffer = ByteBuffer.allocate((int) Math.min(size - offset, Math.max(byteCount, BUFFER_BYTES)));
            bufferOffset = offset;
            source.readFully(buffer, offset);
        }
    }
}
