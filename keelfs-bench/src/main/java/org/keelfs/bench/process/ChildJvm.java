package org.keelfs.bench.process;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A child JVM that holds one object, whose methods the driver calls through the interface {@code T}, one call at a
 * time. Arguments and results must be serializable.
 */
public final class ChildJvm<T> implements AutoCloseable {
    private static final List<String> COMMON_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            "-XX:-UsePerfData",
            "-Djava.net.preferIPv4Stack=true",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dkeelfs.log.level=" + System.getProperty("keelfs.log.level", "WARN"));

    record Call(String methodName, Class<?>[] parameterTypes, Object @Nullable [] arguments) implements Serializable {}

    record Result(@Nullable Object value, @Nullable Throwable failure) implements Serializable {}

    private final Path logFile;
    private final Process process;
    private final ObjectChannel channel;
    private final T remote;

    /**
     * Starts a JVM with an instance of {@code className}, which needs a public constructor without parameters. The
     * variable {@code KEELFS_BENCH_CHILD_OPTS} adds JVM options, such as a profiler's.
     *
     * @param jvmOptions may override the class path, which otherwise is this JVM's
     */
    public ChildJvm(Class<T> type, String className, List<String> jvmOptions, Path logFile) throws IOException {
        this.logFile = logFile;
        // Only this user can enter a temporary directory, so no one else can connect.
        Path socketFile = Files.createTempDirectory("keelfs-bench").resolve("socket");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(List.of(ChildMain.class.getName(), socketFile.toString(), className));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("JDK_JAVA_OPTIONS", System.getenv().getOrDefault("KEELFS_BENCH_CHILD_OPTS", ""));
        try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            listener.bind(UnixDomainSocketAddress.of(socketFile));
            process = builder.start();
            process.onExit().thenRun(() -> abortAccept(listener));
            channel = new ObjectChannel(listener.accept());
        } catch (IOException e) {
            throw new IOException("cannot start " + className + "; see " + logFile, e);
        } finally {
            Files.deleteIfExists(socketFile);
            Files.delete(socketFile.resolveSibling(""));
        }
        remote = type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> invoke(method, arguments)));
    }

    /** Returns the proxy. A failure in the child is thrown as an {@link IllegalStateException}. */
    public T getRemote() {
        return remote;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private synchronized @Nullable Object invoke(Method method, Object @Nullable [] arguments) {
        Throwable failure;
        try {
            channel.send(new Call(method.getName(), method.getParameterTypes(), arguments));
            Result result = (Result) channel.receive();
            if (result.failure() == null) {
                return result.value();
            }
            failure = result.failure();
        } catch (IOException | ClassNotFoundException e) {
            failure = e;
        }
        throw new IllegalStateException(method.getName() + " failed with " + failure + "; see " + logFile, failure);
    }

    private static void abortAccept(ServerSocketChannel listener) {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
