package org.keelfs.hdfs.link;

import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.Members;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.netty.DescriptorTable;
import org.keelfs.core.tls.NodeTls;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.hdfs.rpc.RpcLimits;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.Sockets;
import org.keelfs.hdfs.rpc.TrustedNetworks;
import org.keelfs.metadata.api.proto.LinkChallenge;
import org.keelfs.metadata.api.proto.LinkHello;
import org.keelfs.metadata.api.proto.ServiceState;

/** Accepts the links of routers on a metadata server, and passes their sessions to its {@link RpcServer}. Thread-safe. */
public final class RouterListener implements AutoCloseable {
    private static final int NONCE_BYTES = 16;

    private final String clusterId;
    private final ClusterSecret secret;
    private final @Nullable NodeTls tls;
    private final LocalRouterClients.@Nullable Services localRouterServices;
    private final Members configuredMembers;
    private final TrustedNetworks trustedNetworks;
    private final RpcLimits limits;
    private final ChannelHandler sessionInitializer;
    private final List<EventLoop> eventLoops = new ArrayList<>();
    private final Map<RouterLink, Channel> links = new ConcurrentHashMap<>();
    private final AtomicInteger localRouterCount = new AtomicInteger();
    private final SecureRandom random = new SecureRandom();
    private final Channel listener;
    private volatile ServiceState state = ServiceState.newBuilder()
            .setRequestWindowBytes(SessionChannel.REQUEST_WINDOW_BYTES)
            .build();
    private volatile long position = NO_POSITION;
    private volatile int featureVersion = FeatureVersion.OLDEST_RUNNING;
    private volatile boolean proofRequired;

    /** Binds {@code address}. {@code configuration} names the servers to which it relays links. */
    public RouterListener(
            EventLoopGroup group,
            InetSocketAddress address,
            Configuration configuration,
            ClusterSecret secret,
            RpcServer rpcServer)
            throws IOException {
        clusterId = configuration.get(ClusterSettings.CLUSTER_ID);
        this.secret = secret;
        tls = NodeTls.load(configuration);
        localRouterServices = tls == null ? null : new LocalRouterClients.Services(configuration, secret);
        configuredMembers = Members.ofConfiguration(configuration);
        trustedNetworks = TrustedNetworks.forListener(address, configuration);
        limits = RpcSettings.getLimits(configuration).addRouterFields();
        sessionInitializer = Sockets.createInitializer(rpcServer::acceptConnection);
        group.forEach(executor -> eventLoops.add((EventLoop) executor));
        AtomicInteger connectionCount = new AtomicInteger();
        listener = Sockets.listen(group, address, channel -> {
            channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
            if (connectionCount.incrementAndGet()
                    > limits.maxConnections() + eventLoops.size() * getServers().size()) {
                channel.close();
            } else {
                if (tls != null) {
                    channel.pipeline().addLast(tls.createServerHandler());
                }
                channel.pipeline()
                        .addLast(new RouterLink(
                                channel, this, createChallenge(), limits.maxFrameBytes() + Integer.BYTES));
            }
        });
        DescriptorTable.closeFirstOnExit(listener);
        configuration.watch(RpcSettings.TRUSTED_NETWORKS, _ -> closeUntrustedLinks());
    }

    private void closeUntrustedLinks() {
        links.forEach((link, channel) -> channel.eventLoop().execute(() -> {
            if (!isTrusted(link.findOriginAddress())) {
                channel.close();
            }
        }));
    }

    /** {@code originAddress} is null for a router with the secret. */
    private boolean isTrusted(@Nullable InetAddress originAddress) {
        return originAddress == null || trustedNetworks.contains(new InetSocketAddress(originAddress, 0));
    }

    /** Refuses the routers of clients' machines from now on. */
    public void requireProof() {
        proofRequired = true;
    }

    /** Tells every router at once. */
    public void publishState(ServiceState newState) {
        state = newState.toBuilder()
                .setRequestWindowBytes(SessionChannel.REQUEST_WINDOW_BYTES)
                .build();
        links.keySet().forEach(RouterLink::sendState);
    }

    /** Sets the retry cache's position, or {@code NO_POSITION}, which the routers get with the next state or heartbeat. */
    public void publishPosition(long newPosition) {
        position = newPosition;
    }

    /** Refuses the routers that lack {@code version}.  */
    public void requireFeatureVersion(int version) {
        featureVersion = Math.max(FeatureVersion.OLDEST_RUNNING, version);
        links.forEach((link, channel) -> {
            if (link.getSupportedVersion() < version) {
                channel.close();
            }
        });
    }

    /** Returns the lowest feature version that the linked routers support, by their machines' IP addresses. */
    public Map<String, Integer> getVersionsByAddress() {
        return links.keySet().stream()
                .collect(Collectors.toMap(
                        RouterLink::getRouterAddress, RouterLink::getSupportedVersion, Math::min, TreeMap::new));
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public int getLinkCount() {
        return links.size();
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        links.values().forEach(Channel::close);
    }

    ServiceState getState() {
        return state;
    }

    long getPosition() {
        return position;
    }

    /** Returns null unless the security mode is secure. */
    LocalRouterClients.@Nullable Services getLocalRouterServices() {
        return localRouterServices;
    }

    Duration getHandshakeTimeout() {
        return limits.handshakeTimeout();
    }

    ChannelHandler getSessionInitializer() {
        return sessionInitializer;
    }

    /**
     * Most clients use one router, so its links must not share a thread while another is idle. The routers of clients' machines
     * have one link each, and are assigned round-robin, because the thread with the most links ends a backlog last.
     */
    EventLoop chooseEventLoop(LinkHello hello) {
        boolean isLocalRouter =
                hello.getProof().isEmpty() || !hello.getOriginAddress().isEmpty();
        int index = isLocalRouter ? localRouterCount.getAndIncrement() : hello.getThreadIndex();
        return eventLoops.get(Math.floorMod(index, eventLoops.size()));
    }

    void addLink(RouterLink link, Channel channel) {
        links.put(link, channel);
        channel.closeFuture().addListener(_ -> links.remove(link));
    }

    @Nullable
    String findRefusalReason(
            LinkChallenge challenge, LinkHello hello, int supportedVersion, @Nullable InetAddress originAddress) {
        if (originAddress != null && !isTrusted(originAddress)) {
            return originAddress.getHostAddress() + " is not in " + RpcSettings.TRUSTED_NETWORKS.name();
        }
        if (proofRequired && originAddress != null) {
            return "the router has not proved the secret";
        }
        if (!hello.getProof().isEmpty() && !LinkEndpoint.isValidProof(hello.getProof(), secret, challenge)) {
            return "the cluster secrets differ";
        }
        if (supportedVersion < featureVersion) {
            return "the router supports only feature version " + supportedVersion + ", but the cluster is at version "
                    + featureVersion + "; upgrade the router";
        }
        if (hello.hasRelayToServer() && !getServers().containsKey(hello.getRelayToServer())) {
            return ClusterSettings.METADATA_SERVERS.name() + " has no index " + hello.getRelayToServer();
        }
        return hello.getClusterId().equals(clusterId) ? null : "the router is not in cluster '" + clusterId + "'";
    }

    void relayLink(Channel routerChannel, LinkHello hello, @Nullable InetAddress originAddress) {
        LinkHello relayedHello = hello.toBuilder()
                .clearRelayToServer()
                .setOriginAddress(
                        originAddress == null ? ByteString.EMPTY : ByteString.copyFrom(originAddress.getAddress()))
                .build();
        NodeAddress target = getServers().get(hello.getRelayToServer());
        if (target == null) {
            routerChannel.close();
            return;
        }
        LinkEndpoint.connectLink(
                routerChannel.eventLoop(),
                target,
                tls,
                channel -> channel.pipeline().addLast(new LinkRelay(channel, routerChannel, relayedHello, secret)),
                _ -> routerChannel.close());
    }

    private Map<Integer, NodeAddress> getServers() {
        return configuredMembers
                .resolveMembership(state.getMembership())
                .servers()
                .addresses();
    }

    private LinkChallenge createChallenge() {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return LinkChallenge.newBuilder().setNonce(ByteString.copyFrom(nonce)).build();
    }
}
