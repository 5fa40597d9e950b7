package org.keelfs.bench.process;

import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import org.slf4j.LoggerFactory;

/** The main class of a {@link ChildJvm}. It exits when its parent does. */
public final class ChildMain {
    private ChildMain() {}

    /** Takes the path of the parent's socket, and the name of the class whose methods the parent calls. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        ProcessHandle.current()
                .parent()
                .orElseThrow()
                .onExit()
                .thenRun(() -> Runtime.getRuntime().halt(1));
        Object target = Class.forName(arguments[1]).getConstructor().newInstance();
        try (ObjectChannel channel = new ObjectChannel(SocketChannel.open(UnixDomainSocketAddress.of(arguments[0])))) {
            while (true) {
                ChildJvm.Call call = (ChildJvm.Call) channel.receive();
                Method method = target.getClass().getMethod(call.methodName(), call.parameterTypes());
                try {
                    channel.send(new ChildJvm.Result(method.invoke(target, call.arguments()), null));
                } catch (InvocationTargetException e) {
                    LoggerFactory.getLogger(ChildMain.class).error("{} failed", call.methodName(), e.getCause());
                    channel.send(new ChildJvm.Result(null, e.getCause()));
                }
            }
        } catch (EOFException _) {
            Runtime.getRuntime().halt(0);
        }
    }
}
