package org.keelfs.hdfs.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.hdfs.rpc.CallerIdentity;
import org.keelfs.hdfs.rpc.ProfileDeclarations;
import org.keelfs.hdfs.rpc.UserNames;
import org.keelfs.hdfs.sasl.SessionTickets;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.api.proto.LinkChallenge;
import org.keelfs.metadata.api.proto.LinkHello;
import org.keelfs.metadata.api.proto.OpenSession;
import org.keelfs.metadata.api.proto.ServiceState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metadata server's end of one link. */
final class RouterLink extends LinkEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(RouterLink.class);
    private static final int HEARTBEAT_INTERVAL_MILLIS = 100;
    /** Above all the requests that a router keeps, so only a peer that ignores its limits reaches it. */
    private static final long MAX_UNREAD_BYTES = 320 << 20;

    private static final int BUFFER_OVERHEAD_BYTES = 128;

    private final RouterListener listener;
    private final LinkChallenge challenge;
    private final Long2ObjectMap<SessionChannel> sessionsById = new Long2ObjectOpenHashMap<>();
    /** The sessions whose next response may be large. They wait for room, so that small responses do not queue behind them. */
    private final SequencedSet<SessionChannel> windowEnds = new LinkedHashSet<>();

    private boolean helloReceived;
    private boolean established;
    private int supportedVersion;
    /** The address of every session, or null if the router has proved the secret and states them. */
    private @Nullable InetAddress originAddress;

    /** Set if the cluster is secure and the router has not proved the secret, so that it may state no user. */
    private @Nullable LocalRouterClients localClients;

    private long unreadBytes;

    RouterLink(Channel channel, RouterListener listener, LinkChallenge challenge, int maxPayloadBytes) {
        super(channel, maxPayloadBytes);
        this.listener = listener;
        this.challenge = challenge;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendMessage(LinkFrame.CHALLENGE, 0, challenge);
        flushBatch();
        channel.eventLoop()
                .schedule(this::checkHandshake, listener.getHandshakeTimeout().toMillis(), MILLISECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        List<SessionChannel> sessions = List.copyOf(sessionsById.values());
        sessionsById.clear();
        sessions.forEach(Channel::close);
        super.channelInactive(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            channel.eventLoop().execute(this::sendWindowEnds);
        }
    }

    @Override
    protected void handleFrame(LinkFrame type, long sessionId, ByteBuf payload) throws IOException {
        if (!established) {
            if (type != LinkFrame.HELLO || helloReceived) {
                throw new ProtocolViolationException("unexpected frame " + type + " during the handshake");
            }
            helloReceived = true;
            acceptHello(LinkHello.parseFrom(payload.nioBuffer()));
            return;
        }
        if (type == LinkFrame.SASL && localClients != null) {
            localClients.handleSaslMessage(sessionId, payload);
            return;
        }
        SessionChannel session = sessionsById.get(sessionId);
        if (session == null) {
            // Any other frame was sent before the router learned that this end had closed the session.
            if (type == LinkFrame.OPEN) {
                openSession(sessionId, OpenSession.parseFrom(payload.nioBuffer()));
            }
            return;
        }
        switch (type) {
            case DATA -> session.receiveRequest(payload);
            case ACK -> session.receiveAck();
            case CLOSE -> sessionsById.remove(sessionId).close();
            default -> throw new ProtocolViolationException("unexpected frame " + type + " in session " + sessionId);
        }
    }

    /** Thread-safe. */
    void sendState() {
        channel.eventLoop().execute(() -> {
            // A paused router reads nothing. It gets the state with the next heartbeat after it has caught up.
            if (channel.isWritable()) {
                // The position is published first, so it is at least as new as this state.
                ServiceState state = listener.getState();
                long position = listener.getPosition();
                if (position != NO_POSITION) {
                    beginFrame(LinkFrame.POSITION, 0, Long.BYTES).writeLong(position);
                }
                sendMessage(LinkFrame.STATE, 0, state);
            }
        });
    }

    void queueWindowEnd(SessionChannel session) {
        windowEnds.add(session);
        sendWindowEnds();
    }

    void addUnreadRequest(ByteBuf request) {
        unreadBytes += request.readableBytes() + BUFFER_OVERHEAD_BYTES;
        if (unreadBytes > MAX_UNREAD_BYTES) {
            throw new ProtocolViolationException("more than " + MAX_UNREAD_BYTES + " bytes of requests are queued");
        }
    }

    void removeUnreadRequest(ByteBuf request) {
        unreadBytes -= request.readableBytes() + BUFFER_OVERHEAD_BYTES;
    }

    void removeSession(long sessionId, SessionChannel session) {
        windowEnds.remove(session);
        if (sessionsById.remove(sessionId, session)) {
            sendEmptyFrame(LinkFrame.CLOSE, sessionId);
        }
    }

    private void sendWindowEnds() {
        while (channel.isWritable() && !windowEnds.isEmpty()) {
            windowEnds.removeFirst().sendWindowEnd();
        }
    }

    private void checkHandshake() {
        if (!helloReceived) {
            channel.close();
        }
    }

    private void acceptHello(LinkHello hello) throws UnknownHostException {
        if (hello.getProof().isEmpty()) {
            originAddress = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        } else if (!hello.getOriginAddress().isEmpty()) {
            originAddress = InetAddress.getByAddress(hello.getOriginAddress().toByteArray());
        }
        supportedVersion = Math.max(FeatureVersion.V3, hello.getSupportedVersion());
        String refusal = listener.findRefusalReason(challenge, hello, supportedVersion, originAddress);
        if (refusal != null) {
            LOG.warn("Refused a router at {}: {}", channel.remoteAddress(), refusal);
            byte[] text = refusal.getBytes(UTF_8);
            beginFrame(LinkFrame.REFUSAL, 0, text.length).writeBytes(text);
            flushBatch();
            channel.close();
        } else if (hello.hasRelayToServer()) {
            channel.eventLoop().execute(() -> listener.relayLink(channel, hello, originAddress));
        } else {
            channel.deregister()
                    .addListener(_ ->
                            listener.chooseEventLoop(hello).register(channel).addListener(_ -> establish()));
        }
    }

    int getSupportedVersion() {
        return supportedVersion;
    }

    /** Returns the IP address of the router's machine. */
    String getRouterAddress() {
        return (originAddress != null ? originAddress : ((InetSocketAddress) channel.remoteAddress()).getAddress())
                .getHostAddress();
    }

    private void establish() {
        LocalRouterClients.Services services = listener.getLocalRouterServices();
        if (services != null && originAddress != null) {
            LocalRouterClients clients = new LocalRouterClients(services, this, originAddress);
            localClients = clients;
            long intervalMillis = SessionTickets.RENEWAL_INTERVAL.toMillis();
            Future<?> renewals = channel.eventLoop()
                    .scheduleWithFixedDelay(() -> renewTickets(clients), intervalMillis, intervalMillis, MILLISECONDS);
            channel.closeFuture().addListener(_ -> renewals.cancel(false));
        }
        established = true;
        listener.addLink(this, channel);
        Future<?> heartbeats =
                channel.eventLoop().scheduleWithFixedDelay(this::sendState, 0, HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);
        channel.closeFuture().addListener(_ -> heartbeats.cancel(false));
    }

    /** Returns the address of a router on a client's machine. */
    @Nullable
    InetAddress findOriginAddress() {
        return originAddress;
    }

    private void renewTickets(LocalRouterClients clients) {
        if (channel.isWritable()) {
            sessionsById
                    .long2ObjectEntrySet()
                    .forEach(entry -> clients.renewTicket(entry.getLongKey(), entry.getValue()));
        }
    }

    private void openSession(long sessionId, OpenSession request) throws UnknownHostException {
        if (!UserNames.isValid(request.getUser())) {
            throw new ProtocolViolationException(UserNames.RULE);
        }
        InetAddress address = originAddress != null
                ? originAddress
                : InetAddress.getByAddress(request.getClientAddress().toByteArray());
        SessionChannel session = new SessionChannel(channel, this, sessionId, address);
        session.attr(ProfileDeclarations.CLIENT_PORT).set(request.getClientPort());
        if (localClients != null) {
            localClients.authenticateSession(session, request.getCredential());
        } else {
            session.attr(CallerIdentity.ATTRIBUTE)
                    .set(new CallerIdentity(
                            request.getUser(),
                            originAddress == null ? request.getCredential() : Credential.getDefaultInstance()));
        }
        sessionsById.put(sessionId, session);
        session.pipeline().addLast(listener.getSessionInitializer());
        channel.eventLoop().register(session);
        if (session.isOpen()) {
            session.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
        }
    }
}
