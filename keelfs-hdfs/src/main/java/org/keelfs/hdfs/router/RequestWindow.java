package org.keelfs.hdfs.router;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.keelfs.hdfs.link.LinkEndpoint;
import org.keelfs.hdfs.link.LinkFrame;

/**
 * Sends one session's calls to one server in order, and no faster than that server reads them. So a backlog waits in the router, which
 * keeps the requests anyway, and not outside the server's {@code rpc.buffer-memory} (I14).
 */
final class RequestWindow {
    private final LinkEndpoint link;
    private final int serverIndex;
    private final long sessionId;
    private final Function<RoutedCall, byte[]> encoder;
    /** By call id, so that a call replaces the one that it supersedes. */
    private final SequencedMap<Integer, RoutedCall> waitingCalls = new LinkedHashMap<>();
    /** The rest of a started frame. It is sent even if its call has ended, because the next frame must follow it. */
    private ByteBuf unsentBytes = Unpooled.EMPTY_BUFFER;

    private long availableBytes;

    /** {@code windowBytes} is 0 for a server without a limit. {@code encoder} returns the frame of a call's last attempt. */
    RequestWindow(
            LinkEndpoint link, int serverIndex, long sessionId, int windowBytes, Function<RoutedCall, byte[]> encoder) {
        this.link = link;
        this.serverIndex = serverIndex;
        this.sessionId = sessionId;
        this.encoder = encoder;
        availableBytes = windowBytes == 0 ? Long.MAX_VALUE : windowBytes;
    }

    void sendCall(RoutedCall call) {
        if (availableBytes > 0) {
            startFrame(call);
        } else {
            waitingCalls.putLast(call.callId, call);
        }
    }

    void addCredit(int byteCount) {
        availableBytes += byteCount;
        continueFrame();
        while (availableBytes > 0 && !waitingCalls.isEmpty()) {
            RoutedCall call = waitingCalls.pollFirstEntry().getValue();
            if (call.serverIndex == serverIndex && call.equals(call.session.callsById.get(call.callId))) {
                startFrame(call);
            }
        }
    }

    private void startFrame(RoutedCall call) {
        byte[] request = encoder.apply(call);
        int frameBytes = Integer.BYTES + request.length;
        if (frameBytes <= availableBytes) {
            availableBytes -= frameBytes;
            link.beginFrame(LinkFrame.DATA, sessionId, frameBytes)
                    .writeInt(request.length)
                    .writeBytes(request);
        } else {
            unsentBytes = Unpooled.wrappedBuffer(Ints.toByteArray(request.length), request);
            continueFrame();
        }
    }

    private void continueFrame() {
        int byteCount = (int) Math.min(availableBytes, unsentBytes.readableBytes());
        if (byteCount > 0) {
            availableBytes -= byteCount;
            link.beginFrame(LinkFrame.DATA, sessionId, byteCount).writeBytes(unsentBytes, byteCount);
        }
        if (!unsentBytes.isReadable()) {
            unsentBytes = Unpooled.EMPTY_BUFFER;
        }
    }
}
