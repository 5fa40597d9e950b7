package org.keelfs.gateway;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.io.retry.FailoverProxyProvider;
import org.apache.hadoop.io.retry.RetryPolicies;
import org.apache.hadoop.io.retry.RetryPolicy;
import org.apache.hadoop.io.retry.RetryProxy;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.jspecify.annotations.Nullable;

/** Intercepts each attempt of a call, below the Hadoop client's retries. */
record GatewayProxyProvider(FailoverProxyProvider<ClientProtocol> delegate)
        implements FailoverProxyProvider<ClientProtocol> {
    /** Makes {@code fileSystem}, which has sent no call yet, use this class. Must run as the file system's user. */
    static void installProvider(DistributedFileSystem fileSystem) throws IOException, IllegalAccessException {
        DfsClientConf settings = fileSystem.getClient().getConf();
        Object proxy = createProxy(
                NameNodeProxiesClient.createFailoverProxyProvider(
                        fileSystem.getConf(), fileSystem.getUri(), ClientProtocol.class, true, new AtomicBoolean()),
                RetryPolicies.failoverOnNetworkException(
                        RetryPolicies.TRY_ONCE_THEN_FAIL,
                        settings.getMaxFailoverAttempts(),
                        settings.getMaxRetryAttempts(),
                        settings.getFailoverSleepBaseMillis(),
                        settings.getFailoverSleepMaxMillis()));
        // Hadoop's setting for a provider would need a constructor with a type of its server packages.
        FieldUtils.writeField(fileSystem.getClient(), "namenode", proxy, true);
    }

    /** Returns a proxy that retries its calls on the servers of {@code provider}. */
    static ClientProtocol createProxy(FailoverProxyProvider<ClientProtocol> provider, RetryPolicy retryPolicy) {
        Object retryingServer =
                RetryProxy.create(ClientProtocol.class, new GatewayProxyProvider(provider), retryPolicy);
        return Reflection.newProxy(ClientProtocol.class, new CallHandler((ClientProtocol) retryingServer));
    }

    @Override
    public ProxyInfo<ClientProtocol> getProxy() {
        ProxyInfo<ClientProtocol> target = delegate.getProxy();
        return new ProxyInfo<>(
                Reflection.newProxy(ClientProtocol.class, new AttemptHandler(target.proxy)), target.proxyInfo);
    }

    @Override
    public void performFailover(ClientProtocol currentProxy) {
        delegate.performFailover(currentProxy);
    }

    @Override
    public Class<ClientProtocol> getInterface() {
        return ClientProtocol.class;
    }

    @Override
    public void close() throws IOException {
        delegate.close();
    }

    /** Hadoop gives a retry the call id of the first attempt only if the handler is an {@link RpcInvocationHandler}. */
    private interface ForwardingHandler extends RpcInvocationHandler {
        ClientProtocol server();

        default @Nullable Object forwardCall(Method method, Object[] arguments) throws Throwable {
            try {
                return method.invoke(server(), arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        }

        @Override
        default Client.ConnectionId getConnectionId() {
            return RPC.getConnectionIdForProxy(server());
        }

        @Override
        default void close() {
            RPC.stopProxy(server());
        }
    }

    /** Runs above the retries. */
    private record CallHandler(ClientProtocol server) implements ForwardingHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getBlockLocations")) {
                return BlockLists.fetchBlocks(server, (String) arguments[0], (long) arguments[1], (long) arguments[2]);
            }
            return forwardCall(method, arguments);
        }
    }

    /** Runs below the retries. */
    private record AttemptHandler(ClientProtocol server) implements ForwardingHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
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
            }
        }

        private @Nullable Object sendAttempt(Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("getBlockLocations")) {
                return BlockLists.sendAttempt(server, (String) arguments[0], (long) arguments[1], (long) arguments[2]);
            }
            return forwardCall(method, arguments);
        }
    }
}
