package org.keelfs.gateway.client;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Failover;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.Retry;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.io.retry.FailoverProxyProvider;
import org.apache.hadoop.io.retry.RetryPolicies;
import org.apache.hadoop.io.retry.RetryPolicy;
import org.apache.hadoop.io.retry.RetryProxy;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.rpc.GatewaySignatures;
import org.keelfs.hdfs.rpc.ProfileDeclarations;

/**
 * Intercepts each call of a Hadoop client, and each of its attempts. Hadoop puts a provider below its retries, so the proxy of
 * this one retries by itself, and the client's own retries are turned off.
 */
public final class GatewayProxyProvider implements FailoverProxyProvider<ClientProtocol> {
    /** The address of the HTTP client, while a thread serves its request. A secure cluster's audit log records it. */
    public static final ScopedValue<InetAddress> CLIENT_ADDRESS = ScopedValue.newInstance();

    /** Prefixes the keys that keep the configured attempt limits. */
    private static final String KEY_PREFIX = "keelfs.gateway.";

    private final ClientProtocol server;

    /** Hadoop calls this constructor, as the client's user. */
    public GatewayProxyProvider(
            Configuration configuration,
            URI uri,
            Class<ClientProtocol> protocol,
            HAProxyFactory<ClientProtocol> factory) {
        server = createProxy(
                new ConfiguredFailoverProxyProvider<>(configuration, uri, protocol, factory),
                createRetryPolicy(configuration));
    }

    /** Returns a proxy of another protocol for the current user, which retries as the Hadoop client with {@code configuration} does. */
    public static <T> T createRetryingProxy(
            Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> factory) {
        return protocol.cast(RetryProxy.create(
                protocol,
                new AttemptProvider<>(
                        protocol, new ConfiguredFailoverProxyProvider<>(configuration, uri, protocol, factory)),
                createRetryPolicy(configuration)));
    }

    private static RetryPolicy createRetryPolicy(Configuration configuration) {
        return RetryPolicies.failoverOnNetworkException(
                RetryPolicies.TRY_ONCE_THEN_FAIL,
                configuration.getInt(KEY_PREFIX + Failover.MAX_ATTEMPTS_KEY, Failover.MAX_ATTEMPTS_DEFAULT),
                configuration.getInt(KEY_PREFIX + Retry.MAX_ATTEMPTS_KEY, Retry.MAX_ATTEMPTS_DEFAULT),
                configuration.getInt(Failover.SLEEPTIME_BASE_KEY, Failover.SLEEPTIME_BASE_DEFAULT),
                configuration.getInt(Failover.SLEEPTIME_MAX_KEY, Failover.SLEEPTIME_MAX_DEFAULT));
    }

    /** Makes the clients of the default file system of {@code configuration} use this class. */
    static void configureClients(Configuration configuration) {
        String clusterId = FileSystem.getDefaultUri(configuration).getHost();
        configuration.set(Failover.PROXY_PROVIDER_KEY_PREFIX + "." + clusterId, GatewayProxyProvider.class.getName());
        for (String key : List.of(Failover.MAX_ATTEMPTS_KEY, Retry.MAX_ATTEMPTS_KEY)) {
            Optional.ofNullable(configuration.get(key)).ifPresent(value -> configuration.set(KEY_PREFIX + key, value));
            configuration.setInt(key, 0);
        }
    }

    /** Returns a proxy that retries its calls on the servers of {@code provider}. */
    static ClientProtocol createProxy(FailoverProxyProvider<ClientProtocol> provider, RetryPolicy retryPolicy) {
        Object retryingServer = RetryProxy.create(
                ClientProtocol.class, new AttemptProvider<>(ClientProtocol.class, provider), retryPolicy);
        return Reflection.newProxy(ClientProtocol.class, new CallHandler((ClientProtocol) retryingServer));
    }

    @Override
    public ProxyInfo<ClientProtocol> getProxy() {
        return new ProxyInfo<>(server, "the cluster");
    }

    @Override
    public void performFailover(ClientProtocol currentProxy) {
        // The proxy fails over by itself.
    }

    @Override
    public Class<ClientProtocol> getInterface() {
        return ClientProtocol.class;
    }

    @Override
    public void close() {
        RPC.stopProxy(((CallHandler) Proxy.getInvocationHandler(server)).server());
    }

    private static @Nullable Object forwardCall(Object server, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(server, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    /** Wraps each server of {@code delegate} in an {@link AttemptHandler}. */
    private record AttemptProvider<T>(Class<T> protocol, FailoverProxyProvider<T> delegate)
            implements FailoverProxyProvider<T> {
        @Override
        public ProxyInfo<T> getProxy() {
            ProxyInfo<T> target = delegate.getProxy();
            return new ProxyInfo<>(Reflection.newProxy(protocol, new AttemptHandler(target.proxy)), target.proxyInfo);
        }

        @Override
        public void performFailover(T currentProxy) {
            delegate.performFailover(currentProxy);
        }

        @Override
        public Class<T> getInterface() {
            return protocol;
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }

    /** Runs above the retries. It is no {@link RpcInvocationHandler}, so that only the handler below it assigns call ids. */
    private record CallHandler(ClientProtocol server) implements InvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getBlockLocations")) {
                return BlockSource.CURRENT.isBound()
                        ? BlockSource.CURRENT.get().locateBlocks((long) arguments[1])
                        : BlockLists.fetchBlocks(
                                server, (String) arguments[0], (long) arguments[1], (long) arguments[2]);
            }
            Object mergedResult = MergedWriteCalls.findResult(method.getName(), arguments);
            return mergedResult != null
                    ? mergedResult
                    : GuardedChanges.runChange(() -> forwardCall(server, method, arguments));
        }
    }

    /** Runs below the retries. Hadoop gives a retry the first attempt's call id only through an {@link RpcInvocationHandler}. */
    private record AttemptHandler(Object server) implements RpcInvocationHandler {
        @Override
        public Client.ConnectionId getConnectionId() {
            return RPC.getConnectionIdForProxy(server);
        }

        @Override
        public void close() {
            RPC.stopProxy(server);
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            // Hadoop's own threads make calls too, so the context is set for each attempt.
            byte[] address = CLIENT_ADDRESS.isBound() ? CLIENT_ADDRESS.get().getAddress() : new byte[0];
            CallerContext.setCurrent(new CallerContext.Builder(ProfileDeclarations.GATEWAY_CALLER_CONTEXT)
                    .setSignature(GatewaySignatures.encodeSignature(address, GuardedChanges.getTargetVersion()))
                    .build());
            try {
                return sendAttempt(method, arguments);
            } catch (IOException failure) {
                if (RequestRetries.CURRENT.isBound()) {
                    try {
                        RequestRetries.CURRENT.get().checkRetry(method.getName(), failure);
                    } catch (IOException e) {
                        // Hadoop does not retry after an unchecked exception.
                        throw new UncheckedIOException(e);
                    }
                }
                throw failure;
            } finally {
                CallerContext.setCurrent(null);
            }
        }

        private @Nullable Object sendAttempt(Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getBlockLocations")) {
                return BlockLists.sendAttempt(
                        (ClientProtocol) server, (String) arguments[0], (long) arguments[1], (long) arguments[2]);
            }
            return forwardCall(server, method, arguments);
        }
    }
}
