package org.keelfs.storage.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ReplicaStore;

class OutgoingCopyTest {
    private static final String RETURN_EVENT = "the disk call has returned";

    @Test
    void failsOnceAndBeforeTheDiskCallReturnsIfTheVolumeTimesOut() {
        Simulation simulation = new Simulation(1);
        NodeRuntime runtime = simulation.getNode("source").start();
        EventLoop loop = runtime.getEventLoop("control");
        List<String> events = new ArrayList<>();
        // A simulated disk call cannot block, so it reports the stall from within, as the watchdog would.
        ReplicaStore store = Reflection.newProxy(ReplicaStore.class, (_, _, _) -> {
            Optional.ofNullable(StallScope.findInnermost()).ifPresent(StallScope::reportStall);
            events.add(RETURN_EVENT);
            throw new IOException("the volume is out of service");
        });
        BandwidthLimiter limiter = new BandwidthLimiter(runtime.getClock(), loop, () -> 1_000_000L);
        OutgoingCopy copy = new OutgoingCopy(
                new ThrottledIo(loop, Runnable::run, Runnable::run, store, limiter),
                new PieceBuffers(),
                OrderProtocol.createVersion(1, 10, 100),
                (piece, isLast) -> events.add(piece.getError() + "; isLast=" + isLast));

        loop.execute(() -> copy.sendUpTo(100));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(events).containsExactly("the source volume has timed out; isLast=true", RETURN_EVENT);
    }
}
