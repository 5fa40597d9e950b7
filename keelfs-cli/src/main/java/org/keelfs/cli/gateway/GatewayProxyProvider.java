package org.keelfs.cli.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.jspecify.annotations.Nullable;

/** Intercepts each attempt of a call, below the Hadoop client's retries. Hadoop creates it by reflection. */
public final class GatewayProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
    public GatewayProxyProvider(Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> factory) {
        super(configuration, uri, protocol, factory);
    }

    @Override
    public synchronized ProxyInfo<T> getProxy() {
        ProxyInfo<T> target = super.getProxy();
        Class<T> protocol = getInterface();
        Object proxy = Proxy.newProxyInstance(
                protocol.getClassLoader(), new Class<?>[] {protocol}, new AttemptHandler((ClientProtocol)
                        target.proxy));
        return new ProxyInfo<>(protocol.cast(proxy), target.proxyInfo);
    }

    /** Hadoop gives a retry the call id of the first attempt only if the handler is an {@link RpcInvocationHandler}. */
    private record AttemptHandler(ClientProtocol server) implements RpcInvocationHandler {
        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            try {
                return sendAttempt(method, arguments);
            } catch (IOException failure) {
                if (RequestRetries.CURRENT.isBound()) {
                    try {
                        RequestRetries.CURRENT.get().checkRetry(failure);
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
                return BlockLists.fetchBlocks(server, (String) arguments[0], (long) arguments[1], (long) arguments[2]);
            }
            try {
                return method.invoke(server, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        }

        @Override
        public Client.ConnectionId getConnectionId() {
            return RPC.getConnectionIdForProxy(server);
        }

        @Override
        public void close() {
            RPC.stopProxy(server);
        }
    }
}
