package org.keelfs.core.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
    private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

    private final EventLoopGroup eventLoops = NettyTransport.createGroup("test", 1);

    @AfterEach
    void stopEventLoops() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void duplicateIsTheHighestDescriptorAndClosesWithItsChannel() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(eventLoops)
                    .channel(NettyTransport.CHANNEL)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .syncUninterruptibly()
                    .channel();
            Path original = DESCRIPTORS.resolve(
                    Integer.toString(((UnixChannel) channel).fd().intValue()));

            DescriptorTable.closeFirstOnExit(channel);

            Path highest = findHighestDescriptor();
            assertThat(highest).isNotEqualTo(original);
            assertThat(Files.readSymbolicLink(highest)).isEqualTo(Files.readSymbolicLink(original));
            try (Socket peer = listener.accept()) {
                peer.setSoTimeout(60_000);
                channel.close();
                assertThat(peer.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    private static Path findHighestDescriptor() throws IOException {
        try (Stream<Path> descriptors = Files.list(DESCRIPTORS)) {
            return descriptors
                    .max(Comparator.comparingInt(
                            path -> Integer.parseInt(path.getFileName().toString())))
                    .orElseThrow();
        }
    }
}
