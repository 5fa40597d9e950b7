package org.keelfs.hdfs.router;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.tls.NodeTls;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.hdfs.link.LinkEndpoint;
import org.keelfs.hdfs.link.LinkFrame;
import org.keelfs.metadata.api.proto.LinkChallenge;
import org.keelfs.metadata.api.proto.LinkHello;
import org.keelfs.metadata.api.proto.OpenSession;
import org.keelfs.metadata.api.proto.SaslReply;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.SessionTicket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one router thread's link to one metadata server open, directly or through a standby. */
final class ServerLink {
    private static final Logger LOG = LoggerFactory.getLogger(ServerLink.class);
    private static final Duration SILENCE_THRESHOLD = Duration.ofMillis(750);
    private static final Duration LINK_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    private static final Duration REFUSAL_DELAY = Duration.ofSeconds(5);
    private static final int MAX_RESPONSE_BYTES = 1 << 30;

    private final RouterThread thread;
    private final RouterSpec spec;
    private final @Nullable NodeTls tls;
    private final int serverIndex;
    private @Nullable Endpoint endpoint;

    /** Null unless the server is a member. */
    private @Nullable NodeAddress address;

    private boolean connecting;
    private boolean relayed;
    /** Both times advance only in {@link #checkLink}, so that a pause of this process does not count. */
    private Duration silence = Duration.ZERO;

    private Duration reconnectDelay = Duration.ZERO;
    private String loggedStatus = "";

    ServerLink(RouterThread thread, RouterSpec spec, @Nullable NodeTls tls, int serverIndex) {
        this.tls = tls;
        this.thread = thread;
        this.spec = spec;
        this.serverIndex = serverIndex;
    }

    /** Returns the link, which exists while the selector has a state for the server. */
    LinkEndpoint getEndpoint() {
        return Objects.requireNonNull(endpoint);
    }

    void setAddress(@Nullable NodeAddress newAddress) {
        if (!Objects.equals(address, newAddress)) {
            address = newAddress;
            if (endpoint != null) {
                endpoint.close();
            }
        }
    }

    void flushFrames() {
        if (endpoint != null) {
            endpoint.flushBatch();
        }
    }

    void checkLink(Duration elapsed) {
        silence = silence.plus(elapsed);
        reconnectDelay = reconnectDelay.minus(elapsed);
        if (endpoint == null) {
            if (address != null && !connecting && !reconnectDelay.isPositive()) {
                connect(address);
            }
        } else if (silence.compareTo(LINK_TIMEOUT) >= 0) {
            logStatus("silent");
            endpoint.close();
        } else if (silence.compareTo(SILENCE_THRESHOLD) >= 0) {
            thread.getSelector().setSilent(serverIndex, true);
        }
    }

    private void connect(NodeAddress serverAddress) {
        int relayIndex = thread.getSelector().findRelay();
        NodeAddress relayAddress = thread.findServerAddress(relayIndex);
        relayed = !relayed && relayAddress != null;
        connecting = true;
        LinkEndpoint.connectLink(
                thread.getEventLoop(),
                relayed ? Objects.requireNonNull(relayAddress) : serverAddress,
                tls,
                this::attachChannel,
                this::handleConnectFailure);
    }

    private void attachChannel(Channel channel) {
        connecting = false;
        silence = Duration.ZERO;
        endpoint = new Endpoint(channel);
        channel.pipeline().addLast(endpoint);
        if (address == null) {
            channel.close();
        }
    }

    private void handleConnectFailure(Throwable cause) {
        connecting = false;
        reconnectDelay = RECONNECT_DELAY;
        if (!relayed) {
            boolean refused = cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
            thread.getSelector().setSilent(serverIndex, !refused);
            logStatus("unreachable: " + cause);
        }
    }

    private void logStatus(String status) {
        if (thread.isLoggingLinks() && !status.equals(loggedStatus)) {
            loggedStatus = status;
            LOG.info("metadata-{} is {}", serverIndex, status);
        }
    }

    private final class Endpoint extends LinkEndpoint {
        private @Nullable ServiceState state;
        private boolean refused;

        Endpoint(Channel channel) {
            super(channel, MAX_RESPONSE_BYTES);
        }

        void close() {
            channel.close();
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
            silence = Duration.ZERO;
            thread.getSelector().setSilent(serverIndex, relayed && state == null);
            super.channelRead(context, bytes);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            thread.flushClients();
            super.channelReadComplete(context);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            thread.getForwarder().updateServer(serverIndex, null);
            thread.getSaslRelay().handleLinkClosed(serverIndex);
            endpoint = null;
            reconnectDelay = refused ? REFUSAL_DELAY : Duration.ZERO;
        }

        @Override
        protected void handleFrame(LinkFrame type, long sessionId, ByteBuf payload) throws IOException {
            switch (type) {
                case CHALLENGE -> sendHello(LinkChallenge.parseFrom(payload.nioBuffer()));
                case STATE -> handleState(ServiceState.parseFrom(payload.nioBuffer()));
                case POSITION -> thread.getSelector().setPosition(serverIndex, payload.readLong());
                case REFUSAL -> {
                    refused = true;
                    logStatus("refusing this router: " + payload.toString(UTF_8).replaceAll("\\p{Cntrl}", "?"));
                }
                case SASL ->
                    thread.getSaslRelay().handleReply(serverIndex, sessionId, SaslReply.parseFrom(payload.nioBuffer()));
                case DATA, DATA_AWAITING_ACK, CLOSE, TICKET, CREDIT -> handleSessionFrame(type, sessionId, payload);
                default -> throw new ProtocolViolationException("unexpected frame " + type + " from a server");
            }
        }

        private void sendHello(LinkChallenge challenge) {
            LinkHello.Builder hello = LinkHello.newBuilder()
                    .setClusterId(spec.configuration().get(ClusterSettings.CLUSTER_ID))
                    .setThreadIndex(thread.getServerThreadIndex())
                    .setSupportedVersion(FeatureVersion.NEWEST);
            if (spec.secret() != null) {
                hello.setProof(computeProof(spec.secret(), challenge));
            }
            if (relayed) {
                hello.setRelayToServer(serverIndex);
            }
            sendMessage(LinkFrame.HELLO, 0, hello.build());
        }

        private void handleState(ServiceState newState) {
            if (relayed && newState.getRole() != ServiceState.Role.ACTIVE) {
                // The link to a successor must not depend on the server that it would succeed.
                close();
            } else if (!newState.equals(state)) {
                state = newState;
                spec.servers()
                        .recordAnnouncement(newState.getMembership(), newState.getRole() == ServiceState.Role.ACTIVE);
                thread.getForwarder().updateServer(serverIndex, newState);
                flushBatch();
                logStatus(newState.getRole().name().toLowerCase(Locale.ROOT)
                        + (relayed ? ", reached through a standby" : ""));
            }
        }

        private void handleSessionFrame(LinkFrame type, long sessionId, ByteBuf payload) throws IOException {
            Session session = thread.getForwarder().findSession(sessionId);
            if (session == null) {
                return;
            }
            if (type == LinkFrame.CREDIT) {
                session.requestWindows.get(serverIndex).addCredit(payload.readInt());
                return;
            }
            if (type == LinkFrame.TICKET) {
                OpenSession.Builder identity = session.identity.toBuilder();
                identity.getCredentialBuilder().setTicket(SessionTicket.parseFrom(payload.nioBuffer()));
                session.identity = identity.build();
                return;
            }
            ClientConnection client = (ClientConnection) session.client;
            if (type == LinkFrame.CLOSE) {
                thread.getForwarder().handleSessionClosed(serverIndex, session);
                client.closeIfNotReading();
                return;
            }
            client.handleResponse(serverIndex, session, payload);
            if (type == LinkFrame.DATA_AWAITING_ACK) {
                client.runWhenWritten(() -> sendEmptyFrame(LinkFrame.ACK, sessionId));
            }
        }
    }
}
