package org.keelfs.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.core.netty.NettyTransport;

class ReplicaInjectorTest {
    @Test
    void callbackRunsOnlyAfterItsOwnReplicaIsStored() throws Exception {
        BlockingQueue<String> events = new LinkedBlockingQueue<>();
        Semaphore storePermits = new Semaphore(1);
        EventLoopGroup group = NettyTransport.createGroup("injector-test", 1);
        try (PortRange ports = PortRange.reserve(FleetSpec.PORTS_PER_NODE)) {
            ReplicaInjector.listen(ports.getFirstPort(), 0, (_, blockId, _, _) -> {
                storePermits.acquireUninterruptibly();
                events.add("stored " + blockId);
            });
            EventLoop eventLoop = group.next();
            ReplicaInjector injector = new ReplicaInjector(eventLoop, ports.getFirstPort(), 1);

            eventLoop.execute(() -> {
                injector.addReplica(0, 1, 1_000, 10, null);
                injector.addReplica(0, 2, 1_000, 10, () -> events.add("acknowledged 2"));
                injector.flush();
            });

            assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo("stored 1");
            assertThat(events.poll(200, TimeUnit.MILLISECONDS)).isNull();
            storePermits.release();
            assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo("stored 2");
            assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo("acknowledged 2");
        } finally {
            group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }
}
