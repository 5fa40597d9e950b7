package org.keelfs.test.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.net.StandardSocketFactory;

/** Delays one RPC call of a Hadoop client, as a network can. Hadoop creates the factory, so the delay is static. */
public final class DelayingSocketFactory extends StandardSocketFactory {
    /** Completes {@code start} when the call with the index {@code remainingCallCount} is sent, and holds it until {@code end}. */
    public record Delay(
            String methodName,
            AtomicInteger remainingCallCount,
            CompletableFuture<Void> start,
            CompletableFuture<Void> end)
            implements AutoCloseable {
        @Override
        public void close() {
            end.complete(null);
        }
    }

    private static volatile Delay currentDelay;

    /** Makes the clients of {@code configuration} hold the call of {@code methodName} with the index {@code callIndex}. */
    public static Delay delayCall(Configuration configuration, String methodName, int callIndex) {
        configuration.set(
                CommonConfigurationKeysPublic.HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY,
                DelayingSocketFactory.class.getName());
        // A timeout would replace the held attempt by a retry.
        configuration.setInt("ipc.ping.interval", 600_000);
        configuration.setInt("ipc.client.rpc-timeout.ms", 600_000);
        currentDelay = new Delay(
                methodName, new AtomicInteger(callIndex), new CompletableFuture<>(), new CompletableFuture<>());
        return currentDelay;
    }

    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        holdIfSelected(Arrays.copyOfRange(bytes, offset, offset + length));
                        out.write(bytes, offset, length);
                    }
                };
            }
        };
    }

    private static void holdIfSelected(byte[] bytes) {
        Delay delay = currentDelay;
        if (Bytes.indexOf(bytes, delay.methodName().getBytes(UTF_8)) >= 0
                && delay.remainingCallCount().getAndDecrement() == 0) {
            delay.start().complete(null);
            delay.end().join();
        }
    }
}
