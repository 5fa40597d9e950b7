package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.hdfs.warmup.RouterWarmUp;

class ClientPathWarmUpTest {
    private static final int MIN_CALLS_PER_ROUND = 10;

    private final ProcessRuntime runtime = new ProcessRuntime("test", new ClusterSecret("0123456789abcdef"));
    private final EventLoopGroup eventLoops = NettyTransport.createGroup("rpc", 2);
    private final ClientPathWarmUp warmUp = new ClientPathWarmUp(runtime, eventLoops, Configuration.of(Map.of()));

    @AfterEach
    void stopThreads() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        runtime.close();
    }

    /** A call that fails ends the warm-up with an exception. */
    @Test
    void everyCallOfEveryRoundSucceeds() throws IOException {
        assertThat(warmUp.runRounds(400, () -> false)).isGreaterThan(400 * MIN_CALLS_PER_ROUND);
    }

    @Test
    void routerWarmUpOutlastsElectionsAndRefusals() throws IOException {
        assertThat(RouterWarmUp.runRounds(300)).isGreaterThan(2400);
    }

    @Test
    void cancelledWarmUpRunsNoRound() throws IOException {
        assertThat(warmUp.runRounds(400, () -> true)).isLessThan(MIN_CALLS_PER_ROUND);
    }
}
