package org.keelfs.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.core.netty.NettyTransport;

class ReplicaInjectorTest {
    @Test
    void acknowledgesAReplicaOnceItsHostHoldsIt() throws Exception {
        EventLoopGroup eventLoops = NettyTransport.createGroup("generator", 1);
        try (PortRange ports = PortRange.reserve(FleetSpec.PORTS_PER_NODE)) {
            FleetSpec spec = new FleetSpec(
                    new DatasetSpec(1, 5000, 9, DatasetSpec.DEFAULT_BLOCK_SIZE), "", ports.getFirstPort(), Map.of());
            List<Long> heldBlockIds = new CopyOnWriteArrayList<>();
            ReplicaInjector.listen(spec, 0, (_, blockId, _, _) -> heldBlockIds.add(blockId));
            EventLoop eventLoop = eventLoops.next();
            ReplicaInjector injector = new ReplicaInjector(eventLoop, spec);

            CompletableFuture<List<Long>> heldAtAcknowledgement = eventLoop
                    .submit(() -> injector.addReplica(0, 7, 1, 100).thenApply(_ -> List.copyOf(heldBlockIds)))
                    .get();
            var _ = eventLoop.scheduleWithFixedDelay(injector::flush, 0, 1, TimeUnit.MILLISECONDS);

            assertThat(heldAtAcknowledgement)
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(List.of(7L));
        } finally {
            eventLoops.shutdownGracefully();
        }
    }
}
