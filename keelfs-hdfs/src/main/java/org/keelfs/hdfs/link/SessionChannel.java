package org.keelfs.hdfs.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A router's client as the metadata server sees it. It behaves like that client's socket, so the server's backpressure
 * and cancellation apply unchanged: a response stays in the outbound buffer, and counts toward the server's memory limits,
 * for as long as the router cannot write it. Each write must be one whole frame of Hadoop RPC.
 */
final class SessionChannel extends AbstractChannel {
    /** The request bytes that can wait here, as in a socket's receive buffer. The rest waits in the router (I14). */
    static final int REQUEST_WINDOW_BYTES = 32 << 10;
    /** The response bytes that a router can hold for one client without the server accounting for them. */
    private static final int WINDOW_BYTES = 32 << 10;

    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final RouterLink link;
    private final long sessionId;
    private final InetSocketAddress clientAddress;
    private final Queue<ByteBuf> unreadRequests = new ArrayDeque<>(1);
    private int uncreditedRequestBytes;
    private long unacknowledgedBytes;
    private boolean awaitingLink;
    private volatile boolean open = true;

    SessionChannel(Channel parent, RouterLink link, long sessionId, InetAddress clientAddress) {
        super(parent);
        this.link = link;
        this.sessionId = sessionId;
        this.clientAddress = new InetSocketAddress(clientAddress, 0);
    }

    /** Takes a copy of {@code frame}. */
    void receiveRequest(ByteBuf frame) {
        ByteBuf request = frame.readBytes(frame.readableBytes());
        if (unreadRequests.isEmpty() && config.isAutoRead()) {
            deliverRequest(request);
        } else {
            unreadRequests.add(request);
            link.addUnreadRequest(request);
        }
    }

    void receiveAck() {
        ChannelOutboundBuffer responses = unsafe().outboundBuffer();
        if (unacknowledgedBytes >= WINDOW_BYTES && !awaitingLink && responses != null) {
            responses.progress(((ByteBuf) responses.current()).readableBytes());
            // This runs listeners, whose writes must stay queued until it has returned.
            responses.remove();
            unacknowledgedBytes = 0;
            unsafe().flush();
        }
    }

    /** Sends the response that exhausts the window. The link calls it when it has room. */
    void sendWindowEnd() {
        awaitingLink = false;
        sendResponse(
                LinkFrame.DATA_AWAITING_ACK, (ByteBuf) unsafe().outboundBuffer().current());
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer responses) {
        while (unacknowledgedBytes < WINDOW_BYTES && responses.current() instanceof ByteBuf response) {
            unacknowledgedBytes += response.readableBytes();
            if (unacknowledgedBytes >= WINDOW_BYTES) {
                awaitingLink = true;
                link.queueWindowEnd(this);
                return;
            }
            sendResponse(LinkFrame.DATA, response);
            responses.progress(response.readableBytes());
            responses.remove();
        }
    }

    @Override
    protected void doBeginRead() {
        if (!unreadRequests.isEmpty()) {
            eventLoop().execute(this::deliverUnreadRequests);
        }
    }

    @Override
    protected void doClose() {
        open = false;
        for (ByteBuf request : unreadRequests) {
            link.removeUnreadRequest(request);
            request.release();
        }
        unreadRequests.clear();
        link.removeSession(sessionId, this);
    }

    private void sendResponse(LinkFrame type, ByteBuf response) {
        link.beginFrame(type, sessionId, response.readableBytes())
                .writeBytes(response, response.readerIndex(), response.readableBytes());
    }

    private void deliverUnreadRequests() {
        while (config.isAutoRead() && !unreadRequests.isEmpty()) {
            ByteBuf request = unreadRequests.remove();
            link.removeUnreadRequest(request);
            deliverRequest(request);
        }
    }

    /** The credit goes first, because a call can close the session, and no frame may follow that. */
    private void deliverRequest(ByteBuf request) {
        uncreditedRequestBytes += request.readableBytes();
        if (uncreditedRequestBytes >= REQUEST_WINDOW_BYTES / 2) {
            link.beginFrame(LinkFrame.CREDIT, sessionId, Integer.BYTES).writeInt(uncreditedRequestBytes);
            uncreditedRequestBytes = 0;
        }
        pipeline().fireChannelRead(request).fireChannelReadComplete();
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    protected SocketAddress localAddress0() {
        return parent().localAddress();
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return clientAddress;
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return loop == parent().eventLoop();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remoteAddress, SocketAddress localAddress, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException("a session is already connected"));
            }
        };
    }

    @Override
    protected void doBind(SocketAddress localAddress) {
        throw new UnsupportedOperationException("a session is already bound");
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }
}
